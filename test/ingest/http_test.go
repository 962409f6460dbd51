// Package ingest_test checks inserts and the HTTP interface on real clusters.
package ingest_test

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/format/compress"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/httpwire"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestHTTPInterface(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for name, check := range map[string]func(*testing.T, *clustertest.Node){
		"requests": checkRequests, "bad_input": checkBadInput, "truncated_body": checkTruncatedBody,
		"error_after_output": checkErrorAfterOutput, "shell": checkShell, "progress": checkProgressHeaders,
	} {
		t.Run(name, func(t *testing.T) {
			node.Query(t, "CREATE TABLE "+name+" (id UInt32, name String DEFAULT 'none', day Date) ENGINE = ReplicatedMergeTree PARTITION BY day ORDER BY id")
			check(t, node)
		})
	}
}

func compressGzip(data string) string {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, _ = io.WriteString(writer, data) // A buffer cannot fail.
	_ = writer.Close()
	return buffer.String()
}

func compressFrames(data string) string {
	return string(compress.AppendFrames(nil, []byte(data), compress.LZ4))
}

func checkRequests(t *testing.T, node *clustertest.Node) {
	const insert = "INSERT INTO requests (id) "
	withQuery := func(query string) string { return "/?query=" + url.QueryEscape(query) }
	padding := func(length int) string { return "/*" + strings.Repeat(" ", length-4) + "*/" }
	for _, c := range []struct {
		method, path, header, body string
		status                     int
		expected                   string // A prefix of the body, or a header if it has a colon before any space.
	}{
		{"GET", "/", "", "", 200, "Ok.\n"},
		{"GET", "/ping", "", "", 200, "Ok.\n"},
		{"GET", "/?query=SELECT+1;", "", "", 200, "1\n"},
		{"POST", withQuery("SELECT 1 +"), "", "2", 200, "3\n"},
		{"POST", "/?default_format=CSV", "", "SELECT 'a', 1", 200, `"a",1`},
		{"POST", "/?default_format=CSV", "", "SELECT 1 FORMAT JSONEachRow", 200, "X-ClickHouse-Format: JSONEachRow"},
		{"POST", "/", "X-ClickHouse-Database: system", "SELECT currentDatabase()", 200, "system\n"},
		{"POST", "/?query_id=abc&quota_key=k&session_id=unused", "", "SELECT 1", 200, "X-ClickHouse-Query-Id: abc"},
		{"POST", "/?param_a=%5CN&param_b=[1,2]", "", "SELECT {a:Nullable(UInt8)}, {b:Array(UInt8)}", 200, "\\N\t[1,2]\n"},
		{"POST", "/?compress=1&decompress=1", "", compressFrames("SELECT 7"), 200, compressFrames("7\n")},
		{"POST", "/", "", padding(500_000) + "SELECT 8", 200, "8\n"},
		{"POST", "/?session_id=s", "", "SET limit = 1", 200, ""},
		{"POST", "/?session_id=s", "", "SELECT * FROM numbers(5)", 200, "Content-Length: 2"},
		{"POST", "/?session_id=s&session_check=1&close_session=1", "", "SELECT * FROM numbers(5)", 200, "Content-Length: 2"},
		{"POST", "/?session_id=s&session_check=1", "", "SELECT 1", 404, "Code: 372."},
		{"POST", "/?http_write_exception_in_output_format=0&http_response_buffer_size=1&fsync_after_insert=1", "", "SELECT 1", 200, "1\n"},
		{"POST", "/?session_id=other", "", "SELECT * FROM numbers(5)", 200, "Content-Length: 10"},

		{"POST", withQuery(insert + "FORMAT TSV"), "", "1\n", 200, ""},
		{"POST", withQuery(insert + "VALUES (2)"), "", "", 200, ""},
		{"POST", withQuery(insert + "VALUES"), "", "(3)", 200, ""},
		{"POST", withQuery(insert), "", "FORMAT CSV\n4\n", 200, ""},
		{"POST", withQuery(insert + "FORMAT CSV\n5"), "", "6", 200, ""},
		{"POST", "/", "Content-Encoding: gzip", compressGzip(insert + "FORMAT RowBinary\n\x07\x00\x00\x00"), 200, ""},
		{"POST", "/?decompress=1", "Content-Encoding: gzip", compressGzip(compressFrames(insert + "VALUES (8)")), 200, ""},
		// The first 8 KiB end within the name of the format, after a prefix that is another format's name.
		{"POST", "/", "", padding(8192-len(insert+"FORMAT CSV")) + insert + "FORMAT CSVWithNames\nid\n9\n", 200, ""},
		{"POST", withQuery(insert + "FORMAT CSVWithNames"), "", "id\n", 200, ""},
		{"POST", withQuery(insert + "FORMAT JSONEachRow"), "", `{"id":1}`, 200, "X-Lodestone-Duplicate: 1"},

		{"POST", "/", "", "", 400, "Code: 62. DB::Exception: empty query"},
		{"POST", withQuery(insert + "FORMAT Native"), "", "", 400, "X-ClickHouse-Exception-Code: 108"},
		{"POST", withQuery(insert + "FORMAT JSONEachRow"), "Content-Encoding: gzip", compressGzip(" \n"), 400, "Code: 108."},
		{"GET", withQuery(insert + "VALUES (100)"), "", "", 403, "Code: 164."},
		{"GET", withQuery("DROP TABLE requests") + "&readonly=0", "", "", 403, "Code: 164."},
		{"POST", "/", "", "SET limit = 1", 400, "Code: 36."},
		{"POST", "/?no_such_setting=1", "", "SELECT 1", 404, "Code: 115."},
		{"POST", "/", "", "SELECT 1 FORMAT NoSuchFormat", 404, "Code: 73."},
		{"POST", "/", "", "SELECT * FROM absent", 404, "Code: 60."},
		{"POST", "/", "", padding(2<<20) + "SELECT 1", 400, "Code: 62."},
		{"POST", "/", "Content-Encoding: rar", "SELECT 1", 400, "Code: 36."},
		{"PUT", "/", "", "SELECT 1", 405, ""},
	} {
		request, err := http.NewRequestWithContext(t.Context(), c.method, "http://"+node.HTTPAddress+c.path, strings.NewReader(c.body))
		require.NoError(t, err)
		if name, value, ok := strings.Cut(c.header, ": "); ok {
			request.Header.Set(name, value)
		}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		name, value, isHeader := strings.Cut(c.expected, ": ")
		matches := strings.HasPrefix(string(body), c.expected) || isHeader && response.Header.Get(name) == value
		if response.StatusCode != c.status || !matches {
			t.Errorf("%s %s with %.80q: status %d, body %.200q, headers %v; expected %d and %q",
				c.method, c.path, c.body, response.StatusCode, body, response.Header, c.status, c.expected)
		}
	}
	if actual := node.Query(t, "SELECT id FROM requests ORDER BY id"); actual != "1\n2\n3\n4\n5\n6\n7\n8\n9" {
		t.Errorf("stored IDs %q, expected 1 to 9", actual)
	}
}

