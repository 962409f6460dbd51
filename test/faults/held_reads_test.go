package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	sequentialSetting = " SETTINGS select_sequential_consistency = 1"
	heldAdvice        = "lodestone salvage list"
	pendingAdvice     = "salvage is returning rows"
	inSyncQuery       = "SELECT is_in_sync FROM system.replicas WHERE database || '.' || table = '" + table + "'"
)

// requireRefusal repeats statement while it has another error.
func requireRefusal(t *testing.T, node *clustertest.Node, statement string, expectedCode errcode.Code, expectedText string) {
	t.Helper()
	clustertest.WaitUntil(t, statement+" is refused", func() error {
		result, err := node.Execute(t, client.Request{Query: statement})
		switch {
		case err == nil:
			t.Fatalf("%s on %s has the result %q, expected code %d", statement, node.Name, result.Text(), expectedCode)
		case !errcode.Is(err, expectedCode) || !strings.Contains(err.Error(), expectedText):
			return err
		}
		return nil
	})
}

// queryBesideHeldInserts runs a query that ends with sequentialSetting. It omits that setting if held inserts cause a refusal.
func (f *fixture) queryBesideHeldInserts(node *clustertest.Node, query string) (text string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, query+" succeeds", func() error {
		result, err := node.Execute(f.t, client.Request{Query: query})
		if err != nil && strings.Contains(err.Error(), heldAdvice) {
			result, err = node.Execute(f.t, client.Request{Query: strings.TrimSuffix(query, sequentialSetting)})
		}
		if err == nil {
			text = result.Text()
		}
		return err
	})
	return text
}

func TestHeldInsertRefusesStatementsThatNeedEverySavedRow(t *testing.T) {
	t.Parallel()
	f, _ := startWithLostPartition(t)
	f.omitRemainder()
	node := f.Nodes[0]
	f.query(node, "CREATE TABLE copy AS "+table)
	t.Run("statements", func(t *testing.T) {
		for _, statement := range []string{
			countQuery + sequentialSetting, countQuery + sequentialSetting + ", read_scope = 'replica'", countQuery + fallbackSetting + "0",
			"INSERT INTO copy SELECT * FROM " + table, "DELETE FROM copy WHERE (" + countQuery + ") = 0",
		} {
			t.Run(statement, func(t *testing.T) {
				t.Parallel()
				requireRefusal(t, node, statement, errcode.AllReplicasAreStale, heldAdvice)
			})
		}
	})
	requireRefusal(t, node, "ALTER TABLE copy REPLACE PARTITION 0 FROM "+table, errcode.TableIsReadOnly, heldAdvice)
	requireRefusal(t, node, "SYSTEM SYNC REPLICA "+table, errcode.Unfinished, heldAdvice)
	f.requireCount(node, "", 0, true)
	node.WaitForResult(t, inSyncQuery, "0")

	killNodes(f.Nodes...) // The first report after a start has the held files.
	f.startNodes(f.Nodes...)
	requireRefusal(t, node, countQuery+sequentialSetting, errcode.AllReplicasAreStale, heldAdvice)

	f.requireCommand("salvage replay --all", 0, "Replayed: 1 insert")
	for _, reader := range f.Nodes {
		f.query(reader, "SYSTEM SYNC REPLICA "+table)
		reader.WaitForResult(t, inSyncQuery, "1")
		if actual := f.query(reader, countQuery+sequentialSetting); actual != fmt.Sprint(rowsPerShare) {
			t.Errorf("%s has %s rows, expected %d", reader.Name, actual, rowsPerShare)
		}
	}
}

// startWithBlockedSalvage returns a cluster whose first node alone has the batches exclusive. Its salvage cannot advance while
// a peer fails to read its discards, that is until obstaclePath is removed.
func startWithBlockedSalvage(t *testing.T) (f *fixture, exclusive []int, obstaclePath string) {
	t.Helper()
	f, holder, exclusive := startWithAbsentHolder(t)
	f.assumeLost(holder, exclusive)
	f.insertBatches(f.Nodes[1], 1)
	f.verifyReplicas()
	reader := f.Nodes[2]
	f.requireCount(reader, sequentialSetting, len(f.expected)/partitionCount, false) // The operator has given up the other rows.

	obstaclePath = filepath.Join(f.findTableDirectory(f.Nodes[1]), "discarded.json")
	require.NoError(t, os.Mkdir(obstaclePath, 0o700))
	f.startNodes(holder)
	f.waitForStatusText("has not listed the discarded inserts")
	requireRefusal(t, reader, countQuery+sequentialSetting+", read_scope = 'replica'", errcode.AllReplicasAreStale, pendingAdvice)
	return f, exclusive, obstaclePath
}

func (f *fixture) findTableDirectory(node *clustertest.Node) string {
	f.t.Helper()
	directories, err := filepath.Glob(filepath.Join(node.DataDirectory, "tables", "*", "parts"))
	require.NoError(f.t, err)
	return filepath.Dir(directories[0])
}

