package faults

import (
	"io"
	"path"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// abandonBatch saves batch on replicas 0 and 1, and forces a restore without it. Replica 0 keeps its files, and stays stopped.
func abandonBatch(s *shardtest.Shard, batch int) {
	s.Sync()
	s.Stop(2)
	s.Insert(batch)
	s.Sync()
	s.Stop(0, 1)
	s.Replicas[1].Disk = shardtest.NewDisk()
	s.WipeRegistry()
	s.Start(1, 2)
	s.Restore(shard.RestoreOptions{AssumeLost: []string{s.Replicas[0].Name}})
}

// insertAndDropWhileDetached inserts batches and drops their rows of the first partition, whose earlier rows are detached meanwhile.
func insertAndDropWhileDetached(s *shardtest.Shard, batches ...int) {
	s.ApplyOperation(manifest.DetachPartition, shardtest.Partitions[0])
	s.Insert(batches...)
	s.ApplyOperation(manifest.DropPartition, shardtest.Partitions[0])
	s.ApplyOperation(manifest.AttachPartition, shardtest.Partitions[0])
}

// checkSalvageOutcome starts replica holderIndex, and requires the shard's rows and the reasons of that replica's detached files.
func checkSalvageOutcome(t *testing.T, s *shardtest.Shard, holderIndex int, expectedShares map[shardtest.Share]bool, expectedReasons ...string) {
	t.Helper()
	s.Start(holderIndex)
	s.Verify(expectedShares)
	s.ListHeld() // It removes the held files whose rows the table has.
	reasons, err := s.Replicas[holderIndex].Disk.List(path.Join(shardtest.DataDirectory, "tables", shardtest.Table.UUID, "detached"))
	require.NoError(t, err)
	for index, name := range reasons {
		reasons[index], _, _ = strings.Cut(name, "_")
	}
	if !slices.Equal(slices.Compact(reasons), expectedReasons) {
		t.Errorf("reasons of the detached files %q, expected %q", reasons, expectedReasons)
	}
}

func listSharesWithoutDroppedRetry() map[shardtest.Share]bool {
	shares := shardtest.ListShares(0, 1)
	delete(shares, shardtest.Share{Batch: 1, Partition: shardtest.Partitions[0]})
	return shares
}

func TestSalvageDoesNotUndoDropOfRetryOfUnsavedInsert(t *testing.T) {
	t.Parallel()
	s, source := createShard(t), createShard(t)
	s.Insert(0)
	s.Sync()
	holderIndex := s.FindLeader()
	holder := s.Replicas[holderIndex]
	savedPath := holder.Host.ListParts(shardtest.Table.UUID)[0].Path
	saved, _ := inventory.ParseFileName(path.Base(savedPath))
	s.Stop(holderIndex)
	// The files of another cluster stand for an attempt that only the holder has journaled.
	source.Insert(1)
	source.Sync()
	for _, sourcePart := range source.Replicas[0].Host.ListParts(shardtest.Table.UUID) {
		input, err := source.Replicas[0].Disk.Open(sourcePart.Path)
		require.NoError(t, err)
		data, err := io.ReadAll(input)
		require.NoError(t, err)
		require.NoError(t, input.Close())
		file, _ := inventory.ParseFileName(path.Base(sourcePart.Path))
		staged := inventory.StagedFile{
			Ticket: manifest.Ticket{Epoch: saved.Epoch, Sequence: 100}, Partition: file.Partition, RowCount: file.RowCount, AttemptIDSum: file.AttemptIDSum,
		}
		require.NoError(t, durable.WriteFile(holder.Disk, path.Join(savedPath, "../../salvage/abandoned_"+staged.FileName()), data))
	}
	insertAndDropWhileDetached(s, 1)
	checkSalvageOutcome(t, s, holderIndex, listSharesWithoutDroppedRetry(), "salvage-unsaved")
}

func TestSalvageReportsSavedInsertWhoseRetryWasDropped(t *testing.T) {
	t.Parallel()
	s := createShard(t)
	s.Insert(0)
	abandonBatch(s, 1)
	insertAndDropWhileDetached(s, 1)
	checkSalvageOutcome(t, s, 0, listSharesWithoutDroppedRetry(), "salvage-retried")
	requireHeld(t, s, replay.Retried)
	s.ReplayHeld()
	s.Verify(shardtest.ListShares(0, 1))
}

func TestSalvageHoldsRowsThatWereDetachedDuringDrop(t *testing.T) {
	t.Parallel()
	s := createShard(t)
	s.Insert(0)
	s.ApplyOperation(manifest.DropPartition, "")
	abandonBatch(s, 0)
	insertAndDropWhileDetached(s, 1)
	s.Start(0)
	requireHeld(t, s, replay.Retried)
	s.ReplayHeld()
	s.Verify(listSharesWithoutDroppedRetry())
}

func TestSalvageDoesNotUndoDropOfRetryInOtherPartition(t *testing.T) {
	t.Parallel()
	f := startBesideHealthyShard(t)
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.query(holder, "CREATE TABLE amounts (id UInt8, host String DEFAULT hostName()) ENGINE = ReplicatedMergeTree PARTITION BY host ORDER BY id")
	const insert = "INSERT INTO amounts (id) SETTINGS insert_shard_id = 1, insert_deduplication_token = 'retried' VALUES (1)"
	lagging.Kill()
	f.query(holder, insert)
	f.loseHolder(holder, erased, lagging)
	f.runRestore(0, "--assume-lost", holder.Name)
	f.query(lagging, insert)
	f.query(lagging, "ALTER TABLE amounts DROP PARTITION '"+lagging.Name+"'")
	f.startNodes(holder)
	holder.SyncBesideHeldInserts(t, "amounts")
	if hosts := f.query(holder, "SELECT host FROM amounts"); hosts != "" {
		t.Errorf("the table has rows of %q, expected none", hosts)
	}
	f.requireCommand("salvage list --token retried", 2, "retried: a later drop can have removed a retry")
}
