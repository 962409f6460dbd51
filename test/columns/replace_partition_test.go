package columns

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestReplacePartition(t *testing.T) {
	s := startSession(t, 3)
	s.runSubtest("no reader sees half", testReadersSeeWholeReplacements)
	s.runSubtest("other statements cover the copy", testStatementsCoverCopy)
	s.runSubtest("stored rows are copied", testStoredRowsAreCopied)
	s.runSubtest("refusals", testReplacementRefusals)
	s.runSubtest("corrupt source", testCorruptSourceIsCopiedFromOtherReplica)
	s.runSubtest("interruption", testInterruptedReplacement)
}

// fillShards inserts a row into the partitions 1 and 2 of each shard of a table.
func (s *session) fillShards(table string, value int) {
	s.t.Helper()
	for shard := 1; shard <= 3; shard++ {
		s.run(fmt.Sprintf("INSERT INTO %s SETTINGS insert_shard_id = %d VALUES (1, %[2]d, %[3]d), (2, %[2]d, %[3]d)", table, shard, value))
	}
}

// createPair creates the table name with the value 1, and name_source with the value 2.
func (s *session) createPair(name string) {
	s.t.Helper()
	s.run("CREATE TABLE "+name+" (day UInt8, id UInt8, value UInt32) ENGINE = MergeTree PARTITION BY day ORDER BY id", "CREATE TABLE "+name+"_source AS "+name)
	s.fillShards(name, 1)
	s.fillShards(name+"_source", 2)
}

func (s *session) expectSums(table, expected string) {
	s.t.Helper()
	s.expectResult("SELECT day, count(), sum(value) FROM "+table+" GROUP BY day ORDER BY day", expected)
}

func testReadersSeeWholeReplacements(s *session) {
	s.createPair("events")
	var readers sync.WaitGroup
	var isStopped atomic.Bool
	for _, node := range []*clustertest.Node{s.Nodes[0], s.Nodes[4], s.Nodes[8]} {
		readers.Go(func() {
			for !isStopped.Load() {
				const query = "SELECT count(), uniqExact(value), uniqExact(id), min(value) = (SELECT max(value) FROM events WHERE day = 1) FROM events WHERE day = 1"
				if result, err := node.ExecuteWithRetries(s.t, client.Request{Query: query}); err != nil || result.Text() != "3\t1\t3\t1" {
					s.t.Errorf("%s has read %q with error %v, expected one whole version of the partition", node.Name, result.Text(), err)
					return
				}
			}
		})
	}
	defer func() { isStopped.Store(true); readers.Wait() }()
	for value := 2; value < 6; value++ {
		s.run("ALTER TABLE events REPLACE PARTITION 1 FROM events_source")
		s.expectSums("events", fmt.Sprintf("1 3 %d; 2 3 3", 3*value))
		s.run("TRUNCATE TABLE events_source")
		s.fillShards("events_source", value+1)
	}
}