func checkBadInput(t *testing.T, node *clustertest.Node) {
	export := func(query, format string) string {
		return string(node.MustExecute(t, client.Request{Query: query, Format: format}).Body)
	}
	validRows := strings.Repeat("1,a,2024-01-01\n2,b,2024-01-02\n", 100_000) // Several batches.
	native := export("SELECT toUInt32(number) AS id, 'x' AS name FROM numbers(100)", "Native")
	gzipped := compressGzip(validRows)
	for _, c := range []struct {
		format, encoding, data string
		expected               []string
	}{
		{"CSV", "", validRows + "x,c,2024-01-01\n" + validRows, []string{"row 200001", "id"}},
		{"CSV", "", "4294967296,a,2024-01-01\n", []string{"row 1", "id"}},
		{"CSV", "", "1,a,2024-01-01\n2,b\n", []string{"row 2", "day"}},
		{"TSV", "", "1\ta\t2024-02-30\n", []string{"row 1", "day"}},
		{"JSONEachRow", "", `{"id":1} {"id":-1}`, []string{"row 2", "id"}},
		{"JSONEachRow", "", `{"id":1} {"id":2,"name":"cut`, []string{"row 2"}},
		{"Values", "", "(1, 'a', '2024-01-01'), (2 - 3, 'b', '2024-01-01')", []string{"row 2", "id"}},
		{"RowBinary", "", "\x01\x00\x00\x00\x05ab", []string{"row 1", "name"}},
		{"Native", "", export("SELECT 4294967294 + number AS id FROM numbers(3)", "Native"), []string{"row 3", "id"}},
		{"Native", "", export("SELECT [1] AS id", "Native"), []string{"id"}},
		{"Native", "", native + native[:len(native)-5], []string{"name"}},
		{"CSV", "gzip", gzipped[:len(gzipped)-4], []string{"gzip"}},
		{"CSV", "zstd", validRows, []string{"zstd"}},
		{"CSV", "", export("SELECT number, 'a', toDate(number) FROM numbers(4001)", "CSV"), []string{"4000 partitions"}},
	} {
		_, err := node.Execute(t, client.Request{Query: "INSERT INTO bad_input FORMAT " + c.format, Data: []byte(c.data), ContentEncoding: c.encoding})
		if err == nil || errcode.Get(err).HTTPStatus() != http.StatusBadRequest {
			t.Errorf("%s %.60q: code %d (%v), expected status 400", c.format, c.data, errcode.Get(err), err)
			continue
		}
		for _, expected := range c.expected {
			if !strings.Contains(err.Error(), expected) {
				t.Errorf("%s %.60q: error %q does not contain %q", c.format, c.data, err, expected)
			}
		}
	}
	if actual := node.Query(t, "SELECT count() FROM bad_input"); actual != "0" {
		t.Errorf("%s rows were stored, expected none", actual)
	}
}

