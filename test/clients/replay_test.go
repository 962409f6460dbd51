package clients_test

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/ClickHouse/clickhouse-go/v2"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// These tests send the requests that Vector, Kafka Connect and Grafana make. They do not run those programs.
func TestReplayedRequests(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	node.Query(t, "CREATE DATABASE logs")
	for name, replay := range map[string]func(*testing.T, *clustertest.Node){"vector": replayVector, "kafka": replayKafka, "grafana": replayGrafana} {
		t.Run(name, func(t *testing.T) {
			node.Query(t, "CREATE TABLE logs."+name+" (time DateTime, host LowCardinality(String) DEFAULT 'unknown', value UInt8) "+
				"ENGINE = ReplicatedMergeTree ORDER BY time")
			replay(t, node)
		})
	}
}

func expectOutput(t *testing.T, node *clustertest.Node, request client.Request, expected string) {
	t.Helper()
	if actual := node.MustExecute(t, request).Text(); actual != expected {
		t.Errorf("%s:\n%q\nexpected:\n%q", request.Query, actual, expected)
	}
}

func replayVector(t *testing.T, node *clustertest.Node) {
	send := func(method, path string, header http.Header, body io.Reader) {
		response, err := node.Client.Send(t.Context(), method, path, header, body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	send(http.MethodGet, "/?query=SELECT%201", nil, nil)
	var body bytes.Buffer
	compressor := gzip.NewWriter(&body)
	fmt.Fprintln(compressor, `{"host":"a","time":"2023-11-14T22:13:20Z","value":1,"source_type":"file","labels":{"x":[1]}}`)
	fmt.Fprintln(compressor, `{"time":"2023-11-14T23:13:21+01:00","value":2}`)
	require.NoError(t, compressor.Close())
	parameters := url.Values{
		"query":          {"INSERT INTO {database:Identifier}.{table:Identifier} FORMAT JSONEachRow"},
		"param_database": {"logs"}, "param_table": {"vector"}, "date_time_input_format": {"best_effort"},
		"input_format_import_nested_json": {"1"}, "input_format_skip_unknown_fields": {"1"}, "async_insert": {"1"}, "wait_for_async_insert": {"0"},
		"async_insert_deduplicate": {"1"},
	}
	for range 2 { // Vector repeats a batch after a timeout, without a token.
		header := http.Header{"Content-Type": {"application/x-ndjson"}, "Content-Encoding": {"gzip"}}
		send(http.MethodPost, "/?"+parameters.Encode(), header, bytes.NewReader(body.Bytes()))
	}
	expectOutput(t, node, client.Request{Query: "SELECT * FROM logs.vector ORDER BY time"}, "2023-11-14 22:13:20\ta\t1\n2023-11-14 22:13:21\tunknown\t2")
}

func replayKafka(t *testing.T, node *clustertest.Node) {
	require.NoError(t, node.Client.Ping(t.Context()))
	expectOutput(t, node, client.Request{Query: "SELECT VERSION() AS v", Format: "RowBinaryWithNamesAndTypes"}, "\x01\x01v\x06String\x0825.8.1.1")
	expectOutput(t, node, client.Request{
		Query: "select database, table, count(*) as col_count from system.columns where database = 'logs' and table = 'kafka' group by database, table",
	}, "logs\tkafka\t3")
	description := node.MustExecute(t, client.Request{
		Query: "DESCRIBE TABLE `logs`.`kafka`", Format: "JSONEachRow", Settings: map[string]string{"describe_include_subcolumns": "1"},
	}).Text()
	if expected := `{"name":"host","type":"LowCardinality(String)","default_type":"DEFAULT","default_expression":"'unknown'",` +
		`"comment":"","codec_expression":"","ttl_expression":"","is_subcolumn":0}`; !strings.Contains(description, expected) {
		t.Errorf("description %s lacks %s", description, expected)
	}
	at := string(binary.LittleEndian.AppendUint32(nil, 1700000000))
	for offset, insert := range []struct{ format, data string }{
		{"RowBinary", at + "\x01a\x01"},
		{"RowBinaryWithDefaults", "\x00" + at + "\x01\x00\x02"},
		{"JSONEachRow", `{"time":1700000000,"host":"a","value":3}`},
		{"CSV", "1700000000,a,4\n"},
		{"TSV", "1700000000\ta\t5\n"},
	} {
		for attempt := range 2 {
			result := node.MustExecute(t, client.Request{
				Query: "INSERT INTO `kafka` \n FORMAT " + insert.format, Data: []byte(insert.data), Token: fmt.Sprintf("topic-0-%d-%d", offset, offset),
				Settings: map[string]string{
					"database": "logs", "input_format_skip_unknown_fields": "1", "wait_end_of_query": "1", "async_insert": "0",
					"send_progress_in_http_headers": "1", "insert_quorum": "2", "alter_sync": "1", "query_id": fmt.Sprint("kafka-", offset),
				},
			})
			if result.Duplicate != (attempt == 1) || result.Summary().WrittenRows != 1 {
				t.Errorf("%s, attempt %d: duplicate %v, summary %+v", insert.format, attempt, result.Duplicate, result.Summary())
			}
		}
	}
	expectOutput(t, node, client.Request{Query: "SELECT host, sum(value), toUInt32(min(time)) FROM logs.kafka GROUP BY host ORDER BY host"},
		"a\t13\t1700000000\nunknown\t2\t1700000000")
}

func replayGrafana(t *testing.T, node *clustertest.Node) {
	node.Query(t, "INSERT INTO logs.grafana VALUES (1700000000, 'a', 1), (1700000010, 'a', 2), (1700000100, 'b', 4)")
	for _, protocol := range []clickhouse.Protocol{clickhouse.Native, clickhouse.HTTP} {
		options := makeOptions(node, protocol, clickhouse.CompressionLZ4)
		options.Settings = clickhouse.Settings{"max_execution_time": 60, "limit": 1000000}
		database := clickhouse.OpenDB(options)
		defer database.Close()
		for query, expectedRow := range map[string]string{
			"SELECT version()":            "25.8.1.1",
			"SHOW DATABASES":              "logs",
			`SHOW TABLES FROM "logs"`:     "grafana",
			`DESC TABLE "logs"."grafana"`: "value UInt8",
			"SELECT name, type, table FROM system.columns WHERE database IN ('logs')":                                                         "time DateTime grafana",
			"SELECT database, name, engine FROM system.tables WHERE database = 'logs'":                                                        "logs grafana",
			"SELECT name, is_aggregate FROM system.functions WHERE name LIKE 'uniq%'":                                                         "uniqExact 1",
			`SELECT DISTINCT "host" FROM "logs"."grafana" ORDER BY "host" LIMIT 1000`:                                                         "b",
			"SELECT count() FROM logs.grafana WHERE time >= fromUnixTimestamp64Milli(1700000005000) AND toDate(time) <= toDate('2023-11-14')": "2",
			`SELECT sum(value) FROM "logs"."grafana"
				settings additional_table_filters={'logs.grafana' : ' host = \'a\' '}`: "3",
			`SELECT toStartOfInterval(toDateTime("time"), INTERVAL 60 second) AS "t", sum(value) FROM "logs"."grafana"
				WHERE ("time" >= toDateTime(1699999000) AND "time" <= toDateTime(1700001000)) GROUP BY t ORDER BY t ASC LIMIT 1000`: "2023-11-14T22:13:00Z 3",
		} {
			rows, err := database.QueryContext(t.Context(), query)
			if err != nil {
				t.Errorf("%s: %s: %v", protocol, query, err)
				continue
			}
			names, _ := rows.Columns()
			var lines []string
			for rows.Next() {
				cells, targets := make([]string, len(names)), make([]any, len(names))
				for index := range cells {
					targets[index] = &cells[index]
				}
				require.NoError(t, rows.Scan(targets...))
				lines = append(lines, strings.Join(cells, " "))
			}
			require.NoError(t, rows.Err())
			require.NoError(t, rows.Close())
			if !slices.ContainsFunc(lines, func(line string) bool { return strings.HasPrefix(line, expectedRow) }) {
				t.Errorf("%s: %s returned %q, expected a row %q", protocol, query, lines, expectedRow)
			}
		}
	}
}