func testStatementsCoverCopy(s *session) {
	const onCluster = "ALTER TABLE days ON CLUSTER '{cluster}' "
	s.createPair("days")
	s.run("ALTER TABLE days REPLACE PARTITION 1 FROM days_source", "ALTER TABLE days REPLACE PARTITION ID '2' FROM days_source", "INSERT INTO days VALUES (1, 9, 100)")
	s.expectSums("days", "1 4 106; 2 3 6")
	s.run("SYSTEM SYNC REPLICA ON CLUSTER '{cluster}' days", onCluster+"FREEZE PARTITION 1 WITH NAME 'one'")
	s.expectResult("SELECT partition, partition_id, sum(rows) FROM clusterAllReplicas('{cluster}', system.parts) WHERE table = 'days' AND active AND partition_id = '1' GROUP BY ALL", "1 1 12")
	if checked := s.send(client.Request{Query: "CHECK TABLE days PARTITION 2 SETTINGS check_query_single_value_result = 0"}).Text(); !strings.HasPrefix(checked, "copy-") {
		s.t.Errorf("CHECK TABLE returned %q, expected the copied parts", checked)
	}
	s.run("ALTER TABLE days DETACH PARTITION 1")
	s.expectSums("days", "2 3 6")
	s.run("ALTER TABLE days ATTACH PARTITION 1", "ALTER TABLE days DELETE IN PARTITION 1 WHERE id = 1", "OPTIMIZE TABLE days PARTITION 1 FINAL")
	s.expectSums("days", "1 3 104; 2 3 6")
	s.run("ALTER TABLE days_source REPLACE PARTITION 1 FROM days", "ALTER TABLE days REPLACE PARTITION 2 FROM days")
	s.expectSums("days_source", "1 3 104; 2 3 6")
	s.run("ALTER TABLE days DROP PARTITION 1")
	s.expectSums("days", "2 3 6")
	s.run(onCluster + "ATTACH BACKUP 'one' PARTITION 1")
	s.expectSums("days", "1 3 104; 2 3 6")
	s.run("ALTER TABLE days REPLACE PARTITION 1 FROM days")
	s.expectError(onCluster+"ATTACH BACKUP 'one' PARTITION 1", "other rows now")
	s.run("CREATE TABLE day_sums (day UInt8, value UInt64) ENGINE = SummingMergeTree ORDER BY day",
		"CREATE MATERIALIZED VIEW days_view ENGINE = SummingMergeTree ORDER BY day POPULATE AS SELECT day, sum(value) AS value FROM days GROUP BY day", "ALTER TABLE days DROP PARTITION 1")
	s.expectSums("days_view", "1 1 104; 2 1 6")
	s.expectError("ALTER TABLE days REPLACE PARTITION 1 FROM days_source", "materialized view")
}

func testStoredRowsAreCopied(s *session) {
	s.run("CREATE TABLE versions (id UInt8, version UInt8, is_deleted UInt8, noise UInt64 MATERIALIZED rand64()) ENGINE = ReplacingMergeTree(version, is_deleted) ORDER BY id",
		"CREATE TABLE versions_copy AS versions", "INSERT INTO versions SETTINGS insert_shard_id = 1 VALUES (1, 1, 0), (2, 1, 0), (3, 1, 0)",
		"INSERT INTO versions SETTINGS insert_shard_id = 2 VALUES (1, 2, 1)", "SYSTEM STOP MERGES versions", "DELETE FROM versions WHERE id = 3",
		"ALTER TABLE versions_copy REPLACE PARTITION tuple() FROM versions")
	s.expectResult("SELECT id, noise = (SELECT noise FROM versions FINAL WHERE id = 2) FROM versions_copy FINAL", "2 1")
}

func testReplacementRefusals(s *session) {
	s.createPair("kept")
	s.run("CREATE TABLE other_key AS kept ENGINE = MergeTree PARTITION BY day ORDER BY value", "CREATE TABLE other_columns AS kept", "ALTER TABLE other_columns MODIFY COLUMN value UInt64")
	for rest, expected := range map[string]string{
		"3 FROM kept_source": "has no rows", "ALL FROM kept_source": "name one partition", "1 FROM other_key": "differ in ORDER BY", "1 FROM other_columns": "different structure",
		"1 FROM absent": "absent", "1 FROM kept_source, DROP PARTITION 2": "together with other",
	} {
		s.expectError("ALTER TABLE kept REPLACE PARTITION "+rest, expected)
	}
	s.run("CREATE TABLE computed (time DateTime, day Date MATERIALIZED toDate(time)) ENGINE = MergeTree PARTITION BY day ORDER BY time",
		"CREATE TABLE supplied (time DateTime, day Date) ENGINE = MergeTree PARTITION BY day ORDER BY time", "INSERT INTO supplied VALUES ('2027-01-05 01:00:00', '2027-01-02')")
	if _, err := s.selectNode().ExecuteWithRetries(s.t, client.Request{Query: "ALTER TABLE computed REPLACE PARTITION '2027-01-02' FROM supplied"}); !errcode.Is(err, errcode.IncorrectData) {
		s.t.Errorf("error %v, expected code 117 for a row that the target cannot store", err)
	}
	s.expectSums("kept", "1 3 3; 2 3 3")
	s.run("TRUNCATE TABLE kept_source", "ALTER TABLE kept REPLACE PARTITION 1 FROM kept_source SETTINGS allow_replace_partition_from_empty_source = 1")
	s.expectSums("kept", "2 3 3")
}

