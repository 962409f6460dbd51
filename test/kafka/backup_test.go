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
		"kafka_sasl_username = 'reader', kafka_sasl_password = 'swordfish'"), "events_queue", "secured", 1), "BACKUP ALL TO File('all')")
	sendMessages()
	events.waitForAllIDs()
	f.run("DROP TABLE events_view, events_queue, events, secured")

	root, err := os.ReadFile(filepath.Join(directory, "all", ".backup"))
	if require.NoError(t, err); strings.Contains(string(root), "swordfish") {
		t.Error("the backup has the password")
	}
	if _, err := f.node.ExecuteWithRetries(t, client.Request{Query: "RESTORE ALL FROM File('all')"}); !errcode.Is(err, errcode.CannotRestoreTable) {
		t.Errorf("the restore of a Kafka table without its password: error %v, expected code 608", err)
	}
	f.run("RESTORE ALL EXCEPT TABLES secured FROM File('all')")
	f.waitFor("SELECT count() FROM events", "40")
	f.run("SYSTEM START KAFKA CONSUMERS events_queue")
	events.waitForAllIDs()
}
