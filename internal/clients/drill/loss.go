package drill

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

const (
	probeRows = 10
	// mergeWaitTimeout limits the wait for a merge to start before the damage.
	mergeWaitTimeout = 2 * time.Second
)

// causeOutage damages the registry in the middle of a merge. If the restore is manual, it then checks that
// every replica refuses inserts and answers reads.
func (l *load) causeOutage(ctx context.Context) error {
	options := l.options
	if options.Loss == LossNone {
		return l.runOnShards(ctx, (*shardLoad).readStartUsage)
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
	l.shards[0].stopHolder()
	return nil
}

func (l *load) damageDuringMerge(ctx context.Context) error {
	options, lagDay := l.options, getDay(l.startTime, lagDayAge)
	// Another generator or the operator can already have damaged the registry, and then DDL waits for the restore.
	ddlContext, cancel := context.WithTimeout(ctx, mergeWaitTimeout)
	defer cancel()
	if err := l.runDDL(ddlContext, options.buildMergeControl("START", lagDay)); err != nil {
		l.reporter.addEvent(EventStep, "warning: the merge of the lag rows may not have started: %v", err)
	}
	go func() {
		// The merge policy could wait for more parts. The damage interrupts this statement, so it can fail.
		_ = l.runDDL(ddlContext, fmt.Sprintf("OPTIMIZE TABLE %s PARTITION %s", options.getTable(), options.formatPartitionID(lagDay)))
	}()
	err := l.runOnShards(ctx, func(s *shardLoad, ctx context.Context) error {
		if options.Loss != LossExternal {
			s.waitForMerge(ctx)
		}
		s.setStage(stageOutage)
		if !options.ManualRestore {
			s.stopHolder()
		}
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
	case LossColdStart:
		l.reporter.addEvent(EventLoss, "killing every process and erasing the coordinators' disks")
		err = l.target.Processes.KillAllAndEraseCoordinators()
	case LossExternal, LossNone:
		l.reporter.addEvent(EventLoss, "the operator's outage starts")
	}
	return err
}

// waitForMerge returns as soon as a replica is merging the lag rows, or after mergeWaitTimeout.
func (s *shardLoad) waitForMerge(ctx context.Context) {
	statement := fmt.Sprintf("SELECT count() %s AND partition_id = '%s'", selectTable("merges", s.load.options),
		s.load.options.formatPartitionID(getDay(s.load.startTime, lagDayAge)))
	ctx, cancel := context.WithTimeout(ctx, mergeWaitTimeout)
	defer cancel()
	for index := 0; s.load.options.LagRows > 0 && !s.result.MidMerge && ctx.Err() == nil; index++ {
		node := s.chooseNode(index)
		count, err := node.Client.Query(ctx, statement)
		if ctx.Err() == nil {
			node.recordError(err)
		}
		if s.result.MidMerge = err == nil && count != "0"; !s.result.MidMerge {
			time.Sleep(2 * time.Millisecond)
		}
	}
}

func wipePrefix(ctx context.Context, etcd *clientv3.Client, path string) error {
	if path == "" {
		return errors.New("wipe the registry: system.replicas has no registry_path")
	}
	if _, err := etcd.Delete(ctx, strings.TrimSuffix(path, "/")+"/", clientv3.WithPrefix()); err != nil {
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
	s.load.restartCount.Add(1)
	defer s.load.restartCount.Add(-1)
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
