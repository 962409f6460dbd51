package statements

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/ClickHouse/clickhouse-go/v2"
	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestDDL(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2})
	for name, run := range map[string]func(*testing.T, *clustertest.Cluster){
		"create and describe":      testCreateAndDescribe,
		"add and drop column":      testColumns,
		"drop partition, truncate": testDropPartition,
		"detach and attach":        testDetachPartition,
		"modify TTL":               testModifyTTL,
		"TTL on an added column":   testTTLOnAddedColumn,
		"another cluster":          testOtherClusterIsRefused,
		"drop and create again":    testDropTable,
		"insert with old columns":  testInsertWithOldColumns,
		"insert select":            testInsertSelect,
	} {
		t.Run(name, func(t *testing.T) { run(t, cluster) })
	}
}

func testCreateAndDescribe(t *testing.T, cluster *clustertest.Cluster) {
	first, last := cluster.Nodes[0], cluster.Nodes[5]
	for _, statement := range workload.ListSchemaStatements("described") {
		first.Query(t, statement)
		last.Query(t, statement)
	}
	expectResultOnAll(t, cluster, "SHOW TABLES FROM ads LIKE 'desc%'", "described, described_all")
	expectResult(t, last, "SHOW DATABASES", "ads, default, system")
	expectResult(t, last, "EXISTS TABLE ads.described_all", "1")
	expectResult(t, last, "EXISTS DATABASE absent", "0")
	expectResult(t, last, "SELECT name, engine, sorting_key, total_rows FROM system.tables WHERE name LIKE 'desc%'",
		`described ReplicatedMergeTree advertiser_id, campaign_id, event_time 0, described_all Distributed  \N`)
	expectResult(t, last, "SELECT name, position FROM system.columns WHERE table = 'described' AND is_in_partition_key", "event_time 1")
	if rows := strings.Split(last.Query(t, "DESCRIBE TABLE ads.described_all"), "\n"); len(rows) != 18 ||
		rows[1] != "event_date\tDate\tMATERIALIZED\ttoDate(event_time)\t\t\t" {
		t.Errorf("DESCRIBE returned %q", rows)
	}

	definition := last.Query(t, "SHOW CREATE TABLE ads.described FORMAT TabSeparatedRaw")
	first.Query(t, strings.Replace(definition, "ads.described", "copied", 1))
	if copied := last.Query(t, "SHOW CREATE copied FORMAT TabSeparatedRaw"); strings.Replace(copied, "default.copied", "ads.described", 1) != definition ||
		!strings.Contains(definition, "\nTTL event_time + toIntervalDay(90)\n") {
		t.Errorf("the definition\n%s\ncreated\n%s", definition, copied)
	}
	expectError(t, last, "CREATE TABLE copied (a UInt8) ORDER BY a", errcode.TableAlreadyExists, "default.copied")
	expectError(t, last, "CREATE TABLE log (a UInt8) ENGINE = Log", errcode.NotImplemented, "Log")
	expectError(t, last, "SHOW TABLES FROM absent", errcode.UnknownDatabase, "absent")
	expectError(t, last, "ALTER TABLE copied ON CLUSTER main UPDATE user_id = 1 WHERE user_id = 12345", errcode.NotImplemented, "mutation")
}

func testColumns(t *testing.T, cluster *clustertest.Cluster) {
	first, last := cluster.Nodes[0], cluster.Nodes[5]
	createEvents(t, first, "columns")
	insertEvent(t, first, "columns", 1, 1, 10)
	insertEvent(t, first, "columns", 2, 1, 20)
	const addColumn = "ALTER TABLE ads.columns ON CLUSTER main ADD COLUMN IF NOT EXISTS deal_id UInt32 DEFAULT event_id + 1 AFTER publisher_id"
	first.Query(t, addColumn)
	last.Query(t, "INSERT INTO ads.columns (event_time, event_id, deal_id) VALUES ('2027-03-01 10:00:00', 30, 7)")
	last.Query(t, addColumn)
	const selectDeals = "SELECT deal_id FROM ads.columns ORDER BY event_id"
	expectResultOnAll(t, cluster, selectDeals, "11, 21, 7")
	last.Query(t, "OPTIMIZE TABLE ads.columns FINAL")
	expectResultOnAll(t, cluster, selectDeals, "11, 21, 7")

	last.Query(t, "ALTER TABLE ads.columns ON CLUSTER main DROP COLUMN IF EXISTS deal_id")
	expectError(t, first, selectDeals, errcode.UnknownIdentifier, "deal_id")
	last.Query(t, "ALTER TABLE ads.columns ADD COLUMN deal_id String DEFAULT 'new'")
	expectResultOnAll(t, cluster, selectDeals, "new, new, new")
	expectError(t, first, "ALTER TABLE ads.columns ADD COLUMN seen DateTime DEFAULT now()", errcode.BadArguments, "not deterministic")
}

