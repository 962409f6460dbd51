package clients_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ClickHouse/ch-go"
	"github.com/ClickHouse/ch-go/proto"
	"github.com/ClickHouse/clickhouse-go/v2"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// connectionCut ends the first connection that sends marker, after limitBytes more in one direction.
type connectionCut struct {
	marker     string
	limitBytes int
	isUpload   bool // The bytes of the client count, and it receives a reset.
}

// cuttingProxy forwards each connection to the next of its targets.
type cuttingProxy struct {
	address string
	nextCut atomic.Pointer[connectionCut]
}

func startCuttingProxy(t *testing.T, targets ...string) *cuttingProxy {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	proxy := &cuttingProxy{address: listener.Addr().String()}
	go func() {
		for index := 0; ; index++ {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := new(net.Dialer).DialContext(t.Context(), "tcp", targets[index%len(targets)])
			if err != nil {
				_ = client.Close()
				continue
			}
			var cut atomic.Pointer[connectionCut]
			go proxy.copyBytes(client, server, true, &cut)
			go proxy.copyBytes(server, client, false, &cut)
		}
	}()
	return proxy
}

func (p *cuttingProxy) copyBytes(source, destination net.Conn, isUpload bool, activeCut *atomic.Pointer[connectionCut]) {
	defer destination.Close()
	defer source.Close()
	buffer := make([]byte, 64<<10)
	for copiedBytes := 0; ; {
		count, err := source.Read(buffer)
		if err != nil {
			return
		}
		if cut := p.nextCut.Load(); isUpload && cut != nil && bytes.Contains(buffer[:count], []byte(cut.marker)) {
			activeCut.Store(p.nextCut.Swap(nil))
		}
		if cut := activeCut.Load(); cut != nil && cut.isUpload == isUpload {
			if copiedBytes+count >= cut.limitBytes {
				_, _ = destination.Write(buffer[:cut.limitBytes-copiedBytes])
				_ = source.(*net.TCPConn).SetLinger(0)
				return
			}
			copiedBytes += count
		}
		if _, err := destination.Write(buffer[:count]); err != nil {
			return
		}
	}
}

// makeNode returns a node whose addresses are that of the proxy.
func (p *cuttingProxy) makeNode() *clustertest.Node {
	return &clustertest.Node{Node: &localcluster.Node{HTTPAddress: p.address, NativeAddress: p.address}}
}

// selectCutScript makes a loader of newPythonLoader or newJavaScriptLoader run testdata/cut_connection.*.
func selectCutScript(l loader) *programLoader {
	program := l.(*programLoader)
	program.command[1] = strings.Replace(program.command[1], "loader", "cut_connection", 1)
	return program
}

func TestResetUploadOfClickHouseConnectSavesAllRows(t *testing.T) {
	t.Parallel()
	const rowCount = 1_000_000 // The file exceeds the socket buffers, so the reset interrupts the driver.
	var rows []byte
	for id := range uint64(rowCount) {
		rows = append(strconv.AppendUint(rows, id*0x9e3779b97f4a7c15, 10), '\n')
	}
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	for _, c := range []struct {
		name, method, header    string
		limitBytes, repeatIndex int
	}{
		{"same_node", "CSV", "", 100_000, 0},
		{"other_node", "CSV", "", 100_000, 1},
		{"first_attempt_not_received", "CSV", "", 0, 0},
		{"header", "CSVWithNames", "id\n", 100_000, 1},
		{"blocks", "insert", "", 100_000, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			proxy := startCuttingProxy(t, nodes[0].HTTPAddress, nodes[c.repeatIndex].HTTPAddress)
			program := selectCutScript(newPythonLoader(t, proxy.makeNode()))
			path := filepath.Join(t.TempDir(), "rows.csv")
			require.NoError(t, os.WriteFile(path, append([]byte(c.header), rows...), 0o600))
			nodes[0].Query(t, "CREATE TABLE "+c.name+" (id UInt64) ENGINE = ReplicatedMergeTree ORDER BY tuple()")
			proxy.nextCut.Store(&connectionCut{marker: "application/octet-stream", limitBytes: c.limitBytes, isUpload: true})
			ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
			defer cancel()
			require.NoError(t, program.run(ctx, func(string) {}, "upload", c.method, c.name, path))
			if actual := nodes[0].Query(t, "SELECT count() FROM "+c.name); actual != strconv.Itoa(rowCount) || proxy.nextCut.Load() != nil {
				t.Errorf("%s rows and the pending cut %v, expected %d and none", actual, proxy.nextCut.Load(), rowCount)
			}
		})
	}
}

// rowCounter runs one statement with a driver, and returns the count of the rows that the application receives.
type rowCounter func() (int, error)

type rowCounterFactory func(t *testing.T, node *clustertest.Node, statement string) rowCounter

