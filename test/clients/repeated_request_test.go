package clients_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// The requests that precede an upload on its connection.
const newConnection, usedConnection = "", "GET /ping HTTP/1.1\r\nHost: localhost\r\n\r\n"

// streamUpload sends data as insert_file of clickhouse-connect does, and returns the responses of the connection.
func streamUpload(t *testing.T, node *clustertest.Node, precedingRequests, formatName, data string) string {
	response, err := sendRawRequest(t, node, fmt.Sprintf("%sPOST /?query=%s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"+
		"User-Agent: clickhouse-connect/0.15.1\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n",
		precedingRequests, url.QueryEscape("INSERT INTO t FORMAT "+formatName), len(data), data))()
	require.NoError(t, err)
	return response
}

func TestRowOfPossibleRemainderIsNoHeader(t *testing.T) {
	t.Parallel()
	node := startSmallNode(t)
	node.Query(t, "CREATE TABLE t (id UInt64, campaign String, level String, cost UInt32) ENGINE = ReplicatedMergeTree ORDER BY id")
	for _, c := range []struct{ formatName, remainder string }{
		{"CSVWithNames", "7,c7,5,campaign\n8,c8,5,keyword\n"},
		{"CSVWithNames", "7,cost,5,campaign\n8,c8,5,keyword\n"},
		{"CSVWithNames", ",level,campaign\n8,c8,keyword\n"},
		{"CSVWithNames", "campaign\n"},
		{"CSVWithNames", ",,\n"},
		{"TSVWithNames", "7\tc7\t5\tcampaign\n8\tc8\t5\tkeyword\n"},
		{"JSONCompactEachRowWithNames", `["7","campaign"] ["8","keyword"]`},
	} {
		response := streamUpload(t, node, newConnection, c.formatName, c.remainder)
		if !strings.Contains(response, "Code: 210.") || !strings.Contains(response, "the outcome of the insert is unknown") {
			t.Errorf("%+q: response %q, expected code 210 and an unknown outcome", c, response)
		}
	}
	require.Contains(t, streamUpload(t, node, newConnection, "CSVWithNames", "Cost,id\n5,1\n"), `"written_rows":"1"`)
	require.Contains(t, streamUpload(t, node, usedConnection, "CSVWithNames", "cost,unknown\n6,1\n"), `"written_rows":"1"`)
	if actual := node.Query(t, "SELECT count(), sum(cost) FROM t"); actual != "2\t11" {
		t.Errorf("count and sum %q, expected 2 and 11", actual)
	}
}

// A proxy sends the driver's repeat on a used connection, to a node that did not see the first attempt.
func TestConnectDriverSendsOnlyRemainderOnUsedConnection(t *testing.T) {
	t.Parallel()
	node := startSmallNode(t)
	node.Query(t, "CREATE TABLE t (id UInt64, campaign String) ENGINE = ReplicatedMergeTree ORDER BY id")
	const remainder = "2,campaign\n3,keyword\n"
	require.Contains(t, streamUpload(t, node, usedConnection, "CSVWithNames", remainder), "the line can be a row")
	const wrongRows = "2\tcampaign\n3\tkeyword"
	response := streamUpload(t, node, usedConnection, "CSV", remainder)
	if actual := node.Query(t, "SELECT * FROM t ORDER BY id"); actual != wrongRows {
		t.Errorf("rows %q after the response %q, expected the %q that the driver causes", actual, response, wrongRows)
	}
}

// The remainder starts with a row whose values are all column names, so it is a valid file.
func TestConnectDriverSendsRemainderThatStartsWithColumnNames(t *testing.T) {
	t.Parallel()
	node := startSmallNode(t)
	node.Query(t, "CREATE TABLE t (campaign String, level String) ENGINE = ReplicatedMergeTree ORDER BY level")
	require.Contains(t, streamUpload(t, node, newConnection, "CSVWithNames", "level,campaign\nc8,keyword\n"), `"written_rows":"1"`)
}