func testDropPartition(t *testing.T, cluster *clustertest.Cluster) {
	first, last := cluster.Nodes[0], cluster.Nodes[5]
	createEvents(t, first, "retention")
	for day := 1; day <= 3; day++ {
		insertEvent(t, first, "retention", 1, day, 10+day)
		insertEvent(t, first, "retention", 2, day, 20+day)
	}
	const selectIDs = "SELECT event_id FROM ads.retention ORDER BY event_id"
	last.Query(t, "ALTER TABLE ads.retention ON CLUSTER main DROP PARTITION 20270301")
	first.Query(t, "ALTER TABLE ads.retention DROP PARTITION ID '20270302'")
	expectResultOnAll(t, cluster, selectIDs, "13, 23")
	insertEvent(t, first, "retention", 1, 1, 11)
	expectResultOnAll(t, cluster, selectIDs, "11, 13, 23")
	last.Query(t, "TRUNCATE TABLE ads.retention ON CLUSTER main")
	expectResultOnAll(t, cluster, selectIDs, "")
}

func testDetachPartition(t *testing.T, cluster *clustertest.Cluster) {
	first, last := cluster.Nodes[0], cluster.Nodes[5]
	createEvents(t, first, "detached")
	insertEvent(t, first, "detached", 1, 3, 1)
	insertEvent(t, first, "detached", 2, 3, 2)
	insertEvent(t, first, "detached", 2, 4, 3)
	first.Query(t, "ALTER TABLE ads.detached DETACH PARTITION 20270303")
	expectResultOnAll(t, cluster, "SELECT event_id FROM ads.detached", "3")
	last.WaitForResult(t, "SELECT table, count() AS parts, sum(bytes_on_disk) > 0 FROM system.detached_parts WHERE table = 'detached' GROUP BY table, reason",
		"detached\t1\t1")
	last.Query(t, "ALTER TABLE ads.detached ATTACH PARTITION 20270303")
	expectResultOnAll(t, cluster, "SELECT event_id FROM ads.detached ORDER BY event_id", "1, 2, 3")
}

func testModifyTTL(t *testing.T, cluster *clustertest.Cluster) {
	node := cluster.Nodes[1]
	createEvents(t, node, "expiring")
	node.Query(t, "INSERT INTO ads.expiring (event_time, event_id) VALUES (now() - INTERVAL 130 DAY, 1), (now() - INTERVAL 110 DAY, 2)")
	node.Query(t, "ALTER TABLE ads.expiring ON CLUSTER main MODIFY TTL event_time + INTERVAL 120 DAY SETTINGS materialize_ttl_after_modify = 1")
	node.WaitForResult(t, "SELECT event_id FROM ads.expiring", "2")
}

// Each partition is one part that lacks the column of the TTL. Only partition 1 has neither a zero nor a future value.
func testTTLOnAddedColumn(t *testing.T, cluster *clustertest.Cluster) {
	node := cluster.Nodes[0]
	node.Query(t, "CREATE TABLE late_ttl (id UInt8, text String) PARTITION BY id ORDER BY text SETTINGS ttl_only_drop_parts = 1")
	node.Query(t, "INSERT INTO late_ttl VALUES (1, '2020-01-01'), (2, ''), (3, ''), (3, '2020-01-01'), (4, '2020-01-01'), (4, '2100-01-01')")
	node.Query(t, "ALTER TABLE late_ttl ADD COLUMN day Date MATERIALIZED toDateOrZero(text), MODIFY TTL day")
	node.WaitForResult(t, "SELECT min(id), count() FROM late_ttl", "2\t5")
}

