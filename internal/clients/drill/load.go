package drill

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// stage is where a shard is in the load. It decides which figure a latency counts toward.
type stage int32

const (
	stageSteady   stage = iota
	stageDegraded       // One replica is down.
	stageOutage         // From the damage until writes resume.
	stageDrain
	stageCurrent
)

// load is one run of the Load phase on this generator's shards.
type load struct {
	target   *Target
	options  Options
	reporter *reporter
	shards   []*shardLoad
	// restartCount counts the nodes that are being restarted. A fault that killed one would fail its start.
	restartCount atomic.Int32
	// coordinators is empty except on the generator of shard 1.
	coordinators meters
	startTime    time.Time
	// scheduledTime is the start of the current stage according to Options.StartTime.
	scheduledTime time.Time
	addedColumn   string
	// clockPeriod lasts from the restore until all of the generator's shards are current.
	clockPeriod           period
	outstandingQueryCount atomic.Int64 // Of campaign queries.
	drainProgress         func(rowCount int64)
	// drainBarrier ends with the last generator's backlog, and insertBarrier with its live inserts.
	drainBarrier, insertBarrier *barrier
}

// shardLoad is the state of one shard in a load, and of its share of the clients.
type shardLoad struct {
	*Shard
	load   *load
	writer *writer
	meters meters
	stage  atomic.Int32
	result ShardResult

	backlog      []backlogBatch
	registryPath string
	firstLogKey  string // At the end of the steady stage.
	// stoppedNode is the replica that the drill killed, or nil.
	stoppedNode *Node
	// absentHolder is the replica that the fault AbsentHolder stops, or nil.
	absentHolder *localcluster.Process
	// baselines holds, by replica, what it had before the restore.
	baselines  []baseline
	clockStart time.Time
	startUsage Usage
	// drainedRows counts the acknowledged rows of the backlog.
	drainedRows atomic.Int64
	// drainPeriod is the time in stageDrain.
	drainPeriod period
}

func (s *shardLoad) getStage() stage { return stage(s.stage.Load()) }

func (s *shardLoad) setStage(next stage) { s.stage.Store(int32(next)) }

// Load runs live inserts and queries while it takes a replica down, damages the registry, restores it and
// drains the backlog.
func Load(ctx context.Context, target *Target, options Options) (*Record, *Report, error) {
	if err := target.validate(options); err != nil {
		return nil, nil, err
	}
	l := newLoad(target, options)
	err := l.run(ctx)
	if err != nil {
		l.abandonBarriers(ctx)
	}
	record := &Record{Table: options.getTable(), Seed: options.Seed}
	if options.Loss != LossNone && err == nil {
		record.AddedColumns = []string{l.addedColumn}
	}
	for _, shard := range l.shards {
		shard.writer.appendBatches(record)
		l.reporter.update(func(report *Report) { report.Shards = append(report.Shards, shard.result) })
	}
	return record, l.reporter.finish(), err
}

func newLoad(target *Target, options Options) *load {
	l := &load{target: target, options: options, reporter: newReporter(options), startTime: options.StartTime}
	if l.startTime.IsZero() {
		l.startTime = time.Now()
	}
	l.scheduledTime = l.startTime
	run := deriveRun(l.startTime)
	l.addedColumn = fmt.Sprintf("deal_id_%d", run)
	for _, shard := range target.selectShards(options) {
		state := &shardLoad{
			Shard: shard, load: l, writer: newWriter(shard, target.balancer, options.getTable(), run, l.reporter),
			result: ShardResult{Shard: shard.Number}, baselines: make([]baseline, len(shard.Nodes)),
		}
		for _, node := range shard.Nodes {
			state.meters = append(state.meters, &meter{endpoint: node.Client, node: node, reporter: l.reporter})
		}
		l.shards = append(l.shards, state)
	}
	if options.isPrimary() {
		for _, endpoint := range target.Coordinators {
			l.coordinators = append(l.coordinators, &meter{endpoint: endpoint, reporter: l.reporter})
		}
	}
	l.drainBarrier, l.insertBarrier = l.newBarrier("drain"), l.newBarrier("insert")
	l.drainProgress = l.reporter.startProgress("drain", int64(options.BacklogRows)*int64(len(l.shards)))
	return l
}

