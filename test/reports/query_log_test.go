package reports

import (
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestQueryLogRecordsStatementsWithoutSecrets(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runNativeQuery(t, node, "CREATE TABLE t (id UInt64, name String) ORDER BY id")
	runNativeQuery(t, node, "INSERT INTO t SETTINGS log_comment = 'native' VALUES (1, 'hidden')")
	runNativeQuery(t, node, "SELECT id FROM t WHERE id > 0 SETTINGS log_comment = 'native'")
	runScript(t, node, `
		INSERT INTO t SETTINGS log_comment = 'http' VALUES (2, 'hidden'), (3, '')
		SELECT id FROM t WHERE id > 2 SETTINGS log_comment = 'http' => 3
		SELECT 'hidden' SETTINGS log_queries = 0 => hidden
		SELECT missing FROM t SETTINGS log_comment = 'http' => error: missing
		CREATE USER u IDENTIFIED BY 'hidden' => error: CREATE USER
		SELECT * FROM s3('url', 'key', 'hidden') => error: s3
		INSERT INTO missing SELECT * FROM remote('host', db.t, 'user', 'hidden') => error: missing
		CREATE TABLE m (id UInt8) ENGINE = MySQL('host', 'db', 't', 'u', 'hidden') => error: MySQL
		CREATE TABLE k (id UInt8) ENGINE = Kafka SETTINGS kafka_sasl_password = 'hidden' => error: kafka_
		CREATE DICTIONARY d (id UInt64) PRIMARY KEY id SOURCE(CLICKHOUSE(TABLE t PASSWORD 'hidden')) LAYOUT(FLAT())
		DELETE FROM missing WHERE name = 'hidden' => error: missing`)
	if _, err := node.Execute(t, client.Request{Query: "SELECT {id:UInt64}", Parameters: map[string]string{"id": "hidden"}}); !errcode.Is(err, errcode.BadQueryParameter) {
		t.Fatalf("invalid parameter: error %v, expected code %d", err, errcode.BadQueryParameter)
	}
	require.NoError(t, node.Terminate())
	require.NoError(t, node.Start(t.Context()))
	runScript(t, node, `
		SYSTEM FLUSH LOGS
		SELECT count() FROM system.query_log WHERE query || exception LIKE '%hid' || 'den%' => 0
		SELECT count() FROM system.query_log WHERE exception_code != 0 AND exception_code != 242 => 8
		SELECT log_comment, type, query_kind, written_rows, result_rows, arrayStringConcat(tables) FROM system.query_log WHERE log_comment != '' AND exception_code = 0 ORDER BY ALL => `+
		`http QueryFinish Insert 2 0 default.t, http QueryFinish Select 0 1 default.t, native QueryFinish Insert 1 0 default.t, native QueryFinish Select 0 1 default.t
		SELECT type, exception_code FROM system.query_log WHERE query LIKE 'SELECT missing%' => ExceptionBeforeStart 47
		SELECT count(), uniqExact(normalized_query_hash), min(read_rows) > 0 FROM system.query_log WHERE query LIKE 'SELECT id FROM t%' => 2 1 1`)
	response, err := node.Client.Send(t.Context(), http.MethodGet, "/metrics", nil, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	for _, expected := range []string{`lodestone_statements_total{code="0",kind="Select"} 5`, "lodestone_running_queries 0", "lodestone_query_duration_seconds_count"} {
		if !strings.Contains(string(metrics), expected) {
			t.Errorf("the metrics lack %s", expected)
		}
	}
}

func TestReaderSeesOwnStatementsAndChangesNothing(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Secure: true})
	admin := cluster.Nodes[0]
	options := admin.ClientOptions
	password, err := os.ReadFile(cluster.Config.GetPasswordPath("reader"))
	require.NoError(t, err)
	options.User, options.Password = "reader", string(password)
	reader := &clustertest.Node{Node: admin.Node, Client: client.New(options)}
	defer reader.Client.Close()
	runScript(t, admin, `
		CREATE VIEW log AS SELECT user FROM clusterAllReplicas(default, system.query_log)
		CREATE DICTIONARY users (user String) PRIMARY KEY user SOURCE(CLICKHOUSE(TABLE log)) LAYOUT(HASHED())`)
	runScript(t, cluster.Nodes[1], "SELECT 1 => 1")
	runScript(t, reader, `
		CREATE VIEW v AS SELECT 1 => error: role
		CREATE TABLE t ORDER BY n AS SELECT 1 AS n => error: role
		RENAME TABLE log TO other => error: role
		DROP DICTIONARY users => error: role
		SELECT DISTINCT user FROM log => reader
		SELECT dictHas(users, 'admin') => 0`)
	runScript(t, admin, "SELECT DISTINCT user FROM log ORDER BY user => admin, reader")
}
