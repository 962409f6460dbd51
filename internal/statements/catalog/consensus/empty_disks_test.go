package consensus

import (
	"errors"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// observeRestartedShard returns one voting shard with emptyCount empty disks, no verified process and a damaged witness.
func observeRestartedShard(emptyCount int) Observation {
	o := observeShards(Voters{1}, 1)
	o.Topology.Shards = o.Topology.Shards[:1]
	for index := range o.Reports {
		o.Reports[index].Acceptor = Acceptor{Record: Record{HasCaughtUp: index >= emptyCount}}
		o.Topology.Shards[0][index] = topology.Node{Name: o.Reports[index].Node, Shard: 1, Replica: index}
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
