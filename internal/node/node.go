// Package node assembles one storage node from the cluster file, runs it, and shuts it down in order.
// Nothing in its start waits for etcd or for another node, so a node serves reads during any outage.
package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/config/auth"
	"lodestone.example/lodestone.git/internal/config/coordinator"
	"lodestone.example/lodestone.git/internal/foundation/clientconn"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/version"
	"lodestone.example/lodestone.git/internal/node/engine"
	"lodestone.example/lodestone.git/internal/node/querylog"
	"lodestone.example/lodestone.git/internal/node/server/admin"
	"lodestone.example/lodestone.git/internal/node/server/httpapi"
	"lodestone.example/lodestone.git/internal/node/server/native"
	"lodestone.example/lodestone.git/internal/node/server/relay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/diskbudget"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/statements/catalog"
	"lodestone.example/lodestone.git/internal/statements/deletes"
	"lodestone.example/lodestone.git/internal/statements/ingest"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/statements/streams"
	"lodestone.example/lodestone.git/internal/statements/view"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/writecache"
)

// handoverTimeout bounds the transfer of leadership, which cannot succeed when the whole shard stops.
const handoverTimeout = 3 * time.Second

// cleanupTimeout is the least time for closing the services. The default total stays below TimeoutStopSec of the systemd unit.
const cleanupTimeout = 10 * time.Second

// Options selects the node to run.
type Options struct {
	Cluster       *config.Config
	Name          string
	DataDirectory string
	Logger        *slog.Logger
	// Reloads delivers new versions of Cluster. Only their users and the nodes' addresses take effect.
	Reloads <-chan *config.Config
}

// clientServer is the HTTP or the native interface.
type clientServer interface {
	Serve(net.Listener) error
	Shutdown(context.Context) error
}

type node struct {
	Options
	own           config.Node
	descriptors   descriptorBudget
	authenticator *auth.Authenticator
	peerServer    *peer.Server
	peerClient    *peer.Client
	host          *replica.Host
	catalog       *catalog.Catalog
	admin         *admin.Handler
	servers       map[int]clientServer // By port.
	topology      *topology.Topology
	members       memberSources
	// failures receives the first error that ends the process.
	failures chan error
	// cleanups run in reverse order when Run returns.
	cleanups []func()
}

// Run serves until ctx ends or the node fails. A process can call it once, because it configures the Go
// runtime and registers metrics globally.
func Run(ctx context.Context, options Options) (err error) {
	n := &node{Options: options, failures: make(chan error, 1), authenticator: auth.NewAuthenticator(options.Cluster.Users)}
	if n.own, err = n.Cluster.FindNode(n.Name); err != nil {
		return err
	}
	if n.DataDirectory, err = filepath.Abs(n.DataDirectory); err != nil {
		return err
	}
	startTime := time.Now()
	// A write to the journal blocks permanently after it has reported a failure, and for long on a stalled disk.
	started := make(chan error, 1)
	go func() { started <- n.startServices() }()
	select {
	case err = <-started:
	case err = <-n.failures:
	case <-ctx.Done():
		n.Logger.Info("node has stopped during its start")
		return nil
	}
	if err != nil {
		return err
	}
	n.Logger.Info("node is ready", "version", version.GetBuild(), "http", config.JoinAddress(n.own.Host, n.own.HTTPPort),
		"native", config.JoinAddress(n.own.Host, n.own.NativePort), "start_seconds", time.Since(startTime).Seconds())
	for {
		select {
		case cluster := <-n.Reloads:
			n.authenticator.SetAccounts(cluster.Users)
			n.reloadAddresses(cluster.BuildTopology())
			n.Logger.Info("reloaded the users and the node addresses", "user_count", len(cluster.Users))
		case err := <-n.failures:
			// The state in memory may be ahead of the disk, so the process ends as in a crash.
			return err
		case <-ctx.Done():
			return n.waitForShutdown(func() { n.drainNode(); n.runCleanups() })
		}
	}
}

// waitForShutdown calls stopServices, which a stalled or failed disk can block. After an error the process ends as in a crash.
func (n *node) waitForShutdown(stopServices func()) error {
	timeout := n.getStatementDrainTimeout() + handoverTimeout + cleanupTimeout
	stopped := make(chan struct{})
	go func() { stopServices(); close(stopped) }()
	select {
	case <-stopped:
		n.Logger.Info("node has stopped")
		return nil
	case <-time.After(timeout):
		return fmt.Errorf("the shutdown has not finished within %v: check the disk of %s", timeout, n.DataDirectory)
	}
}