// loseResponseOfCommand runs statement with client.command of clickhouse-connect, and closes its connection instead of the
// response of first. The driver's repeat goes to second.
func loseResponseOfCommand(t *testing.T, first, second *clustertest.Node, statement string) error {
	proxy := startCuttingProxy(t, first.HTTPAddress, second.HTTPAddress)
	proxy.nextCut.Store(&connectionCut{marker: "INSERT INTO"})
	_, err := defineProgramCounter(newPythonLoader, "command")(t, proxy.makeNode(), statement)()
	return err
}

// createWritableTable returns once the table, which has the name of its engine, holds the row 0.
func createWritableTable(t *testing.T, node *clustertest.Node, engine string) {
	node.Query(t, fmt.Sprintf("CREATE TABLE IF NOT EXISTS %s (n UInt8) ENGINE = %[1]s ORDER BY n", engine))
	node.MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO " + engine + " VALUES (0)", Token: node.HTTPAddress})
}

func TestRepeatedCommandIsStoredOnce(t *testing.T) {
	t.Parallel()
	node := startSmallNode(t)
	for _, c := range []struct {
		engine, source, expectedSum string
		expectsError                bool
	}{
		{"MergeTree", "VALUES (1)", "1", true},
		{"MergeTree", "SETTINGS send_progress_in_http_headers = 0 SELECT 1", "2", true},
		{"MergeTree", "SETTINGS insert_deduplication_token = 'a' VALUES (1)", "3", false},
		{"ReplicatedMergeTree", "VALUES (1)", "1", false},
	} {
		createWritableTable(t, node, c.engine)
		err := loseResponseOfCommand(t, node, node, "INSERT INTO "+c.engine+" "+c.source)
		if actual := node.Query(t, "SELECT sum(n) FROM "+c.engine); actual != c.expectedSum || (err != nil) != c.expectsError {
			t.Errorf("%+v: sum %s and error %v", c, actual, err)
		}
	}
}

func TestConnectDriverRepeatsCommandOnOtherNode(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	for _, node := range nodes[:2] {
		createWritableTable(t, node, "MergeTree")
	}
	err := loseResponseOfCommand(t, nodes[0], nodes[1], "INSERT INTO MergeTree VALUES (1)")
	if actual := nodes[1].Query(t, "SELECT sum(n) FROM MergeTree SETTINGS select_sequential_consistency = 1"); actual != "2" || err != nil {
		t.Errorf("sum %s and error %v, expected the 2 of the driver's repeat", actual, err)
	}
}

// A proxy forwards the first of two equal blocks as a chunk of its own, and then fails. The driver reports no error.
func TestConnectDriverAcceptsResultCutBetweenBlocks(t *testing.T) {
	t.Parallel()
	upstream := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: startSmallNode(t).HTTPAddress})
	upstream.Transport = &http.Transport{DisableKeepAlives: true}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		parameters, recorder := request.URL.Query(), httptest.NewRecorder()
		parameters.Del("send_progress_in_http_headers") // The recorder takes an interim response for the final one.
		request.URL.RawQuery = parameters.Encode()
		request.Header.Del("Accept-Encoding")
		upstream.ServeHTTP(recorder, request)
		body := recorder.Body.Bytes()
		if strings.Count(recorder.Body.String(), "cut_column") != 2 {
			_, _ = w.Write(body) // The client detects a failure.
			return
		}
		_, _ = w.Write(body[:len(body)/2])
		_ = http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	}))
	t.Cleanup(server.Close)
	proxy := &clustertest.Node{Node: &localcluster.Node{HTTPAddress: server.Listener.Addr().String()}}
	const statement = "SELECT number AS cut_column FROM numbers(20) SETTINGS max_block_size = 10"
	if rowCount, err := defineProgramCounter(newPythonLoader, "query")(t, proxy, statement)(); rowCount != 10 || err != nil {
		t.Errorf("%d of 20 rows and error %v, expected the 10 rows that the driver causes", rowCount, err)
	}
}
