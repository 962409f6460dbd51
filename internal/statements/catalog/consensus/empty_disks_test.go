package consensus

import (
	"errors"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// observeRestartedShard returns one voting shard with emptyCount empty disks, no verified process and a damaged witness.
func observeRestartedShard(emptyCount int) Observation {
	o := observeShards(Voters{1}, 1)
	o.Topology.InitialShards = o.Topology.InitialShards[:1]
	for index := range o.Reports {
		o.Reports[index].Acceptor = Acceptor{Record: Record{HasCaughtUp: index >= emptyCount}}
		o.Topology.InitialShards[0][index] = topology.Node{Name: o.Reports[index].Node, Shard: 1, Replica: index}
	}
	return o
}

// writeWitness makes the witness current. etcd then has electionCount elections.
func writeWitness(o *Observation, electionCount uint64) {
	stored := o.Witness.Stored
	stored.Value = o.Witness.encodeSuccessor(Ballot{}, Vote{Base: o.History.GetHead()}, true)
	stored.Stamp.Version++
	stored.Stamp.RaftTerm += electionCount
	o.Witness = DecodeWitness(stored, nil)
}

func TestTwoEmptyDisksNeedFlagAfterEtcdRestart(t *testing.T) {
	o := observeRestartedShard(2)
	writeWitness(&o, 0)
	require.NoError(t, Decide(o).Err)
	writeWitness(&o, 1)
	if err := Decide(o).Err; !errors.Is(err, ErrNoEvidence) {
		t.Fatalf("error %v, expected %v", err, ErrNoEvidence)
	}
	o.AssumedLost = []string{"0"}
	require.NoError(t, Decide(o).Err)
}

func TestTwoRestartedNodesNeedWitnessThatCannotBeRolledBack(t *testing.T) {
	for name, test := range map[string]struct {
		electionCount              uint64
		isEtcdExternal, isVerified bool
		expected                   error
	}{
		"same term":                       {0, false, false, nil},
		"later term":                      {1, false, true, ErrNoEvidence},
		"external etcd":                   {0, true, false, ErrNoEvidence},
		"external etcd and verified node": {0, true, true, nil},
	} {
		o := observeRestartedShard(0)
		o.Reports, o.Topology.IsEtcdExternal = o.Reports[:2], test.isEtcdExternal
		o.Reports[1].Acceptor.IsVerified = test.isVerified
		writeWitness(&o, test.electionCount)
		if err := Decide(o).Err; !errors.Is(err, test.expected) {
			t.Errorf("%s: error %v, expected %v", name, err, test.expected)
		}
	}
}

func TestWitnessThatMayBeRevertedNeedsVerifiedNode(t *testing.T) {
	for isVerified, expected := range map[bool]error{false: ErrNoEvidence, true: nil} {
		o := observeRestartedShard(0)
		o.Reports, o.Witness.Stored.MayBeReverted = o.Reports[:2], true
		o.Reports[1].Acceptor.IsVerified = isVerified
		writeWitness(&o, 0)
		if err := Decide(o).Err; !errors.Is(err, expected) {
			t.Errorf("isVerified %t: error %v, expected %v", isVerified, err, expected)
		}
	}
}

func TestIsolatedNodeDoesNotVouchForWitnessThatMayBeReverted(t *testing.T) {
	// Two verified nodes need no witness, as after a pause of the whole cluster.
	for verifiedCount, expected := range map[int]error{1: ErrNoEvidence, 2: nil} {
		o := observeRestartedShard(0)
		o.Reports, o.Witness.Stored.MayBeReverted = o.Reports[:2], true
		for index := range verifiedCount {
			o.Reports[index].Acceptor.IsVerified, o.Reports[index].IsIsolated = true, true
		}
		writeWitness(&o, 0)
		if err := Decide(o).Err; !errors.Is(err, expected) {
			t.Errorf("verifiedCount %d: error %v, expected %v", verifiedCount, err, expected)
		}
	}
}

func TestEntryOfWitnessNeedsPromiseOrFlag(t *testing.T) {
	o := observeRestartedShard(0)
	ballot, entry := Ballot{Counter: 3}, EncodeEntry(Entry{Parent: o.History.GetHead(), Voters: Voters{1}})
	stored := o.Witness.Stored
	stored.Value = o.Witness.encodeSuccessor(ballot, Vote{Ballot: ballot, Base: entry.Parent, Entry: entry.Data}, true)
	stored.Stamp.Version++
	o.Witness = DecodeWitness(stored, nil)
	if d := Decide(o); !errors.Is(d.Err, ErrUnknownVote) || d.Undecided != nil {
		t.Fatalf("decision %+v, expected %v", d, ErrUnknownVote)
	}
	adopting := o
	adopting.AdoptsRegistry, adopting.Reports = true, slices.Clone(o.Reports)
	o.Reports[2].Acceptor.Record.Promised = ballot
	for _, observation := range []Observation{adopting, o} {
		if d := Decide(observation); d.Err != nil || d.Undecided == nil {
			t.Errorf("decision %+v with options %+v, expected the entry of the witness", d, observation.Options)
		}
	}
}

func TestFindRequiredLosses(t *testing.T) {
	for name, test := range map[string]struct {
		emptyCount, absentCount int
		isWitnessCurrent        bool
		expected                []string
	}{
		"intact disks and a wipe":    {0, 0, false, nil},
		"empty disk and a wipe":      {1, 0, false, []string{"0"}},
		"two empty disks and a wipe": {2, 0, false, nil},
		"two empty disks":            {2, 0, true, []string{"1"}},
		"absent node and empty disk": {2, 1, true, []string{"0"}},
	} {
		o := observeRestartedShard(test.emptyCount)
		if o.Reports = o.Reports[test.absentCount:]; test.isWitnessCurrent {
			writeWitness(&o, 1)
		}
		if actual := o.FindRequiredLosses(); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: nodes %q, expected %q", name, actual, test.expected)
		}
	}
}
