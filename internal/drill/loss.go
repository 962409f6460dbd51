package drill

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone/internal/client"
	"lodestone.example/lodestone/internal/errcode"
	"lodestone.example/lodestone/internal/workload"
)

const (
	probeRows = 10
	// mergeWaitTimeout limits the wait for a merge to start before the damage.
	mergeWaitTimeout = 2 * time.Second
)

// prepareLoss writes the rows that are dropped later, and takes the snapshot that a rollback returns to.
func (l *load) prepareLoss(ctx context.Context) error {
	if l.options.Loss == LossNone {
		return nil
	}
	if err := l.runDDL(ctx, buildMergeControl("STOP", l.options.getTable(), getDay(l.startTime, lagDayAge))); err != nil {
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

// degrade makes the history that the loss erases: a drop, a schema change, a leader change, and rows that
// one replica lacks.
func (l *load) degrade(ctx context.Context) error {
	table, droppedDay := l.options.getTable(), getDay(l.startTime, droppedDayAge)
	for _, shard := range l.shards {
		shard.setStage(stageDegraded)
		shard.writer.markDropped(droppedDay)
	}
	l.reporter.addEvent(EventStep, "dropping partition %s and adding column %s", formatPartitionID(droppedDay), l.addedColumn)
	err := l.runDDL(ctx,
		fmt.Sprintf("ALTER TABLE %s DROP PARTITION %s", table, formatPartitionID(droppedDay)),
		fmt.Sprintf("ALTER TABLE %s ADD COLUMN IF NOT EXISTS %s UInt32 DEFAULT 0", table, l.addedColumn))
	if err != nil {
		return err
	}
	if l.target.Processes != nil {
		if err := l.runOnShards(ctx, (*shardLoad).stopLeader); err != nil {
			return err
		}
		l.reporter.addEvent(EventStep, "killed the leader of each shard; writing %d rows that it will lack", l.options.LagRows)
	}
	return l.runOnShards(ctx, (*shardLoad).insertLagRows)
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
	s.load.target.Processes.FindNode(s.stoppedNode.Name).Kill()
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

// causeOutage damages the registry in the middle of a merge. If the restore is manual, it then checks that
// every replica refuses inserts and answers reads.
func (l *load) causeOutage(ctx context.Context) error {
	options := l.options
	if options.Loss == LossNone {
		return l.runOnShards(ctx, (*shardLoad).readBaselines)
	}
	if !options.ManualRestore {
		if err := l.runOnShards(ctx, (*shardLoad).readBaselines); err != nil {
			return err
		}
	}
	if err := l.damageDuringMerge(ctx); err != nil {
		return err
	}
	if !options.ManualRestore {
		return nil
	}
	if options.Loss == LossExternal {
		// The operator has until one second before the restore.
		if err := sleepUntil(ctx, l.scheduledTime.Add(-time.Second)); err != nil {
			return err
		}
	}
	if err := l.runOnShards(ctx, (*shardLoad).checkOutage); err != nil {
		return err
	}
	l.reporter.addEvent(EventStep, "checked on every replica that inserts get code 242 (TABLE_IS_READ_ONLY) and that reads continue")
	return nil
}

func (l *load) damageDuringMerge(ctx context.Context) error {
	options := l.options
	// Another generator or the operator can already have damaged the registry, and then DDL waits for the restore.
	ddlContext, cancel := context.WithTimeout(ctx, mergeWaitTimeout)
	defer cancel()
	if err := l.runDDL(ddlContext, buildMergeControl("START", options.getTable(), getDay(l.startTime, lagDayAge))); err != nil {
		l.reporter.addEvent(EventStep, "warning: the merge of the lag rows may not have started: %v", err)
	}
	err := l.runOnShards(ctx, func(s *shardLoad, ctx context.Context) error {
		if options.Loss != LossExternal {
			s.waitForMerge(ctx)
		}
		s.setStage(stageOutage)
		if options.Loss != LossWipe {
			return nil
		}
		s.clockStart = time.Now()
		return wipePrefix(ctx, l.target.Registry, s.registryPath)
	})
	if err != nil {
		return err
	}
	switch options.Loss {
	case LossWipe:
		l.reporter.addEvent(EventLoss, "deleted the table's keys from the registry")
	case LossRollback:
		l.reporter.addEvent(EventLoss, "stopping the coordinators and restoring the old snapshot")
		err = l.target.Processes.RestoreSnapshot(ctx, l.target.getSnapshotPath())
	case LossErase:
		l.reporter.addEvent(EventLoss, "stopping the coordinators and erasing their disks")
		err = l.target.Processes.EraseCoordinators(ctx)
	case LossExternal, LossNone:
		l.reporter.addEvent(EventLoss, "the operator's outage starts")
	}
	return err
}

// waitForMerge returns as soon as a replica is merging the lag rows, or after mergeWaitTimeout.
func (s *shardLoad) waitForMerge(ctx context.Context) {
	statement := fmt.Sprintf("SELECT count() %s AND partition_id = '%s'", selectTable("merges", s.load.options),
		formatPartitionID(getDay(s.load.startTime, lagDayAge)))
	ctx, cancel := context.WithTimeout(ctx, mergeWaitTimeout)
	defer cancel()
	for index := 0; s.load.options.LagRows > 0 && !s.result.MidMerge && ctx.Err() == nil; index++ {
		node := s.chooseNode(index)
		count, err := node.Client.Query(ctx, statement)
		if ctx.Err() == nil {
			node.noteError(err)
		}
		if s.result.MidMerge = err == nil && count != "0"; !s.result.MidMerge {
			time.Sleep(2 * time.Millisecond)
		}
	}
}

func wipePrefix(ctx context.Context, registry *clientv3.Client, path string) error {
	if path == "" {
		return errors.New("wipe the registry: system.replicas has no registry_path")
	}
	if _, err := registry.Delete(ctx, strings.TrimSuffix(path, "/")+"/", clientv3.WithPrefix()); err != nil {
		return fmt.Errorf("wipe the registry under %s: %w", path, err)
	}
	return nil
}

// Damage deletes the registry keys of the selected shards, at options.StartTime if that is set.
func Damage(ctx context.Context, target *Target, options Options) error {
	if err := target.validate(options); err != nil {
		return err
	}
	return runForEach(ctx, target.selectShards(options), func(ctx context.Context, shard *Shard) error {
		path, err := shard.query(ctx, options.Timeout, "SELECT registry_path "+selectTable("replicas", options))
		if err != nil {
			return err
		}
		if err := sleepUntil(ctx, options.StartTime); err != nil {
			return err
		}
		return wipePrefix(ctx, target.Registry, path)
	})
}

func (s *shardLoad) restartStoppedNode(ctx context.Context) error {
	if s.stoppedNode == nil {
		return nil
	}
	node := s.stoppedNode
	s.stoppedNode = nil
	return s.load.target.Processes.FindNode(node.Name).Start(ctx)
}

func (s *shardLoad) checkOutage(ctx context.Context) error {
	if err := s.restartStoppedNode(ctx); err != nil {
		return err
	}
	options, reporter := s.load.options, s.load.reporter
	refusals := make(chan struct{}, len(s.Nodes))
	err := runForEach(ctx, s.Nodes, func(ctx context.Context, node *Node) error {
		var insertError error
		// Until a node has noticed the damage, it can also answer that it has no quorum or no outcome.
		err := waitUntil(ctx, options.Timeout, func() (bool, error) {
			insertError = s.writer.insertOnce(ctx, node, insertion{rowCount: probeRows, startTime: time.Now()})
			return errcode.Is(insertError, errcode.TableIsReadOnly) ||
				!client.IsRetryable(insertError) && !errors.Is(insertError, context.DeadlineExceeded), nil
		})
		if ctx.Err() != nil {
			return err
		}
		if errcode.Is(insertError, errcode.TableIsReadOnly) {
			refusals <- struct{}{}
		} else {
			reporter.addViolation("replica %s: an insert during the outage returned %v, expected code 242", node.Name, insertError)
		}
		read := workload.BuildCampaignQuery(options.getTable(), time.Now()) + replicaScope
		if _, err := node.Client.Query(ctx, read); err != nil {
			reporter.addViolation("replica %s: a read during the outage failed: %v", node.Name, err)
		}
		return nil
	})
	s.result.RefusingReplicas = len(refusals)
	if err != nil {
		return err
	}
	return s.readBaselines(ctx)
}