func testOtherClusterIsRefused(t *testing.T, cluster *clustertest.Cluster) {
	node := cluster.Nodes[0]
	node.Query(t, "CREATE DATABASE kept ON CLUSTER '{cluster}'")
	defer node.Query(t, "DROP DATABASE kept ON CLUSTER main") // Another subtest lists the databases.
	node.Query(t, "CREATE TABLE kept.t ON CLUSTER default (a UInt8) ORDER BY a")
	node.Query(t, "CREATE TABLE kept.d AS kept.t ENGINE = Distributed('{cluster}', kept, t)")
	node.Query(t, "INSERT INTO kept.d VALUES (1)")
	for _, statement := range []string{
		"DROP DATABASE kept ON CLUSTER staging", "DROP TABLE kept.t ON CLUSTER staging", "TRUNCATE kept.t ON CLUSTER 'staging'",
		"ALTER TABLE kept.t ON CLUSTER staging DROP PARTITION ALL", "SYSTEM STOP MERGES ON CLUSTER staging",
		"OPTIMIZE TABLE kept.t ON CLUSTER staging", "KILL QUERY ON CLUSTER staging WHERE 0",
		"CREATE TABLE kept.other AS kept.t ENGINE = Distributed(staging, kept, t)",
	} {
		expectError(t, node, statement, errcode.ClusterDoesntExist, `"staging"`)
	}
	expectResult(t, node, "SELECT a FROM kept.d", "1")
}

func testDropTable(t *testing.T, cluster *clustertest.Cluster) {
	first, last := cluster.Nodes[0], cluster.Nodes[5]
	createEvents(t, first, "dropped")
	insertEvent(t, first, "dropped", 2, 1, 1)
	last.Query(t, "SYSTEM SYNC REPLICA ads.dropped")
	partPath := last.Query(t, "SELECT path FROM system.parts WHERE table = 'dropped'")
	registryPath := last.Query(t, "SELECT registry_path FROM system.replicas WHERE table = 'dropped'")
	for range 2 {
		first.Query(t, "DROP TABLE IF EXISTS ads.dropped ON CLUSTER main SYNC")
	}
	for _, node := range cluster.Nodes {
		expectError(t, node, "SELECT count() FROM ads.dropped", errcode.UnknownTable, "ads.dropped")
	}
	createEvents(t, last, "dropped")
	expectResultOnAll(t, cluster, "SELECT count() FROM ads.dropped", "0")
	insertEvent(t, first, "dropped", 2, 1, 1)
	expectResultOnAll(t, cluster, "SELECT count() FROM ads.dropped", "1")

	registry, err := cluster.ConnectRegistry()
	require.NoError(t, err)
	defer registry.Close()
	clustertest.WaitUntil(t, "the files and the registry keys are deleted", func() error {
		if _, err := os.Stat(partPath); err == nil {
			return fmt.Errorf("%s exists", partPath)
		}
		response, err := registry.Get(t.Context(), registryPath, clientv3.WithPrefix(), clientv3.WithCountOnly())
		if err == nil && response.Count > 0 {
			return fmt.Errorf("%d keys under %s", response.Count, registryPath)
		}
		return err
	})
}

// The column is added while the node reads the input, which leaves the insert with old columns, as a lost notification does.
func testInsertWithOldColumns(t *testing.T, cluster *clustertest.Cluster) {
	node := cluster.Nodes[1]
	for _, test := range []struct{ format, oldRow, newRow string }{
		{"JSONEachRow", `{"text": "` + strings.Repeat("a", 1000) + `"}`, `{"text": "b", "added": 7}`},
		{"CSV", strings.Repeat("a", 1000), "b,7"},
	} {
		table := "old_columns_" + test.format
		node.Query(t, "CREATE TABLE "+table+" (text String) ORDER BY tuple()")
		insert := client.Request{Query: "INSERT INTO " + table + " FORMAT " + test.format}
		reader, writer := io.Pipe()
		result := make(chan error, 1)
		go func(request client.Request) {
			request.Stream = reader
			_, err := node.Execute(t, request)
			result <- errors.Join(err, reader.Close())
		}(insert)
		// This exceeds the socket buffers, so the node has begun the insert when the write returns.
		_, err := io.WriteString(writer, strings.Repeat(test.oldRow+"\n", 32<<10))
		require.NoError(t, err)
		cluster.Nodes[4].Query(t, "ALTER TABLE "+table+" ADD COLUMN added UInt8")
		_, err = io.WriteString(writer, test.newRow+"\n")
		require.NoError(t, errors.Join(err, writer.Close()))
		if err := <-result; !client.IsRetryable(err) || !strings.Contains(err.Error(), "have changed") {
			t.Errorf("%s: error %v, expected a retryable one about the changed columns", test.format, err)
		}
		insert.Data = []byte(test.newRow)
		node.MustExecute(t, insert)
		expectResult(t, node, "SELECT text, added FROM "+table, "b 7")
	}
}

