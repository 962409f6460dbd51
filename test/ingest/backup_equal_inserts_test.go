package ingest_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

const allowNewerRows = " SETTINGS allow_non_empty_tables = 1"

func TestBackupLoadsOnceBesideEqualInsert(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(n UInt8) PARTITION BY n ORDER BY n SETTINGS replicated_deduplication_window = 1")
	const insert, load = "INSERT INTO t VALUES (7), (8)", "ALTER TABLE t ON CLUSTER default ATTACH BACKUP "
	for _, statement := range []string{
		insert, "INSERT INTO t VALUES (1)", insert, "INSERT INTO t VALUES (2)", "ALTER TABLE t ON CLUSTER default FREEZE WITH NAME 'first'", "TRUNCATE TABLE t", insert,
	} {
		node.Query(t, statement)
	}
	checkRefusal(t, node, client.Request{Query: load + "'first'"}, errcode.BadArguments, "allow_non_empty_tables")
	checkRowCount(t, node, "a refused load", 2)
	for _, step := range []struct {
		statement        string
		expectedRowCount int
	}{
		{load + "'first'" + allowNewerRows, 8},
		{load + "'first'" + allowNewerRows, 8},
		{load + "'first'", 8},
		{insert, 8}, // A retry of the newest insert.
		{"INSERT INTO t VALUES (3)", 9},
		{insert, 11},
		{insert, 11},
		{"ALTER TABLE t ON CLUSTER default FREEZE WITH NAME 'second'", 11},
		{"TRUNCATE TABLE t", 0},
		{load + "'second'", 11},
		{"INSERT INTO t VALUES (4)", 12},
		{"TRUNCATE TABLE t", 0},
		{insert, 2},
		{load + "'second'" + allowNewerRows, 13},
		{load + "'first'" + allowNewerRows, 13},
	} {
		node.Query(t, step.statement)
		checkRowCount(t, node, step.statement, step.expectedRowCount)
	}
}

func TestRenumberedRowsAreFoundAfterDropOfEqualInsert(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(n UInt8, id UInt64 MATERIALIZED rand64()) PARTITION BY id ORDER BY n SETTINGS replicated_deduplication_window = 1")
	const insert = "INSERT INTO t VALUES (7)"
	node.Query(t, insert)
	load := "ALTER TABLE t ATTACH BACKUP 'b' PARTITION " + node.Query(t, "SELECT id FROM t")
	for _, statement := range []string{"ALTER TABLE t FREEZE WITH NAME 'b'", "INSERT INTO t VALUES (1)", "TRUNCATE TABLE t", insert} {
		node.Query(t, statement)
	}
	checkRefusal(t, node, client.Request{Query: load}, errcode.IncorrectData, "allow_non_empty_tables")
	checkRowCount(t, node, "an equal insert in another partition", 1)
	partition := node.Query(t, "SELECT id FROM t SETTINGS select_sequential_consistency = 1")
	node.Query(t, load+allowNewerRows)
	checkRowCount(t, node, "the load", 2)
	node.Query(t, "ALTER TABLE t DROP PARTITION "+partition)
	for _, settings := range []string{"", allowNewerRows} {
		node.Query(t, load+settings)
		checkRowCount(t, node, load+settings, 1)
	}
}

// Both inserts have generation 0.
func TestEqualInsertsOfTwoBackupsBothLoad(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(n UInt8) ORDER BY n SETTINGS replicated_deduplication_window = 1")
	names := []string{"'first'", "'second'"}
	for _, name := range names {
		for _, statement := range []string{"INSERT INTO t VALUES (7)", "ALTER TABLE t FREEZE WITH NAME " + name, "INSERT INTO t VALUES (1)", "TRUNCATE TABLE t"} {
			node.Query(t, statement)
		}
	}
	for _, name := range append(names, names...) {
		runStatements(t, node, "ALTER TABLE t ATTACH BACKUP "+name+allowNewerRows)
	}
	checkRowCount(t, node, "two loads of each backup", 2)
}
