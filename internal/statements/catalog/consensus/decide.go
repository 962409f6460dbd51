package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

var (
	// ErrNoEvidence means that an entry can be committed which the observer has not found.
	ErrNoEvidence = errors.New("the catalog can lack DDL")
	// ErrUnknownVote means that the witness holds an entry for whose round no reporter has made a promise.
	ErrUnknownVote = fmt.Errorf("%w: the registry holds a statement of another cluster, or two disks are empty or old", ErrNoEvidence)
	// ErrUnknownEntry means that the witness records a committed entry which no reporter has.
	ErrUnknownEntry = fmt.Errorf("%w: the registry records entry", ErrNoEvidence)
	// ErrDiverged means that two copies of the catalog are not prefixes of one history.
	ErrDiverged = manifest.ErrCatalogDiverged
)

// Observation is what one node has learned: first the reports, and then the witness.
type Observation struct {
	Topology *topology.Topology
	Observer string
	History  History  // The observer's, after it has fetched the entries of the reporters.
	Reports  []Report // In the order of Topology, without Diverged.
	Diverged []Report // Of the nodes whose copies are neither ancestors nor descendants of History.
	Witness  Witness
	Options
}

// Options are the choices of the configuration and of an operator.
type Options struct {
	IsManual bool // Only a restore may replace a damaged witness.
	// IsRestore says that an operator has asked for the round.
	IsRestore bool
	// AssumedLost names nodes that count as empty disks beside a current witness.
	AssumedLost []string
	// AdoptsRegistry waives ErrUnknownVote.
	AdoptsRegistry bool
	// IsBarrier asks for a round even without an entry. After it, no earlier proposal can be committed.
	IsBarrier bool
	// IsForced waives the evidence and the quorum of the present voters.
	IsForced bool
	// TrustedProcesses were running before the forced entry of the history was proposed, so they have lost nothing that follows it.
	TrustedProcesses []uint64
}

// Decision is what follows from an Observation.
type Decision struct {
	// Err is nil if every entry that was committed before the observation is in its History, or is Undecided.
	Err error
	// Undecided follows the history, and may or may not be committed.
	Undecided *Entry
	Witness   WitnessState
	vote      Vote // The highest for the index after the history.
}

// Decide applies the evidence rules.
func Decide(o Observation) Decision {
	head := o.History.GetHead()
	d := Decision{Witness: o.Witness.getState(o.History), vote: Vote{Base: head}}
	countVote := func(vote Vote) {
		if vote.Base == head && vote.supersedes(d.vote) {
			d.vote = vote
		}
	}
	for _, report := range o.Reports {
		if !o.History.Contains(report.Position.Head) {
			d.Err = ErrConflict
			return d
		}
		countVote(report.Acceptor.Record.Vote)
	}
	if d.Witness == WitnessCurrent {
		countVote(*o.Witness.value.Vote)
	}
	if len(d.vote.Entry) > 0 {
		d.Undecided, d.Err = DecodeEntry(d.vote.Entry)
	}
	if d.Err == nil {
		d.Err = o.checkEvidence(d)
	}
	if d.Undecided != nil && head.Index > 0 && !o.AdoptsRegistry && !o.isBallotKnown(d.vote.Ballot) {
		d.Undecided, d.Err = nil, cmp.Or(d.Err, ErrUnknownVote)
	}
	return d
}

// isBallotKnown reports whether a reporter has reached ballot. A round has promises before it writes the witness.
func (o Observation) isBallotKnown(ballot Ballot) bool {
	return slices.ContainsFunc(o.Reports, func(report Report) bool {
		record := report.Acceptor.Record
		return record.Promised.compare(ballot) >= 0 || record.Vote.Ballot == ballot
	})
}

func (o Observation) checkEvidence(d Decision) error {
	head, voters := o.History.GetHead(), o.History.GetVoters()
	if source := o.FindPrevailingNode(); source != o.Observer {
		return fmt.Errorf("%w: the copy of %s has DDL that is not in the history of %s", ErrDiverged, o.Observer, source)
	}
	if d.Witness == WitnessAhead {
		return fmt.Errorf("%w %s, and the nodes that answer have %d entries%s",
			ErrUnknownEntry, o.Witness.GetBase(), head.Index, o.describeNodes())
	}
	if head.Index == 0 {
		return o.checkFirstEvidence(d)
	}
	if !voters.isReadQuorum(voters.filter(func(shard int) bool { return o.hasEvidence(shard, d.Witness) })) {
		return fmt.Errorf("%w: too few nodes of the voting shards %v can prove that their copies are complete%s",
			ErrNoEvidence, voters, o.describeNodes())
	}
	return nil
}

