package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/admin"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/replica/recovery"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// requireHeld requires one held insert for each of expectedReasons, which are sorted.
func requireHeld(t *testing.T, s *shardtest.Shard, expectedReasons ...replay.Reason) []recovery.HeldInsert {
	t.Helper()
	held := s.ListHeld()
	var reasons []replay.Reason
	for _, insert := range held {
		reasons = append(reasons, replay.Reason(insert.Reason))
	}
	if slices.Sort(reasons); !slices.Equal(reasons, expectedReasons) {
		t.Fatalf("held inserts %+v, expected the reasons %q", held, expectedReasons)
	}
	return held
}

func waitForHeldFiles(s *shardtest.Shard, expectedCount int) {
	for _, r := range s.Replicas {
		s.WaitUntil(fmt.Sprintf("%s holds %d files", r.Name, expectedCount), func(context.Context) error {
			if fileCount := r.GetStatus().UnresolvedSalvageCount; fileCount != expectedCount {
				return fmt.Errorf("it holds %d", fileCount)
			}
			return nil
		})
	}
}

// startWithDetachedHold returns a shard with batch 0. Every replica holds batch 1, because its first partition is detached.
func startWithDetachedHold(t *testing.T) *shardtest.Shard {
	s := createShard(t)
	s.Insert(0)
	abandonBatch(s, 1)
	s.ApplyOperation(manifest.DetachPartition, shardtest.Partitions[0])
	s.Start(0)
	waitForHeldFiles(s, len(shardtest.Partitions))
	return s
}

func TestAttachStartsNoReplay(t *testing.T) {
	t.Parallel()
	s := startWithDetachedHold(t)
	if held := s.ReplayHeld(); len(held) != 1 || held[0].CanReplay || len(held[0].Shares) != 2 {
		t.Fatalf("held inserts %+v after a replay into a detached partition, expected one with 2 shares that cannot be replayed", held)
	}
	s.ApplyOperation(manifest.AttachPartition, shardtest.Partitions[0])
	s.Verify(shardtest.ListShares(0))
	s.Stop(0, 1, 2)
	s.Start(0, 1, 2)
	requireHeld(t, s, replay.Detached)
	s.Verify(shardtest.ListShares(0))

	var commands sync.WaitGroup
	for range 3 {
		commands.Go(func() { _, _ = s.RunSalvageCommand(t.Context(), recovery.Replay) }) // ReplayHeld checks the result.
	}
	commands.Wait()
	if held := s.ReplayHeld(); held != nil {
		t.Fatalf("held inserts %+v after the replay, expected none", held)
	}
	s.Insert(1)
	s.Verify(shardtest.ListShares(0, 1))
	waitForHeldFiles(s, 0)
}

func TestRetryOrDropEndsHoldWithoutOperator(t *testing.T) {
	t.Parallel()
	s := startWithDetachedHold(t)
	s.ApplyOperation(manifest.AttachPartition, shardtest.Partitions[0])
	s.Insert(1)
	waitForHeldFiles(s, 0)
	s.Verify(shardtest.ListShares(0, 1))

	s = startWithDetachedHold(t)
	s.ApplyOperation(manifest.AttachPartition, shardtest.Partitions[0])
	s.ApplyOperation(manifest.DropPartition, "")
	waitForHeldFiles(s, 0)
	s.Verify(shardtest.ListShares())
}

// A drop removes the visible retry, but spares the detached rows of the first attempt.
func TestVisibleRetryDoesNotReplaceDetachedInsert(t *testing.T) {
	t.Parallel()
	s := createShard(t)
	abandonBatch(s, 0)
	s.ApplyOperation(manifest.DetachPartition, shardtest.Partitions[0])
	s.Insert(0)
	s.Start(0)
	requireHeld(t, s, replay.Detached)
	s.ApplyOperation(manifest.DropPartition, shardtest.Partitions[0])
	s.ApplyOperation(manifest.AttachPartition, shardtest.Partitions[0])
	s.ReplayHeld()
	s.Verify(shardtest.ListShares(0))
	waitForHeldFiles(s, 0)
}

func TestDetachedRetryNeedsNoOperator(t *testing.T) {
	t.Parallel()
	s := createShard(t)
	abandonBatch(s, 0)
	s.Insert(0)
	s.ApplyOperation(manifest.DetachPartition, shardtest.Partitions[0])
	s.Start(0)
	requireHeld(t, s)
	s.ApplyOperation(manifest.AttachPartition, shardtest.Partitions[0])
	s.Verify(shardtest.ListShares(0))
}

func TestHeldInsertSurvivesLossOfItsFirstDisk(t *testing.T) {
	t.Parallel()
	s := startWithDetachedHold(t)
	s.Stop(0)
	s.Replicas[0].Disk = shardtest.NewDisk()
	s.Start(0)
	s.ApplyOperation(manifest.AttachPartition, shardtest.Partitions[0])
	s.ReplayHeld()
	s.Verify(shardtest.ListShares(0, 1))
}

