package drill

import (
	"context"
	"fmt"
	"time"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

// injectFault applies Options.Fault when half of the shard's backlog is acknowledged, and
// undoes it after Options.FaultDuration.
func (s *shardLoad) injectFault(ctx context.Context) error {
	options := s.load.options
	err := waitUntil(ctx, options.Timeout, func() (bool, error) {
		return s.getStage() >= stageDrain && s.drainedRows.Load() >= int64(options.BacklogRows)/2, nil
	})
	if err != nil {
		return fmt.Errorf("wait for the middle of the drain: %w", err)
	}
	fault := options.Fault
	process, err := s.chooseFaultyProcess(ctx, fault)
	if err != nil {
		return err
	}
	s.load.reporter.addEvent(EventFault, "%s: %s, for %s", fault, process.Name, options.FaultDuration)
	isFrozen := fault == FreezeLeader || fault == FreezeReplica || fault == FreezeCoordinator
	if !isFrozen {
		process.Kill()
	} else if err := process.Pause(); err != nil {
		return err
	}
	if err := sleepUntil(ctx, time.Now().Add(options.FaultDuration)); err != nil {
		return err
	}
	if isFrozen {
		return process.Resume()
	}
	return process.Start(ctx)
}

func (s *shardLoad) chooseFaultyProcess(ctx context.Context, fault Fault) (*localcluster.Process, error) {
	if fault == KillCoordinator || fault == FreezeCoordinator {
		return s.load.target.findCoordinatorLeader(ctx)
	}
	index, err := s.findLeader(ctx, s.load.options)
	if fault == KillReplica || fault == FreezeReplica {
		index++
	}
	return s.load.target.Processes.FindNode(s.Nodes[index%len(s.Nodes)].Name).Process, err
}
