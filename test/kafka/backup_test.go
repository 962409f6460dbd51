package kafka

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/kafkaload"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestRestoredTableResumesAtOffsetsOfBackup(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	f := startFixture(t, localcluster.Options{Shards: 2, Configure: func(c *config.Config) {
		c.BackupDestinations = []config.BackupDestination{{Name: "local", Directory: directory}}
	}})
	events := f.createTopic("events", 4, nil)
	events.consumeIDs()
	sendMessages := func() {
		for partition := range 4 {
			events.sendNumbered(partition, 10, kafkaload.Plain)
		}
	}
	sendMessages()
	events.waitForAllIDs()
	f.run(strings.Replace(events.buildCreateQueue("id UInt64", "kafka_security_protocol = 'SASL_PLAINTEXT', kafka_sasl_mechanism = 'PLAIN', "+
		"kafka_sasl_username = 'reader', kafka_sasl_password = 'swordfish'"), "events_queue", "secured", 1),
		"CREATE MATERIALIZED VIEW secured_view ENGINE = MergeTree ORDER BY id AS SELECT id FROM secured", "CREATE VIEW secured_total AS SELECT count() FROM secured_view")
	// The broker takes no password, so the rows come from an insert.
	f.run("INSERT INTO `"+f.query("SELECT name FROM system.tables WHERE name LIKE '.inner%'")+"` VALUES (1), (2)", "BACKUP ALL TO File('all')")
	sendMessages()
	events.waitForAllIDs()
	f.run("DROP TABLE events_view, events_queue, events, secured, secured_view, secured_total")

	root, err := os.ReadFile(filepath.Join(directory, "all", ".backup"))
	if require.NoError(t, err); strings.Contains(string(root), "swordfish") {
		t.Error("the backup has the password")
	}
	if _, err := f.node.ExecuteWithRetries(t, client.Request{Query: "RESTORE ALL FROM File('all')"}); !errcode.Is(err, errcode.CannotRestoreTable) {
		t.Errorf("the restore of a Kafka table without its password: error %v, expected code 608", err)
	}
	f.run("RESTORE ALL EXCEPT TABLES secured FROM File('all')")
	f.waitFor("SELECT count() FROM events", "40")
	// A view with ENGINE returns as a table.
	f.waitFor("SELECT * FROM secured_total", "2")
	f.run("RESTORE VIEW secured_view AS alone FROM File('all')")
	f.waitFor("SELECT count() FROM alone", "2")
	f.run("SYSTEM START KAFKA CONSUMERS events_queue")
	events.waitForAllIDs()
}