func TestSequentialReadWaitsForSalvageOfOtherReplica(t *testing.T) {
	t.Parallel()
	f, exclusive, obstaclePath := startWithBlockedSalvage(t)
	reader := f.Nodes[2]
	require.NoError(t, os.Remove(obstaclePath))
	f.query(reader, "SYSTEM SYNC REPLICA "+table)
	f.setExpected(exclusive, true)
	f.requireContent(reader, f.query(reader, contentQuery+replicaScope))
}

// The results are marked or refused, as before the election.
func TestElectionKeepsPendingSalvage(t *testing.T) {
	t.Parallel()
	f, exclusive, obstaclePath := startWithBlockedSalvage(t)
	holder, reader := f.Nodes[0], f.Nodes[2]
	f.insertBatches(reader, 1) // This entry or the next records that the holder has rejoined.
	f.waitForStatus(holder, "log_pointer >= "+f.readStatus(reader, "log_pointer"), "1")
	f.insertBatches(reader, 1)
	killNodes(f.Nodes...)
	require.NoError(t, os.Remove(obstaclePath))
	f.startNodes(f.Nodes[1:]...)
	f.insertBatches(reader, 1)
	f.requireCount(reader, "", len(f.expected)/partitionCount, true)
	requireRefusal(t, reader, countQuery+sequentialSetting, errcode.AllReplicasAreStale, pendingAdvice)
	f.startNodes(holder)
	f.setExpected(exclusive, true)
	f.verifyReplicas()

	// A finished salvage outlives an election too.
	killNodes(f.Nodes...)
	f.startNodes(f.Nodes[1:]...)
	f.insertBatches(reader, 1)
	f.verifyReplicas()
	for _, settings := range []string{"", sequentialSetting} {
		f.requireCount(reader, settings, len(f.expected)/partitionCount, false)
	}
}

// The peers cannot store the copies of the held files, and the only replica that has them stops.
func TestHeldInsertWithoutCopyCountsWhileItsReplicaIsDown(t *testing.T) {
	t.Parallel()
	f, holder, exclusive := startWithAbsentHolder(t)
	f.assumeLost(holder, exclusive)
	reader := f.Nodes[2]
	f.query(reader, "ALTER TABLE "+table+" DETACH PARTITION 0")
	for _, node := range f.Nodes[1:] {
		path := filepath.Join(f.findTableDirectory(node), "detached")
		require.NoError(t, errors.Join(os.RemoveAll(path), os.WriteFile(path, nil, 0o600)))
	}
	f.startNodes(holder)
	requireRefusal(t, holder, "SYSTEM SYNC REPLICA "+table, errcode.Unfinished, heldAdvice)
	requireRefusal(t, reader, countQuery+sequentialSetting, errcode.AllReplicasAreStale, heldAdvice)
	holder.Kill()
	requireRefusal(t, reader, countQuery+sequentialSetting, errcode.AllReplicasAreStale, pendingAdvice)
	if !reader.MustExecuteWithRetries(t, client.Request{Query: countQuery}).Stale {
		t.Fatalf("the result is not marked, although only %s has the batches %v", holder.Name, exclusive)
	}
}

// The forced restore is long over when a wipe leaves the file of an attempt that only the leader had journaled.
func TestFileFromAfterForcedRestoreRefusesNoRead(t *testing.T) {
	t.Parallel()
	f, holder, exclusive := startWithAbsentHolder(t)
	f.assumeLost(holder, exclusive)
	// A part of the lost disk stands for that attempt.
	lostPaths, err := filepath.Glob(filepath.Join(f.findTableDirectory(holder), "parts", "0_*.part"))
	require.NoError(t, err)
	var attempt inventory.File
	for _, path := range lostPaths {
		if file, _ := inventory.ParseFileName(filepath.Base(path)); file.Min > attempt.Min {
			attempt = file
		}
	}
	data, err := os.ReadFile(filepath.Join(f.findTableDirectory(holder), "parts", attempt.FileName()))
	require.NoError(t, errors.Join(err, holder.Erase()))
	f.startNodes(holder)
	f.stopMerges()
	f.insertBatches(holder, 1)
	f.verifyReplicas()
	savedPaths := f.listPartPaths(holder, 0)
	saved, _ := inventory.ParseFileName(filepath.Base(savedPaths[len(savedPaths)-1]))
	staged := inventory.StagedFile{
		Ticket: manifest.Ticket{Epoch: saved.Epoch, Sequence: 1000}, Partition: attempt.Partition, RowCount: attempt.RowCount, AttemptIDSum: attempt.AttemptIDSum,
	}
	holder.Kill()
	f.wipeRegistry()
	f.insertBatches(f.Nodes[1], 1)
	require.NoError(t, os.WriteFile(filepath.Join(savedPaths[0], "../../salvage/abandoned_"+staged.FileName()), data, 0o600))
	f.startNodes(holder)
	for _, node := range f.Nodes {
		node.WaitForResult(t, "SELECT reason FROM system.detached_parts"+whereTable, "salvage-unlogged")
	}

	for _, node := range f.Nodes {
		f.query(node, "SYSTEM SYNC REPLICA "+table)
		node.WaitForResult(t, inSyncQuery, "1")
		f.requireContent(node, f.query(node, contentQuery+sequentialSetting))
	}
	f.waitForUnmarkedResult()
}