// checkTruncatedBody ends the connection after a whole row, so only the framing of HTTP shows the loss.
func checkTruncatedBody(t *testing.T, node *clustertest.Node) {
	const row = "1,a,2024-01-01\n"
	for _, rest := range []string{"Content-Length: 100\r\n\r\n" + row, fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", len(row), row)} {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", node.HTTPAddress)
		require.NoError(t, err)
		defer connection.Close()
		fmt.Fprintf(connection, "POST /?query=INSERT+INTO+truncated_body+FORMAT+CSV HTTP/1.1\r\nHost: %s\r\n%s", node.HTTPAddress, rest)
		require.NoError(t, connection.(*net.TCPConn).CloseWrite())
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		body, _ := io.ReadAll(response.Body)
		require.NoError(t, response.Body.Close())
		if response.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("%q: status %d with %s, expected 503", rest, response.StatusCode, body)
		}
	}
	if actual := node.Query(t, "SELECT count() FROM truncated_body"); actual != "0" {
		t.Errorf("%s rows were stored, expected none", actual)
	}
}

// checkProgressHeaders kills an endless query after its first progress report. The error must still set the status.
func checkProgressHeaders(t *testing.T, node *clustertest.Node) {
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	reported, markReported := context.WithCancel(ctx)
	defer markReported()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(_ int, header textproto.MIMEHeader) error {
		if strings.Contains(header.Get("X-ClickHouse-Progress"), "read_rows") {
			markReported()
		}
		return nil
	}})
	queryErrors := make(chan error, 1)
	go func() {
		_, err := node.Client.Execute(ctx, client.Request{
			Query:    "SELECT sum(cityHash64(number)) FROM system.numbers",
			Settings: map[string]string{"send_progress_in_http_headers": "1", "query_id": "progress"},
		})
		queryErrors <- err
	}()
	<-reported.Done()
	node.Query(t, "KILL QUERY WHERE query_id = 'progress'")
	if err := <-queryErrors; !errcode.Is(err, errcode.QueryWasCancelled) || ctx.Err() != nil {
		t.Errorf("error %v, expected the cancellation after a progress report", err)
	}
}

func checkErrorAfterOutput(t *testing.T, node *clustertest.Node) {
	request := client.Request{Query: "SELECT number, intDiv(1, 1000000 - number) FROM numbers(2000000) SETTINGS max_threads = 1"}
	result, err := node.Execute(t, request)
	if !errcode.Is(err, errcode.IllegalDivision) || result.Header.Get(httpwire.HeaderExceptionTag) == "" ||
		!bytes.HasPrefix(result.Body, []byte("0\t0\n1\t0\n")) || !bytes.HasSuffix(result.Body, []byte("\t0\n")) {
		t.Errorf("%d bytes and error %v, expected whole rows and an exception trailer", len(result.Body), err)
	}
	for name, value := range map[string]string{"wait_end_of_query": "1", "http_response_buffer_size": "20000000", "buffer_size": "20000000"} {
		request.Settings = map[string]string{name: value}
		if result, err := node.Execute(t, request); !errcode.Is(err, errcode.IllegalDivision) || len(result.Body) > 0 {
			t.Errorf("with %s: %d bytes and error %v, expected only the error", name, len(result.Body), err)
		}
	}
}
