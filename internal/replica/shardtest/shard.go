// Package shardtest runs the three replicas of one shard in the test's process, on file systems in
// memory and an embedded etcd. It serves the faults that a child process cannot be given.
package shardtest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/etcdclock"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	// DataDirectory is the replica's directory on each Disk.
	DataDirectory = "/data"
	// Timeout bounds each wait. It only ends a failing test, so it is generous.
	Timeout      = 60 * time.Second
	pollInterval = 20 * time.Millisecond
)

// StartEtcd returns a client of an embedded etcd that ends with the test.
func StartEtcd(t testing.TB) *clientv3.Client {
	t.Helper()
	client, _ := StartEtcdIn(t, t.TempDir())
	return client
}

// StartEtcdIn is StartEtcd on dataDirectory, which can hold an earlier state. stop ends the client and the server.
func StartEtcdIn(t testing.TB, dataDirectory string) (client *clientv3.Client, stop func()) {
	t.Helper()
	return StartInterceptedEtcd(t, dataDirectory, etcdclock.StartMonitor(t.Context(), time.Now).InterceptUnary)
}

// StartInterceptedEtcd is StartEtcdIn with interceptors in place of that of a coordinator.
func StartInterceptedEtcd(t testing.TB, dataDirectory string, interceptors ...grpc.UnaryServerInterceptor) (client *clientv3.Client, stop func()) {
	t.Helper()
	settings := embed.NewConfig()
	settings.GRPCAdditionalServerOptions = []grpc.ServerOption{grpc.ChainUnaryInterceptor(interceptors...)}
	settings.Dir, settings.UnsafeNoFsync, settings.EnableGRPCGateway = dataDirectory, true, false
	settings.TickMs, settings.ElectionMs = 10, 100 // The only member waits for an election timeout at each start.
	settings.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	anyPort := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	settings.ListenClientUrls, settings.AdvertiseClientUrls = anyPort, anyPort
	settings.ListenPeerUrls, settings.AdvertisePeerUrls = anyPort, anyPort
	settings.InitialCluster = settings.InitialClusterFromName(settings.Name)
	server, err := embed.StartEtcd(settings)
	require.NoError(t, err)
	stopServer := sync.OnceFunc(server.Close)
	t.Cleanup(stopServer)
	<-server.Server.ReadyNotify()
	client, err = clientv3.New(clientv3.Config{Endpoints: []string{server.Clients[0].Addr().String()}, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client, func() {
		_ = client.Close()
		stopServer()
	}
}

// Shard is three replicas of Table. Its methods fail the test unless they return an error.
type Shard struct {
	Replicas [topology.ReplicaCount]*Replica
	// Client belongs to no replica, so it outlives their restarts.
	Client *shard.Client
	// Catalog holds the committed state of Table.
	Catalog atomic.Pointer[manifest.Table]
	// Prefix is that of the table's registry keys.
	Prefix string
	// FormatVersion, if not 0, replaces clusterformat.Current.
	FormatVersion clusterformat.Version
	// Configure, if not nil, changes the configuration of each replica that starts.
	Configure func(index int, config *replica.Config)

	t        testing.TB
	etcd     *clientv3.Client
	peers    *peer.Client // That of Client.
	topology *topology.Topology
	group    manifest.GroupID
	log      lockedBuffer
}

// Replica is one node of a Shard.
type Replica struct {
	Name string
	Disk *Disk         // It can be replaced while the replica is stopped.
	Host *replica.Host // Nil while the replica is stopped.
	// FatalErrors receives the error with which the replica asks its process to stop.
	FatalErrors    chan error
	HasMissedStart bool // See replica.StartOptions.

	reservedPort *reservedPort
	server       *peer.Server
	client       *peer.Client
}

// New returns a shard of stopped replicas with empty disks. Shards that share etcd need distinct cluster names.
func New(t testing.TB, etcd *clientv3.Client, clusterName string) *Shard {
	t.Helper()
	return NewCluster(t, etcd, clusterName, 1)[0]
}

// NewCluster is New for shardCount shards that reach each other. Each has its own Catalog.
func NewCluster(t testing.TB, etcd *clientv3.Client, clusterName string, shardCount int) (shards []*Shard) {
	t.Helper()
	cluster := &topology.Topology{ClusterName: clusterName, InitialShards: make([][topology.ReplicaCount]topology.Node, shardCount)}
	for shardIndex := range shardCount {
		group := manifest.GroupID{Table: Table.UUID, Shard: shardIndex + 1}
		s := &Shard{t: t, etcd: etcd, Prefix: etcdstore.GetGroupPrefix(clusterName, group), topology: cluster, group: group}
		for index := range s.Replicas {
			r := &Replica{Name: fmt.Sprintf("s%dr%d", group.Shard, index+1), Disk: NewDisk(), FatalErrors: make(chan error, 1), reservedPort: reservePort(t)}
			s.Replicas[index] = r
			cluster.InitialShards[shardIndex][index] = topology.Node{Name: r.Name, Shard: group.Shard, Replica: index, PeerAddress: r.reservedPort.listener.Addr().String()}
		}
		shards = append(shards, s)
	}
	for _, s := range shards {
		s.connectClient(t)
	}
	return shards
}

// connectClient sets Client, and stops the shard when the test ends.
func (s *Shard) connectClient(t testing.TB) {
	peers := peer.NewClient(peer.ClientConfig{Topology: s.topology})
	s.Client, s.peers = shard.NewClient(s.topology, peers), peers
	t.Cleanup(func() {
		peers.Close()
		s.Stop(0, 1, 2)
		for _, r := range s.Replicas {
			if len(r.FatalErrors) > 0 {
				t.Errorf("%s failed: %v", r.Name, <-r.FatalErrors)
			}
		}
		if t.Failed() {
			t.Logf("log:\n%s", s.log.getTail())
		}
	})
}

// GetPeerClient returns the connections of Client.
func (s *Shard) GetPeerClient() *peer.Client { return s.peers }

// Create starts the three replicas and logs the table's schema.
func (s *Shard) Create() {
	s.t.Helper()
	s.advanceTable(func(*manifest.Table, *schema.Table) {})
	s.startReplicas(true, 0, 1, 2)
	s.waitForTable() // A leader confirms reads before it has logged the schema.
	s.Sync()
}

// Start starts the replicas with the given indexes on their disks.
func (s *Shard) Start(indexes ...int) {
	s.t.Helper()
	s.startReplicas(false, indexes...)
}

func (s *Shard) startReplicas(isNew bool, indexes ...int) {
	s.t.Helper()
	for _, index := range indexes {
		r := s.Replicas[index]
		logger := slog.New(slog.NewTextHandler(&s.log, nil)).With("node", r.Name)
		r.server = peer.NewServer(peer.ServerConfig{Topology: s.topology, NodeName: r.Name, Logger: logger})
		r.client = peer.NewClient(peer.ClientConfig{Topology: s.topology, LocalServer: r.server})
		config := replica.Config{
			Topology: s.topology, NodeName: r.Name, DataDirectory: DataDirectory, FS: r.Disk, Etcd: s.etcd, Logger: logger,
			PeerClient: r.client, PeerServer: r.server, Shards: shard.NewClient(s.topology, r.client), PartCache: part.NewCache(r.Disk, part.CacheOptions{}),
			CompileTable: func(table *schema.Table) (replica.TableLayout, error) { return layout.Compile(table) },
			OnFatalError: func(err error) { r.FatalErrors <- err },
		}
		if s.Configure != nil {
			s.Configure(index, &config)
		}
		var err error
		r.Host, err = replica.Open(config)
		require.NoError(s.t, err)
		require.NoError(s.t, r.Host.RaiseFormatVersion(cmp.Or(s.FormatVersion, clusterformat.Current)))
		r.Host.SetCatalog(func(context.Context, string) (*manifest.Table, error) { return s.Catalog.Load(), nil })
		options := replica.StartOptions{Table: s.Catalog.Load(), IsNew: isNew, HasMissedStart: r.HasMissedStart}
		require.NoError(s.t, r.Host.StartGroup(Table.UUID, options))
		r.server.Serve(r.reservedPort.listen())
	}
}

// Stop closes those of the replicas with the given indexes that are running.
func (s *Shard) Stop(indexes ...int) {
	s.t.Helper()
	for _, index := range indexes {
		if r := s.Replicas[index]; r.Host != nil {
			r.client.Close()
			r.server.Close()
			if err := r.Host.Close(); err != nil {
				s.t.Errorf("close %s: %v", r.Name, err)
			}
			r.Host = nil
		}
	}
}

// WaitUntil repeats attempt until it returns nil. After Timeout it fails the test with the last error.
func (s *Shard) WaitUntil(description string, attempt func(context.Context) error) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), Timeout)
	defer cancel()
	var previous error
	for err := attempt(ctx); err != nil; previous, err = err, attempt(ctx) {
		if ctx.Err() != nil {
			s.t.Fatalf("wait until %s: %v", description, errors.Join(previous, err))
		}
		time.Sleep(pollInterval)
	}
}

