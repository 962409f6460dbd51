package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const (
	sequentialSetting = " SETTINGS select_sequential_consistency = 1"
	heldAdvice        = "lodestone salvage list"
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

// The salvage of the returned replica cannot advance while a peer fails to read its discards.
func TestSequentialReadWaitsForSalvageOfOtherReplica(t *testing.T) {
	t.Parallel()
	f, holder, exclusive := startWithAbsentHolder(t)
	f.assumeLost(holder, exclusive)
	f.insertBatches(f.Nodes[1], 1)
	f.verifyReplicas()
	reader := f.Nodes[2]
	f.requireCount(reader, sequentialSetting, len(f.expected)/partitionCount, false) // The operator has given up the other rows.

	directories, err := filepath.Glob(filepath.Join(f.Nodes[1].DataDirectory, "tables", "*", "parts"))
	require.NoError(t, err)
	obstaclePath := filepath.Join(filepath.Dir(directories[0]), "discarded.json")
	require.NoError(t, os.Mkdir(obstaclePath, 0o700))
	f.startNodes(holder)
	clustertest.WaitUntil(t, "the salvage has failed", func() error {
		return findText(clustertest.RunCommand(t, "status", "--json", "--config", f.ConfigPath).Stdout, "has not listed the discarded inserts")
	})
	requireRefusal(t, reader, countQuery+sequentialSetting+", read_scope = 'replica'", errcode.AllReplicasAreStale, "salvage is returning rows")

	require.NoError(t, os.Remove(obstaclePath))
	f.query(reader, "SYSTEM SYNC REPLICA "+table)
	f.setExpected(exclusive, true)
	f.requireContent(reader, f.query(reader, contentQuery+replicaScope))
}