// The last shard has lost the files of the source, so only the others copy their rows.
func (s *session) listPartFiles(node *clustertest.Node, table, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "tables", node.Query(s.t, "SELECT uuid FROM system.tables WHERE name = '"+table+"'"), "parts", pattern))
	require.NoError(s.t, err)
	return paths
}

func testCorruptSourceIsCopiedFromOtherReplica(s *session) {
	s.createPair("damaged")
	s.run("SYSTEM SYNC REPLICA ON CLUSTER '{cluster}' damaged_source")
	paths := s.listPartFiles(s.Nodes[0], "damaged_source", "1_*")
	if len(paths) != 1 {
		s.t.Fatalf("partition 1 has the files %v, expected one", paths)
	}
	data, err := os.ReadFile(paths[0])
	require.NoError(s.t, errors.Join(err, os.WriteFile(paths[0], make([]byte, len(data)), 0o600)))
	s.run("ALTER TABLE damaged REPLACE PARTITION 1 FROM damaged_source")
	s.expectSums("damaged", "1 3 6; 2 3 3")
}

func testInterruptedReplacement(s *session) {
	s.createPair("partial")
	s.run("SYSTEM SYNC REPLICA ON CLUSTER '{cluster}' partial_source")
	for _, node := range s.ListReplicas(3) {
		require.NoError(s.t, errors.Join(column.MapSlice(s.listPartFiles(node, "partial_source", "*"), os.Remove)...))
	}
	s.run("SYSTEM RESTART REPLICA ON CLUSTER '{cluster}' partial_source")
	_, err := s.Nodes[0].Execute(s.t, client.Request{Query: "ALTER TABLE partial REPLACE PARTITION 1 FROM partial_source SETTINGS receive_timeout = 2"})
	if !errcode.Is(err, errcode.TableIsReadOnly) {
		s.t.Errorf("error %v, expected that the statement was not executed", err)
	}
	s.expectSums("partial", "1 3 3; 2 3 3")
	waitForCopy := func(isExpected bool) {
		clustertest.WaitUntil(s.t, fmt.Sprint("the existence of the copy is ", isExpected), func() error {
			if paths := s.listPartFiles(s.Nodes[3], "partial", "copy-*"); (paths != nil) != isExpected {
				return fmt.Errorf("files %v", paths)
			}
			return nil
		})
	}
	waitForCopy(false)
	const readShard = "SELECT count() FROM partial SETTINGS read_scope = 'replica'"
	shardRowCount := s.Nodes[3].MustExecuteWithRetries(s.t, client.Request{Query: readShard}).Text()
	var statement sync.WaitGroup
	var isStopped atomic.Bool
	defer func() { isStopped.Store(true); statement.Wait() }()
	statement.Go(func() {
		for !isStopped.Load() { // On busy cores, an attempt can end before it has copied a row.
			_, _ = s.Nodes[0].Execute(s.t, client.Request{Query: "ALTER TABLE partial REPLACE PARTITION 1 FROM partial_source SETTINGS receive_timeout = 3, distributed_ddl_task_timeout = 2"})
		}
	})
	waitForCopy(true)
	isStopped.Store(true)
	clustertest.KillNodes(s.ListReplicas(1)...) // Another shard than the first must cancel the replacement.
	statement.Wait()
	if actual := s.Nodes[3].MustExecuteWithRetries(s.t, client.Request{Query: readShard}).Text(); actual != shardRowCount {
		s.t.Errorf("shard 2 has %s rows beside the abandoned copy, expected %s", actual, shardRowCount)
	}
	waitForCopy(false)
	clustertest.StartNodes(s.t, s.ListReplicas(1)[1:]...)
	s.expectSums("partial", "1 3 3; 2 3 3")
	s.run("ALTER TABLE partial REPLACE PARTITION 2 FROM partial")
	s.expectSums("partial", "1 3 3; 2 3 3")
}
