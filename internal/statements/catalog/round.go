package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

// proposer runs one round.
type proposer struct {
	*Catalog
	observation consensus.Observation
	proposal    *consensus.Entry // Can be nil.
	// checkClient, if set, runs just before the first step by which proposal can take effect, and its error ends the round.
	checkClient func() error

	ballot consensus.Ballot
	// isProposed says that the witness can have received proposal, so that any later round can commit it.
	isProposed       bool
	transactionCount int
}

// run returns nil if the round had nothing to do, or if it has installed the entry that it committed. That need not be the proposal.
// A round runs to its end whatever its client does, because another node would have to complete it.
// ctx ends only the wait for other rounds.
func (p *proposer) run(ctx context.Context) error {
	round, err := consensus.PlanRound(p.observation, consensus.Ballot{}, p.proposal)
	if round == nil || err != nil {
		return err
	}
	if !p.observation.IsRestore && p.waitForRunningRounds(ctx, p.observation) {
		return consensus.ErrConflict
	}
	startTime := time.Now()
	round, err = p.collectPromises(round)
	if round != nil && err == nil {
		err = p.collectVotes(round)
	}
	p.markRoundEnded()
	if errors.Is(err, consensus.ErrConflict) {
		p.backOff(ctx, time.Since(startTime))
	} else {
		p.conflictCount.Store(0)
	}
	return err
}

// collectPromises replaces the reports of the observation by those that come with a promise, and plans the round again.
func (p *proposer) collectPromises(expected *consensus.Round) (*consensus.Round, error) {
	if expected.Witness != nil && p.observation.Witness.IsAbsent() {
		if err := p.replaceWitness(consensus.EncodePlaceholder(p.environment.generateID())); err != nil {
			return nil, err
		}
		p.observation.Witness = p.readWitness(p.ctx)
		if p.observation.Witness.IsAbsent() {
			return nil, cmp.Or(p.observation.Witness.Err, consensus.ErrConflict)
		}
	}
	p.ballot = p.observation.GetNextBallot(p.environment.generateID())
	p.runningBallot.Store(&p.ballot)
	acceptors, others := splitCandidates(p.observation.Reports)
	plan := func(promises []consensus.Report) (*consensus.Round, error) {
		p.observation.Reports = slices.Concat(promises, others)
		return consensus.PlanRound(p.observation, p.ballot, p.proposal)
	}
	promises, callError := p.gatherReports(p.ctx, len(acceptors), callTimeout, func(ctx context.Context, index int) (*consensus.Report, error) {
		acceptor := acceptors[index].Acceptor
		request := &consensus.PrepareRequest{Ballot: p.ballot, ProcessID: acceptor.ProcessID, Promised: acceptor.Record.Promised, Source: p.node.Name}
		return p.environment.prepare(ctx, acceptors[index].Node, request)
	}, func(promises []consensus.Report) bool {
		round, err := plan(promises)
		return round != nil && err == nil && expected.CheckQuorum(promises) == nil
	})
	round, err := plan(promises)
	if callError != nil && (round == nil || err != nil) {
		return nil, fmt.Errorf("%w, or a voter has failed: %w", consensus.ErrConflict, callError)
	}
	return round, err
}

func splitCandidates(reports []consensus.Report) (candidates, others []consensus.Report) {
	count, _ := slices.BinarySearchFunc(reports, consensus.MaximumVoterCount+1, func(report consensus.Report, shard int) int {
		return cmp.Compare(report.Shard, shard)
	})
	return reports[:count], reports[count:]
}

func (p *proposer) collectVotes(round *consensus.Round) error {
	hasProposal := p.proposal != nil && round.Entry.Head == p.proposal.Head
	if hasProposal && p.checkClient != nil {
		if err := p.checkClient(); err != nil {
			return err
		}
	}
	if round.Witness != nil {
		err := p.replaceWitness(round.Witness)
		p.isProposed = hasProposal && !errors.Is(err, consensus.ErrConflict)
		if err != nil {
			return err
		}
		p.recordRepair()
	}
	acceptors, _ := splitCandidates(p.observation.Reports)
	votes, callError := p.gatherReports(p.ctx, len(acceptors), callTimeout, func(ctx context.Context, index int) (*consensus.Report, error) {
		_, err := p.environment.accept(ctx, acceptors[index].Node, &consensus.AcceptRequest{
			Ballot: p.ballot, ProcessID: acceptors[index].Acceptor.ProcessID, Vote: round.Vote, IsVerifying: round.IsVerifying, Source: p.node.Name,
		})
		return &acceptors[index], err
	}, func(votes []consensus.Report) bool { return round.Entry != nil && round.CheckQuorum(votes) == nil })
	if round.CheckQuorum(votes) != nil {
		return fmt.Errorf("%w, or a voter has failed: %w", consensus.ErrConflict, callError)
	}
	if round.Entry == nil {
		return nil
	}
	// If this node's disk stalls, another node completes the entry.
	defer time.AfterFunc(p.getProposerTimeout(), p.markRoundEnded).Stop()
	if err := p.install(round.Entry); err != nil {
		return err
	}
	if !hasProposal { // Otherwise the caller notifies the nodes.
		go p.notifyNodes(p.ctx, round.Entry.Head, false)
	}
	return nil
}

// replaceWitness returns consensus.ErrConflict if it has certainly had no effect.
func (p *proposer) replaceWitness(value []byte) error {
	ctx, cancel := context.WithTimeout(p.ctx, callTimeout+p.getWitnessDelay())
	defer cancel()
	p.transactionCount++
	isReplaced, err := p.config.Registry.ReplaceWitness(ctx, p.config.Topology.ClusterID, p.observation.Witness.Stored, value)
	if err == nil && !isReplaced {
		return consensus.ErrConflict
	}
	return err
}
