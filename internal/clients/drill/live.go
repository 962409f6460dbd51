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
)

// startLiveLoad starts the inserts, queries and metric samples that run until stop is closed.
func (l *load) startLiveLoad(ctx context.Context, group *errgroup.Group, stop <-chan struct{}) {
	options, now := l.options, time.Now()
	startLoop := func(interval time.Duration, shard int, action func(context.Context, int, time.Time) error) {
		// The shards' inserts are spread over the interval, as those of independent producers are.
		start := now.Add(interval * time.Duration(shard-1) / time.Duration(len(l.target.Shards)))
		group.Go(func() error { return runOpenLoop(ctx, start, interval, stop, action) })
	}
	all := append(meters{}, l.coordinators...)
	for _, shard := range l.shards {
		all = append(all, shard.meters...)
		if options.LiveRowsPerSecond > 0 {
			interval := time.Second * time.Duration(options.LiveBatchRows) / time.Duration(options.LiveRowsPerSecond)
			startLoop(interval, shard.Number, shard.insertLive)
		}
		if options.CampaignQueriesPerSecond > 0 {
			startLoop(time.Duration(float64(time.Second)*float64(len(l.target.Shards))/options.CampaignQueriesPerSecond), shard.Number, shard.runCampaignQuery)
		}
		if options.SecondTable {
			table := workload.Database + "." + options.getSecondTableName()
			// The second table's rows and errors stay out of the report.
			writer := newWriter(shard.Shard, l.target.balancer, table, shard.writer.run, newReporter(options))
			startLoop(secondTableInterval, shard.Number, func(ctx context.Context, index int, scheduledTime time.Time) error {
				return l.insertIntoSecondTable(ctx, writer, index, scheduledTime)
			})
		}
	}
	for _, shard := range l.target.Shards {
		// The metric samples are the health check of this generator's own shards.
		if options.allowsAnyShard() && !options.selectsShard(shard.Number) {
			startLoop(sampleInterval, shard.Number, shard.checkHealth)
		}
	}
	if options.isPrimary() && options.QueriesPerSecond > 0 {
		startLoop(time.Duration(float64(time.Second)/options.QueriesPerSecond), 1, l.runDashboardQuery)
	}
	group.Go(func() error {
		all.run(ctx, stop)
		return nil
	})
}

// insertLive sends one live insert. A refusal during the outage is final, because the backlog stands for
// those rows; Verify checks that they never appear.
func (s *shardLoad) insertLive(ctx context.Context, index int, scheduledTime time.Time) error {
	firstStage := s.getStage()
	err := s.writer.insert(ctx, insertion{
		rowCount: s.load.options.LiveBatchRows, startTime: scheduledTime.Add(-time.Second), duration: time.Second,
		nodeIndex: index, acceptsRefusal: func() bool { return s.getStage() == stageOutage },
		allowsAnyShard: s.load.options.allowsAnyShard(), lateFraction: s.load.options.LateFraction,
	})
	if err == nil && firstStage == stageDrain {
		s.load.reporter.addLatency(drainInsertLatency, scheduledTime)
	} else if err == nil && s.getStage() == stageSteady {
		s.load.reporter.addLatency(steadyInsertLatency, scheduledTime)
	}
	return err
}

func (l *load) insertIntoSecondTable(ctx context.Context, writer *writer, index int, scheduledTime time.Time) error {
	isMeasured := l.isClockRunning.Load()
	err := writer.insert(ctx, insertion{
		rowCount: secondTableBatchRows, startTime: scheduledTime, nodeIndex: index, allowsAnyShard: l.options.allowsAnyShard(),
	})
	if err == nil && isMeasured {
		l.reporter.addLatency(secondTableInsertLatency, scheduledTime)
	}
	return err
}