func (l *load) run(ctx context.Context) error {
	if l.options.SecondTable {
		// Every generator needs the table before it starts. The statement has IF NOT EXISTS.
		if _, err := l.shards[0].query(ctx, l.options.Timeout, workload.BuildCreateEvents(l.options.getSecondTableName())); err != nil {
			return err
		}
	}
	if err := l.runOnShards(ctx, (*shardLoad).inspect); err != nil {
		return err
	}
	if err := l.encodeBacklog(ctx); err != nil {
		return err
	}
	if lateness := time.Since(l.startTime); !l.options.StartTime.IsZero() && lateness > time.Second {
		l.reporter.addEvent(EventStep, "warning: the generator of shards %d-%d starts %s late",
			l.options.FirstShard, l.options.LastShard, lateness.Round(time.Second))
	}
	if err := sleepUntil(ctx, l.startTime); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	stop := make(chan struct{})
	l.startLiveLoad(groupContext, group, stop)
	group.Go(func() error {
		defer close(stop)
		return l.runStages(groupContext)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	// An overloaded node can have failed the last samples.
	l.listMeters().measure(ctx)
	// Verify can follow at once, and needs shards that no generator still inserts into.
	return l.insertBarrier.leaveAndWait(ctx)
}

// abandonBarriers releases the other generators after a failure. If that fails too, their own timeout ends their wait.
func (l *load) abandonBarriers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), barrierRequestTimeout)
	defer cancel()
	_ = l.drainBarrier.leave(ctx)
	_ = l.insertBarrier.leave(ctx)
}

func (l *load) runOnShards(ctx context.Context, action func(*shardLoad, context.Context) error) error {
	return runForEach(ctx, l.shards, func(ctx context.Context, shard *shardLoad) error { return action(shard, ctx) })
}

func (s *shardLoad) inspect(ctx context.Context) (err error) {
	if s.result.PartsBefore, err = s.countParts(ctx, s.load.options); err != nil {
		return err
	}
	s.registryPath, err = s.Nodes[0].readReplicaColumn(ctx, s.load.options, "registry_path")
	if err != nil {
		return err
	}
	return s.planBacklog()
}

// runStage runs action, and then waits for the end of the stage. With a fixed start time, that end does not
// depend on how long earlier stages took, so that all generators stay in step.
func (l *load) runStage(ctx context.Context, duration time.Duration, action func(context.Context) error) error {
	if l.options.StartTime.IsZero() {
		l.scheduledTime = time.Now()
	}
	l.scheduledTime = l.scheduledTime.Add(duration)
	if err := action(ctx); err != nil {
		return err
	}
	return sleepUntil(ctx, l.scheduledTime)
}

func (l *load) runStages(ctx context.Context) error {
	options := l.options
	l.reporter.addEvent(EventStep, "live load: %d rows/s per shard in inserts of %d rows, and %g queries/s",
		options.LiveRowsPerSecond, options.LiveBatchRows, options.QueriesPerSecond)
	if err := l.runStage(ctx, options.SteadyDuration, l.prepareLoss); err != nil {
		return err
	}
	if options.Loss != LossNone {
		if err := l.runStage(ctx, options.DegradedDuration, l.degradeOnSchedule); err != nil {
			return err
		}
	}
	outageDuration := options.OutageDuration
	if options.Loss == LossNone || !options.ManualRestore && options.Loss != LossExternal {
		outageDuration = 0
	}
	if err := l.runStage(ctx, outageDuration, l.causeOutage); err != nil {
		return err
	}
	return l.runRecovery(ctx)
}

// isPendingInShard reports whether err says that the catalog has committed the statement. Code 341 also reports an unknown outcome.
func isPendingInShard(err error) bool {
	return errcode.Is(err, errcode.Unfinished) && !errcode.IsRetryable(err) && strings.Contains(err.Error(), "is in the catalog, but is pending in")
}

// runDDL runs statements if this is the generator of shard 1.
func (l *load) runDDL(ctx context.Context, statements ...string) error {
	if !l.options.isPrimary() {
		return nil
	}
	for _, statement := range statements {
		_, err := l.shards[0].query(ctx, l.options.Timeout, statement)
		if strings.HasPrefix(statement, "ALTER ") && isPendingInShard(err) {
			// It is in the catalog, so the shards log it before they are in sync. Verify waits for that.
			l.reporter.addEvent(EventStep, "warning: %v", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}