// hasEvidence reports whether the observation shows every vote that two nodes of shard have stored.
func (o Observation) hasEvidence(shard int, witness WitnessState) bool {
	t := countReports(o.Reports, shard, o.TrustedProcesses...)
	hasAssumedLoss := func(matches func(*Report) bool) bool {
		return slices.ContainsFunc(o.AssumedLost, func(name string) bool {
			node, _ := o.Topology.FindNode(name)
			return node.Shard == shard && matches(o.FindReport(name))
		})
	}
	isEmpty := func(report *Report) bool { return report != nil && !report.Acceptor.Record.HasCaughtUp }
	// An empty disk can have been one of two holders, and nothing shows that the other one is not an old copy.
	hasAllDisks := t.caughtUpCount == topology.ReplicaCount || t.caughtUpCount == shardQuorum && hasAssumedLoss(isEmpty)
	// The third node can have voted with a second process of an isolated one, of which the damage has left no record.
	mayHaveMissedReplacement := witness == WitnessDamaged && t.isolatedCount == t.verifiedCount && !hasAssumedLoss(func(*Report) bool { return true })
	isCompleteAlone := t.verifiedCount >= shardQuorum && !mayHaveMissedReplacement || hasAllDisks
	if witness != WitnessCurrent {
		return isCompleteAlone
	}
	// The witness vouches for an empty or old disk only if it cannot be as old itself.
	canVouch := !o.Witness.mayBeRolledBack() && (!o.Topology.IsEtcdExternal && !o.Witness.Stored.MayBeReverted || t.verifiedCount > t.isolatedCount)
	return isCompleteAlone || canVouch && t.caughtUpCount >= shardQuorum ||
		t.reportCount == topology.ReplicaCount && (canVouch || hasAssumedLoss(isEmpty)) ||
		t.reportCount == shardQuorum && hasAssumedLoss(func(report *Report) bool { return report == nil })
}

// FindRequiredLosses returns a minimal list of nodes whose assumed loss supplies the missing evidence, or nil if none does.
// It prefers empty disks to absent nodes.
func (o Observation) FindRequiredLosses() []string {
	names := o.ListAbsentVoters()
	for _, report := range o.Reports {
		if !report.Acceptor.Record.HasCaughtUp && report.Shard <= MaximumVoterCount {
			names = append(names, report.Node)
		}
	}
	if o.AdoptsRegistry = true; Decide(o).Err == nil {
		return nil
	}
	if o.AssumedLost = names; Decide(o).Err != nil {
		return nil
	}
	var required []string
	for index, name := range names {
		if o.AssumedLost = slices.Concat(required, names[index+1:]); Decide(o).Err != nil {
			required = append(required, name)
		}
	}
	return required
}

// checkFirstEvidence decides whether a history can begin.
func (o Observation) checkFirstEvidence(d Decision) error {
	for shard := 1; shard <= o.Topology.GetShardCount(); shard++ {
		if countReports(o.Reports, shard).reportCount < shardQuorum {
			return fmt.Errorf("%w: its first start needs two nodes of shard %d%s", ErrNoEvidence, shard, o.describeNodes())
		}
	}
	voters := GetDefaultVoters(o.Topology.GetShardCount())
	switch isMigration := o.isMigration(); {
	case isMigration && !o.provesNewestLegacyCopy(voters), !isMigration && !voters.isReadQuorum(voters.filter(o.provesNoEntry)):
		return fmt.Errorf("%w: too few nodes can prove that no newer copy exists%s", ErrNoEvidence, o.describeNodes())
	case isMigration || d.Undecided != nil:
		return nil
	case o.Witness.mayRecordTables():
		return fmt.Errorf("%w: the registry records a catalog, and no node that answers has a copy", ErrNoEvidence)
	}
	if index := slices.IndexFunc(o.Reports, func(report Report) bool { return report.HasTables }); index >= 0 {
		return fmt.Errorf("%w: %s has files of tables, and no node that answers has a copy", ErrNoEvidence, o.Reports[index].Node)
	}
	return nil
}

// provesNoEntry reports whether the nodes of shard that answer would know of a first entry.
func (o Observation) provesNoEntry(shard int) bool {
	t := countReports(o.Reports, shard)
	return t.reportCount == topology.ReplicaCount || t.caughtUpCount >= shardQuorum
}

