package drill

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

// SlowLeader and SlowShard pause a process for slowPauseDuration after each slowRunDuration. The pause is too short for a failover.
const (
	slowPauseDuration = 240 * time.Millisecond
	slowRunDuration   = 10 * time.Millisecond
)

// injectFault applies Options.Fault to the shard, the etcd ensemble or a zone, and undoes it after Options.FaultDuration.
func (s *shardLoad) injectFault(ctx context.Context) error {
	options := s.load.options
	err := waitUntil(ctx, options.Timeout, func() (bool, error) {
		return options.Fault == AbsentHolder || s.getStage() >= stageDrain && s.drainedRows.Load() >= int64(options.BacklogRows)/2, nil
	})
	if err != nil {
		return fmt.Errorf("wait for the middle of the drain: %w", err)
	}
	return s.applyFaultNow(ctx)
}

func (s *shardLoad) applyFaultNow(ctx context.Context) error {
	options := s.load.options
	if err := waitUntil(ctx, options.Timeout, func() (bool, error) { return s.load.restartCount.Load() == 0, nil }); err != nil {
		return fmt.Errorf("wait for the restart of the lagging replicas: %w", err)
	}
	processes, err := s.chooseFaultyProcesses(ctx)
	if err != nil {
		return err
	}
	var names []string
	for _, process := range processes {
		names = append(names, process.Name)
	}
	s.load.selectMeters(names).measure(ctx) // A killed process loses its counters, which can cover the whole restore.
	if fault := options.Fault; fault == KillZone || fault == FreezeZone {
		names = []string{fmt.Sprintf("the %d processes of zone %s", len(processes), processes[0].Zone)}
	}
	endTime := time.Now().Add(options.FaultDuration)
	s.load.reporter.addInterval(EventFault, endTime,
		fmt.Sprintf("%s: %s, for %s", options.Fault, strings.Join(names, " and "), options.FaultDuration))
	queuedCount := s.load.reporter.getQueuedInsertCount()
	waitForEnd := func(ctx context.Context) error {
		if err := sleepUntil(ctx, endTime); err != nil || !s.load.mustQueueInFault() {
			return err
		}
		if err := waitUntil(ctx, options.Timeout, func() (bool, error) { return s.load.reporter.getQueuedInsertCount() > queuedCount, nil }); err != nil {
			return fmt.Errorf("wait for a queued insert while shard %d has no quorum: %w", s.Number, err)
		}
		return nil
	}
	return runForEach(ctx, processes, func(ctx context.Context, process *localcluster.Process) error {
		return applyFault(ctx, options.Fault, process, endTime, waitForEnd)
	})
}

// mustQueueInFault reports whether live inserts with tokens keep arriving for a shard without a quorum, and another shard can queue them.
func (l *load) mustQueueInFault() bool {
	options := l.options
	return (options.Fault == KillQuorum || options.Fault == FreezeQuorum) && options.Source != SourceKafka && options.allowsAnyShard() &&
		options.LiveRowsPerSecond > 0 && len(l.target.Shards) > 1
}

// selectMeters returns the meters of the nodes in nodeNames.
func (l *load) selectMeters(nodeNames []string) (selected meters) {
	for _, shard := range l.shards {
		for _, meter := range shard.meters {
			if slices.Contains(nodeNames, meter.node.Name) {
				selected = append(selected, meter)
			}
		}
	}
	return selected
}

func applyFault(ctx context.Context, fault Fault, process *localcluster.Process, endTime time.Time, waitForEnd func(context.Context) error) error {
	switch fault {
	case FreezeLeader, FreezeReplica, FreezeCoordinator, FreezeZone, FreezeQuorum:
		return pauseDuring(process, func() error { return waitForEnd(ctx) })
	case SlowLeader, SlowShard:
		for time.Now().Before(endTime) {
			if err := pauseUntil(ctx, process, time.Now().Add(slowPauseDuration)); err != nil {
				return err
			}
			time.Sleep(slowRunDuration)
		}
		return nil
	default:
		process.Kill()
		if err := waitForEnd(ctx); err != nil {
			return err
		}
		return process.Start(ctx)
	}
}

func pauseUntil(ctx context.Context, process *localcluster.Process, endTime time.Time) error {
	return pauseDuring(process, func() error { return sleepUntil(ctx, endTime) })
}

func pauseDuring(process *localcluster.Process, waitForEnd func() error) error {
	if err := process.Pause(); err != nil {
		return err
	}
	if err := waitForEnd(); err != nil {
		return err
	}
	return process.Resume()
}

func (s *shardLoad) chooseFaultyProcesses(ctx context.Context) ([]*localcluster.Process, error) {
	var offsets []int // From the index of the leader.
	switch s.load.options.Fault {
	case KillCoordinator, FreezeCoordinator:
		process, err := s.load.target.findCoordinatorLeader(ctx)
		return []*localcluster.Process{process}, err
	case KillZone, FreezeZone:
		process, err := s.load.target.findCoordinatorLeader(ctx)
		if err != nil {
			return nil, err
		}
		return s.load.target.Processes.ListZoneProcesses(process.Zone), nil
	case AbsentHolder:
		return []*localcluster.Process{s.absentHolder}, nil
	case KillLeader, FreezeLeader, SlowLeader:
		offsets = []int{0}
	case KillReplica, FreezeReplica:
		offsets = []int{1}
	case KillQuorum, FreezeQuorum, SlowShard:
		offsets = []int{0, 1}
	}
	leaderIndex, err := s.findLeader(ctx, s.load.options)
	var processes []*localcluster.Process
	for _, offset := range offsets {
		processes = append(processes, s.findProcess(leaderIndex+offset))
	}
	return processes, err
}

// findProcess returns the process of the replica with index, modulo the replica count.
func (s *shardLoad) findProcess(index int) *localcluster.Process {
	return s.load.target.Processes.FindNode(s.Nodes[index%len(s.Nodes)].Name).Process
}

// stopHolder begins the fault AbsentHolder, if the shard has it. It must precede the restore.
func (s *shardLoad) stopHolder() {
	if s.absentHolder != nil {
		s.absentHolder.Kill()
	}
}
