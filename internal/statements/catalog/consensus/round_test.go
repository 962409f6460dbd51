package consensus

import (
	"errors"
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// These rules matter only after several faults within one round, which the scenarios of the simulator do not arrange.

// observeShards returns the reports of the first answeringCount of three shards, all verified but the observer, and a placeholder.
func observeShards(voters Voters, answeringCount int) Observation {
	stored := registry.StampedValue{Value: EncodePlaceholder(1), Stamp: registry.Stamp{Lineage: 1, CreateRevision: 1, Version: 1}}
	o := Observation{
		Topology: &topology.Topology{InitialShards: make([][topology.ReplicaCount]topology.Node, 3)}, Observer: "0",
		History: History{EncodeEntry(Entry{ID: 1, Voters: voters})}, Witness: DecodeWitness(stored, nil),
	}
	for index := range answeringCount * topology.ReplicaCount {
		o.Reports = append(o.Reports, Report{
			Node: fmt.Sprint(index), Shard: index/topology.ReplicaCount + 1, Position: Position{Head: o.History.GetHead()},
			Acceptor: Acceptor{Record: Record{HasCaughtUp: true}, IsVerified: index > 0}, ShardCount: 3,
		})
	}
	return o
}

func TestRequestsAreBoundToTheReport(t *testing.T) {
	reported := Ballot{Counter: 1}
	for name, acceptor := range map[string]Acceptor{
		"restarted":        {ProcessID: 2, Record: Record{Promised: reported}},
		"promised another": {ProcessID: 1, Record: Record{Promised: Ballot{Counter: 2}}},
	} {
		_, prepareError := acceptor.Prepare(PrepareRequest{Ballot: Ballot{Counter: 9}, ProcessID: 1, Promised: reported})
		_, acceptError := acceptor.Accept(AcceptRequest{Ballot: reported, ProcessID: 1})
		if !errors.Is(prepareError, ErrConflict) || !errors.Is(acceptError, ErrConflict) {
			t.Errorf("%s: errors %v and %v, expected conflicts", name, prepareError, acceptError)
		}
	}
}

func TestRoundWithoutWriteQuorumOnlyCopiesVote(t *testing.T) {
	o := observeShards(Voters{1, 2}, 1)
	entry := EncodeEntry(Entry{Parent: o.History.GetHead(), Voters: Voters{1, 2}})
	earlier := Vote{Ballot: Ballot{Counter: 3}, Base: entry.Parent, Entry: entry.Data}
	o.Reports[1].Acceptor.Record.Vote = earlier
	round, err := PlanRound(o, Ballot{Counter: 4}, nil)
	require.NoError(t, err)
	if round.Vote.Ballot != earlier.Ballot || round.Vote.Entry == nil || round.Entry != nil || !round.IsVerifying {
		t.Errorf("round %+v, expected a copy of the vote that commits nothing", round)
	}
}

func TestUndecidedChangeOfVotersGivesNoEvidence(t *testing.T) {
	o := observeShards(Voters{1}, 3)
	entry := EncodeEntry(Entry{Parent: o.History.GetHead(), Voters: o.PlanVoters()})
	o.Reports[1].Acceptor.Record.Vote = Vote{Ballot: Ballot{Counter: 3}, Base: entry.Parent, Entry: entry.Data}
	round, err := PlanRound(o, Ballot{Counter: 4}, nil)
	require.NoError(t, err)
	written := DecodeWitness(registry.StampedValue{Value: round.Witness, Stamp: registry.Stamp{Lineage: 1, CreateRevision: 1, Version: 2}}, nil)
	if round.Entry.Head != entry.Head || round.IsVerifying || written.getState(o.History) == WitnessCurrent {
		t.Errorf("round %+v, expected one that commits the entry, and vouches for nothing", round)
	}
}

func TestVotersWaitForEveryClusterFile(t *testing.T) {
	o := observeShards(Voters{1}, 3)
	o.Reports[2].ShardCount = 1
	if voters := o.PlanVoters(); voters != nil {
		t.Errorf("voters %v, which one node cannot reach", voters)
	}
}
