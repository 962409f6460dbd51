package drill

import (
	"context"
	"fmt"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
)

// readFresh returns once a query of all shards has succeeded that cannot be stale. Every insert that was
// pending before the call is then stored by its owner.
func (t *Target) readFresh(ctx context.Context, options Options) error {
	statement := fmt.Sprintf("SELECT count() FROM %s WHERE event_date = '%s' SETTINGS select_sequential_consistency = 1",
		options.getTable(), getDay(time.Now(), droppedDayAge).Format(time.DateOnly))
	cluster := &Shard{Nodes: t.balancer.nodes}
	firstNodeIndex := (options.FirstShard - 1) * len(t.Shards[0].Nodes)
	policy := client.RetryPolicy{Timeout: options.Timeout, AttemptTimeout: options.AttemptTimeout}
	if _, err := cluster.queryFrom(ctx, firstNodeIndex, policy, statement); err != nil {
		return fmt.Errorf("wait until no insert is pending: %w", err)
	}
	return nil
}

// flushPending waits until the inserts that any generator has had acknowledged are visible, and records that in the series.
func (l *load) flushPending(ctx context.Context) error {
	if err := l.target.readFresh(ctx, l.options); err != nil {
		return err
	}
	l.reporter.updateSample(time.Now(), func(sample *Sample) { sample.FreshReads++ })
	return nil
}

// probeFreshness repeats flushPending until stop is closed. It is a closed loop, so a long outage accumulates no requests.
func (l *load) probeFreshness(ctx context.Context, stop <-chan struct{}) error {
	for {
		if err := l.flushPending(ctx); err != nil {
			return err
		}
		select {
		case <-stop:
			return nil
		case <-time.After(sampleInterval / 2):
		}
	}
}

// computeFreshSeconds returns the longest time from the end of a fault to the end of the first whole second with a fresh read.
func computeFreshSeconds(report *Report) (seconds float64) {
	for _, event := range report.Timeline {
		if event.Kind != EventFault || event.EndTime.IsZero() {
			continue
		}
		for _, sample := range report.Series {
			if sample.UnixTime >= roundUpToSecond(event.EndTime) && sample.FreshReads > 0 {
				seconds = max(seconds, time.Unix(sample.UnixTime+1, 0).Sub(event.EndTime).Seconds())
				break
			}
		}
	}
	return seconds
}
