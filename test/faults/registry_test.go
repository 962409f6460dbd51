package faults

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// waitForRepair waits, without a command or an insert, until the registry is complete and has every
// expected row and every replica's record.
func (f *fixture) waitForRepair(damage string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, "the registry is repaired after "+damage, func() error {
		var keys []registry.KeyValue
		for key, value := range f.readRegistry() {
			keys = append(keys, registry.KeyValue{Key: key, Value: []byte(value)})
		}
		image := registry.ReadImage(registry.Result{Keys: keys})
		state, err := image.GetManifest()
		if err != nil {
			return err
		}
		_, rowCount := state.CountParts()
		if garbage := image.ListGarbage(&image.Layout, slices.Collect(maps.Keys(image.Records))); len(garbage) > 0 {
			return fmt.Errorf("unused keys %q", garbage)
		}
		if rowCount != uint64(len(f.expected)*rowsPerShare) || len(image.Records) != len(f.Nodes) {
			return fmt.Errorf("%d rows and %d replica records, expected %d and %d", rowCount, len(image.Records), len(f.expected)*rowsPerShare, len(f.Nodes))
		}
		return nil
	})
}

// findKey returns the last of the table's keys that starts with prefix.
func (f *fixture) findKey(prefix string) string {
	f.t.Helper()
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(f.readRegistry())), func(key string) bool { return !strings.HasPrefix(key, prefix) })
	if len(keys) == 0 {
		f.t.Fatalf("the registry has no key that starts with %q", prefix)
	}
	return f.prefix + keys[len(keys)-1]
}

func TestPartialRegistryDamageIsRepaired(t *testing.T) {
	t.Parallel()
	damages := map[string]func(f *fixture, prefix string) clientv3.Op{
		"deleted key": func(f *fixture, prefix string) clientv3.Op { return clientv3.OpDelete(f.findKey(prefix)) },
		"deleted subtree": func(f *fixture, prefix string) clientv3.Op {
			return clientv3.OpDelete(f.prefix+prefix, clientv3.WithPrefix())
		},
		"replaced value": func(f *fixture, prefix string) clientv3.Op { return clientv3.OpPut(f.findKey(prefix), "garbage") },
		"emptied value":  func(f *fixture, prefix string) clientv3.Op { return clientv3.OpPut(f.findKey(prefix), "") },
	}
	for name, createDamage := range damages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, localcluster.Options{})
			var batches []int
			for _, prefix := range []string{"claim", "head", "log/", "checkpoint/", "replicas/"} {
				batches = append(batches, f.insertBatches(f.Nodes[0], 2)...)
				_, err := f.registry.Do(t.Context(), createDamage(f, prefix))
				require.NoError(t, err)
				f.waitForRepair(name + " " + prefix)
			}
			f.retryBatches(f.Nodes[1], true, batches...)
			f.verifyReplicas()
		})
	}
}

// The copy is older than a drop, merges and a restore. An insert follows each key.
func TestOldKeysCopiedBackOneByOne(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.insertBatches(f.Nodes[0], 3)
	old := f.readRegistry()
	f.dropPartition(f.Nodes[0], 0)
	batches := f.insertBatches(f.Nodes[0], 3)
	f.mergeParts(f.Nodes[0])
	f.wipeRegistry()
	f.waitForRepair("a wipe")
	copyBack := func(key string) {
		_, err := f.registry.Put(t.Context(), f.prefix+key, old[key])
		require.NoError(t, err)
	}
	keys := slices.Sorted(maps.Keys(old))
	for index, key := range keys {
		copyBack(key)
		batches = append(batches, f.insertBatches(f.Nodes[index%len(f.Nodes)], 1)...)
	}
	f.waitForRepair("a copy with inserts")
	for _, key := range slices.Backward(keys) {
		copyBack(key)
	}
	f.waitForRepair("a copy without inserts")
	f.retryBatches(f.Nodes[1], true, batches...)
	f.verifyReplicas()
}

func TestEtcdNoSpaceIsReportedAsSuch(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	node := f.Nodes[0]
	f.insertBatches(node, 2)
	members, err := f.registry.MemberList(t.Context())
	require.NoError(t, err)
	setAlarm := func(action etcdserverpb.AlarmRequest_AlarmAction) {
		_, err := etcdserverpb.NewMaintenanceClient(f.registry.ActiveConnection()).Alarm(t.Context(),
			&etcdserverpb.AlarmRequest{Action: action, MemberID: members.Members[0].ID, Alarm: etcdserverpb.AlarmType_NOSPACE})
		require.NoError(t, err)
	}
	setAlarm(etcdserverpb.AlarmRequest_ACTIVATE)
	var batches []int
	for _, node := range f.Nodes {
		batches = append(batches, f.allocateBatch())
		request, _ := buildInsert(batches[len(batches)-1])
		if _, err := node.Execute(t, request); !client.IsRetryable(err) || !strings.Contains(err.Error(), "NOSPACE") {
			t.Fatalf("insert through %s: error %v, expected a retryable error that names NOSPACE", node.Name, err)
		}
	}
	f.requireContent(node, f.query(node, contentQuery))
	require.Contains(t, clustertest.RunCommand(t, "status", "--config", f.ConfigPath).Stdout, "NOSPACE")
	setAlarm(etcdserverpb.AlarmRequest_DEACTIVATE)
	for _, batch := range batches {
		_, err := f.saveBatch(node, batch)
		require.NoError(t, err)
	}
	f.verifyReplicas()
}

