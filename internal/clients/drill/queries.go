package drill

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/workload"
)

// A campaign query is unanswered after maximumCampaignRefusals refusals for overload, or if those of maximumOutstandingSeconds are
// outstanding when it is due. It counts in the percentiles with at least unansweredQueryLatency.
const (
	maximumCampaignRefusals   = 3
	maximumOutstandingSeconds = 5
	unansweredQueryLatency    = 15 * time.Second
)

// runDashboardQuery sends the traffic panel and the campaign report in turn, through a different shard each time.
func (l *load) runDashboardQuery(ctx context.Context, index int, scheduledTime time.Time) error {
	table := l.options.getTable() + "_all"
	statement := workload.BuildTrafficQuery(table, scheduledTime.Add(-backlogDuration), scheduledTime)
	if index%2 == 1 {
		statement = workload.BuildCampaignQuery(table, getDay(scheduledTime, 6))
	} else if l.options.HasRollup {
		statement = workload.BuildCampaignPanelQuery(table, rand.Uint32(), workload.LivePanel, scheduledTime)
	}
	return l.shards[index%len(l.shards)].measureQuery(ctx, index/2, math.MaxInt, statement, scheduledTime, steadyQueryLatency, drainQueryLatency)
}

// runCampaignQuery sends a panel of one random campaign through the nodes of s. Of ten, two show a day and one a month.
func (s *shardLoad) runCampaignQuery(ctx context.Context, index int, scheduledTime time.Time) error {
	panel := workload.LivePanel
	if draw := rand.IntN(10); draw == 0 {
		panel = workload.MonthPanel
	} else if draw <= 2 {
		panel = workload.DayPanel
	}
	statement := workload.BuildCampaignPanelQuery(s.load.options.getTable()+"_all", rand.Uint32(), panel, scheduledTime)
	options, isDraining := s.load.options, s.load.isClockRunning.Load()
	rate := options.CampaignQueriesPerSecond / float64(len(s.load.target.Shards))
	defer s.outstandingQueryCount.Add(-1)
	if float64(s.outstandingQueryCount.Add(1)) <= maximumOutstandingSeconds*(rate+1) {
		err := s.measureQuery(ctx, index, maximumCampaignRefusals, statement, scheduledTime, steadyCampaignQueryLatency, drainCampaignQueryLatency)
		if !errors.Is(err, errRefused) {
			return err
		}
	}
	s.load.reporter.addLatency(unansweredCampaignQueryLatency, scheduledTime)
	if isDraining {
		s.load.reporter.addLatency(drainCampaignQueryLatency, scheduledTime.Add(-max(options.AttemptTimeout, unansweredQueryLatency)))
	}
	return nil
}

// measureQuery records the latency of statement under steadyName or drainName, unless it runs in another stage.
func (s *shardLoad) measureQuery(ctx context.Context, nodeIndex, maximumRefusals int, statement string, scheduledTime time.Time, steadyName, drainName string) error {
	policy := client.RetryPolicy{Timeout: s.load.options.Timeout, AttemptTimeout: s.load.options.AttemptTimeout}
	isDraining := s.load.isClockRunning.Load()
	_, err := s.queryFrom(ctx, nodeIndex, maximumRefusals, policy, statement)
	if err == nil && isDraining {
		s.load.reporter.addLatency(drainName, scheduledTime)
	} else if err == nil && s.getStage() == stageSteady {
		s.load.reporter.addLatency(steadyName, scheduledTime)
	}
	return err
}