func (n *node) getStatementDrainTimeout() time.Duration {
	return time.Duration(n.Cluster.Limits.ShutdownTimeoutSeconds) * time.Second
}

func (n *node) startServices() (err error) {
	memoryMiB, err := resolveMemoryMiB(n.Cluster, n.Name)
	if err == nil {
		n.descriptors, err = divideDescriptors(memoryMiB)
	}
	if err == nil {
		err = n.assembleServices(divideMemory(memoryMiB))
	}
	if err == nil {
		err = n.startListeners()
	}
	if err != nil {
		n.runCleanups()
	}
	return err
}

func (n *node) reportFailure(err error) {
	select {
	case n.failures <- err:
	default:
	}
}

// createWorkReporter returns a function that takes the result of each attempt of background work. See replica.Work for effect.
func (n *node) createWorkReporter(effect string) func(error) {
	return func(err error) { n.host.ReportNodeWork(replica.Work{Effect: effect, Action: replica.RetryAction}, err) }
}

func (n *node) addCleanup(cleanup func()) { n.cleanups = append(n.cleanups, cleanup) }

func (n *node) runCleanups() {
	for index := len(n.cleanups) - 1; index >= 0; index-- {
		n.cleanups[index]()
	}
}

func (n *node) assembleServices(budget memoryBudget) error {
	cluster, nodes := n.Cluster, n.Cluster.BuildTopology()
	n.topology, n.members.listed = nodes, nodes.Clone()
	budget.tuneCollector()
	cores.AddSpareProcessors()
	scheduler.Default.RegisterMetrics(prometheus.DefaultRegisterer)
	memberTLS, err := cluster.LoadMemberTLS()
	if err != nil {
		return err
	}
	etcd, err := coordinator.Connect(cluster)
	if err != nil {
		return err
	}
	n.addCleanup(func() { _ = etcd.Close() })
	n.peerServer = peer.NewServer(peer.ServerConfig{Topology: nodes, NodeName: n.Name, TLS: memberTLS, Logger: n.Logger,
		HandshakeLimit: n.descriptors.peerHandshakeCount, UnreadInputBytes: budget.peerInputBytes})
	n.peerClient = peer.NewClient(peer.ClientConfig{Topology: nodes, TLS: memberTLS, LocalServer: n.peerServer, OnReplaced: n.reportReplacement})
	n.addCleanup(n.peerClient.Close)
	shards := shard.NewClient(nodes, n.peerClient)

	filesystem := vfs.Default
	var writeCache *writecache.FS
	if !cluster.Limits.DisableDirectIO {
		if writeCache, err = writecache.New(filesystem, writecache.Options{CapacityBytes: budget.writeCacheBytes}); err != nil {
			return err
		}
		filesystem = writeCache
	}
	partCache := part.NewCache(filesystem, part.CacheOptions{MaximumMemoryBytes: budget.partCacheBytes, MaximumOpenFiles: n.descriptors.openPartCount})
	delayedExpiries := make(chan string, 1)
	// This takes the lock on the data directory, so it precedes everything else that writes there.
	limits := replication.DefaultLimits
	limits.MaxUnmergedParts = budget.maxUnmergedParts
	n.host, err = replica.Open(replica.Config{
		Topology: nodes, NodeName: n.Name, DataDirectory: n.DataDirectory, FS: filesystem, WriteCache: writeCache, GetInodeUsage: diskbudget.GetLocalInodeUsage,
		Etcd: etcd, PeerClient: n.peerClient, PeerServer: n.peerServer, Shards: shards,
		PartCache:            partCache,
		JournalCacheBytes:    budget.journalCacheBytes,
		MergeMemoryBytes:     budget.mergeBytes,
		ConditionMemoryBytes: budget.conditionBytes,
		Limits:               limits,
		DelayedExpiries:      delayedExpiries,
		ManualRestore:        cluster.Restore == config.RestoreManual,
		FetchBytesPerSecond:  int64(cluster.Limits.FetchMiBPerSecond) << 20,
		CompileDelete:        deletes.Compile,
		CompileTable:         func(table *schema.Table) (replica.TableLayout, error) { return layout.Get(table) },
		Logger:               n.Logger, Metrics: prometheus.DefaultRegisterer, OnFatalError: n.reportFailure,
	})
	if err != nil {
		return err
	}
	n.addCleanup(func() {
		if err := n.host.Close(); err != nil {
			n.Logger.Error("close the replicas", "error", err)
		}
	})
	tables, err := catalog.Open(catalog.Config{Topology: nodes, NodeName: n.Name, Directory: n.DataDirectory,
		PeerClient: n.peerClient, PeerServer: n.peerServer, Host: n.host, Shards: shards, Logger: n.Logger, DescribeQuery: view.Describe,
		CheckProjection: plan.CheckProjection, CheckRollup: plan.CheckRollup, ApplyNodeRecords: n.applyNodeRecords, IsIsolated: n.host.IsIsolated,
		ReportInstallation: n.createWorkReporter("the node cannot apply the catalog, and does not vote on DDL"),
		Registry:           n.host.GetRegistry(), FormatVersion: n.host.GetFormatVersion, ManualRestore: cluster.Restore == config.RestoreManual})
	if err != nil {
		return err
	}
	n.catalog = tables
	n.host.GetRegistry().SetMissedDDLCheck(tables.MayBeBehindWitness)
	n.addCleanup(tables.Close)
	n.addCleanup(n.peerServer.Close)
	n.runUntilCleanup(tables.JoinCluster)
	n.runUntilCleanup(n.findSuccessors)
	findTable := func(uuid string) *schema.Table {
		if table := tables.GetState().FindTableByUUID(uuid); table != nil {
			return table.Definition
		}
		return nil
	}
	shards.SetTableFinder(findTable)
	var statements *engine.Engine // Set before the first insert.
	inserts, err := ingest.New(ingest.Config{NodeName: n.Name, Shard: n.own.Shard, PeerClient: n.peerClient, PeerServer: n.peerServer, Shards: shards, Streams: shards,
		ReadShardSize: shards.ReadSize, LookUpFormerHomes: shards.LookUpFormerHomes, QueueShards: shards, CheckHead: n.host.CheckHead,
		FormatVersion: n.host.GetFormatVersion, FindTable: findTable, Catalog: tables, MayHaveOlderInserts: n.host.MayHaveOlderInserts(),
		ApplyDiskReserve: n.host.ApplyDiskReserve, ApplyJournalReserve: n.host.ApplyJournalReserve,
		SpillDirectory: filepath.Join(n.DataDirectory, "tmp", "ingest"), RepeatRemoval: n.host.RepeatRemoval, CheckViews: view.CheckRows, MemoryBytes: budget.ingestBytes,
		ListPredecessors: func(table *schema.Table, listPartitionIDs func() []string, unixTime int64) []*schema.Table {
			return tables.GetState().ListPredecessors(table, listPartitionIDs, unixTime)
		},
		CheckRestoredDeletes: func(ctx context.Context, table *schema.Table, rows *column.Block) error {
			return statements.CheckRestoredDeletes(ctx, table, rows)
		}})
	if err != nil {
		return err
	}
	if n.own.Shard == 1 { // A check needs every shard, so the nodes of one suffice.
		n.runUntilCleanup(inserts.WatchFences)
	}
	streamService := &streams.Service{Shard: n.own.Shard, Catalog: tables, Host: n.host, Shards: shards, Logger: n.Logger}
	n.runUntilCleanup(streamService.FinishHandovers)
	n.runUntilCleanup(streamService.Balance)
	n.runUntilCleanup(streamService.Spread)
	queryDisk, err := operator.OpenDisk(filepath.Join(n.DataDirectory, "tmp", "query"), n.host.GetDiskBudget().GetSpareBytes)
	if err != nil {
		return err
	}
	queryDisk.RepeatRemoval = n.host.RepeatRemoval
	queryDisk.RegisterMetrics(prometheus.DefaultRegisterer)
	n.host.GetDiskBudget().SetSpaceReclaimer(queryDisk.ReclaimSpace)
	queryLog := querylog.New(filepath.Join(n.DataDirectory, "query_log"), querylog.DefaultFileBytes)
	n.runUntilCleanup(func(ctx context.Context) {
		queryLog.Run(ctx, n.Logger, n.createWorkReporter("system.query_log cannot store its records"))
	})
	backupDestinations, err := openBackupDestinations(cluster)
	if err != nil {
		return err
	}
	statements = engine.New(engine.Config{BackupDestinations: backupDestinations, QueryLog: queryLog, Topology: nodes, NodeName: n.Name, DataDirectory: n.DataDirectory,
		PeerClient: n.peerClient, PeerServer: n.peerServer, Catalog: tables, Host: n.host, Shards: shards, Ingest: inserts, Streams: streamService,
		Projections: n.startProjections(tables, partCache, budget),
		Logger:      n.Logger, QueryMemoryLimitBytes: budget.queryBytes, QueryDisk: queryDisk})
	statements.RegisterMetrics(prometheus.DefaultRegisterer)
	n.runUntilCleanup(statements.GetKafka().Run)
	n.runUntilCleanup(statements.RunDeletes)
	n.runUntilCleanup(statements.RunCleanups)
	n.runUntilCleanup(statements.GetBackups().DropAbandonedTables)
	n.runUntilCleanup(statements.RunExpiries)
	n.runUntilCleanup(statements.RunLossRecords)
	n.runUntilCleanup(func(ctx context.Context) { statements.RunArchives(ctx, delayedExpiries) })
	var monitor coordinator.Monitor
	n.admin = admin.New(admin.Config{Topology: nodes, NodeName: n.Name, RestoreMode: cluster.Restore, Authenticator: n.authenticator,
		PeerClient: n.peerClient, PeerServer: n.peerServer, Catalog: tables, Host: n.host, Shards: shards, Logger: n.Logger,
		ListKafkaStatuses: statements.GetKafka().ListStatuses,
		CheckCoordinators: func(ctx context.Context, interval coordinator.HashInterval) []coordinator.MemberStatus {
			return monitor.ListMembers(ctx, cluster, etcd, interval)
		}})
	relays := relay.New(relay.Config{Topology: nodes, NodeName: n.Name, Shard: n.own.Shard, PeerClient: n.peerClient, PeerServer: n.peerServer, Engine: statements, Ingest: inserts})
	n.servers = map[int]clientServer{
		n.own.HTTPPort: httpapi.New(httpapi.Config{NodeName: n.Name, Engine: statements, Ingest: inserts, Relay: relays,
			Authenticator: n.authenticator, Admin: n.admin, Logger: n.Logger,
			HeaderMemoryBytes: budget.runtimeBytes / 64, SessionMemoryBytes: budget.runtimeBytes / 128}),
		n.own.NativePort: native.New(native.Config{NodeName: n.Name, Engine: statements, Ingest: inserts, Relay: relays,
			Authenticator: n.authenticator, Logger: n.Logger, PeerClient: n.peerClient, PeerServer: n.peerServer, Topology: nodes, FormatVersion: n.host.GetFormatVersion}),
	}
	return nil
}

