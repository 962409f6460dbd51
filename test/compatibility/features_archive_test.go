package compatibility

import (
	"errors"
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/kafkaload"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const (
	featureDestination = "destination"
	// queuedInsertCount inserts follow the stop of shard 2, which is the home of about half of their tokens.
	queuedInsertCount = 8
	failingRange      = "has(range(first_address, last_address), 7)"
	failingDefault    = " ADD COLUMN number UInt32 DEFAULT toUInt32(text)"
)

// featureStatements use each stored feature of cluster format 4 that needs no fault and no other server.
var featureStatements = []string{
	"CREATE TABLE clicks (at DateTime('UTC'), campaign UInt32, cost Int64, PROJECTION by_campaign (SELECT campaign, sum(cost) GROUP BY campaign)) " +
		"ENGINE = MergeTree PARTITION BY toDate(at) ORDER BY campaign",
	"CREATE TABLE days (day Date, cost Int64) ENGINE = SummingMergeTree ORDER BY day",
	"CREATE MATERIALIZED VIEW days_view TO days AS SELECT toDate(at) AS day, sum(cost) AS cost FROM clicks GROUP BY day",
	"CREATE MATERIALIZED VIEW states ENGINE = AggregatingMergeTree ORDER BY day AS SELECT toDate(at) AS day, uniqExactState(campaign) AS campaigns FROM clicks GROUP BY day",
	"INSERT INTO clicks SETTINGS insert_deduplication_token = 'first' VALUES ('2027-01-01 10:00:00', 1, 1), ('2027-01-01 11:00:00', 2, 10)",
	"ALTER TABLE clicks DROP PARTITION '2027-01-01'", // It archives the rows of the views.
	"INSERT INTO clicks SETTINGS insert_deduplication_token = 'second' VALUES ('2027-01-02 10:00:00', 1, 100), ('2027-01-02 11:00:00', 3, 1000)",

	"CREATE TABLE campaigns (id UInt64, name String, version UInt32) ENGINE = ReplacingMergeTree(version) ORDER BY id",
	"INSERT INTO campaigns VALUES (1, 'old', 1), (2, 'other', 1)",
	"INSERT INTO campaigns VALUES (1, 'new', 2)",
	"CREATE VIEW current_campaigns AS SELECT id, name FROM campaigns FINAL",
	"CREATE DICTIONARY campaign_names (id UInt64, name String) PRIMARY KEY id SOURCE(CLICKHOUSE(TABLE 'current_campaigns')) LAYOUT(HASHED()) LIFETIME(1)",

	"CREATE TABLE spans (id UInt32, trace String, twice UInt64 ALIAS id * 2, n Nested(a UInt8, b String), INDEX by_trace trace TYPE bloom_filter) " +
		"ENGINE = MergeTree ORDER BY id SAMPLE BY id",
	"INSERT INTO spans VALUES (1, 'x', [1, 2], ['p', 'q']), (2, 'y', [], [])",

	"CREATE TABLE changed (id UInt32, quantity UInt8, device String) ENGINE = MergeTree ORDER BY id",
	"INSERT INTO changed VALUES (1, 200, 'phone')",
	"ALTER TABLE changed MODIFY COLUMN quantity UInt32",
	"ALTER TABLE changed RENAME COLUMN device TO device_type",
	"INSERT INTO changed VALUES (2, 70000, 'tablet')",
	"RENAME TABLE changed TO renamed",

	"CREATE TABLE replaced (day UInt8, id UInt32) ENGINE = MergeTree PARTITION BY day ORDER BY id",
	"INSERT INTO replaced VALUES (1, 1), (2, 2)",
	"CREATE TABLE staging ENGINE = MergeTree PARTITION BY day ORDER BY id AS SELECT toUInt8(1) AS day, toUInt32(10) AS id",
	"ALTER TABLE replaced REPLACE PARTITION 1 FROM staging",

	"CREATE TABLE packed (id UInt32) ENGINE = MergeTree PARTITION BY id ORDER BY id",
	"INSERT INTO packed SELECT number FROM numbers(300)",

	"CREATE TABLE expired (id UInt32, at DateTime) ENGINE = MergeTree ORDER BY id TTL at + INTERVAL 1 DAY",
	"INSERT INTO expired VALUES (1, '2001-01-01 00:00:00'), (2, '2100-01-01 00:00:00')",
	"ALTER TABLE expired MATERIALIZE TTL",

	"CREATE TABLE streamed (id UInt32) ENGINE = MergeTree ORDER BY id",
	"INSERT INTO streamed SETTINGS insert_stream = 's', insert_stream_from = 0, insert_stream_to = 2 VALUES (1), (2)",
	"ALTER TABLE streamed MOVE STREAM 's' TO SHARD 1",
	"ALTER TABLE streamed MOVE STREAM 's' TO SHARD 2",
	"ALTER TABLE streamed SKIP STREAM 's' TO OFFSET 5",

	"CREATE TABLE input (id UInt32) ENGINE = Null",
	"CREATE TABLE doubled (id UInt32) ENGINE = MergeTree ORDER BY id",
	"CREATE MATERIALIZED VIEW doubled_view TO doubled AS SELECT id * 2 AS id FROM input",
	"CREATE MATERIALIZED VIEW copies ENGINE = MergeTree ORDER BY id AS SELECT id FROM input",
	"INSERT INTO input SETTINGS insert_deduplication_token = 'input' VALUES (1), (2)",

	"CREATE DATABASE shop",
	"CREATE TABLE shop.orders (id UInt32, user String) ENGINE = MergeTree ORDER BY id",
	"INSERT INTO shop.orders SETTINGS insert_deduplication_token = 'orders' VALUES (1, 'a'), (2, 'b'), (3, 'c')",
	"DELETE FROM shop.orders WHERE user = 'a' SETTINGS mutations_sync = 2",
	"BACKUP DATABASE shop TO Disk('destination', 'full')",
	"INSERT INTO shop.orders VALUES (4, 'd')",
	"BACKUP DATABASE shop TO Disk('destination', 'incremental') SETTINGS base_backup = Disk('destination', 'full')",
	"DELETE FROM shop.orders WHERE user = 'b' SETTINGS mutations_sync = 2",

	"CREATE TABLE queued (id UInt32) ENGINE = MergeTree ORDER BY id",
}

