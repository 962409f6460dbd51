package drill

import (
	"context"
	"fmt"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// prepareLoss writes the rows that are dropped later, and takes the snapshot that a rollback returns to.
func (l *load) prepareLoss(ctx context.Context) error {
	if l.options.Loss == LossNone {
		return nil
	}
	if err := l.runDDL(ctx, l.options.buildMergeControl("STOP", getDay(l.startTime, lagDayAge))); err != nil {
		return err
	}
	err := l.runOnShards(ctx, func(s *shardLoad, ctx context.Context) error {
		return s.writer.insert(ctx, insertion{rowCount: 1000, startTime: getDay(l.startTime, droppedDayAge), duration: time.Hour})
	})
	if err != nil || l.options.Loss != LossRollback {
		return err
	}
	l.reporter.addEvent(EventStep, "saving a snapshot of etcd")
	return l.target.Processes.SaveSnapshot(ctx, l.target.getSnapshotPath())
}

// degradeOnSchedule fails if an external loss can begin before degrade ends. Its inserts would otherwise wait
// for a restore that only a later stage starts.
func (l *load) degradeOnSchedule(ctx context.Context) error {
	if l.options.Loss != LossExternal || l.options.StartTime.IsZero() {
		return l.degrade(ctx)
	}
	stageContext, cancel := context.WithDeadline(ctx, l.scheduledTime.Add(mergeWaitTimeout))
	defer cancel()
	err := l.degrade(stageContext)
	if err != nil && ctx.Err() == nil && stageContext.Err() != nil {
		return fmt.Errorf("the degraded stage took longer than its %s: %w", l.options.DegradedDuration, err)
	}
	return err
}

// degrade makes the history that the loss erases: a drop, a schema change, a leader change, rows that one
// replica lacks and, before a rollback, a log trim.
func (l *load) degrade(ctx context.Context) error {
	table, droppedDay := l.options.getTable(), getDay(l.startTime, droppedDayAge)
	for _, shard := range l.shards {
		shard.setStage(stageDegraded)
	}
	err := l.runOnShards(ctx, func(s *shardLoad, ctx context.Context) (err error) {
		s.firstLogKey, err = s.readFirstLogKey(ctx)
		return err
	})
	if err != nil {
		return err
	}
	l.reporter.addEvent(EventStep, "dropping partition %s and adding column %s", l.options.formatPartitionID(droppedDay), l.addedColumn)
	err = l.runDDL(ctx,
		fmt.Sprintf("ALTER TABLE %s ON CLUSTER '{cluster}' DROP PARTITION %s", table, l.options.formatPartitionID(droppedDay)),
		fmt.Sprintf("ALTER TABLE %s ADD COLUMN IF NOT EXISTS %s UInt32 DEFAULT 0", table, l.addedColumn))
	if err != nil {
		return err
	}
	for _, shard := range l.shards {
		shard.writer.markDropped(droppedDay)
	}
	if l.target.Processes != nil {
		if err := l.runOnShards(ctx, (*shardLoad).stopLeader); err != nil {
			return err
		}
		l.reporter.addEvent(EventStep, "killed the leader of each shard; writing %d rows that it will lack", l.options.LagRows)
	}
	if err := l.runOnShards(ctx, (*shardLoad).insertLagRows); err != nil {
		return err
	}
	if l.options.Loss != LossRollback && l.options.Loss != LossExternal {
		return nil
	}
	l.reporter.addEvent(EventStep, "sending single rows until the leaders trim their logs")
	return l.runOnShards(ctx, (*shardLoad).causeLogTrim)
}

// readFirstLogKey returns the oldest key of the shard's log in the registry.
func (s *shardLoad) readFirstLogKey(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, s.load.options.Timeout)
	defer cancel()
	prefix := strings.TrimSuffix(s.registryPath, "/") + "/"
	keys := registry.GetLogAfter(0)
	response, err := s.load.target.Registry.Get(ctx, prefix+keys.Start,
		clientv3.WithRange(prefix+keys.End), clientv3.WithKeysOnly(), clientv3.WithLimit(1))
	if err != nil {
		return "", fmt.Errorf("read the log of shard %d: %w", s.Number, err)
	}
	if len(response.Kvs) == 0 {
		return "", nil
	}
	return string(response.Kvs[0].Key), nil
}

// causeLogTrim makes the log outgrow its checkpoint, so that the leader trims it. With a fixed start time it
// gives up shortly before the end of the stage.
func (s *shardLoad) causeLogTrim(ctx context.Context) error {
	const connectionCount, insertsPerRound = 64, 256
	deadline := time.Now().Add(s.load.options.Timeout)
	if !s.load.options.StartTime.IsZero() {
		deadline = s.load.scheduledTime.Add(-time.Second)
	}
	for {
		key, err := s.readFirstLogKey(ctx)
		if s.result.LogTrimmed = err == nil && key != s.firstLogKey; err != nil || s.result.LogTrimmed || time.Now().After(deadline) {
			return err
		}
		err = runClosedLoop(ctx, connectionCount, insertsPerRound, func(ctx context.Context, worker, _ int) error {
			return s.writer.insert(ctx, insertion{rowCount: 1, startTime: time.Now(), nodeIndex: worker})
		})
		if err != nil {
			return err
		}
	}
}

func (s *shardLoad) stopLeader(ctx context.Context) error {
	leaderIndex, err := s.findLeader(ctx, s.load.options)
	if err != nil {
		return err
	}
	if err := s.readBaseline(ctx, leaderIndex); err != nil {
		return err
	}
	s.baselines[leaderIndex].fetchedBytes = 0 // The next process counts from 0.
	s.stoppedNode = s.Nodes[leaderIndex]
	s.findProcess(leaderIndex).Kill()
	if s.load.options.Fault == AbsentHolder && s.Number == 1 {
		s.absentHolder = s.findProcess(leaderIndex + 1)
	}
	return nil
}

func (s *shardLoad) insertLagRows(ctx context.Context) error {
	const connectionCount = 4
	options := s.load.options
	return runClosedLoop(ctx, connectionCount, countBatches(options.LagRows, options.BacklogBatchRows),
		func(ctx context.Context, worker, index int) error {
			return s.writer.insert(ctx, insertion{
				rowCount:  min(options.BacklogBatchRows, options.LagRows-index*options.BacklogBatchRows),
				startTime: getDay(s.load.startTime, lagDayAge), duration: time.Minute, nodeIndex: worker,
			})
		})
}
