package faults

import (
	"maps"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// Every disk and key equals those of a restart after a wipe, so the shard resumes on the old rows. See docs/protocol.md.
func TestTwoOldDisksAndWipeAreOutsideFaultModel(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.insertBatches(f.Nodes[0], 1)
	f.verifyReplicas()
	oldRows := maps.Clone(f.expected)
	killNodes(f.Nodes...)
	oldCopies := []string{copyDirectory(t, f.Nodes[0].DataDirectory), copyDirectory(t, f.Nodes[1].DataDirectory)}
	f.startNodes(f.Nodes[:2]...)
	f.dropPartition(f.Nodes[0], 1)
	f.insertBatches(f.Nodes[0], 1)
	killNodes(f.Nodes[:2]...)
	for index, oldCopy := range oldCopies {
		replaceDisk(t, f.Nodes[index], oldCopy)
	}
	f.wipeRegistry()
	f.startNodes(f.Nodes...)
	f.expected = oldRows // The drop is undone, and the second batch is lost.
	f.verifyReplicas()
}

// restoreFromParts starts the stopped replicas without their journals and the registry.
func restoreFromParts(t *testing.T, s *shardtest.Shard) {
	t.Helper()
	restartWithoutJournals(t, s)
	s.Restore(shard.RestoreOptions{FromParts: true})
}

func restartWithoutJournals(t *testing.T, s *shardtest.Shard) {
	t.Helper()
	for _, r := range s.Replicas {
		r.Disk.SetInterceptor(nil)
		require.NoError(t, r.Disk.RemoveAll(shardtest.DataDirectory+"/journal"))
	}
	s.WipeRegistry()
	s.Start(0, 1, 2)
}

func TestFromPartsHoldsRefusedInsertThatWasNotUnstaged(t *testing.T) {
	t.Parallel()
	s := restoreAfterRefusedInsert(t, "rename", "remove")
	requireHeld(t, s, replay.Unlogged)
	s.Verify(shardtest.ListShares(0))
}
