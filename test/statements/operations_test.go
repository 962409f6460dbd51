package statements

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const pagingAlert = `SELECT database, table, replica_name, is_readonly, is_session_expired, absolute_delay, queue_size, inserts_in_queue,
	merges_in_queue, log_max_index - log_pointer AS log_gap, active_replicas, total_replicas, zookeeper_exception
	FROM system.replicas WHERE is_readonly OR absolute_delay > 300 OR active_replicas < total_replicas`

func TestOperatorStatements(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2})
	for name, run := range map[string]func(*testing.T, *clustertest.Cluster){
		"parts and merges":   testPartsAndMerges,
		"layout and disks":   testLayoutAndDisks,
		"freeze and attach":  testFreeze,
		"processes and kill": testKillQuery,
		"token":              testInsertWithToken,
	} {
		t.Run(name, func(t *testing.T) { run(t, cluster) })
	}
}

func testPartsAndMerges(t *testing.T, cluster *clustertest.Cluster) {
	node := cluster.Nodes[3]
	createEvents(t, node, "events")
	node.Query(t, "SYSTEM STOP MERGES ads.events")
	for eventID := range 4 {
		insertEvent(t, node, "events", 2, 2+eventID/3, eventID)
	}
	node.Query(t, "SYSTEM SYNC REPLICA ads.events ON CLUSTER main")
	const partsByPartition = `SELECT partition, parts, total_rows, size LIKE '% %B', deepest > 0 FROM (SELECT partition, count() AS parts,
		sum(rows) AS total_rows, formatReadableSize(sum(bytes_on_disk)) AS size, max(level) AS deepest FROM system.parts
		WHERE database = 'ads' AND table = 'events' AND active GROUP BY partition ORDER BY partition) ORDER BY partition`
	expectResult(t, node, partsByPartition, "20270302 3 3 1 0, 20270303 1 1 1 0")
	expectResult(t, cluster.Nodes[0], partsByPartition, "")

	node.Query(t, "SYSTEM START MERGES ads.events")
	node.Query(t, "OPTIMIZE TABLE ads.events PARTITION 20270302 FINAL")
	expectResult(t, node, partsByPartition, "20270302 1 3 1 1, 20270303 1 1 1 0")
	const blockRanges = `SELECT name, active, min_block_number, max_block_number, level, rows, hash_of_all_files FROM system.parts
		WHERE database = 'ads' AND table = 'events' AND partition_id = '20270302' AND active ORDER BY min_block_number, level`
	for _, replica := range cluster.Nodes[4:] {
		replica.WaitForResult(t, blockRanges, node.Query(t, blockRanges))
	}
	partName, _, _ := strings.Cut(node.Query(t, blockRanges), "\t")
	expectResult(t, node, "CHECK TABLE ads.events PARTITION 20270302", partName+" 1 ")
	expectResult(t, node, "CHECK TABLE ads.events SETTINGS check_query_single_value_result = 1", "1")
	for _, query := range []string{
		`SELECT type, count() AS entries, min(create_time) AS oldest, max(num_tries) AS tries, any(last_exception) AS error,
			any(postpone_reason) AS reason FROM system.replication_queue WHERE table = 'events' GROUP BY type`,
		"SELECT table, result_part_name, num_parts, round(progress, 2) AS done, elapsed FROM system.merges ORDER BY elapsed DESC",
		"SELECT table, result_part_name, source_replica_hostname, total_size_bytes_compressed, progress FROM system.replicated_fetches",
		"SELECT table, reason, count() AS parts, sum(bytes_on_disk) AS bytes FROM system.detached_parts GROUP BY table, reason",
	} {
		node.WaitForResult(t, query, "")
	}
	for name := range strings.Lines(node.Query(t, "SHOW TABLES FROM system")) {
		node.Query(t, "SELECT * FROM system."+name)
	}
}

