package drill

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/clients/workload"
)

const (
	// backlogDuration is the outage that the backlog stands for, and the period that the traffic panel shows.
	backlogDuration = 20 * time.Minute

	secondTableInterval  = 200 * time.Millisecond
	secondTableBatchRows = 100

	// A share has at most maxConcurrentLiveInserts and about maxConcurrentLiveRows in flight, which take 72 bytes each.
	// The first is 12.8 s of the reference load, so it applies only to a cluster that has fallen far behind.
	maxConcurrentLiveInserts = 128
	maxConcurrentLiveRows    = 4_000_000
	// maxConcurrentProbes applies to all small inserts and health checks.
	maxConcurrentProbes = 1024
)

func (o Options) getLiveConcurrency() int {
	return min(maxConcurrentLiveInserts, max(maxConcurrentLiveRows/o.LiveBatchRows, 2))
}

func (l *load) listMeters() meters {
	all := append(meters{}, l.coordinators...)
	for _, shard := range l.shards {
		all = append(all, shard.meters...)
	}
	return all
}

// startLiveLoad starts the inserts, queries and metric samples that run until stop is closed.
func (l *load) startLiveLoad(ctx context.Context, group *errgroup.Group, stop <-chan struct{}) {
	options, now := l.options, time.Now()
	startLoop := func(interval time.Duration, maxConcurrency, shard int, action func(context.Context, int, time.Time) error) {
		// The shards' inserts are spread over the interval, as those of independent producers are.
		start := now.Add(interval * time.Duration(shard-1) / time.Duration(len(l.target.Shards)))
		group.Go(func() error { return runOpenLoop(ctx, start, interval, maxConcurrency, stop, action) })
	}
	liveStartTime := now
	if !options.StartTime.IsZero() {
		liveStartTime = options.StartTime
	}
	l.reporter.update(func(report *Report) { report.LiveStartTime = liveStartTime })
	l.startCampaignQueries(ctx, group, options.CampaignQueriesPerSecond, now, stop)
	if options.BurstQueriesPerSecond > 0 {
		l.startBurst(ctx, group, liveStartTime.Add(options.BurstStart), stop)
	}
	for _, shard := range l.shards {
		if options.LiveRowsPerSecond > 0 {
			interval := time.Second * time.Duration(options.LiveBatchRows) / time.Duration(options.LiveRowsPerSecond)
			startLoop(interval, options.getLiveConcurrency(), shard.Number, shard.insertLive)
		}
		if options.SecondTable {
			table := workload.Database + "." + options.getSecondTableName()
			// The second table's rows and errors stay out of the report.
			writer := newWriter(shard.Shard, l.target.balancer, table, shard.writer.run, newReporter(options))
			startLoop(secondTableInterval, maxConcurrentProbes, shard.Number, func(ctx context.Context, index int, scheduledTime time.Time) error {
				return l.insertIntoSecondTable(ctx, writer, index, scheduledTime)
			})
		}
	}
	for _, shard := range l.target.Shards {
		// The metric samples are the health check of this generator's own shards.
		if options.allowsAnyShard() && !options.selectsShard(shard.Number) {
			startLoop(sampleInterval, maxConcurrentProbes, shard.Number, shard.checkHealth)
		}
	}
	if options.isPrimary() && options.QueriesPerSecond > 0 {
		startLoop(time.Duration(float64(time.Second)/options.QueriesPerSecond), options.getDashboardConcurrency(), 1, l.runDashboardQuery)
	}
	group.Go(func() error { return l.reporter.sampleGenerator(ctx, stop) })
	group.Go(func() error {
		l.listMeters().run(ctx, stop)
		return nil
	})
}

// insertLive sends one live insert. A refusal during the outage is final, because the backlog stands for
// those rows; Verify checks that they never appear.
func (s *shardLoad) insertLive(ctx context.Context, index int, scheduledTime time.Time) error {
	err := s.writer.insert(ctx, insertion{
		rowCount: s.load.options.LiveBatchRows, startTime: scheduledTime.Add(-time.Second), duration: time.Second,
		isLive: true, nodeIndex: index, acceptsRefusal: func() bool { return s.getStage() == stageOutage },
		allowsAnyShard: s.load.options.allowsAnyShard(), lateFraction: s.load.options.LateFraction,
	})
	if err == nil && s.drainPeriod.contains(scheduledTime) {
		s.load.reporter.addLatency(drainInsertLatency, scheduledTime)
	} else if err == nil && s.getStage() == stageSteady {
		s.load.reporter.addLatency(steadyInsertLatency, scheduledTime)
	}
	return err
}

func (l *load) insertIntoSecondTable(ctx context.Context, writer *writer, index int, scheduledTime time.Time) error {
	err := writer.insert(ctx, insertion{
		rowCount: secondTableBatchRows, startTime: scheduledTime, nodeIndex: index, allowsAnyShard: l.options.allowsAnyShard(),
	})
	if err == nil && l.clockPeriod.contains(scheduledTime) {
		l.reporter.addLatency(secondTableInsertLatency, scheduledTime)
	}
	return err
}
