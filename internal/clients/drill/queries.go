package drill

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

const (
	// maxOutstandingQueries limits the campaign queries of one generator. Each holds a connection with about 100 KiB.
	// A query ends after Options.AttemptTimeout, so with 15 s the limit cannot apply below 546 queries per second and generator.
	maxOutstandingQueries = 8192
	// clientTimeoutName replaces the name of an error code for an attempt that the drill has ended.
	clientTimeoutName = "CLIENT_TIMEOUT"
)

// getDashboardConcurrency allows the dashboard queries of one attempt timeout, within maxOutstandingQueries.
func (o Options) getDashboardConcurrency() int {
	return 1 + int(min(o.QueriesPerSecond*o.AttemptTimeout.Seconds(), maxOutstandingQueries))
}

// runDashboardQuery sends the traffic panel and the campaign report in turn, through a different shard each time.
func (l *load) runDashboardQuery(ctx context.Context, index int, scheduledTime time.Time) error {
	table := l.options.getTable() + "_all"
	statement := workload.BuildTrafficQuery(table, scheduledTime.Add(-backlogDuration), scheduledTime)
	if index%2 == 1 {
		statement = workload.BuildCampaignQuery(table, getDay(scheduledTime, 6))
	} else if l.options.HasRollup {
		statement = workload.BuildCampaignPanelQuery(table, rand.Uint32(), workload.LivePanel, scheduledTime)
	}
	shard := l.shards[index%len(l.shards)]
	_, err := shard.queryFrom(ctx, index/2, client.RetryPolicy{Timeout: l.options.Timeout, AttemptTimeout: l.options.AttemptTimeout}, statement)
	if err != nil && l.options.hasCampaignQueries() && ctx.Err() == nil {
		// The load must outlast an overload, whose inserts are then verified.
		l.reporter.warnOnce("dashboard "+getErrorName(err), "a dashboard query has failed: %v", err)
		return nil
	}
	if err == nil && l.clockPeriod.contains(scheduledTime) {
		l.reporter.addLatency(drainQueryLatency, scheduledTime)
	} else if err == nil && shard.getStage() == stageSteady {
		l.reporter.addLatency(steadyQueryLatency, scheduledTime)
	}
	return err
}

// startCampaignQueries sends this generator's part of queriesPerSecond from startTime until stop is closed.
func (l *load) startCampaignQueries(ctx context.Context, group *errgroup.Group, queriesPerSecond float64, startTime time.Time, stop <-chan struct{}) {
	if queriesPerSecond == 0 {
		return
	}
	spacing := float64(time.Second) / queriesPerSecond
	interval := time.Duration(spacing * float64(len(l.target.Shards)))
	for _, shard := range l.shards {
		start := startTime.Add(time.Duration(spacing * float64(shard.Number-1)))
		// A late query would not be offered at its rate, so runCampaignQuery applies the limit and counts what it omits.
		group.Go(func() error { return runOpenLoop(ctx, start, interval, math.MaxInt32, stop, shard.runCampaignQuery) })
	}
}

// startBurst sends further campaign queries from startTime, until Options.BurstDuration has passed or stop is closed.
func (l *load) startBurst(ctx context.Context, group *errgroup.Group, startTime time.Time, stop <-chan struct{}) {
	burstStop := make(chan struct{})
	l.startCampaignQueries(ctx, group, l.options.BurstQueriesPerSecond, startTime, burstStop)
	group.Go(func() error {
		defer close(burstStop)
		select {
		case <-time.After(time.Until(startTime.Add(l.options.BurstDuration))):
		case <-stop:
		case <-ctx.Done():
		}
		return nil
	})
}

// runCampaignQuery sends a panel of one random campaign through the nodes of s. Of ten, two show a day and one a month.
// Its failures are measurements, so they neither end the load nor make the balancer of the inserts avoid a node.
func (s *shardLoad) runCampaignQuery(ctx context.Context, index int, scheduledTime time.Time) error {
	options, reporter := s.load.options, s.load.reporter
	defer s.load.outstandingQueryCount.Add(-1)
	if s.load.outstandingQueryCount.Add(1) > maxOutstandingQueries {
		reporter.updateSample(scheduledTime, func(sample *Sample) { sample.Queries.UnsentCount++; sample.Queries.UnansweredCount++ })
		return nil
	}
	panel := workload.LivePanel
	if draw := rand.IntN(10); draw == 0 {
		panel = workload.MonthPanel
	} else if draw <= 2 {
		panel = workload.DayPanel
	}
	statement := workload.BuildCampaignPanelQuery(options.getTable()+"_all", rand.Uint32(), panel, scheduledTime)
	reporter.updateSample(time.Now(), func(sample *Sample) { sample.Queries.OfferedCount++ })
	ctx, cancel := context.WithDeadline(ctx, scheduledTime.Add(options.AttemptTimeout))
	defer cancel()
	isAnswered := false
	_ = client.Retry(ctx, client.RetryPolicy{MaxDelay: 200 * time.Millisecond}, func(ctx context.Context, attemptIndex int) error {
		attemptStart := time.Now()
		reporter.updateSample(attemptStart, func(sample *Sample) { sample.Queries.AttemptCount++ })
		_, err := s.chooseNode(index+attemptIndex).Client.Query(ctx, statement)
		if isAnswered = err == nil; !isAnswered {
			reporter.recordFailedQuery(attemptStart, err)
		}
		if attemptIndex+1 == options.CampaignQueryAttempts {
			return nil
		}
		return err
	})
	reporter.recordQueryOutcome(scheduledTime, isAnswered)
	return nil
}

func getErrorName(err error) string {
	if errors.Is(err, context.DeadlineExceeded) {
		return clientTimeoutName
	}
	return errcode.Get(err).String()
}