func TestDiscardNeedsEveryReplica(t *testing.T) {
	t.Parallel()
	s := startWithDetachedHold(t)
	s.ApplyOperation(manifest.AttachPartition, shardtest.Partitions[0])
	s.Stop(2)
	result, err := s.RunSalvageCommand(t.Context(), recovery.Discard)
	if err == nil || !strings.Contains(err.Error(), "nothing was discarded") || len(result.Resolved) > 0 {
		t.Fatalf("result %+v and error %v without a replica, expected a refusal", result, err)
	}
	s.Start(2)
	if discarded := s.DiscardHeld(); len(discarded) != 1 {
		t.Fatalf("discarded inserts %+v, expected 1", discarded)
	}
	waitForHeldFiles(s, 0)
	s.Verify(shardtest.ListShares(0))
}

func TestReplayThatMissesReplicaIsNotRepeatedByIt(t *testing.T) {
	t.Parallel()
	s := startWithDetachedHold(t)
	s.ApplyOperation(manifest.AttachPartition, shardtest.Partitions[0])
	s.Stop(0)
	s.WaitUntil("the insert is replayed", func(ctx context.Context) error {
		if result, err := s.RunSalvageCommand(ctx, recovery.Replay); len(result.Resolved) != 1 {
			return fmt.Errorf("result %+v: %w", result, err)
		}
		return nil
	})
	s.ApplyOperation(manifest.DropPartition, shardtest.Partitions[0])
	s.Start(0)
	waitForHeldFiles(s, 0)
	expected := shardtest.ListShares(0, 1)
	maps.DeleteFunc(expected, func(share shardtest.Share, _ bool) bool { return share.Partition == shardtest.Partitions[0] })
	s.Verify(expected)
}

// The only copy of a saved insert has a corrupt file.
func TestInsertWithCorruptPartitionIsHeldWhole(t *testing.T) {
	t.Parallel()
	s := createShard(t)
	abandonBatch(s, 0)
	disk, directory := s.Replicas[0].Disk, path.Join(shardtest.DataDirectory, "tables", shardtest.Table.UUID, "parts")
	names, err := disk.List(directory)
	require.NoError(t, err)
	require.NoError(t, durable.WriteFile(disk, path.Join(directory, slices.Min(names)), []byte("corrupt")))
	s.Start(0)
	requireHeld(t, s, replay.Broken, replay.Incomplete)
	s.Verify(shardtest.ListShares())
	s.ReplayHeld()
	requireHeld(t, s, replay.Broken)
	s.Verify(map[shardtest.Share]bool{{Batch: 0, Partition: shardtest.Partitions[1]}: true})
	s.DiscardHeld()
	waitForHeldFiles(s, 0)
}

// runSalvage runs `lodestone salvage` with arguments.
func (f *fixture) runSalvage(expectedCode int, arguments ...string) (response admin.SalvageResponse) {
	f.t.Helper()
	result := clustertest.RunCommand(f.t, slices.Concat([]string{"salvage"}, arguments, []string{"--json", "--config", f.ConfigPath})...)
	if err := json.Unmarshal([]byte(result.Stdout), &response); err != nil || result.ExitCode != expectedCode {
		f.t.Fatalf("salvage %q: exit code %d, expected %d:\n%s%s", arguments, result.ExitCode, expectedCode, result.Stdout, result.Stderr)
	}
	return response
}