// advanceTable commits the next version of the table, and gives it to the running replicas.
func (s *Shard) advanceTable(modify func(*manifest.Table, *schema.Table)) {
	s.t.Helper()
	table, definition := *cmp.Or(s.Catalog.Load(), &manifest.Table{IsStarted: true}), *Table
	table.Version++
	definition.Version = table.Version
	modify(&table, &definition)
	var err error
	table.Definition, err = json.Marshal(&definition)
	require.NoError(s.t, err)
	s.Catalog.Store(&table)
	for _, r := range s.Replicas {
		if r.Host != nil {
			require.NoError(s.t, r.Host.StartGroup(Table.UUID, replica.StartOptions{Table: &table}))
		}
	}
}

// ApplyOperation commits an operation as the table's next version, and waits until the group has logged it.
func (s *Shard) ApplyOperation(kind manifest.Operation, partition string) {
	s.t.Helper()
	s.advanceTable(func(table *manifest.Table, _ *schema.Table) {
		table.Operations = append(slices.Clip(table.Operations), manifest.PartitionOperation{Version: table.Version, Kind: kind, Partition: partition})
	})
	s.waitForTable()
}

// SetComment is ApplyOperation for a change of the table's comment.
func (s *Shard) SetComment(comment string) {
	s.t.Helper()
	s.advanceTable(func(_ *manifest.Table, definition *schema.Table) { definition.Comment = comment })
	s.waitForTable()
}

