package backups

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// gate holds the requests for the part files of partition 2, so that a statement stops after a part of its work.
type gate struct {
	reached, opened chan struct{}
}

// gatedServer is a proxy of an S3 server.
type gatedServer struct {
	gate        atomic.Pointer[gate]
	interceptor atomic.Pointer[interceptor]
}

// interceptor answers a request, or passes it to proxy.
type interceptor func(w http.ResponseWriter, request *http.Request, proxy http.Handler)

// interceptRequests lasts until the next call, or the end of t.
func (s *gatedServer) interceptRequests(t *testing.T, intercept interceptor) {
	s.interceptor.Store(&intercept)
	t.Cleanup(func() { s.interceptor.Store(nil) })
}

// startGatedServer makes destination name the proxy.
func startGatedServer(t *testing.T, destination *config.BackupDestination) *gatedServer {
	address, err := url.Parse(destination.URL)
	require.NoError(t, err)
	s, proxy := &gatedServer{}, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: address.Scheme, Host: address.Host})
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if g := s.gate.Load(); g != nil && strings.Contains(request.URL.Path, "/2_") {
			select {
			case g.reached <- struct{}{}:
			default:
			}
			select {
			case <-g.opened:
			case <-t.Context().Done():
			}
		}
		if intercept := s.interceptor.Load(); intercept != nil {
			(*intercept)(w, request, proxy)
			return
		}
		proxy.ServeHTTP(w, request)
	}))
	t.Cleanup(server.Close)
	destination.URL = server.URL + address.Path
	return s
}

// interruptStatement runs statement once on node, calls interrupt while it waits at the gate, and returns its error.
func (s *gatedServer) interruptStatement(t *testing.T, node *clustertest.Node, statement string, interrupt func()) error {
	t.Helper()
	g, result := &gate{reached: make(chan struct{}, 1), opened: make(chan struct{})}, make(chan error, 1)
	s.gate.Store(g)
	go func() {
		_, err := node.Execute(t, client.Request{Query: statement})
		result <- err
	}()
	select {
	case <-g.reached:
	case err := <-result:
		t.Fatalf("%s has ended before the gate: %v", statement, err)
	}
	interrupt()
	s.gate.Store(nil)
	close(g.opened)
	return <-result
}

func TestFaultsDuringStatements(t *testing.T) {
	t.Parallel()
	destination := startS3Server(t)
	server := startGatedServer(t, &destination)
	f := startFixture(t, 2, "", destination)
	f.node = f.FindNode("s1r3")
	// The first attempts of the two shards use these replicas.
	workers := []*clustertest.Node{f.FindNode("s1r1"), f.FindNode("s2r2")}
	f.runStatements("CREATE TABLE t " + eventColumns + " SETTINGS insert_queue = 1")
	f.insertBatches("t", 0, 10)

	// A backup has the inserts that wait in the queue at its start.
	clustertest.KillNodes(f.ListReplicas(2)...)
	f.insertBatches("t", 10, 20)
	f.node.WaitForResult(t, "SELECT count() FROM system.insert_queue", "1")
	f.runStatements("BACKUP TABLE t TO Disk('s3', 'queued') SETTINGS id = 'queued' ASYNC")
	clustertest.StartNodes(t, f.ListReplicas(2)...)
	f.node.WaitForResult(t, "SELECT status, error FROM system.backups WHERE id = 'queued'", "BACKUP_CREATED\t")
	f.runStatements("RESTORE TABLE t AS queued FROM Disk('s3', 'queued')")
	f.requireResult("SELECT count(), uniqExact(id) FROM queued", "600\t600")

	// Each statement continues on another replica. The DDL makes the backup begin again.
	require.NoError(t, server.interruptStatement(t, f.node, "BACKUP TABLE t TO Disk('s3', 'b')", func() {
		f.runStatements("DELETE FROM t WHERE id = 2")
		clustertest.KillNodes(workers...)
		f.wipeRegistry()
	}))
	clustertest.StartNodes(t, workers...)
	digest := f.readDigest("t")
	require.NoError(t, server.interruptStatement(t, f.node, "RESTORE TABLE t AS restored FROM Disk('s3', 'b')", func() {
		f.runStatements("SYSTEM SYNC REPLICA ON CLUSTER '{cluster}' `" + f.runQuery("SELECT name FROM system.tables WHERE name LIKE '%tmp%restore%'") + "`")
		clustertest.KillNodes(workers...)
		f.wipeRegistry()
	}))
	clustertest.StartNodes(t, workers...)
	f.runStatements("SYSTEM SYNC REPLICA ON CLUSTER '{cluster}' restored")
	clustertest.KillNodes(f.FindNode("s1r2"), f.FindNode("s2r3"))
	f.insertBatches("restored", 0, 20)
	f.requireDigest("restored", digest)
	clustertest.StartNodes(t, f.FindNode("s1r2"), f.FindNode("s2r3"))

	// A statement whose node dies, or that is cancelled, leaves no backup and no table.
	restartNode := func() {
		f.node.Kill()
		clustertest.StartNodes(t, f.node)
	}
	cancelStatement := func() { f.runStatements("KILL QUERY WHERE query LIKE 'RESTORE%' SYNC") }
	if server.interruptStatement(t, f.node, "BACKUP TABLE t TO Disk('s3', 'c')", restartNode) == nil {
		t.Fatal("the BACKUP has succeeded without its node")
	}
	f.requireError("RESTORE TABLE t AS copy FROM Disk('s3', 'c')", errcode.BackupNotFound)
	f.runStatements("BACKUP TABLE t TO Disk('s3', 'c')")
	for _, interrupt := range []func(){restartNode, cancelStatement} {
		if server.interruptStatement(t, f.node, "RESTORE TABLE t AS copy FROM Disk('s3', 'c')", interrupt) == nil {
			t.Fatal("the interrupted RESTORE has succeeded")
		}
		f.waitForNoStagingTable()
	}
	f.runStatements("RESTORE TABLE t AS copy FROM Disk('s3', 'c')")
	f.requireDigest("copy", digest)
}