// unreadableTables are the tables that 81409328 fails to read after these statements, by LOSS-300, LOSS-301 and LOSS-302.
var unreadableTables = map[string][]string{
	"stuck_ttl": {
		"CREATE TABLE stuck_ttl (id UInt32, at DateTime, received DateTime) ENGINE = MergeTree ORDER BY id TTL coalesce(at, received) + INTERVAL 30 DAY",
		"INSERT INTO stuck_ttl VALUES (1, '2001-01-01 00:00:00', 0), (2, '2100-01-01 00:00:00', 0)",
	},
	"stuck_delete": {
		"CREATE TABLE stuck_delete (id UInt32, first_address UInt32, last_address UInt32) ENGINE = MergeTree ORDER BY id",
		"INSERT INTO stuck_delete VALUES (1, 5, 10), (2, 0, 67108864), (3, 50, 60)",
		"DELETE FROM stuck_delete WHERE " + failingRange,
	},
	"stuck_default": {
		"CREATE TABLE stuck_default (id UInt32, text String) ENGINE = MergeTree ORDER BY id",
		"SYSTEM STOP MERGES ON CLUSTER main stuck_default",
		"INSERT INTO stuck_default VALUES (1, 'n/a'), (2, '2'), (3, '3')",
		"DELETE FROM stuck_default WHERE text = 'n/a'",
		"ALTER TABLE stuck_default" + failingDefault,
		"SYSTEM START MERGES ON CLUSTER main stuck_default",
		"DELETE FROM stuck_default WHERE number = 3",
	},
	"stuck_version": {
		"CREATE TABLE stuck_version (id UInt32, version UInt32, text String) ENGINE = ReplacingMergeTree(version) ORDER BY id",
		"INSERT INTO stuck_version VALUES (1, 1, 'n/a'), (1, 2, '12')",
		"ALTER TABLE stuck_version" + failingDefault,
	},
}

func buildQueuedInsert(index int) client.Request {
	return client.Request{Query: fmt.Sprintf("INSERT INTO queued VALUES (%d)", index), Token: fmt.Sprint("queued-", index)}
}

// writeFeaturesArchive needs 81409328 as the executable under test, because later builds do not leave tables unreadable.
func writeFeaturesArchive(t *testing.T, path string) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCores: 2, Configure: func(cluster *config.Config) {
		cluster.ClusterID, cluster.Limits.MemoryMiB = "compatibility", 8192 // The check of failingRange needs 800 MB.
		cluster.BackupDestinations = []config.BackupDestination{{Name: featureDestination, Directory: t.TempDir()}}
	}})
	runStatements(t, cluster.Nodes[0], "CREATE TABLE grown (id UInt32) ENGINE = MergeTree ORDER BY id",
		"INSERT INTO grown SETTINGS insert_deduplication_token = 'grown' VALUES (1)")
	cluster.GrowTo(t, 2)
	node := cluster.Nodes[0]
	runStatements(t, node, "ALTER TABLE grown ADD SHARDS", "INSERT INTO grown SETTINGS insert_shard_id = 2 VALUES (2)")
	runStatements(t, node, featureStatements...)
	consumeKafkaMessages(t, node)
	for name, statements := range unreadableTables {
		runStatements(t, node, statements...)
		clustertest.WaitUntil(t, "reads of "+name+" fail", func() error {
			if _, err := node.Execute(t, client.Request{Query: "SELECT * FROM " + name}); err == nil {
				return errors.New("the read has succeeded")
			}
			return nil
		})
	}
	runStatements(t, node, "SYSTEM SYNC REPLICA ON CLUSTER main queued")
	clustertest.KillNodes(cluster.ListReplicas(2)...)
	for index := range queuedInsertCount {
		node.MustExecuteWithRetries(t, buildQueuedInsert(index))
	}
	saveArchive(t, cluster, path)
}

// consumeKafkaMessages stores three messages. It drops the view, so that no later start calls the address of the broker.
func consumeKafkaMessages(t *testing.T, node *clustertest.Node) {
	broker, err := kafkaload.StartBroker()
	require.NoError(t, err)
	defer broker.Close()
	require.NoError(t, broker.CreateTopic("messages", 1, nil))
	producer, err := kafkaload.NewProducer(broker.ListenAddrs(), "messages")
	require.NoError(t, err)
	defer producer.Close()
	require.NoError(t, producer.Send(t.Context(), 0, kafkaload.Plain, []byte("1"), []byte("2"), []byte("3")))
	runStatements(t, node, fmt.Sprintf("CREATE TABLE topic (id UInt32) ENGINE = Kafka('%s', 'messages', 'group', 'CSV')", broker.ListenAddrs()[0]),
		"CREATE TABLE consumed (id UInt32) ENGINE = MergeTree ORDER BY id", "CREATE MATERIALIZED VIEW consumer TO consumed AS SELECT id FROM topic")
	node.WaitForResult(t, "SELECT count() FROM consumed", "3")
	runStatements(t, node, "DROP VIEW consumer")
}
