package kafka

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

func TestExpectedFailureCatalogHasKafkaPasswordInClearText(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	node.Query(t, "CREATE TABLE queue (id UInt64) ENGINE = Kafka SETTINGS kafka_broker_list = '127.0.0.1:1', kafka_topic_list = 'events', kafka_group_name = 'group', "+
		"kafka_format = 'JSONEachRow', kafka_security_protocol = 'SASL_SSL', kafka_sasl_mechanism = 'PLAIN', kafka_sasl_username = 'reader', kafka_sasl_password = 'swordfish'")
	clustertest.WaitUntil(t, "a file of the catalog has the password", func() error {
		files, _ := filepath.Glob(filepath.Join(node.DataDirectory, "catalog*")) // Only a malformed pattern fails.
		children, _ := filepath.Glob(filepath.Join(node.DataDirectory, "catalog*", "*"))
		for _, path := range slices.Concat(files, children) {
			if content, err := os.ReadFile(path); err == nil && bytes.Contains(content, []byte("swordfish")) {
				return nil
			}
		}
		return errors.New("no file has it")
	})
}