func defineProgramCounter(newLoader func(*testing.T, *clustertest.Node) loader, method string) rowCounterFactory {
	return func(t *testing.T, node *clustertest.Node, statement string) rowCounter {
		program := selectCutScript(newLoader(t, node))
		command := exec.CommandContext(t.Context(), program.command[0], append(program.command[1:], "read", statement)...)
		command.Stderr, command.Env = os.Stderr, append(append(os.Environ(), "no_proxy=127.0.0.1"), program.environment...)
		stdin, err := command.StdinPipe()
		require.NoError(t, err)
		stdout, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
		lines := bufio.NewScanner(stdout)
		return func() (int, error) {
			if _, err := fmt.Fprintln(stdin, method); err != nil || !lines.Scan() {
				t.Fatalf("%v has ended", command.Args)
			}
			return strconv.Atoi(lines.Text())
		}
	}
}

func countRows(rows interface {
	Next() bool
	Err() error
	Close() error
}, err error) (rowCount int, _ error) {
	if err != nil {
		return 0, err
	}
	defer rows.Close()
	for rows.Next() {
		rowCount++
	}
	return rowCount, rows.Err()
}

func defineDriverCounter(protocol clickhouse.Protocol, method clickhouse.CompressionMethod, usesDatabaseSQL bool) rowCounterFactory {
	return func(t *testing.T, node *clustertest.Node, statement string) rowCounter {
		return func() (int, error) {
			options := makeOptions(node, protocol, method)
			if !usesDatabaseSQL {
				return countRows(openConnection(t, options).Query(t.Context(), statement))
			}
			database := clickhouse.OpenDB(options)
			defer database.Close()
			return countRows(database.QueryContext(t.Context(), statement))
		}
	}
}

func newLowLevelCounter(t *testing.T, node *clustertest.Node, statement string) rowCounter {
	return func() (rowCount int, err error) {
		err = dialLowLevel(t, node).Do(t.Context(), ch.Query{
			Body: statement, Result: new(proto.Results).Auto(),
			OnResult: func(_ context.Context, block proto.Block) error {
				rowCount += block.Rows
				return nil
			},
		})
		return rowCount, err
	}
}

func TestDriversReportIncompleteResults(t *testing.T) {
	t.Parallel()
	const rowCount = 400_000
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for _, c := range []struct {
		name, address string
		newCounter    rowCounterFactory
	}{
		{"clickhouse_connect", node.HTTPAddress, defineProgramCounter(newPythonLoader, "query")},
		{"clickhouse_connect_stream", node.HTTPAddress, defineProgramCounter(newPythonLoader, "stream")},
		{"javascript", node.HTTPAddress, defineProgramCounter(newJavaScriptLoader, "query")},
		{"javascript_stream", node.HTTPAddress, defineProgramCounter(newJavaScriptLoader, "stream")},
		{"clickhouse_go_http", node.HTTPAddress, defineDriverCounter(clickhouse.HTTP, clickhouse.CompressionNone, false)},
		{"clickhouse_go_http_lz4", node.HTTPAddress, defineDriverCounter(clickhouse.HTTP, clickhouse.CompressionLZ4, false)},
		{"clickhouse_go_native", node.NativeAddress, defineDriverCounter(clickhouse.Native, clickhouse.CompressionLZ4, false)},
		{"database_sql_http", node.HTTPAddress, defineDriverCounter(clickhouse.HTTP, clickhouse.CompressionNone, true)},
		{"database_sql_native", node.NativeAddress, defineDriverCounter(clickhouse.Native, clickhouse.CompressionNone, true)},
		{"ch_go", node.NativeAddress, newLowLevelCounter},
	} {
		t.Run(c.name, func(t *testing.T) {
			proxy := startCuttingProxy(t, c.address)
			statement := fmt.Sprintf("SELECT cityHash64(number) AS hash FROM numbers(%d)", rowCount)
			count := c.newCounter(t, proxy.makeNode(), statement)
			if actual, err := count(); err != nil || actual != rowCount {
				t.Fatalf("without a fault: %d rows and error %v, expected %d and none", actual, err, rowCount)
			}
			for limitBytes := 1000; limitBytes < 8*rowCount; limitBytes += 600_000 {
				proxy.nextCut.Store(&connectionCut{marker: "cityHash64", limitBytes: limitBytes})
				if actual, err := count(); err == nil {
					t.Errorf("cut after %d bytes: %d of %d rows, and no error", limitBytes, actual, rowCount)
				}
			}
			failing := fmt.Sprintf("%s WHERE intDiv(1, %d - number) < 2 SETTINGS max_threads = 1", statement, rowCount-1)
			if actual, err := c.newCounter(t, proxy.makeNode(), failing)(); err == nil {
				t.Errorf("division by zero in the last row: %d rows, and no error", actual)
			}
		})
	}
}