func testLayoutAndDisks(t *testing.T, cluster *clustertest.Cluster) {
	var rows []string
	for index, node := range cluster.Nodes {
		rows = append(rows, fmt.Sprint("main ", node.Shard, index%3+1, " ", strings.Replace(node.NativeAddress, ":", " ", 1)))
	}
	node := cluster.Nodes[0]
	expectResult(t, node, "SELECT cluster, shard_num, replica_num, host_name, port FROM system.clusters ORDER BY cluster, shard_num, replica_num",
		strings.Join(rows, ", "))
	expectResult(t, node, `SELECT name, free LIKE '%iB', share BETWEEN 0 AND 1 FROM
		(SELECT name, formatReadableSize(free_space) AS free, round(free_space / total_space, 2) AS share FROM system.disks)`, "default 1 1")
	expectResult(t, node, "SELECT value, changed, readonly FROM system.settings WHERE name = 'max_threads' SETTINGS max_threads = 3", "3 1 0")
	expectResult(t, node, "SELECT name, is_aggregate FROM system.functions WHERE name IN ('uniq', 'toDate') ORDER BY name", "toDate 0, uniq 1")
	expectError(t, node, "SELECT 1 SETTINGS no_such_setting = 1", errcode.UnknownSetting, "no_such_setting")
}

func testFreeze(t *testing.T, cluster *clustertest.Cluster) {
	node := cluster.Nodes[0]
	createEvents(t, node, "frozen")
	insertEvent(t, node, "frozen", 1, 4, 1)
	insertEvent(t, node, "frozen", 2, 4, 2)
	insertEvent(t, node, "frozen", 1, 5, 3)
	node.Query(t, "ALTER TABLE ads.frozen FREEZE PARTITION 20270304 WITH NAME 'nightly'")
	node.Query(t, "ALTER TABLE ads.frozen ON CLUSTER main FREEZE WITH NAME 'whole'")
	expectError(t, node, "ALTER TABLE ads.frozen FREEZE WITH NAME '../outside'", errcode.BadArguments, "../outside")
	node.Query(t, "TRUNCATE TABLE ads.frozen")

	const selectIDs = "SELECT event_id FROM ads.frozen ORDER BY event_id"
	runStatements(t, node, "ALTER TABLE ads.frozen ATTACH BACKUP 'nightly'")
	expectResultOnAll(t, cluster, selectIDs, "1")
	runStatements(t, node, "ALTER TABLE ads.frozen ON CLUSTER main ATTACH BACKUP 'whole'")
	expectResultOnAll(t, cluster, selectIDs, "1, 2, 3")

	node.Query(t, "ALTER TABLE ads.frozen UNFREEZE PARTITION 20270304 WITH NAME 'nightly'")
	node.Query(t, "TRUNCATE TABLE ads.frozen")
	_, err := node.Execute(t, client.Request{Query: "ALTER TABLE ads.frozen ATTACH BACKUP 'nightly'"})
	if rows := node.Query(t, selectIDs); rows != "" {
		t.Errorf("a released copy gave the rows %q, error %v", rows, err)
	}
}

// startEndlessQuery runs a query until it is killed, and then sends its error.
func startEndlessQuery(t *testing.T, node *clustertest.Node, queryID string) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := node.Execute(t, client.Request{
			Query: "SELECT sum(number) FROM system.numbers", Settings: map[string]string{"query_id": queryID, "max_threads": "1"},
		})
		result <- err
	}()
	node.WaitForResult(t, "SELECT query FROM system.processes WHERE read_rows > 0 AND query_id = '"+queryID+"'", "SELECT sum(number) FROM system.numbers")
	return result
}

func testKillQuery(t *testing.T, cluster *clustertest.Cluster) {
	node := cluster.Nodes[0]
	for killer, statement := range map[*clustertest.Node]string{
		node:             "KILL QUERY WHERE query_id = 'report-42'",
		cluster.Nodes[5]: "KILL QUERY ON CLUSTER main WHERE query_id = 'report-42' SYNC",
	} {
		result := startEndlessQuery(t, node, "report-42")
		expectResult(t, node, "SELECT query_id, user, elapsed, memory_usage, query FROM system.processes WHERE elapsed > 3000 ORDER BY elapsed DESC", "")
		if killed := killer.Query(t, statement); !strings.Contains(killed, "\treport-42\t") {
			t.Fatalf("%s returned %q", statement, killed)
		}
		if err := <-result; !errcode.Is(err, errcode.QueryWasCancelled) {
			t.Fatalf("error %v, expected %s", err, errcode.QueryWasCancelled)
		}
	}
}

