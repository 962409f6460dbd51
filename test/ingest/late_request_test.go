package ingest_test

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ClickHouse/ch-go"
	"github.com/ClickHouse/ch-go/proto"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/version"
)

// dialNode completes the TLS handshake, so the node can be paused afterwards.
func dialNode(t *testing.T, node *clustertest.Node, address string) (connection net.Conn) {
	var err error
	if node.ClientOptions.TLS == nil {
		connection, err = net.Dial("tcp", address)
	} else {
		connection, err = tls.Dial("tcp", address, node.ClientOptions.TLS)
	}
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func writeHTTPRequest(t *testing.T, node *clustertest.Node, connection net.Conn, statement string) {
	request, err := http.NewRequest(http.MethodPost, "http://"+node.HTTPAddress, strings.NewReader(statement))
	require.NoError(t, err)
	if node.ClientOptions.User != "" {
		request.SetBasicAuth(node.ClientOptions.User, node.ClientOptions.Password)
	}
	require.NoError(t, request.Write(connection))
}

func encodeNativeQuery(statement string) []byte {
	var buffer proto.Buffer
	proto.Query{Body: statement, Stage: proto.StageComplete, Info: proto.ClientInfo{Query: proto.ClientQueryInitial, Interface: proto.InterfaceTCP}}.
		EncodeAware(&buffer, version.ProtocolRevision)
	proto.ClientCodeData.Encode(&buffer)
	buffer.PutString("") // Table name.
	return nativeblock.Append(buffer.Buf, nil, nil, nativeblock.Options{Revision: version.ProtocolRevision})
}

// Clients send inserts to a paused node and disconnect. Their retries and a drop can precede its resumption.
func TestAbandonedInsertIsNotSaved(t *testing.T) {
	t.Parallel()
	for _, isSecure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS=", isSecure), func(t *testing.T) {
			nodes := clustertest.Start(t, localcluster.Options{Secure: isSecure, Coordinators: 1}).Nodes
			replaceTable(t, nodes[0], "(n UInt32) ORDER BY n")
			for _, node := range nodes { // The leader saves its inserts, and the others forward them.
				abandonInserts(t, node)
				checkRowCount(t, node, node.Name, 0)
			}
		})
	}
}

func abandonInserts(t *testing.T, node *clustertest.Node) {
	const pairCount = 8
	var connections [pairCount]struct{ http, native net.Conn }
	for index := range connections {
		pair := &connections[index]
		pair.http, pair.native = dialNode(t, node, node.HTTPAddress), dialNode(t, node, node.NativeAddress)
		session, err := ch.Connect(t.Context(), pair.native, ch.Options{User: node.ClientOptions.User, Password: node.ClientOptions.Password})
		require.NoError(t, err)
		require.NoError(t, session.Ping(t.Context()))
	}
	pauseNode(t, node)
	for index, pair := range connections {
		writeHTTPRequest(t, node, pair.http, fmt.Sprintf("INSERT INTO t VALUES (%d)", index))
		_, err := pair.native.Write(encodeNativeQuery(fmt.Sprintf("INSERT INTO t VALUES (%d)", pairCount+index)))
		require.NoError(t, errors.Join(err, sendFIN(pair.http), sendFIN(pair.native)))
	}
	require.NoError(t, node.Resume())
	for _, pair := range connections {
		_, _ = io.Copy(io.Discard, io.MultiReader(pair.http, pair.native)) // The node closes each when its insert has ended.
	}
}

// sendFIN looks like Close to the node, and leaves the connection readable.
func sendFIN(connection net.Conn) error {
	if secure, isSecure := connection.(*tls.Conn); isSecure {
		return errors.Join(secure.CloseWrite(), sendFIN(secure.NetConn()))
	}
	return connection.(*net.TCPConn).CloseWrite()
}

// pauseNode returns when the signal has taken effect.
func pauseNode(t *testing.T, node *clustertest.Node) {
	require.NoError(t, node.Pause())
	for err := error(nil); err == nil; {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		_, err = node.Client.Query(ctx, "SELECT 1")
		cancel()
	}
}

