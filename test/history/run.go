package history

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/config/coordinator"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const tableCount = 3

// Options configures a run.
type Options struct {
	// Seed selects the requests and the faults. Their interleaving differs from run to run.
	Seed uint64
	// Duration is the time in which faults start.
	Duration      time.Duration
	FaultInterval time.Duration // The mean time between the starts of two faults.
	// RoundDuration is the time for which faults overlap before a local cluster must recover. A disaster
	// follows each round, unless Duration is shorter. Default 30 seconds.
	RoundDuration time.Duration
	// DisasterFilter selects the disasters whose name contains it.
	DisasterFilter string
	WriterCount    int
	// PreviousBinary, if not empty, is the executable on which a local cluster starts. A rolling upgrade then replaces the rounds.
	PreviousBinary string
	// IsFromVersion3 says that PreviousBinary is v0.3, so the clients use no feature of format 4.
	IsFromVersion3 bool
	// RecoveryTimeout bounds each wait for a cluster without faults. It only ends a failing run. Default 2 minutes.
	RecoveryTimeout time.Duration
	Log             func(line string)
}

// runner drives the clients and the faults of one run.
type runner struct {
	recorder
	options     Options
	cluster     *config.Config
	credentials client.Options
	registry    *clientv3.Client
	nodes       []*node
	database    string
	tables      []*table
	// mayResolveHeldInserts lets waitUntil act as the operator when a final read is refused. It is false while that runs.
	mayResolveHeldInserts atomic.Bool
	shortTables           shortTables
	savedBatches          []uint32 // Guarded by the recorder's mutex.

	faultKinds, nextFaults []faultKind
	faultRandom            *rand.Rand
	// local is nil if others inject the faults of processes, disks and the network.
	local       *localCluster
	growth      *growth      // Nil unless a local cluster of several shards restores by itself.
	upgrade     *upgrade     // Nil without Options.PreviousBinary.
	kafka       *kafkaSource // Nil unless the cluster is local, and hasStreams.
	scriptCount int          // Only runDefinitionScript uses it.
	backupCount int          // Only checkBackup uses it.
	// Only checkRestoredCopy uses these. lastBackups has the location of the last backup of each table.
	copyCount   int
	lastBackups map[string]string
	// dataLossMutex is locked during a disaster. A client step that depends on saved rows needs a read lock.
	dataLossMutex sync.RWMutex
	// definitionMutex is locked while --abandon-ddl would give up new DDL. DDL on the permanent tables needs a read lock.
	definitionMutex     sync.RWMutex
	deletableBatchCount atomic.Uint64
	changing            changingTable
	viewBatchCount      atomic.Uint64
	isRecovering        atomic.Bool
	// sparesRegistry is true in the rounds in which no read may be stale. It changes only while no fault is active.
	sparesRegistry bool
}

func newRunner(options Options) *runner {
	options.RecoveryTimeout = cmp.Or(options.RecoveryTimeout, 2*time.Minute)
	options.RoundDuration = cmp.Or(options.RoundDuration, 30*time.Second)
	r := &runner{options: options, lastBackups: map[string]string{}, faultRandom: rand.New(rand.NewPCG(options.Seed, 0))}
	r.history.StartTime, r.dropsAnySize = time.Now(), !options.IsFromVersion3
	r.database = fmt.Sprintf("history_%d", r.history.StartTime.UnixMilli())
	return r
}

// RunRemote checks a running cluster, into which the caller injects faults. They must end within
// options.Duration. With damagesRegistry, it also deletes and rolls back keys of the whole cluster in etcd.
// It leaves a new database behind.
func RunRemote(ctx context.Context, cluster *config.Config, credentials client.Options, damagesRegistry bool, options Options) (*Report, error) {
	r := newRunner(options)
	r.beginRegistryOutage() // The times of the caller's faults are unknown.
	if damagesRegistry {
		r.faultKinds = r.listRegistryFaults()
	}
	return r.runCheck(ctx, cluster, credentials)
}

func (r *runner) logEvent(format string, arguments ...any) {
	r.options.Log(fmt.Sprintf("%s %8.3f %s", time.Now().UTC().Format("15:04:05.000"), r.getTime().Seconds(), fmt.Sprintf(format, arguments...)))
}

func (r *runner) addFailure(promise Promise, format string, arguments ...any) {
	violation := Violation{promise, fmt.Sprintf(format, arguments...)}
	r.logEvent("%s", violation)
	appendRecord(&r.recorder, &r.history.Failures, violation)
}

