package view

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

func TestKafkaTableChecksItsSettings(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0") // Planning connects to nothing.
	require.NoError(t, err)
	defer listener.Close()
	engine := fmt.Sprintf("ENGINE = Kafka('%s', 'a, b', readers, JSONEachRow)", listener.Addr())
	create := "CREATE TABLE other (id UInt8) " + engine + " SETTINGS "
	c := newTestCatalog(t, "CREATE TABLE target (id UInt8, error String) ORDER BY id", "CREATE TABLE queue AS target "+engine+" SETTINGS kafka_num_consumers = 4",
		"CREATE MATERIALIZED VIEW v TO target AS SELECT id FROM queue WHERE now() > _timestamp")
	c.checkRefusals(map[string]string{
		"CREATE TABLE other (id UInt8) ENGINE = Kafka":                         "kafka_broker_list is required",
		"CREATE TABLE other (id UInt8 DEFAULT 1) " + engine:                    "has no DEFAULT",
		create + "kafka_broker_list = 'user:secret@'":                          "list of host:port",
		create + "kafka_topic_list = '^a.*'":                                   "list of topic names",
		create + "kafka_format = 'Avro'":                                       `cannot have the format "Avro"`,
		create + "kafka_format = 'RawBLOB'":                                    "of the type String",
		create + "kafka_skip_broken_messages = 1":                              "kafka_handle_error_mode = 'stream'",
		create + "kafka_handle_error_mode = 'dead_letter_queue'":               "kafka_handle_error_mode = 'stream'",
		create + "input_format_allow_errors_num = 1":                           "unknown or not supported",
		create + "kafka_max_block_size = -1":                                   "must be an integer",
		create + "kafka_sasl_password = 'p'":                                   "must be 'sasl_ssl'",
		create + "kafka_ssl_ca_location = 'p'":                                 "must be 'ssl'",
		create + "kafka_security_protocol = 'sasl_ssl'":                        "kafka_sasl_username is required",
		create + "kafka_sasl_password = '[HIDDEN]'":                            "placeholder",
		"CREATE MATERIALIZED VIEW w TO target AS SELECT id FROM queue":         "same kafka_group_name",
		"CREATE MATERIALIZED VIEW w ORDER BY e AS SELECT _error e FROM queue":  "_error",
		"CREATE MATERIALIZED VIEW w ORDER BY n AS SELECT count() n FROM queue": "would depend on the batches",
		"SYSTEM STOP KAFKA CONSUMERS target":                                   "is not a Kafka table",
		"SYSTEM RESET KAFKA TOPIC 'x' FROM queue":                              "reads a topic with the ID",
	})
	printed := ddl.FormatCreateTable(c.getTable("queue").Definition, true)
	if c.mustExecute("DROP TABLE v, queue", printed); !strings.Contains(printed, "kafka_group_name = 'readers', kafka_num_consumers = 4, kafka_topic_list = 'a, b'") {
		t.Errorf("the table prints as %s", printed)
	}
	c.formatVersion = clusterformat.Version3
	c.checkRefusals(map[string]string{create + "kafka_client_id = 'c'": "finalize"})
}
