package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/workload"
)

// maxCurrentParts is the most active parts that a partition of the backlog can have for a shard to be current.
const maxCurrentParts = 300

// runRecovery starts the clock, restores the registry and drains the backlog until every shard is current.
func (l *load) runRecovery(ctx context.Context) error {
	options := l.options
	// In an automatic restore the clock is already running, so this reading must not delay the probes.
	var startUsage Usage
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		startUsage, _ = l.coordinators.measure(groupContext)
		return nil
	})
	switch {
	case options.Loss == LossNone:
	case options.Loss == LossColdStart:
		l.reporter.addEvent(EventRestore, "starting every process; the clock starts")
		group.Go(func() error { return l.target.Processes.LaunchAll(groupContext) })
	case options.ManualRestore:
		l.reporter.addEvent(EventRestore, "SYSTEM RESTORE REPLICA on all replicas at once; the clock starts")
	default:
		l.reporter.addEvent(EventRestore, "the restore is automatic; the clock starts")
	}
	l.clockPeriod.begin()
	now := time.Now()
	var counters recoveryCounters
	backlogAcknowledged := make(chan struct{})
	drains, drainContext := errgroup.WithContext(groupContext)
	drains.Go(func() error {
		return errors.Join(l.drainBarrier.enter(drainContext), l.insertBarrier.enter(drainContext))
	})
	for _, shard := range l.shards {
		shard.startClock(now)
		resumed, shareAcknowledged := make(chan struct{}), make(chan struct{})
		drains.Go(func() error { return shard.runDrain(drainContext, &counters, resumed, shareAcknowledged) })
		current := make(chan struct{})
		group.Go(func() error { return shard.runProbes(groupContext, resumed, current) })
		group.Go(func() error {
			defer close(current)
			if options.allowsAnyShard() {
				return shard.runRecovery(groupContext, &counters, resumed, backlogAcknowledged)
			}
			return shard.runRecovery(groupContext, &counters, resumed, shareAcknowledged)
		})
	}
	group.Go(func() error {
		if err := drains.Wait(); err != nil {
			return err
		}
		if err := l.drainBarrier.leaveAndWait(groupContext); err != nil {
			return err
		}
		close(backlogAcknowledged)
		return nil
	})
	if options.Fault != "" {
		group.Go(func() error { return l.shards[0].injectFault(groupContext) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	l.clockPeriod.end()
	usage, peakMemoryBytes := l.coordinators.measure(ctx)
	l.reporter.update(func(report *Report) {
		report.Coordinators = CoordinatorResult{
			CPUSeconds: usage.CPUSeconds - startUsage.CPUSeconds, PeakMemoryBytes: peakMemoryBytes,
			LeaderChanges: int64(divide(usage.LeaderChanges-startUsage.LeaderChanges, float64(len(l.coordinators))) + 0.5),
		}
	})
	return nil
}

// recoveryCounters counts the shards that have passed each step, so that the last one reports it.
type recoveryCounters struct {
	resumed, restored, drained, current atomic.Int64
}

func (s *shardLoad) reportIfLast(counter *atomic.Int64, kind EventKind, text string) {
	if counter.Add(1) == int64(len(s.load.shards)) {
		s.load.reporter.addEvent(kind, "%s", text)
	}
}

func (s *shardLoad) startClock(now time.Time) {
	options := s.load.options
	if options.ManualRestore || options.Loss != LossWipe {
		s.clockStart = now
	}
	s.load.reporter.updateSample(s.clockStart, func(sample *Sample) { sample.BacklogChangeRows += int64(options.BacklogRows) })
	s.writer.resetSavedRows()
	s.writer.resetLongestGap()
}

// runDrain sends the shard's share of the backlog, and then closes acknowledged. Clients that name no shard
// cannot know when writes have resumed, so they start at once.
func (s *shardLoad) runDrain(ctx context.Context, counters *recoveryCounters, resumed <-chan struct{}, acknowledged chan<- struct{}) error {
	if !s.load.options.allowsAnyShard() {
		if err := waitForClose(ctx, resumed); err != nil {
			return err
		}
	}
	if err := s.drainBacklog(ctx); err != nil {
		return err
	}
	s.reportIfLast(&counters.drained, EventStep, "the backlog is acknowledged")
	close(acknowledged)
	return nil
}

// runRecovery restores the shard, closes resumed when it accepts inserts, and waits until it is current.
// acknowledged is closed when no insert of the backlog can reach the shard any more.
func (s *shardLoad) runRecovery(ctx context.Context, counters *recoveryCounters,
	resumed chan<- struct{}, acknowledged <-chan struct{},
) error {
	options := s.load.options
	group, groupContext := errgroup.WithContext(ctx)
	if options.Loss != LossNone {
		group.Go(func() error {
			if err := s.restore(groupContext); err != nil {
				return err
			}
			if err := s.measureRestore(groupContext); err != nil {
				return err
			}
			s.reportIfLast(&counters.restored, EventStep, "all replicas are in sync again")
			return nil
		})
	}
	group.Go(func() error {
		if options.Loss != LossNone {
			if err := s.waitForResume(groupContext); err != nil {
				return err
			}
			s.reportIfLast(&counters.resumed, EventResume, "writes have resumed; draining the backlog")
		}
		s.setStage(stageDrain)
		s.drainPeriod.begin()
		s.writer.resetLongestGap()
		close(resumed)
		return waitForClose(groupContext, acknowledged)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if err := s.waitUntilCurrent(ctx); err != nil {
		return err
	}
	s.reportIfLast(&counters.current, EventCurrent,
		fmt.Sprintf("current: all replicas hold the backlog, in at most %d parts", maxCurrentParts))
	return nil
}

// restore sends the restore command to all replicas at once, if the cluster needs one.
func (s *shardLoad) restore(ctx context.Context) error {
	options := s.load.options
	if options.Loss == LossColdStart {
		return nil // runRecovery starts every process.
	}
	if !options.ManualRestore {
		return s.restartStoppedNode(ctx)
	}
	tables := []string{options.getTable()}
	if options.SecondTable && options.Loss != LossWipe {
		tables = append(tables, workload.Database+"."+options.getSecondTableName())
	}
	return runForEach(ctx, s.Nodes, func(ctx context.Context, node *Node) error {
		return runForEach(ctx, tables, func(ctx context.Context, table string) error {
			_, err := node.query(ctx, options.Timeout, "SYSTEM RESTORE REPLICA "+table)
			return err
		})
	})
}

// waitForResume sends small inserts through every replica until one is acknowledged.
func (s *shardLoad) waitForResume(ctx context.Context) error {
	probeContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var hasResumed atomic.Bool
	err := runForEach(probeContext, s.Nodes, func(ctx context.Context, node *Node) error {
		return waitUntil(ctx, s.load.options.Timeout, func() (bool, error) {
			err := s.writer.insertOnce(ctx, node, insertion{rowCount: probeRows, startTime: time.Now()})
			if err == nil && hasResumed.CompareAndSwap(false, true) {
				s.result.ResumeSeconds = time.Since(s.clockStart).Seconds()
				cancel()
			}
			if client.IsRetryable(err) || errors.Is(err, context.DeadlineExceeded) {
				return false, sleepUntil(ctx, time.Now().Add(5*time.Millisecond))
			}
			return true, err
		})
	})
	if hasResumed.Load() {
		return nil
	}
	return fmt.Errorf("wait until shard %d accepts inserts: %w", s.Number, err)
}

// drainBacklog sends the shard's share of the backlog. Each connection sends its batches in event time order,
// and repeats one until it is saved. Its next batch is encoded meanwhile.
func (s *shardLoad) drainBacklog(ctx context.Context) error {
	options := s.load.options
	runConnections, getNextIndex := runClosedLoop, func(index int) int { return index + options.Connections }
	if options.HasZipfLoaders {
		nextIndexes := listNextIndexes(assignZipfShares(options.Connections, len(s.backlog)), len(s.backlog))
		runConnections, getNextIndex = runZipfShares, func(index int) int { return nextIndexes[index] }
	} else if options.allowsAnyShard() {
		runConnections = runFixedShares
	}
	var repeatCount atomic.Int64
	var unmarkedMutex sync.Mutex
	var unmarkedLatencies []time.Duration
	s.result.ConnectionFinishSeconds = make([]float64, options.Connections)
	err := runConnections(ctx, options.Connections, len(s.backlog), func(ctx context.Context, worker, index int) error {
		batch := &s.backlog[index]
		batch.encodeOnce(s.writer)
		if nextIndex := getNextIndex(index); nextIndex < len(s.backlog) {
			go s.backlog[nextIndex].encodeOnce(s.writer)
		}
		rowCount := batch.RowCount
		route := insertion{nodeIndex: worker, allowsAnyShard: options.allowsAnyShard(), priority: options.BacklogPriority}
		if err := s.writer.save(ctx, batch.Batch, batch.body, route); err != nil {
			return err
		}
		batch.body = nil
		s.drainedRows.Add(int64(rowCount))
		s.load.drainProgress(int64(rowCount))
		s.load.reporter.updateSample(time.Now(), func(sample *Sample) { sample.BacklogChangeRows -= int64(rowCount) })
		for range int(float64(index+1)*options.RetryFraction) - int(float64(index)*options.RetryFraction) {
			isMarked, latency, err := s.writer.repeatSavedBatch(ctx, route)
			if err != nil {
				return err
			}
			if !isMarked {
				unmarkedMutex.Lock()
				unmarkedLatencies = append(unmarkedLatencies, latency)
				unmarkedMutex.Unlock()
			}
			repeatCount.Add(1)
		}
		s.result.ConnectionFinishSeconds[worker] = time.Since(s.clockStart).Round(time.Millisecond).Seconds()
		return nil
	})
	s.result.DrainSeconds, s.result.LongestStallSeconds = time.Since(s.clockStart).Seconds(), s.writer.resetLongestGap().Seconds()
	s.result.LongestWaitSeconds = s.writer.getLongestWait().Seconds()
	s.result.RepeatedInserts, s.result.UnmarkedRepeats = repeatCount.Load(), int64(len(unmarkedLatencies))
	if s.result.UnmarkedRepeats > 0 {
		s.result.MinUnmarkedSeconds = slices.Min(unmarkedLatencies).Seconds()
		s.load.reporter.addEvent(EventStep, "warning: in the share of shard %d, %d of %d repeats got no X-Lodestone-Duplicate",
			s.Number, s.result.UnmarkedRepeats, s.result.RepeatedInserts)
	}
	return err
}

func (s *shardLoad) waitUntilCurrent(ctx context.Context) error {
	options := s.load.options
	err := runForEach(ctx, s.Nodes, func(ctx context.Context, node *Node) error {
		if err := node.waitForSync(ctx, options); err != nil {
			return err
		}
		if err := node.waitForRollup(ctx, options); err != nil {
			return err
		}
		return waitUntil(ctx, options.Timeout, func() (bool, error) {
			summary, err := node.summarizeParts(ctx, options, options.getPartitionStart(s.load.startTime), 0)
			var latePartCount, largestLateCount int64
			if err == nil && summary.partCount <= maxCurrentParts && options.hasLateRows() {
				latePartCount, largestLateCount, err = node.countLateParts(ctx, options, s.load.startTime)
			}
			if node == s.Nodes[0] {
				s.result.LateParts = latePartCount
				s.result.StoredParts, s.result.StoredRows, s.result.StoredBytes = summary.partCount, summary.rowCount, summary.sizeBytes
			}
			if err != nil || max(summary.partCount, largestLateCount) <= maxCurrentParts {
				return true, err
			}
			// Listing 30,000 parts costs the node CPU time that its merges need.
			return false, sleepUntil(ctx, time.Now().Add(200*time.Millisecond))
		})
	})
	if err != nil {
		return fmt.Errorf("wait until shard %d is current: %w", s.Number, err)
	}
	s.result.CurrentSeconds = time.Since(s.clockStart).Seconds()
	s.setStage(stageCurrent)
	s.drainPeriod.end()
	s.result.DrainedRows = s.writer.resetSavedRows()
	usage, peakMemoryBytes := s.meters.measure(ctx)
	s.result.CPUSeconds, s.result.PeakMemoryBytes = usage.CPUSeconds-s.startUsage.CPUSeconds, peakMemoryBytes
	return nil
}
