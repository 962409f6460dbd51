package faults

import (
	"os"
	"reflect"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// startWithBatch returns a shard in which every replica has the only insert.
func startWithBatch(t *testing.T) (f *fixture, batch int) {
	t.Helper()
	f = startFixture(t, localcluster.Options{})
	batch = f.insertBatches(f.Nodes[0], 1)[0]
	f.verifyReplicas()
	return f, batch
}

// removePartition deletes every copy of the only part of partition.
func (f *fixture) removePartition(partition int) {
	f.t.Helper()
	for _, node := range f.Nodes {
		require.NoError(f.t, os.Remove(f.listPartPaths(node, partition)[0]))
	}
}

// startWithLostPartition returns a shard in which no replica has partition 1 of the only insert.
func startWithLostPartition(t *testing.T) (f *fixture, batch int) {
	t.Helper()
	f, batch = startWithBatch(t)
	f.removePartition(1)
	return f, batch
}

func TestVoidStopsBeforeItLeavesPartialInsert(t *testing.T) {
	t.Parallel()
	f, batch := startWithLostPartition(t)
	stopped, planned := f.runRestore(3, "--void-missing"), f.runRestore(3, "--void-missing", "--dry-run")
	require.Contains(t, stopped.Error, "repeat the command with `--keep-unproven`")
	if listed := stopped.Report.Unproven; len(listed) != len(f.expected)-1 || !reflect.DeepEqual(listed, planned.Report.Unproven) {
		t.Fatalf("the restore lists %+v and its dry run %+v, expected the other %d partitions in both", listed, planned.Report.Unproven, len(f.expected)-1)
	}
	if count := stopped.Report.VoidedRowCount + planned.Report.VoidedRowCount; count != 0 {
		t.Fatalf("%d rows are given up before the decision", count)
	}
	f.runRestore(0, "--void-missing", "--keep-unproven")
	delete(f.expected, share{batch, 1})
	f.verifyReplicas()
}

func TestVoidOmitsRemainderOfInsert(t *testing.T) {
	t.Parallel()
	f, _ := startWithLostPartition(t)
	arguments := []string{"--void-missing"}
	for _, rows := range f.runRestore(3, arguments...).Report.Unproven {
		arguments = append(arguments, "--omit-unproven", rows.PartitionID)
	}
	f.requireCommand("restore --omit-unproven 0", 1, "needs --table")
	f.requireCommand("restore --void-missing --table events --omit-unproven 00 --keep-unproven", 1, `partition ID "00"`, "expected one of 0")
	if report := f.runRestore(0, append(arguments, "--table", table)...).Report; report.VoidedRowCount != rowsPerShare {
		t.Errorf("%d rows are given up, expected %d", report.VoidedRowCount, rowsPerShare)
	}
	f.waitForHeldFiles(f.Nodes[0])
	for _, node := range f.Nodes {
		node.SyncBesideHeldInserts(t, table)
		node.WaitForResult(t, "SELECT count() FROM "+table, "0")
	}
}

func TestFromPartsStopsAtInsertThatLacksPartition(t *testing.T) {
	t.Parallel()
	f, batch := startWithLostPartition(t)
	killNodes(f.Nodes...)
	f.startWithoutJournals()
	stopped := f.runRestore(3, "--from-parts")
	if listed := f.runDryRun(3).Report.Unproven; len(listed) != len(f.expected)-1 || !reflect.DeepEqual(listed, stopped.Report.Unproven) {
		t.Fatalf("the dry run lists %+v and the restore %+v, expected the other %d partitions in both", listed, stopped.Report.Unproven, len(f.expected)-1)
	}
	f.requireRefusal(f.Nodes[0], "--keep-unproven")
	f.runRestore(0, "--keep-unproven")
	delete(f.expected, share{batch, 1})
	f.verifyReplicas()
}

// waitForHeldFiles waits until node has files that only `lodestone salvage` replays.
func (f *fixture) waitForHeldFiles(node *clustertest.Node) {
	f.t.Helper()
	node.WaitForResult(f.t, "SELECT count() > 0 FROM system.detached_parts WHERE reason LIKE 'salvage-%' AND reason != 'salvage-pending'", "1")
	f.requireCommand("status --address "+node.HTTPAddress, 2, "lodestone salvage")
}

// requireUnproven requires that the dry run of command, command itself and the status list partitionIDs of table expiring, and name the decision.
func (f *fixture) requireUnproven(node *clustertest.Node, command string, partitionIDs ...string) {
	f.t.Helper()
	expectedTexts := []string{"--keep-unproven"}
	for _, id := range partitionIDs {
		expectedTexts = append(expectedTexts, "Unproven (undecided), because rows of partition "+id+" can have expired under an earlier TTL")
	}
	address := " --address " + node.HTTPAddress
	f.requireCommand(command+address, 3, expectedTexts...)
	f.requireCommand("restore --dry-run"+address, 3, expectedTexts...)
	f.requireCommand("status"+address, 3, "`lodestone restore --table default.expiring --keep-unproven`")
	for _, text := range []string{expiringQuery, "INSERT INTO expiring (id) SETTINGS insert_shard_id = 1 VALUES (9)"} {
		if _, err := node.Execute(f.t, client.Request{Query: text}); err == nil {
			f.t.Fatalf("%s succeeds before the decision", text)
		}
	}
}

// s1r1 and s1r3 each continue the shard with an empty s1r2, and do not know of each other.
func TestTwoForcedRestoresWaitForChoice(t *testing.T) {
	t.Parallel()
	f := startBesideHealthyShard(t)
	first, erased, second := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.insertBatches(first, 1)
	f.verifyReplicas()
	killNodes(first, erased, second)
	for _, nodes := range [][2]*clustertest.Node{{first, second}, {second, first}} {
		survivor, absent := nodes[0], nodes[1]
		f.loseHolder(absent, erased, survivor)
		f.runRestore(0, "--assume-lost", absent.Name, "--address", survivor.HTTPAddress)
		f.insertBatches(survivor, 1)
		killNodes(survivor, erased)
	}
	f.wipeRegistry()
	f.startNodes(first, erased, second)
	const command = "`lodestone restore --keep-history s1r1` continues at"
	f.waitForStatusText(command)
	require.Contains(t, f.runDryRun(3).Error, command)
	require.Contains(t, f.runRestore(3, "--assume-lost", "s1r2,s1r3").Error, command)
	f.requireRefusal(first, "")
	require.Contains(t, f.runRestore(0, "--keep-history", first.Name).Report.AdoptedFrom, first.Name)
	f.verifyReplicas()
}

func TestFromPartsAndItsDryRunListHeldFiles(t *testing.T) {
	t.Parallel()
	s := stopAfterRefusedInsert(t, "rename", "remove")
	restartWithoutJournals(t, s)
	planned, actual := s.Restore(shard.RestoreOptions{FromParts: true, DryRun: true}), s.Restore(shard.RestoreOptions{FromParts: true})
	if len(actual.HeldFiles) != 2 || !reflect.DeepEqual(planned.HeldFiles, actual.HeldFiles) || planned.HeldRowCount != actual.HeldRowCount {
		t.Errorf("the dry run lists %q and the restore %q, expected both files of the refused insert in each", planned.HeldFiles, actual.HeldFiles)
	}
}