func testInsertWithToken(t *testing.T, cluster *clustertest.Cluster) {
	createEvents(t, cluster.Nodes[0], "loaded")
	for _, node := range cluster.Nodes {
		node.Query(t, `INSERT INTO ads.loaded (event_time, event_id, event_type, advertiser_id, campaign_id, cost_micros)
			SETTINGS insert_deduplication_token = 'clicks-12-5000-5999' VALUES ('2027-03-07 10:00:00', 900000001, 'click', 7, 701, 2500)`)
	}
	expectResultOnAll(t, cluster, "SELECT event_date, device, cost_micros FROM ads.loaded", "2027-03-07 unknown 2500")
}

func TestRestoreStatements(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2, Restore: "manual"})
	node := cluster.Nodes[0]
	createEvents(t, node, "events")
	insertEvent(t, node, "events", 1, 1, 1)
	insertEvent(t, node, "events", 2, 2, 2)
	node.Query(t, "ALTER TABLE ads.events DROP PARTITION 20270302")
	node.Query(t, "SYSTEM RESTORE REPLICA ads.events ON CLUSTER main")
	node.WaitForResult(t, pagingAlert, "")

	const readOnlyHosts = `SELECT host FROM (SELECT hostName() AS host, table, is_readonly, queue_size FROM clusterAllReplicas('main', system.replicas)
		WHERE is_readonly) ORDER BY host SETTINGS skip_unavailable_shards = 1`
	for _, restoreAll := range []string{"SYSTEM RESTORE REPLICA ads.events ON CLUSTER main", "SYSTEM RESTORE REPLICA ON CLUSTER main ads.events"} {
		_, err := cluster.WipeRegistry(t.Context(), "")
		require.NoError(t, err)
		node.WaitForResult(t, readOnlyHosts, "s1r1\ns1r2\ns1r3\ns2r1\ns2r2\ns2r3")
		if alert := node.Query(t, pagingAlert); !strings.HasPrefix(alert, "ads\tevents\ts1r1\t1\t") {
			t.Errorf("the paging alert returned %q", alert)
		}
		node.Query(t, "SYSTEM RESTART REPLICA ads.events")
		node.Query(t, "SYSTEM RESTORE REPLICA ads.events")
		node.WaitForResult(t, readOnlyHosts, "s2r1\ns2r2\ns2r3")
		node.Query(t, restoreAll)
		node.WaitForResult(t, readOnlyHosts, "")
		node.Query(t, "ALTER TABLE ads.events MODIFY COMMENT 'the catalog is restored too'")
		expectResultOnAll(t, cluster, "SELECT event_id FROM ads.events", "1")
	}
	expectResult(t, node, `SELECT DISTINCT shard, rows FROM clusterAllReplicas('main', system.restores)
		WHERE table = 'events' AND is_republished AND registry_problem != '' AND NOT is_automatic ORDER BY shard`, "1 1, 2 0")
}

// With one disk erased and one machine gone, only the operator can say that the remaining journal suffices.
func TestDropReplicaStandsInForLostMachine(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	survivor, erased, lost := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	createEvents(t, survivor, "events")
	insertEvent(t, survivor, "events", 1, 1, 1)
	survivor.Query(t, "SYSTEM SYNC REPLICA ads.events")
	lost.Kill()
	require.NoError(t, erased.Erase())
	require.NoError(t, erased.Launch())
	survivor.WaitForResult(t, "SELECT is_readonly, waiting_for FROM system.replicas", "1\ts1r3")

	expectError(t, survivor, "SYSTEM DROP REPLICA 'replica3' FROM TABLE ads.events", errcode.BadArguments, "no replica")
	survivor.Query(t, "SYSTEM DROP REPLICA 's1r3' FROM TABLE ads.events")
	insertEvent(t, survivor, "events", 1, 1, 2)
	erased.Query(t, "SYSTEM SYNC REPLICA ads.events")
	expectResult(t, erased, "SELECT event_id FROM ads.events ORDER BY event_id SETTINGS read_scope = 'replica'", "1, 2")
}
