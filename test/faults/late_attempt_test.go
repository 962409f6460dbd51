package faults

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// A node forwards small inserts to the leader, and saves them by itself if that is silent. The forwarded
// copies arrive when the leader resumes, after the drop has forgotten their block IDs.
func TestLateForwardDoesNotUndoDrop(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	for range 3 {
		nodes := f.listByRole()
		leader, follower := nodes[0], nodes[1]
		f.insertBatches(follower, 2)
		require.NoError(t, leader.Pause())
		f.insertBatches(follower, 1)
		// The statement is repeated while the catalog fails over.
		f.dropPartition(follower, 0)
		require.NoError(t, leader.Resume())
		f.query(leader, "SYSTEM SYNC REPLICA "+table)
		f.insertBatches(leader, 5)
		f.verifyReplicas()
	}
}

func TestLeaderRefusesAttemptsFromBeforeDrop(t *testing.T) {
	t.Parallel()
	checkEarlierAttemptsAreRefused(t, func(f *fixture) { f.dropPartition(f.listByRole()[0], 0) })
}

func TestLeaderRefusesAttemptsFromBeforeColumnChange(t *testing.T) {
	t.Parallel()
	checkEarlierAttemptsAreRefused(t, func(f *fixture) { f.query(f.listByRole()[0], "ALTER TABLE "+table+" ADD COLUMN added UInt8") })
}

func checkEarlierAttemptsAreRefused(t *testing.T, runDDL func(*fixture)) {
	f := startFixture(t, localcluster.Options{})
	f.insertBatches(f.Nodes[0], 1)
	leader := f.listByRole()[0]
	caller := peer.NewClient(peer.ClientConfig{Topology: f.Config.BuildTopology()})
	defer caller.Close()
	tableUUID := f.readStatus(leader, "uuid")
	submitRequest := func(request replication.Request) *replication.Reply {
		reply, err := shard.SubmitMethod.Call(t.Context(), caller, leader.Name, &shard.SubmitRequest{Table: tableUUID, Request: request})
		require.NoError(t, err)
		return reply
	}
	block := manifest.Block{ID: schema.BlockID{1}}
	reserve := &reservation.Request{Blocks: []manifest.Block{block}, IsVersionExact: true,
		TableVersion: uint64(f.queryNumber(leader, "SELECT columns_version FROM system.replicas"+whereTable))}
	grant := submitRequest(replication.Request{Reserve: reserve})
	if grant.Outcome != replication.Done {
		t.Fatalf("reservation before the DDL: %+v, expected a ticket", grant)
	}
	f.insertBatches(leader, 1)
	runDDL(f)
	commit := &replication.Commit{Ticket: grant.Ticket, Insert: manifest.Insert{
		Parts:  []manifest.NewPart{{Partition: "0", RowCount: 1, AttemptIDSum: 1, SizeBytes: 1}},
		Blocks: []manifest.InsertedBlock{{ID: block.ID, Parts: []int{0}}},
	}}
	if reply := submitRequest(replication.Request{Commit: commit}); reply.Outcome != replication.Outdated {
		t.Errorf("commit after the DDL: %+v, expected Outdated", reply)
	}
	if reply := submitRequest(replication.Request{Reserve: reserve}); reply.Code != reservation.VersionPassed {
		t.Errorf("reservation after the DDL: %+v, expected code %d", reply, reservation.VersionPassed)
	}
	f.verifyReplicas()
}
