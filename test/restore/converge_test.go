package restore

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// startUnchangingFixture returns a fixture whose registry digest stays the same, and that digest.
func startUnchangingFixture(t *testing.T) (f *fixture, digest string) {
	t.Helper()
	f = startFixture(t, config.RestoreManual)
	f.query(f.Nodes[0], "SYSTEM STOP MERGES "+table)
	f.saveBatches(0, 3)
	f.saveBatches(1, 2)
	f.verifyReplicas()
	return f, f.readReplicaColumn(f.Nodes[0], "registry_digest")
}

func (f *fixture) expectDigest(expected string) {
	f.t.Helper()
	for _, node := range f.Nodes {
		if actual := f.readReplicaColumn(node, "registry_digest"); actual != expected {
			f.t.Fatalf("registry digest on %s: %q, expected %q as before the wipe", node.Name, actual, expected)
		}
	}
}

func TestConcurrentAndRepeatedRestoresConverge(t *testing.T) {
	t.Parallel()
	f, digest := startUnchangingFixture(t)
	for range 3 {
		f.wipeKeys(f.getRegistryPrefix())
		for range 2 {
			f.runRestore()
			f.expectDigest(digest)
		}
	}
	f.verifyReplicas()
}

func TestRestoreOfHealthyRegistryWritesNothing(t *testing.T) {
	t.Parallel()
	f, _ := startUnchangingFixture(t)
	prefix := f.getRegistryPrefix()
	readRevisions := func() map[string]int64 {
		response, err := f.target.Registry.Get(t.Context(), prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
		require.NoError(t, err)
		revisions := map[string]int64{}
		for _, pair := range response.Kvs {
			revisions[strings.TrimPrefix(string(pair.Key), prefix)] = pair.ModRevision
		}
		return revisions
	}
	claimRevision := readRevisions()[registry.ClaimKey]
	// The leader writes replica records and expiry entries for a while after the last insert. A restore that
	// wrote would change the keys in every round.
	clustertest.WaitUntil(t, "a restore changes no key", func() error {
		before := fmt.Sprint(readRevisions())
		f.runRestore()
		if after := fmt.Sprint(readRevisions()); after != before {
			return fmt.Errorf("key revisions changed from %s to %s", before, after)
		}
		return nil
	})
	if actual := readRevisions()[registry.ClaimKey]; actual != claimRevision {
		t.Errorf("the claim has revision %d, expected %d as before the restores", actual, claimRevision)
	}
}

// For every N, a node is killed at the Nth write of a restore: the writer, before or after etcd applies the
// write, or another replica.
func TestRestoreKilledAtEachStepConverges(t *testing.T) {
	t.Parallel()
	for name, trigger := range map[string]*writeTrigger{
		"writer before the write": {}, "writer after the write": {isApplied: true}, "another replica": {killsPeer: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, digest := startUnchangingFixture(t)
			trigger.prefix = f.getRegistryPrefix()
			for _, node := range f.Nodes {
				f.routeThroughProxy(node, trigger)
			}
			var steps []string
			for writeNumber := 1; ; writeNumber++ {
				f.waitForSync()
				f.wipeKeys(trigger.prefix)
				keys := f.restoreUntilKilled(trigger, writeNumber)
				f.runRestore()
				f.expectDigest(digest)
				if keys == "" {
					break
				}
				// On a slow machine a claim is repeated, or has a competitor. The later write is then still untested.
				if steps = append(steps, keys); keys == registry.ClaimKey && writeNumber > 1 {
					writeNumber--
				}
			}
			t.Logf("killed the restore at the writes of %q", steps)
			for _, key := range []string{registry.ClaimKey, "checkpoint", registry.HeadKey, "replicas"} {
				if !strings.Contains(strings.Join(steps, " "), key) {
					t.Errorf("no restore was killed at a write of %s", key)
				}
			}
			f.saveBatches(0, 1)
			f.verifyReplicas()
		})
	}
}

