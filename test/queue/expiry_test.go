package queue

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// homeProxy forwards the connections that one shard opens to homeShard. While it is disconnected, that shard delivers
// nothing, although all replicas take part in the statements that homeShard runs.
type homeProxy struct {
	session atomic.Pointer[context.Context] // Its end closes all connections.
	cancel  context.CancelFunc
}

func (p *homeProxy) connect(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	p.cancel = cancel
	p.session.Store(&ctx)
}

func (p *homeProxy) disconnect() { p.cancel() }

func (p *homeProxy) forwardConnection(incoming net.Conn, address string) {
	defer incoming.Close()
	ctx := *p.session.Load()
	outgoing, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	defer context.AfterFunc(ctx, func() { outgoing.Close() })()
	go func() {
		defer outgoing.Close()
		_, _ = io.Copy(outgoing, incoming)
	}()
	_, _ = io.Copy(incoming, outgoing)
}

// startHomeProxy restarts the replicas of shard with a cluster file in which the peer ports of homeShard are those of the proxy.
func (f *fixture) startHomeProxy(shard int) *homeProxy {
	f.t.Helper()
	proxy := &homeProxy{}
	proxy.connect(f.t)
	proxied, err := config.Load(f.ConfigPath)
	require.NoError(f.t, err)
	for index := range f.home {
		target := &proxied.Nodes[3*(homeShard-1)+index]
		listener, err := net.Listen("tcp", config.JoinAddress(target.Host, 0))
		require.NoError(f.t, err)
		f.t.Cleanup(func() { listener.Close() })
		address := config.JoinAddress(target.Host, target.PeerPort)
		target.PeerPort = listener.Addr().(*net.TCPAddr).Port
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				go proxy.forwardConnection(connection, address)
			}
		}()
	}
	path, replicas := filepath.Join(f.Directory, fmt.Sprintf("proxied-%d.toml", shard)), f.ListReplicas(shard)
	require.NoError(f.t, proxied.SaveAs(path))
	for _, node := range replicas {
		node.Kill()
		node.Command[slices.Index(node.Command, f.ConfigPath)] = path
	}
	f.startNodes(replicas...)
	return proxy
}

// findWaitingDrain returns the ID of the goroutine of f.node that waits in DrainQueues for a delivery, once those for the other
// shards have returned, and otherwise "". Only the stacks show the step that an archive has reached.
func (f *fixture) findWaitingDrain() (goroutineID string) {
	f.t.Helper()
	response, err := f.node.Client.Send(f.t.Context(), http.MethodGet, "/debug/pprof/goroutine?debug=2", nil, nil)
	require.NoError(f.t, err)
	defer response.Body.Close()
	stacks, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	drains := slices.DeleteFunc(strings.Split(string(stacks), "\n\n"), func(stack string) bool { return !strings.Contains(stack, ".DrainQueues.func1(") })
	if len(drains) != 1 || !strings.Contains(drains[0], ".waitForDelivery(") {
		return ""
	}
	return strings.Fields(drains[0])[1]
}

// An insert that is queued between the first drain of an archive and its first entry has an older version than the
// archive. If the archive finished without it, its delivery would apply the expiry before the view has counted it.
func TestViewCountsInsertQueuedAcrossArchiveAndExpiry(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	lateProxy, earlyProxy := f.startHomeProxy(1), f.startHomeProxy(2)
	f.node = f.home[0]
	f.query("CREATE MATERIALIZED VIEW totals ENGINE = SummingMergeTree ORDER BY batch AS SELECT batch, count() AS total FROM events GROUP BY batch")
	// Both rows of an insert are in one partition, so that no part expires as a whole.
	f.query("ALTER TABLE events MODIFY TTL toDateTime(if(id = 1, 1000000000, 4000000000))")
	f.save("first", 1, 3)
	f.query("ALTER TABLE events MATERIALIZE TTL SETTINGS mutations_sync = 2") // No periodic expiry is due after this.
	f.save("second", 1, 3)

	earlyProxy.disconnect()
	insertCount := 2 + f.enqueueInShard(f.ListReplicas(2)[1], "early", 1, 3)
	const selectQueueLength = "SELECT count() FROM system.insert_queue"
	for _, node := range f.ListReplicas(1) {
		node.MustExecuteWithRetries(t, client.Request{Query: "SYSTEM SYNC REPLICA events"})
		node.WaitForResult(t, selectQueueLength, "0")
	}
	expiryResult := make(chan error, 1)
	go func() {
		_, err := f.node.ExecuteWithRetries(t, client.Request{Query: "ALTER TABLE events MATERIALIZE TTL"})
		expiryResult <- err
	}()
	var firstDrainID string
	clustertest.WaitUntil(t, "the first drain has passed shard 1, and waits for shard 2", func() error {
		if firstDrainID = f.findWaitingDrain(); firstDrainID == "" {
			return errors.New("no drain waits for exactly one shard")
		}
		return nil
	})
	lateProxy.disconnect()
	insertCount += f.enqueueInShard(f.ListReplicas(1)[1], "late", 1, 3)
	earlyProxy.connect(t)
	f.waitForDrain(expiryResult, firstDrainID)
	lateProxy.connect(t)
	require.NoError(t, <-expiryResult)
	f.requireResult("SELECT sum(total) FROM totals", fmt.Sprint(2*insertCount))
	f.requireResult("SELECT countIf(id = 3), countIf(id = 1 AND batch = 'second') FROM events", fmt.Sprintf("%d\t0", insertCount))
}
