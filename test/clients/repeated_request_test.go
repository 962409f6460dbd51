package clients_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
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
	node.Query(t, "CREATE TABLE t (id UInt64, campaign String, level String, cost UInt32) ORDER BY id")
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

// A proxy sends the driver's repeat on a used connection, to a node that did not see the first attempt. A refusal is correct.
func TestExpectedFailureOfRemainderOnUsedConnection(t *testing.T) {
	t.Parallel()
	node := startSmallNode(t)
	node.Query(t, "CREATE TABLE t (id UInt64, campaign String) ORDER BY id")
	const remainder = "2,campaign\n3,keyword\n"
	for formatName, wrongRows := range map[string]string{"CSV": "2\tcampaign\n3\tkeyword", "CSVWithNames": "0\tkeyword"} {
		node.Query(t, "TRUNCATE TABLE t")
		response := streamUpload(t, node, usedConnection, formatName, remainder)
		if actual := node.Query(t, "SELECT * FROM t ORDER BY id"); actual != wrongRows {
			t.Errorf("%s: rows %q after the response %q, expected the %q of the known issue", formatName, actual, response, wrongRows)
		}
	}
}