// restoreUntilKilled starts a restore on all replicas, and restarts the node that trigger kills. It returns
// the keys of the fatal write, or "" if the restore needed fewer than writeNumber writes.
func (f *fixture) restoreUntilKilled(trigger *writeTrigger, writeNumber int) string {
	f.t.Helper()
	killed := trigger.arm(writeNumber)
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		var requests sync.WaitGroup
		for _, node := range f.Nodes {
			// The kill makes some of these fail. The restore that follows must succeed.
			requests.Go(func() { _, _ = node.ExecuteWithRetries(f.t, client.Request{Query: "SYSTEM RESTORE REPLICA " + table}) })
		}
		requests.Wait()
	}()
	var write fatalWrite
	select {
	case write = <-killed:
	case <-finished:
		if trigger.disarm() {
			return ""
		}
		write = <-killed
	}
	require.NoError(f.t, write.node.Start(f.t.Context()))
	<-finished
	return write.keys
}

type fatalWrite struct {
	node *clustertest.Node
	keys string
}

// writeTrigger counts the transactions that write under prefix, and selects one.
type writeTrigger struct {
	prefix    string
	isApplied bool // The write reaches etcd before its writer is killed.
	killsPeer bool

	mutex          sync.Mutex
	remainingCount int
	killed         chan fatalWrite
}

func (w *writeTrigger) arm(writeNumber int) <-chan fatalWrite {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.remainingCount, w.killed = writeNumber, make(chan fatalWrite, 1)
	return w.killed
}

// disarm reports whether the trigger had not fired.
func (w *writeTrigger) disarm() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	wasArmed := w.remainingCount > 0
	w.remainingCount = 0
	return wasArmed
}

// inspect returns the keys that the transaction writes, and a channel if it is the selected one.
func (w *writeTrigger) inspect(transaction *etcdserverpb.TxnRequest) (string, chan<- fatalWrite) {
	var keys []string
	for _, operation := range transaction.GetSuccess() {
		if key, found := strings.CutPrefix(string(operation.GetRequestPut().GetKey()), w.prefix); found {
			directory, _, _ := strings.Cut(key, "/")
			keys = append(keys, directory)
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(keys) > 0 {
		if w.remainingCount--; w.remainingCount == 0 {
			return strings.Join(slices.Compact(keys), "+"), w.killed
		}
	}
	return "", nil
}

// routeThroughProxy restarts node with a cluster file whose only etcd endpoint is a proxy that obeys trigger.
func (f *fixture) routeThroughProxy(node *clustertest.Node, trigger *writeTrigger) {
	f.t.Helper()
	member := f.Config.Coordinators[0]
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	proxy := &httputil.ReverseProxy{
		Transport: &http.Transport{Protocols: &protocols}, FlushInterval: -1,
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "http", config.JoinAddress(member.Host, member.ClientPort)
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		keys, killed := trigger.inspect(readTransaction(request))
		if killed == nil {
			proxy.ServeHTTP(w, request)
			return
		}
		if trigger.killsPeer {
			peer := f.Nodes[(slices.Index(f.Nodes, node)+1)%len(f.Nodes)]
			peer.Kill()
			proxy.ServeHTTP(w, request)
			killed <- fatalWrite{node: peer, keys: keys}
			return
		}
		if trigger.isApplied {
			proxy.ServeHTTP(httptest.NewRecorder(), request)
		}
		node.Kill()
		killed <- fatalWrite{node: node, keys: keys}
	}))
	server.Config.Protocols = &protocols
	server.Start()
	f.t.Cleanup(func() {
		node.Kill() // Close waits for the node's watch streams.
		server.Close()
	})

	text, err := os.ReadFile(f.ConfigPath)
	require.NoError(f.t, err)
	proxied, err := config.Parse(text, f.t.TempDir())
	require.NoError(f.t, err)
	proxied.Coordinators[0].ClientPort = server.Listener.Addr().(*net.TCPAddr).Port
	path, err := proxied.Save()
	require.NoError(f.t, err)
	node.Command[slices.Index(node.Command, f.ConfigPath)] = path
	require.NoError(f.t, node.Restart(f.t.Context()))
}

// readTransaction decodes a gRPC call of Txn and keeps its body readable. It returns nil for any other call.
func readTransaction(request *http.Request) *etcdserverpb.TxnRequest {
	const grpcHeaderBytes = 5
	if request.URL.Path != "/etcdserverpb.KV/Txn" {
		return nil
	}
	body, err := io.ReadAll(request.Body)
	request.Body = io.NopCloser(bytes.NewReader(body))
	var transaction etcdserverpb.TxnRequest
	if err != nil || len(body) < grpcHeaderBytes || proto.Unmarshal(body[grpcHeaderBytes:], &transaction) != nil {
		return nil
	}
	return &transaction
}