// startListeners binds the ports only after the start, so that until then a connection is refused at
// once instead of timing out. HTTP comes last, because it answers the readiness check.
func (n *node) startListeners() error {
	publicTLS, err := n.Cluster.LoadPublicTLS()
	if err != nil {
		return err
	}
	clients := clientconn.NewLimiter(n.descriptors.clientConnectionCount, n.Logger)
	for _, port := range []int{n.own.PeerPort, n.own.NativePort, n.own.HTTPPort} {
		listener, err := net.Listen("tcp", n.Cluster.GetListenAddress(n.own.Host, port))
		if err != nil {
			return err
		}
		if port == n.own.PeerPort {
			n.peerServer.Serve(listener)
			continue
		}
		listener = clients.LimitListener(listener.(*net.TCPListener))
		if publicTLS != nil {
			listener = tls.NewListener(listener, publicTLS)
		}
		go func() {
			if err := n.servers[port].Serve(listener); err != nil {
				n.reportFailure(fmt.Errorf("serve %s: %w", listener.Addr(), err))
			}
		}()
	}
	n.host.StartRegistration(n.catalog.HasConfirmedCopy)
	n.host.StartStorageProbes()
	return nil
}

// drainNode stops accepting clients, finishes their statements, and hands over its leaderships.
func (n *node) drainNode() {
	n.Logger.Info("shutting down")
	n.admin.MarkDraining()
	ctx, cancel := context.WithTimeout(context.Background(), n.getStatementDrainTimeout())
	defer cancel()
	var group sync.WaitGroup
	for port, server := range n.servers {
		group.Go(func() {
			if err := server.Shutdown(ctx); err != nil {
				n.Logger.Warn("cancelled the statements that were still running", "port", port, "error", err)
			}
		})
	}
	group.Wait()
	handoverCtx, cancelHandover := context.WithTimeout(context.Background(), handoverTimeout)
	defer cancelHandover()
	n.host.Drain(handoverCtx)
}