// Each request is sent after the DDL has returned, to a node that was paused during it.
func TestRequestAfterDDLUsesIt(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes
	admin, paused := nodes[0], nodes[5]
	admin.Query(t, "CREATE TABLE costs (id UInt32, cost UInt32) ENGINE = MergeTree ORDER BY id")
	admin.Query(t, "INSERT INTO costs VALUES (0, 1)")
	pauseNode(t, paused)
	admin.Query(t, "ALTER TABLE costs DROP COLUMN cost, ADD COLUMN cost Int64 DEFAULT 7")
	resumeWithRequests(t, paused, map[string]string{
		"INSERT INTO costs (id, cost) VALUES (1, 500)": "", "INSERT INTO costs VALUES (2, -1)": "", "SELECT cost FROM costs WHERE id = 0": "7",
	})
	admin.WaitForResult(t, "SELECT sum(cost) FROM costs", "4997")

	admin.Query(t, "CREATE TABLE next_costs AS costs")
	admin.Query(t, "CREATE TABLE events AS costs ENGINE = Distributed(main, default, costs)")
	paused.Query(t, "SELECT count() FROM events")
	pauseNode(t, paused)
	admin.Query(t, "DROP TABLE events")
	admin.Query(t, "CREATE TABLE events AS costs ENGINE = Distributed(main, default, next_costs)")
	resumeWithRequests(t, paused, map[string]string{"INSERT INTO events VALUES (3, 1)": "", "SELECT count() FROM events WHERE id = 0": "0"})
	admin.WaitForResult(t, "SELECT count() FROM next_costs SETTINGS read_scope = 'cluster'", "10")
}

// resumeWithRequests sends each statement of expectedResults 10 times to a paused node, resumes it, and retries after a 503.
func resumeWithRequests(t *testing.T, node *clustertest.Node, expectedResults map[string]string) {
	statements := map[net.Conn]string{}
	for range 10 {
		for statement := range expectedResults {
			connection := dialNode(t, node, node.HTTPAddress)
			statements[connection] = statement
			writeHTTPRequest(t, node, connection, statement)
		}
	}
	require.NoError(t, node.Resume())
	for connection, statement := range statements {
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		if response.StatusCode == http.StatusServiceUnavailable {
			body = node.MustExecuteWithRetries(t, client.Request{Query: statement}).Body
		}
		if expected := expectedResults[statement]; strings.TrimSpace(string(body)) != expected {
			t.Fatalf("%s: %q, expected %q", statement, body, expected)
		}
	}
}

// The ALTER runs between two blocks of an insert. The larger insert has spilled by then.
func TestAlterDuringInsert(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{Configure: func(c *config.Config) { c.Limits.MemoryMiB = 512 }}).Nodes
	for index, c := range []struct {
		columns, command string
		blockRowCount    int
		expected         string // The distinct rows, or empty for a retryable error.
	}{
		{"(a, b)", "ADD COLUMN c UInt64 DEFAULT b + 1 FIRST", 1, "3\t1\t2"},
		{"(a, b)", "ADD COLUMN c UInt64 DEFAULT b + 1 FIRST", 2_000_000, "3\t1\t2"},
		{"", "ADD COLUMN c String DEFAULT 'x'", 1, "1\t2\tx"},
		{"", "DROP COLUMN b", 1, "1"},
		{"", "ADD COLUMN B UInt64", 1, ""},
		{"", "DROP COLUMN b, ADD COLUMN b Int64", 1, ""},
		{"(a, b)", "DROP COLUMN b, ADD COLUMN b Int64", 1, ""},
	} {
		node := nodes[index%len(nodes)]
		replaceTable(t, node, "(a UInt64, b UInt64) ORDER BY a")
		connection, err := ch.Dial(t.Context(), ch.Options{Address: node.NativeAddress, ReadTimeout: ch.NoTimeout})
		require.NoError(t, err)
		a, b := slices.Repeat(proto.ColUInt64{1}, c.blockRowCount), slices.Repeat(proto.ColUInt64{2}, c.blockRowCount)
		err = connection.Do(t.Context(), ch.Query{
			Body: "INSERT INTO t " + c.columns + " VALUES", Input: proto.Input{{Name: "a", Data: &a}, {Name: "b", Data: &b}},
			OnInput: func(ctx context.Context) error {
				_, err := node.Client.Execute(ctx, client.Request{Query: "ALTER TABLE t " + c.command})
				return cmp.Or(err, io.EOF) // The client then sends the columns once more.
			},
		})
		_ = connection.Close()
		if c.expected == "" {
			if !ch.IsErr(err, proto.Error(errcode.TableIsReadOnly)) {
				t.Errorf("%v: %v, expected code %d", c, err, errcode.TableIsReadOnly)
			}
			checkRowCount(t, node, c, 0)
			continue
		}
		require.NoError(t, err)
		checkRowCount(t, node, c, 2*c.blockRowCount)
		node.WaitForResult(t, "SELECT DISTINCT * FROM t", c.expected)
	}
}