func (s *Shard) waitForTable() {
	s.t.Helper()
	s.WaitUntil("the table's version is logged", func(ctx context.Context) error {
		version, err := s.Client.ReadVersion(ctx, s.group)
		if err == nil && version < s.Catalog.Load().Version {
			err = fmt.Errorf("the group is at version %d", version)
		}
		return err
	})
}

// Optimize merges each partition on the running replicas.
func (s *Shard) Optimize() {
	s.t.Helper()
	s.WaitUntil("the parts are merged", func(ctx context.Context) error { return s.Client.Optimize(ctx, s.group, "") })
}

// OptimizeWithout is Optimize on either side of the position of the stopped replica with the given index.
func (s *Shard) OptimizeWithout(index int) {
	s.t.Helper()
	s.WaitUntil("the parts are merged", func(ctx context.Context) error {
		err := s.Client.Optimize(ctx, s.group, "")
		if err != nil && strings.HasSuffix(err.Error(), replication.FormatLaggingReplica(s.Replicas[index].Name)) {
			return nil
		}
		return err
	})
}

// Restore runs an operator's restore to its end.
func (s *Shard) Restore(options shard.RestoreOptions) (report *shard.RestoreReport) {
	s.t.Helper()
	s.WaitUntil("the restore is complete", func(ctx context.Context) (err error) {
		report, err = s.Client.Restore(ctx, s.group, options)
		return err
	})
	return report
}

// WipeRegistry deletes the table's keys.
func (s *Shard) WipeRegistry() {
	s.t.Helper()
	_, err := s.etcd.Delete(s.t.Context(), s.Prefix, clientv3.WithPrefix())
	require.NoError(s.t, err)
}

// Sync waits until the running replicas are in sync. The second round follows the salvage of the first.
func (s *Shard) Sync() {
	s.t.Helper()
	for range 2 {
		for _, r := range s.Replicas {
			if r.Host != nil {
				s.WaitUntil(r.Name+" is in sync", func(ctx context.Context) error { return r.Host.Sync(ctx, Table.UUID) })
			}
		}
	}
}

// GetStatus describes a running replica.
func (r *Replica) GetStatus() shard.GroupStatus {
	return r.Host.GetStatus(context.Background(), shard.StatusRequest{Table: Table.UUID})[0]
}

// FindLeader returns the index of the leader.
func (s *Shard) FindLeader() (leader int) {
	s.t.Helper()
	s.WaitUntil("the group has a leader", func(ctx context.Context) error {
		s.Client.ForgetLeader(s.group)
		name, err := s.Client.GetLeader(ctx, s.group)
		node, _ := s.topology.FindNode(name)
		leader = node.Replica
		return err
	})
	return leader
}

type lockedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *lockedBuffer) getTail() string {
	const tailBytes = 8 << 10
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()[max(b.buffer.Len()-tailBytes, 0):]
}
