package clients_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ClickHouse/ch-go"
	"github.com/ClickHouse/ch-go/proto"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/config/auth"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func startSmallNode(t *testing.T) *clustertest.Node {
	return clustertest.Start(t, localcluster.Options{Configure: func(cluster *config.Config) { cluster.Limits.MemoryMiB = 256 }}).Nodes[0]
}

// sendRawRequest returns a function that reads the response up to the end of the connection.
func sendRawRequest(t *testing.T, node *clustertest.Node, request string) (readResponse func() (string, error)) {
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", node.HTTPAddress)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(clustertest.Timeout)))
	go func() { _, _ = io.WriteString(connection, request) }() // The node can refuse it before its end.
	return func() (string, error) {
		response, err := io.ReadAll(connection)
		return string(response), err
	}
}

func TestHeadersAreLimitedBeforeLogin(t *testing.T) {
	t.Parallel()
	const start = "GET /ping HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
	node := startSmallNode(t)
	response, _ := sendRawRequest(t, node, start+strings.Repeat("a:\r\n", 10_000)+"\r\n")()
	require.Contains(t, response, "HTTP/1.1 400", "more than 200 header lines")
	longValue := strings.Repeat("x", 1_000_000)
	for range 5 { // Each request returns its memory.
		node.MustExecuteWithRetries(t, client.Request{Query: "SELECT length({p:String})" + strings.Repeat("\n", 1000), Parameters: map[string]string{"p": longValue}})
	}
	responses := make(chan string, 5)
	for range cap(responses) {
		readResponse := sendRawRequest(t, node, start+"Unfinished: "+longValue)
		go func() {
			response, _ := readResponse()
			responses <- response
		}()
	}
	require.Contains(t, <-responses, "HTTP/1.1 503", "shared limit")
	node.Query(t, "SELECT 1")
}

func TestAbsentBodyEndsEveryRequest(t *testing.T) {
	t.Parallel()
	node, readers := startSmallNode(t), map[string]func() (string, error){}
	for _, line := range []string{"POST /ping", "GET /health/live", "GET /metrics", "GET /?query=SELECT+1", "POST /api/restore", "PUT /"} {
		readers[line] = sendRawRequest(t, node, line+" HTTP/1.1\r\nHost: localhost\r\nContent-Length: 10\r\n\r\n")
	}
	for line, readResponse := range readers {
		if _, err := readResponse(); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: the connection is open after %v", line, clustertest.Timeout)
		}
	}
}

func TestSessionOutlastsItsRunningRequest(t *testing.T) {
	t.Parallel()
	node := startSmallNode(t)
	// This request runs until its response is closed.
	response, err := node.Client.Send(t.Context(), http.MethodPost, "/?session_id=s", nil, strings.NewReader("SELECT * FROM system.numbers"))
	require.NoError(t, err)
	defer response.Body.Close()
	session := map[string]string{"session_id": "s", "session_timeout": "0"}
	node.MustExecute(t, client.Request{Query: "USE system", Settings: session})
	if actual := node.MustExecute(t, client.Request{Query: "SELECT currentDatabase()", Settings: session}).Text(); actual != "system" {
		t.Errorf("database %q, expected system", actual)
	}
}

func TestSessionMemoryIsLimited(t *testing.T) {
	t.Parallel()
	node := startSmallNode(t)
	setToken := func(sessionIndex, sizeBytes int) error {
		_, err := node.Execute(t, client.Request{
			Query:    "SET insert_deduplication_token = '" + strings.Repeat("x", sizeBytes) + "'",
			Settings: map[string]string{"session_id": strconv.Itoa(sessionIndex), "session_timeout": "3600"},
		})
		return err
	}
	if err := setToken(0, 100_000); !errcode.Is(err, errcode.BadArguments) {
		t.Errorf("one large session: error %v, expected code 36", err)
	}
	var err error
	for index := 0; index < 100 && err == nil; index++ {
		err = setToken(index, 60_000)
	}
	if !errcode.Is(err, errcode.TooManySimultaneousQueries) {
		t.Errorf("many large sessions: error %v, expected code 202", err)
	}
	require.NoError(t, setToken(100, 10))
}

func TestResponseBuffersAreLimited(t *testing.T) {
	t.Parallel()
	const query = "SELECT concat(repeat('x', 1000), toString(number)) FROM numbers(40000) SETTINGS max_threads = 1, max_block_size = 1000"
	node := startSmallNode(t)
	// The row fits the memory of queries, but not beside the row group that the writer makes of it.
	const wideRowQuery = "SELECT arrayMap(x -> repeat('x', 999000), range(27 + number)) FROM numbers(1) FORMAT "
	if _, err := node.Execute(t, client.Request{Query: wideRowQuery + "Parquet"}); !errcode.Is(err, errcode.MemoryLimitExceeded) {
		t.Errorf("error %v, expected code 241 for the row group", err)
	}
	node.MustExecuteWithRetries(t, client.Request{Query: wideRowQuery + "Null"})
	for index := range 6 { // No client reads its result.
		response, err := node.Client.Send(t.Context(), http.MethodPost, "/?wait_end_of_query=1", nil, strings.NewReader(query))
		if index > 0 && errcode.Is(err, errcode.MemoryLimitExceeded) {
			node.MustExecuteWithRetries(t, client.Request{Query: "SELECT 1"})
			return
		}
		require.NoError(t, err)
		defer response.Body.Close()
	}
	t.Error("all queries succeeded, expected code 241 for one")
}