func testInsertSelect(t *testing.T, cluster *clustertest.Cluster) {
	node := cluster.Nodes[2]
	node.Query(t, "CREATE TABLE numbers (n UInt32, text String, doubled MATERIALIZED n * 2) PARTITION BY n % 3 ORDER BY (text, -n)")
	insert := client.Request{Query: "INSERT INTO numbers SELECT number, toString(number) FROM numbers(100000)", Token: "load"}
	if first, second := node.MustExecute(t, insert), cluster.Nodes[4].MustExecute(t, insert); first.Duplicate || !second.Duplicate {
		t.Errorf("duplicate: %t and then %t", first.Duplicate, second.Duplicate)
	}
	insert.Query += " ORDER BY number DESC"
	if !node.MustExecute(t, insert).Duplicate {
		t.Error("the same rows in another order are not a duplicate")
	}
	const shifted = "INSERT INTO numbers SETTINGS insert_deduplication_token = 'load' SELECT number, toString(99999 - number) FROM numbers(100000)"
	expectError(t, node, shifted, errcode.IncorrectData, "other values")
	expectError(t, node, "INSERT INTO numbers SELECT 1", errcode.NumberOfColumnsDoesntMatch, "1 columns")
	expectResult(t, node, "SELECT count(), sum(doubled), countIf(text = toString(n)) FROM default.numbers", "100000 9999900000 100000")
}

func TestDDLWithUnavailableShard(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Shards: 3})
	issuer, reader, absent := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[4:6]
	createEvents(t, issuer, "events")
	createEvents(t, issuer, "dropped")
	for day := 1; day <= 2; day++ {
		insertEvent(t, issuer, "events", 1, day, 10+day)
		insertEvent(t, issuer, "events", 2, day, 20+day)
	}
	for _, node := range absent {
		node.Kill()
	}
	for _, statement := range []string{"ALTER TABLE ads.events DROP PARTITION 20270301", "ALTER TABLE ads.events ADD COLUMN added UInt8 DEFAULT 5", "DROP TABLE ads.dropped"} {
		// The catalog and the running shards must finish within the timeout.
		expectError(t, issuer, statement+" SETTINGS distributed_ddl_task_timeout = 8, max_table_size_to_drop = 0, max_partition_size_to_drop = 0",
			errcode.Unfinished, "pending in shard 2,")
	}
	issuer.Kill()
	for _, node := range absent {
		require.NoError(t, node.Start(t.Context()))
	}
	reader.WaitForResult(t, "SELECT event_id, added FROM ads.events ORDER BY event_id", "12\t5\n22\t5")
	version := strings.TrimSpace(reader.Query(t, "SELECT metadata_version FROM system.tables WHERE database = 'ads' AND name = 'events'"))
	for _, node := range absent {
		node.WaitForResult(t, "SELECT table, columns_version, pending_operations FROM system.replicas", "events\t"+version+"\t0")
	}
}

func TestCatalogSurvivesRestartWithoutRegistry(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	node := cluster.Nodes[0]
	createEvents(t, node, "events")
	insertEvent(t, node, "events", 1, 1, 1)
	node.Query(t, "SYSTEM SYNC REPLICA ads.events")
	cluster.KillAll()
	require.NoError(t, node.Launch())
	node.WaitForResult(t, "SELECT event_id FROM ads.events", "1")
	expectError(t, node, "SELECT 1 FROM ads.absent", errcode.TableIsReadOnly, "the catalog is unavailable")
	expectError(t, node, "SELECT absent FROM ads.events", errcode.TableIsReadOnly, "the catalog is unavailable")
	expectError(t, node, "INSERT INTO ads.events (absent) VALUES (1)", errcode.TableIsReadOnly, "the catalog is unavailable")
	// A native insert without a column list confirms the columns by a query, which is no process of its own.
	connection, err := clickhouse.Open(&clickhouse.Options{Addr: []string{node.NativeAddress}})
	require.NoError(t, err)
	defer connection.Close()
	var exception *clickhouse.Exception
	if batch, err := connection.PrepareBatch(t.Context(), "INSERT INTO ads.events"); err == nil {
		_ = batch.Abort()
	} else if !errors.As(err, &exception) || exception.Code != int32(errcode.TableIsReadOnly) {
		t.Errorf("the native insert has failed with %v, expected its columns or code %d", err, errcode.TableIsReadOnly)
	}

	require.NoError(t, cluster.EraseCoordinators(t.Context()))
	require.NoError(t, cluster.StartAll(t.Context()))
	expectError(t, node, "SELECT 1 FROM ads.absent", errcode.UnknownTable, "ads.absent")
	createEvents(t, cluster.Nodes[2], "later")
	expectResultOnAll(t, cluster, "SHOW TABLES FROM ads", "events, later")
}