// replyFilter writes to its connection unless isDropping is set. Once it has dropped bytes, it ends the
// connection at the first write after the fault.
type replyFilter struct {
	net.Conn
	isDropping *atomic.Bool
	hasDropped bool
}

func (r *replyFilter) Write(data []byte) (int, error) {
	if r.isDropping.Load() {
		r.hasDropped = true
		return len(data), nil
	}
	if r.hasDropped {
		return 0, errors.New("the connection has lost bytes")
	}
	return r.Conn.Write(data)
}

// startProxy forwards connections to target. copyReplies passes on what target sends, until an error.
func startProxy(t *testing.T, target string, copyReplies func(downstream, upstream net.Conn)) (address string) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forward := func(downstream net.Conn) {
		defer downstream.Close()
		upstream, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		go func() {
			defer upstream.Close()
			_, _ = io.Copy(upstream, downstream)
		}()
		copyReplies(downstream, upstream)
	}
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go forward(connection)
		}
	}()
	return listener.Addr().String()
}

// routeRegistryThroughProxy restarts the nodes with a cluster file whose only etcd endpoint is a proxy. See startProxy.
func (f *fixture) routeRegistryThroughProxy(copyReplies func(downstream, upstream net.Conn)) {
	f.t.Helper()
	proxyAddress := startProxy(f.t, strings.TrimPrefix(f.Coordinators[0].Endpoint, "http://"), copyReplies)
	proxiedPath := f.writeConfig(func(changed *config.Config) {
		changed.Coordinators, changed.EtcdEndpoints = nil, []string{proxyAddress}
	})
	killNodes(f.Nodes...)
	for _, node := range f.Nodes {
		node.Command[slices.Index(node.Command, f.ConfigPath)] = proxiedPath
	}
	f.startNodes(f.Nodes...)
}

// copyWithDelay adds the present value of delay, in nanoseconds, to the latency of each byte, and does not limit the rate.
func copyWithDelay(destination, source net.Conn, delay *atomic.Int64) {
	previousWrite := make(chan struct{})
	close(previousWrite)
	for {
		buffer := make([]byte, 32<<10)
		count, err := source.Read(buffer)
		if err != nil {
			return
		}
		previous, written := previousWrite, make(chan struct{})
		time.AfterFunc(time.Duration(delay.Load()), func() {
			defer close(written)
			<-previous
			_, _ = destination.Write(buffer[:count]) // The end of destination also closes source.
		})
		previousWrite = written
	}
}

// HANG-941. A read of the catalog's key takes at least three calls, and so over 2 s.
func TestDDLSucceedsWithSlowRegistry(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	var delay atomic.Int64
	f.routeRegistryThroughProxy(func(downstream, upstream net.Conn) { copyWithDelay(downstream, upstream, &delay) })
	f.insertBatches(f.Nodes[0], 1)
	delay.Store(int64(700 * time.Millisecond))
	clustertest.WaitUntil(t, "a column is added", func() error {
		_, err := f.Nodes[0].Execute(t, client.Request{Query: "ALTER TABLE " + table + " ADD COLUMN IF NOT EXISTS added UInt8 DEFAULT 7"})
		return err
	})
	delay.Store(0)
	if actual := f.query(f.Nodes[1], "SELECT DISTINCT added FROM "+table); actual != "7" {
		t.Errorf("the added column has the values %q, expected 7", actual)
	}
}

func TestLostAppendReplyLeavesOneCopyThatSurvivesDiskLoss(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"leader continues", "leader restarts"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, localcluster.Options{})
			var isDropping atomic.Bool
			f.routeRegistryThroughProxy(func(downstream, upstream net.Conn) {
				_, _ = io.Copy(&replyFilter{Conn: downstream, isDropping: &isDropping}, upstream)
			})
			f.stopMerges()
			f.verifyReplicas()
			nodes := f.listByRole()
			leader, follower := nodes[0], nodes[1]
			nodes[2].Kill() // The insert has exactly two holders.
			f.insertBatches(follower, 2)

			batch := f.allocateBatch()
			request, _ := buildInsert(batch)
			isDropping.Store(true)
			_, err := follower.Execute(t, request)
			// A leader that has already lost the reply to another request refuses the insert, so the fault must start again.
			for retryCount := 0; retryCount < 3 && errcode.Is(err, errcode.TableIsReadOnly); retryCount++ {
				isDropping.Store(false)
				f.insertBatches(follower, 1)
				batch = f.allocateBatch() // The refused batch must stay absent.
				request, _ = buildInsert(batch)
				isDropping.Store(true)
				_, err = follower.Execute(t, request)
			}
			if !errcode.Is(err, errcode.UnknownStatusOfInsert) {
				t.Fatalf("insert without etcd's reply: error %v, expected an unknown outcome", err)
			}
			f.setExpected([]int{batch}, true)
			f.waitForRepair("the append") // It is in the registry.
			if name == "leader restarts" {
				leader.Kill()
			}
			isDropping.Store(false)
			f.startNodes(leader)
			f.retryBatches(follower, true, batch)
			require.NoError(t, leader.Erase())
			f.startNodes(leader, nodes[2])
			f.verifyReplicas()
			f.retryBatches(leader, true, batch)
		})
	}
}
