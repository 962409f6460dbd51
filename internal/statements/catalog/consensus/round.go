package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// ErrRestoreNeeded means that the witness is damaged, and that the configuration leaves its repair to an operator.
var ErrRestoreNeeded = errors.New("it needs `lodestone restore`")

// Round is what a proposer does once it has the promises. It writes Witness first, and then sends Vote to the acceptors.
type Round struct {
	Vote Vote
	// Witness replaces the observed value of the witness. If it is nil, the round does without etcd.
	Witness []byte
	// Entry, unless it is nil, is committed when the acceptors of Vote satisfy CheckQuorum.
	Entry *Entry
	// IsVerifying says that Vote covers every entry that can be committed, so that its acceptors are verified.
	IsVerifying bool
	// Quorums is empty if the round only copies the vote of an earlier ballot.
	Quorums []Voters
}

// CheckQuorum returns an error unless reports hold a write quorum of each of r.Quorums.
func (r *Round) CheckQuorum(reports []Report) error {
	for _, voters := range r.Quorums {
		if answering := voters.ListAnswering(reports); !voters.isWriteQuorum(answering) {
			return fmt.Errorf("a change needs two nodes in each of %d of the voting shards %v, and has them in %d",
				len(voters)/2+1, voters, len(answering))
		}
	}
	return nil
}

// GetNextBallot returns a ballot above all that the observation shows.
func (o Observation) GetNextBallot(nonce uint64) Ballot {
	counter := o.Witness.value.Ballot.Counter
	for _, report := range o.Reports {
		counter = max(counter, report.Acceptor.Record.Promised.Counter)
	}
	return Ballot{Counter: counter + 1, Nonce: nonce}
}

// CheckWritable returns the reason why no entry could be committed now, or nil.
func (o Observation) CheckWritable() error {
	d := Decide(o)
	return cmp.Or(d.Err, o.CheckWitness(), o.checkQuorum(o.newRound(Ballot{}, d.Undecided)))
}

// CheckWitness returns the reason why a round may not write the witness, or nil.
func (o Observation) CheckWitness() error {
	switch o.Witness.getState(o.History) {
	case WitnessUnavailable:
		return fmt.Errorf("the registry cannot be read: %w", o.Witness.Err)
	case WitnessDiverged:
		return o.newDivergedWitnessError()
	case WitnessDamaged:
		isLeftByRound := o.Witness.value.Vote != nil && o.Witness.value.Stamp.Lineage == 0
		if o.IsManual && !o.IsRestore && len(o.History) > 0 && !isLeftByRound {
			return fmt.Errorf("%s; %w", o.Witness.DescribeDamage(), ErrRestoreNeeded)
		}
	}
	return nil
}

func (o Observation) checkQuorum(round *Round) error {
	if err := round.CheckQuorum(o.Reports); err != nil {
		return fmt.Errorf("%w%s", err, o.describeNodes())
	}
	return nil
}

func (o Observation) newRound(ballot Ballot, entry *Entry) *Round {
	round := &Round{Vote: Vote{Ballot: ballot, Base: o.History.GetHead()}, Entry: entry}
	if entry != nil {
		round.Vote.Entry, round.Quorums = entry.Data, []Voters{entry.Voters}
	}
	if len(o.History) > 0 && !o.IsForced {
		round.Quorums = append(round.Quorums, o.History.GetVoters())
	}
	return round
}

// PlanRound returns the round that commits the undecided entry, or else proposal, which can be nil. A round also repairs the
// witness and verifies processes. The result is nil if there is nothing to do.
//
// A proposer calls it with the reports, to refuse without any effect, and again with those of the nodes that have promised ballot.
func PlanRound(o Observation, ballot Ballot, proposal *Entry) (*Round, error) {
	d := Decide(o)
	if errors.Is(d.Err, ErrConflict) || proposal != nil && proposal.Parent != o.History.GetHead() {
		return nil, ErrConflict
	}
	if o.IsForced {
		return o.planForcedRound(ballot, proposal)
	}
	if d.Err != nil {
		return nil, d.Err
	}
	round := o.newRound(ballot, cmp.Or(d.Undecided, proposal))
	// If a change of the voters is committed, entries can follow it of which the present voters know nothing.
	round.IsVerifying = d.Undecided == nil || !o.History.ChangesVoters(d.Undecided)
	witnessError := o.CheckWitness()
	renewsStamp := d.Witness == WitnessCurrent && o.Witness.mayBeRolledBack() && o.checkQuorum(round) == nil
	repairs := len(o.History) > 0 && round.IsVerifying && (renewsStamp || o.needsVerification() || d.Witness == WitnessDamaged && witnessError == nil)
	if round.Entry == nil && !repairs && !o.IsBarrier {
		return nil, nil
	}
	if err := cmp.Or(witnessError, o.checkQuorum(round)); err != nil {
		if proposal != nil || !repairs || o.IsBarrier {
			return nil, err
		}
		// A later round may not see this ballot, and may choose a lower one. So no vote can bear it.
		round = &Round{Vote: d.vote, IsVerifying: true}
	}
	if witnessError == nil {
		round.Witness = o.Witness.encodeSuccessor(ballot, round.Vote, round.IsVerifying || d.Witness == WitnessCurrent)
	}
	return round, nil
}

// planForcedRound creates no evidence, because proposal may never be committed. The next round does, with TrustedProcesses.
func (o Observation) planForcedRound(ballot Ballot, proposal *Entry) (*Round, error) {
	if o.Witness.Err != nil {
		return nil, o.CheckWitness()
	}
	round := o.newRound(ballot, proposal)
	round.Witness = o.Witness.encodeSuccessor(ballot, round.Vote, false)
	return round, o.checkQuorum(round)
}

// needsVerification leaves each process to ask for itself, so that one with a failing disk does not keep the others busy.
func (o Observation) needsVerification() bool {
	return slices.ContainsFunc(o.Reports, func(report Report) bool {
		return report.Shard <= MaximumVoterCount && !report.Acceptor.IsVerified && (o.IsRestore || report.Node == o.Observer)
	})
}