func (r *runner) runCheck(ctx context.Context, cluster *config.Config, credentials client.Options) (_ *Report, err error) {
	r.cluster, r.credentials = cluster, credentials
	if r.registry, err = coordinator.Connect(cluster); err != nil {
		return nil, err
	}
	defer r.registry.Close()
	for _, member := range cluster.BuildTopology().ListNodes() {
		target := newNode(member, credentials)
		defer target.closeConnections()
		r.nodes = append(r.nodes, target)
	}
	if r.local != nil && r.hasStreams() {
		if r.kafka, err = startKafkaSource(r); err != nil {
			return nil, err
		}
		defer r.kafka.stop()
		r.faultKinds = append(r.faultKinds, r.kafka.listFaults()...)
	}
	if err := r.createTables(ctx); err != nil {
		return nil, err
	}
	r.logEvent("the clients start, in database %s", r.database)
	clientCtx, stopClients := context.WithCancel(ctx)
	var clients sync.WaitGroup
	clients.Go(func() { r.runClients(clientCtx) })
	clients.Go(func() { r.checkPeriodically(clientCtx) })
	r.runRounds(ctx)
	stopClients()
	clients.Wait()
	if ctx.Err() == nil {
		r.logEvent("the clients have stopped, and the final check starts")
		r.checkFinalState(ctx)
	}
	if r.local != nil {
		for _, process := range r.local.listAllProcesses() {
			r.checkLogForPanics(process.LogPath)
		}
	}
	history := r.copyHistory()
	return &Report{History: history, Violations: Check(history)}, ctx.Err()
}

func (r *runner) formatTableName(index int) string {
	return fmt.Sprintf("%s.table_%d", r.database, index)
}

func (r *runner) createTables(ctx context.Context) error {
	statements := []string{"CREATE DATABASE IF NOT EXISTS " + r.database}
	for index := range tableCount {
		created := &table{name: r.formatTableName(index)}
		created.newestPartition.Store(permanentPartitionCount + 1)
		r.tables = append(r.tables, created)
		text := "CREATE TABLE IF NOT EXISTS " + created.name + " " + tableDefinition
		switch {
		case r.options.IsFromVersion3: // That release lacks the setting.
		case index != unqueuedTableIndex:
			text, r.queueTables = text+queueClause, append(r.queueTables, created.name)
		case r.upgrade != nil: // A node of v0.4 queues by default.
			text += " SETTINGS insert_queue = 0"
		}
		statements = append(statements, text)
	}
	if r.hasStreams() {
		statements = append(statements, "CREATE TABLE IF NOT EXISTS "+r.getStreamTable()+" "+streamDefinition)
	}
	if r.hasStreams() {
		statements = append(statements, "CREATE TABLE IF NOT EXISTS "+r.getChangingTable()+" "+changingTableDefinition+queueClause)
		for number := range uint64(replacedTableCount) {
			statements = append(statements, "CREATE TABLE IF NOT EXISTS "+r.getReplacedTable(number)+" "+replacedTableDefinition+queueClause)
		}
	}
	if r.hasDeletes() {
		statements = append(statements, "CREATE TABLE IF NOT EXISTS "+r.getDeleteTable()+" "+deleteTableDefinition+queueClause)
	}
	if r.kafka != nil {
		statements = append(statements, r.kafka.listDefinitions()...)
	}
	for _, text := range append(statements, r.listRollupDefinitions()...) {
		if err := r.executeUntilSuccess(ctx, r.nodes[0], Statement{Kind: Definition, Text: text}); err != nil {
			return err
		}
	}
	if err := r.waitForReplicas(ctx); err != nil || r.cluster.Restore != config.RestoreManual || len(r.faultKinds) == 0 {
		return err
	}
	return r.checkManualRestore(ctx)
}

func (r *runner) runRounds(ctx context.Context) {
	switch {
	case len(r.faultKinds) == 0:
		wait.Sleep(ctx, r.options.Duration)
	case r.upgrade != nil:
		if err := r.upgrade.runUpgrade(ctx); err != nil && ctx.Err() == nil {
			r.addFailure(ClusterRecovers, "%v", err)
		}
	case r.local == nil:
		r.injectFaults(ctx, r.options.Duration)
	default:
		if err := r.local.checkQueueOfLastShard(ctx); err != nil && ctx.Err() == nil {
			r.addFailure(ClusterRecovers, "%v", err)
			return
		}
		for deadline := time.Now().Add(r.options.Duration); time.Now().Before(deadline) && ctx.Err() == nil; {
			r.sparesRegistry = r.local.dataLossFaultCount%3 == 2
			r.injectFaults(ctx, min(r.options.RoundDuration, time.Until(deadline)))
			err := r.local.finishRound(ctx)
			if err == nil && r.options.Duration >= r.options.RoundDuration {
				err = r.local.runDataLossFault(ctx)
			}
			if ctx.Err() != nil {
				return
			} else if err != nil {
				r.addFailure(ClusterRecovers, "%v", err)
				return // Damage to another disk could now destroy the last copy of a row.
			}
		}
	}
}

// checkPeriodically shows the violations of a long run before its end.
func (r *runner) checkPeriodically(ctx context.Context) {
	for wait.Sleep(ctx, 2*time.Minute) {
		history := r.copyHistory()
		r.logEvent("so far:\n%s", &Report{History: history, Violations: Check(history)})
	}
}