// One merged file has three held inserts, each of which gets another decision.
func TestSalvageCommandDecidesEachInsertOfMergedFile(t *testing.T) {
	t.Parallel()
	f := startBesideHealthyShard(t)
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	const insertFormat = "INSERT INTO amounts SETTINGS insert_shard_id = 1, insert_deduplication_token = 'token-%d' VALUES (%[1]d, 0)"
	const query = "SELECT id FROM amounts WHERE id IN (SELECT id FROM amounts) ORDER BY id"
	f.query(holder, "CREATE TABLE amounts (id UInt8, key UInt8) PARTITION BY key ORDER BY id")
	lagging.Kill()
	for id := range 3 {
		f.query(holder, fmt.Sprintf(insertFormat, id))
	}
	f.query(holder, "OPTIMIZE TABLE amounts FINAL")
	f.query(holder, "ALTER TABLE amounts DETACH PARTITION 0")
	f.waitForNoStagedFiles(holder)
	f.loseHolder(holder, erased, lagging)
	f.runRestore(0, "--assume-lost", holder.Name)
	f.startNodes(holder)
	holder.SyncBesideHeldInserts(t, "amounts")
	f.query(holder, "ALTER TABLE amounts ATTACH PARTITION 0")
	f.query(holder, "ALTER TABLE amounts FREEZE WITH NAME 'held'") // A held insert blocks no read.
	if ids := f.query(holder, query); ids != "" {
		t.Fatalf("IDs %q before a decision, expected none", ids)
	}
	f.requireCommand("status", 2, "lodestone salvage list")
	f.requireCommand("salvage", 2, "Held: 3 inserts with 3 rows.", "default.amounts", "detached: one of its partitions was detached")
	for arguments, expectedText := range map[string]string{
		"replay": "--all", "discard --all 0123456789abcdef": "either", "discard 12": "16 hexadecimal", "list --reason lost": "unlogged",
		"list --shard 3": "shard 3 does not exist", "list --table absent": "absent",
	} {
		f.requireCommand("salvage "+arguments, 1, expectedText)
	}
	f.requireCommand("salvage discard --all --shard 2", 0, "Given up: 0 inserts")

	discardedID := f.runSalvage(2, "list", "--token", "token-0").Held[0].ID
	f.requireCommand("salvage discard "+discardedID, 0, discardedID, "Given up: 1 insert with 1 row.")
	f.requireCommand("salvage replay "+discardedID, 0, "Replayed: 0 inserts", "No selected insert with ID "+discardedID)
	f.requireCommand("salvage replay --all --token token-1", 0, "Replayed: 1 insert with 1 row.")
	// The copy that the empty disk receives must come with the discard.
	require.NoError(t, holder.Erase())
	f.startNodes(holder)
	holder.WaitForResult(t, "SELECT count() > 0 FROM system.detached_parts WHERE reason = 'salvage-detached'", "1")
	holder.SyncBesideHeldInserts(t, "amounts")
	if response := f.runSalvage(0, "replay", "--all", "--table", "amounts"); len(response.Resolved) != 1 {
		t.Errorf("response %+v, expected the replay of 1 insert", response)
	}
	f.query(holder, fmt.Sprintf(insertFormat, 2))
	holder.WaitForResult(t, query, "1\n2")
	f.requireCommand("salvage", 0, "Held: 0 inserts")
	f.requireCommand("status --wait 1m", 0)
}

// Release 76083bc would replay a copy of a held file.
func TestHeldFilesAreCopiedOnlyAfterFinalization(t *testing.T) {
	t.Parallel()
	s := createUnfinalizedShard(t)
	abandonBatch(s, 0)
	s.ApplyOperation(manifest.DetachPartition, shardtest.Partitions[0])
	s.Start(0)
	if held := requireHeld(t, s, replay.Detached)[0]; !slices.Equal(held.Nodes, []string{s.Replicas[0].Name}) {
		t.Errorf("the nodes %q have the insert, expected only the first", held.Nodes)
	}
	for _, r := range s.Replicas {
		require.NoError(t, r.Host.RaiseFormatVersion(clusterformat.Version4))
	}
	waitForHeldFiles(s, len(shardtest.Partitions))
}

// Release 76083bc keeps the rows of a detached partition in the salvage directories of all replicas.
func TestUpgradeHoldsDeferredSalvageOfPreviousRelease(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Shards: 2, Binary: clustertest.GetReleasedBinary(t)})
	cluster := f.Cluster
	f.Cluster, f.shardID = &clustertest.Cluster{Cluster: cluster.Cluster, Nodes: f.Nodes[:3]}, 1
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	lagging.Kill()
	f.insertBatches(holder, 1)
	f.query(holder, "ALTER TABLE "+table+" DETACH PARTITION 1")
	f.waitForNoStagedFiles(holder)
	f.loseHolder(holder, erased, lagging)
	f.query(lagging, "SYSTEM DROP REPLICA '"+holder.Name+"'")
	f.startNodes(holder)
	for _, node := range f.Nodes {
		node.WaitForResult(t, "SELECT partition_id FROM system.detached_parts WHERE reason = 'salvage-pending'", "1")
	}
	for _, node := range cluster.Nodes {
		node.Command[0] = clustertest.GetBinary(t)
		require.NoError(t, node.Restart(t.Context()))
		node.SyncBesideHeldInserts(t, table)
	}
	f.requireCommand("salvage", 1, "lodestone upgrade finalize")
	// After a rollback, the previous release must still report the held file.
	holder.Command[0] = clustertest.GetReleasedBinary(t)
	require.NoError(t, holder.Restart(t.Context()))
	clustertest.WaitUntil(t, "status reports the held file", func() error {
		if output := clustertest.RunCommand(t, "status", "--config", cluster.ConfigPath).Stdout; !regexp.MustCompile(holder.Name + `.*: may have saved rows`).MatchString(output) {
			return errors.New(output)
		}
		return nil
	})
	holder.Command[0] = clustertest.GetBinary(t)
	require.NoError(t, holder.Restart(t.Context()))
	cluster.FinalizeUpgrade(t)
	f.query(holder, "ALTER TABLE "+table+" ATTACH PARTITION 1")
	f.requireCommand("salvage replay --all", 0, "Replayed: 1 insert", "1 (of 2)")
	f.verifyReplicas()
	f.requireCommand("status --wait 1m", 0)
}