// FindCommittedEntry returns the entry of a vote that the witness proves to be committed, or nil.
func (o Observation) FindCommittedEntry() *Entry {
	for _, report := range o.Reports {
		if vote := report.Acceptor.Record.Vote; vote.Base == o.History.GetHead() && manifest.HashBytes(vote.Entry) == o.Witness.GetBase().Hash {
			entry, _ := DecodeEntry(vote.Entry) // Decide reports the error.
			return entry
		}
	}
	return nil
}

// FindReport returns the report of the named node among Reports, or nil.
func (o Observation) FindReport(nodeName string) *Report {
	if index := slices.IndexFunc(o.Reports, func(report Report) bool { return report.Node == nodeName }); index >= 0 {
		return &o.Reports[index]
	}
	return nil
}

// ListAbsentVoters returns the nodes that could vote, and are not among Reports.
func (o Observation) ListAbsentVoters() (names []string) {
	for _, shard := range GetDefaultVoters(o.Topology.GetShardCount()) {
		for _, node := range o.Topology.GetReplicas(shard) {
			if o.FindReport(node.Name) == nil {
				names = append(names, node.Name)
			}
		}
	}
	return names
}

func (o Observation) describeNodes() (text string) {
	if absent := o.ListAbsentVoters(); absent != nil {
		text = "; waiting for " + strings.Join(absent, ", ")
	}
	var empty []string
	for _, report := range o.Reports {
		if slices.Contains(o.History.GetVoters(), report.Shard) && !report.Acceptor.Record.HasCaughtUp {
			empty = append(empty, report.Node)
		}
	}
	if empty != nil {
		text += "; started on an empty disk: " + strings.Join(empty, ", ")
	}
	return text
}

// FindPrevailingNode returns a node whose history is kept when an operator ends a divergence. Within one origin the highest
// generation prevails. Otherwise the history with the most nodes does, and in a tie the observer's.
func (o Observation) FindPrevailingNode() string {
	name, head, nodeCount := o.Observer, o.History.GetHead(), 0
	for _, report := range o.Reports {
		if report.Position.Head.Index > 0 {
			nodeCount++
		}
	}
	nodeCounts := map[Head]int{}
	for _, report := range o.Diverged {
		nodeCounts[report.Position.Head]++
	}
	for _, report := range o.Diverged {
		other := report.Position.Head
		prevails := other.Index > 0 && nodeCounts[other] > nodeCount
		if other.Origin == head.Origin && other.Generation != head.Generation {
			prevails = other.Generation > head.Generation
		}
		if prevails {
			name, head, nodeCount = report.Node, other, nodeCounts[other]
		}
	}
	return name
}

// CheckDivergence returns an error if the observer, a reporter or the witness knows of another history.
func (o Observation) CheckDivergence() error {
	var names []string
	for _, report := range o.Diverged {
		names = append(names, report.Node)
	}
	for _, report := range o.Reports {
		names = append(names, report.DivergedNodes...)
	}
	if names != nil {
		slices.Sort(names)
		err := fmt.Errorf("%w: another history is on %s", ErrDiverged, strings.Join(slices.Compact(names), ", "))
		if prevailing := o.FindPrevailingNode(); prevailing != o.Observer {
			return fmt.Errorf("%w; that of %s prevails over that of %s", err, prevailing, o.Observer)
		}
		return err
	}
	if o.Witness.getState(o.History) == WitnessDiverged {
		return o.newDivergedWitnessError()
	}
	return nil
}

func (o Observation) newDivergedWitnessError() error {
	return fmt.Errorf("%w: the registry records entry %s of another history, and the nodes are at %s",
		ErrDiverged, o.Witness.GetBase(), o.History.GetHead())
}

// PlanVoters returns the voters that the cluster file implies, if the history has others and they can take over. Otherwise it returns nil.
func (o Observation) PlanVoters() Voters {
	voters := GetDefaultVoters(o.Topology.GetShardCount())
	// A node cannot reach the shards that its cluster file lacks.
	hasOtherFile := slices.ContainsFunc(o.Reports, func(report Report) bool { return min(report.ShardCount, MaximumVoterCount) != len(voters) })
	if hasOtherFile || slices.Equal(voters, o.History.GetVoters()) || !voters.HasVerifiedWriteQuorum(o.Reports) {
		return nil
	}
	return voters
}