func TestNativeLoginFollowsReload(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Secure: true})
	node := cluster.Nodes[0]
	connection := dialLowLevel(t, node)
	reloadAndWait := func(expected errcode.Code) {
		_, err := cluster.Config.Save()
		require.NoError(t, errors.Join(err, syscall.Kill(node.GetPID(), syscall.SIGHUP)))
		clustertest.WaitUntil(t, fmt.Sprintf("the open connection gets code %d", expected), func() error {
			if err := connection.Do(t.Context(), ch.Query{Body: "SYSTEM START MERGES"}); getCode(err) != expected {
				return fmt.Errorf("code %d", getCode(err))
			}
			return nil
		})
	}
	account := &cluster.Config.Users[0]
	account.Role, cluster.Config.Users[1].Role = auth.ReadOnly, auth.Admin
	reloadAndWait(errcode.AccessDenied)
	account.PasswordHash = cluster.Config.Users[1].PasswordHash
	reloadAndWait(errcode.AuthenticationFailed)
}

func TestInterruptedNativeResultEndsWithError(t *testing.T) {
	t.Parallel()
	node := startSmallNode(t)
	for name, interrupt := range map[string]func(*net.TCPConn){
		"killed": func(*net.TCPConn) {
			previous := ""
			clustertest.WaitUntil(t, "the write blocks", func() error {
				current := node.Query(t, "SELECT read_rows FROM system.processes WHERE query_id = 'killed'")
				if current, previous = previous, current; current != previous {
					return errors.New("the query still reads rows")
				}
				return nil
			})
			node.Query(t, "KILL QUERY WHERE query_id = 'killed' SYNC")
		},
		"half_closed": func(socket *net.TCPConn) { require.NoError(t, socket.CloseWrite()) },
	} {
		ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
		defer cancel()
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", node.NativeAddress)
		require.NoError(t, err)
		defer socket.Close()
		connection, err := ch.Connect(ctx, socket, ch.Options{})
		require.NoError(t, err)
		var numbers proto.ColUInt64
		var expected uint64
		err = connection.Do(ctx, ch.Query{
			Body: "SELECT number FROM system.numbers SETTINGS max_threads = 1", QueryID: name, Result: proto.Results{{Name: "number", Data: &numbers}},
			OnResult: func(context.Context, proto.Block) error {
				if expected == 0 && len(numbers) > 0 {
					interrupt(socket.(*net.TCPConn))
				}
				expected += uint64(len(numbers))
				if len(numbers) > 0 && numbers[len(numbers)-1] != expected-1 {
					t.Errorf("%s: a block ends with %d, expected %d", name, numbers[len(numbers)-1], expected-1)
				}
				return nil
			},
		})
		if err == nil || errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			t.Errorf("%s: error %v after %d rows, expected an exception or a closed connection", name, err, expected)
		}
	}
}

func TestBlocksAfterTrailingCommentAreNotIgnored(t *testing.T) {
	t.Parallel()
	node := startSmallNode(t)
	node.Query(t, "CREATE TABLE t (id UInt64) ENGINE = ReplicatedMergeTree ORDER BY id")
	query := ch.Query{Body: "INSERT INTO t VALUES /* trace_id=1 */", Input: proto.Input{{Name: "id", Data: &proto.ColUInt64{1}}}}
	if err := dialLowLevel(t, node).Do(t.Context(), query); getCode(err) != errcode.NoDataToInsert {
		t.Errorf("error %v and %s rows, expected code 108", err, node.Query(t, "SELECT count() FROM t"))
	}
}

// A proxy that pools its connections hides that the repeat of clickhouse-connect has a new one.
func TestRepeatOfCutUploadIsRefusedOnUsedConnection(t *testing.T) {
	t.Parallel()
	const requests = "GET /ping HTTP/1.1\r\nHost: localhost\r\n\r\n" +
		"POST /?query=INSERT+INTO+t+FORMAT+CSV&query_id=upload HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n" +
		"User-Agent: clickhouse-connect/0.15.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n1\n\r\n"
	node := startSmallNode(t)
	node.Query(t, "CREATE TABLE t (id UInt64) ENGINE = ReplicatedMergeTree ORDER BY id")
	response, _ := sendRawRequest(t, node, requests+"cut\r\n")()
	require.Contains(t, response, "the request body is malformed")
	for _, expectsRefusal := range []bool{true, false} {
		response, err := sendRawRequest(t, node, requests+"0\r\n\r\n")()
		if err != nil || strings.Contains(response, "repeat the insert from the start") != expectsRefusal {
			t.Errorf("response %q and error %v, expected a refusal: %t", response, err, expectsRefusal)
		}
	}
}
