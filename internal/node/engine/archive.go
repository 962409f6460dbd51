package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// This file drives the archives that schema.Rollup describes. Any node can run or repeat any step.

// maximumArchiveAttempts bounds the calls of one replica, and the deliveries of one queue for one statement.
const maximumArchiveAttempts = 5

// maximumPlanAttempts bounds the archives and seals of one statement and one source. Each concurrent statement can void one.
const maximumPlanAttempts = 100

// maximumConcurrentViews bounds the views that one archive writes or syncs at once on a node. Each mostly waits for disk syncs.
const maximumConcurrentViews = 32

// executeWithArchives runs a statement of the catalog, after the archives and the deliveries of queued inserts that it needs.
func (e *Engine) executeWithArchives(ctx context.Context, statement sql.Statement, database string) error {
	sealedSources := map[string][]string{} // The partition IDs by source UUID.
	defer func() {                         // Only a statement that takes effect removes its seals.
		uuids := slices.Collect(maps.Keys(sealedSources))
		wait.RunAll(maximumConcurrentViews, len(uuids), func(index int) error {
			e.releaseSeal(uuids[index], sealedSources[uuids[index]])
			return nil
		})
	}()
	wrapped := &ddl.AfterArchives{Statement: statement, Versions: map[string]uint64{}, CheckedSeals: map[string]uint64{}, DrainedVersions: map[string]uint64{}}
	for attemptCounts := map[string]int{}; ; {
		err := e.executeAfterDeliveries(ctx, wrapped, database)
		needed, isNeeded := errors.AsType[*ddl.ArchiveNeededError](err)
		if !isNeeded {
			return err
		}
		source := needed.Source
		if needed.SealedPartitionIDs != nil {
			sealedSources[source.UUID] = needed.SealedPartitionIDs
		}
		if attemptCounts[source.UUID]++; attemptCounts[source.UUID] > maximumPlanAttempts {
			return errcode.New(errcode.TableIsReadOnly, "the statement was not executed: %w, and other statements keep changing that table", err)
		}
		if _, hasRun := wrapped.Versions[source.UUID]; !hasRun {
			wrapped.Versions[source.UUID] = source.Version
		}
		var archiveError error
		if wrapped.CheckedSeals[source.UUID], archiveError = e.sealArchivedPartitions(ctx, needed, wrapped.Versions[source.UUID]); archiveError == nil && wrapped.CheckedSeals[source.UUID] == 0 {
			sealedIDs := needed.SealedPartitionIDs
			if attemptCounts[source.UUID] == 1 { // The first archive can be large, so inserts continue during it.
				sealedIDs = nil
			}
			archiveError = e.archiveViews(ctx, source.UUID, sealedIDs)
			if archiveError == nil && sealedIDs != nil && source.HasInsertQueue() {
				wrapped.CheckedSeals[source.UUID], archiveError = e.checkSeal(ctx, source.UUID)
			}
		}
		if archiveError != nil && !errcode.Is(archiveError, errcode.MetadataMismatch) { // That comes from a concurrent change of a view.
			if errors.Is(ctx.Err(), context.DeadlineExceeded) {
				return errcode.New(errcode.TableIsReadOnly, "the statement was not executed: %v, which needs every replica, and has not finished in time; "+
					"an archive that has begun continues, so repeat the statement later: %v", err, archiveError)
			}
			if errcode.Get(archiveError).HTTPStatus() == http.StatusBadRequest {
				return fmt.Errorf("the statement was not executed: %s: %w", needed.Error(), archiveError)
			}
			return errcode.New(errcode.TableIsReadOnly, "the statement was not executed: %v, which needs every replica: %v", err, archiveError)
		}
	}
}

// sealArchivedPartitions returns the version of a seal that is later than startVersion if its partitions have only archived inserts, and otherwise 0. Unlike
// an archive, that needs only a quorum of each shard.
func (e *Engine) sealArchivedPartitions(ctx context.Context, needed *ddl.ArchiveNeededError, startVersion uint64) (uint64, error) {
	source, partitionIDs := needed.Source, needed.SealedPartitionIDs
	if partitionIDs == nil {
		return 0, nil
	}
	// Without this first check, a statement that needs an archive would refuse inserts while it waits for a replica.
	if hasInserts, err := e.hasUnarchivedInserts(ctx, source, partitionIDs); err != nil || hasInserts {
		return 0, err
	}
	// Concurrent statements share an equal seal. If each replaced it, none would find the one that it has checked.
	if current, err := e.findDefinition(source.UUID); err != nil || current.Seal == nil || current.Seal.Version <= startVersion || !slices.Equal(current.Seal.PartitionIDs, partitionIDs) {
		if err := e.executeArchiveStep(ctx, ddl.ArchiveStep{SourceUUID: source.UUID, Action: ddl.AddSeal, SealedPartitionIDs: partitionIDs}); err != nil {
			return 0, err
		}
	}
	version, err := e.checkSeal(ctx, source.UUID)
	if version == 0 {
		e.releaseSeal(source.UUID, needed.SealedPartitionIDs)
	}
	return version, err
}

// checkSeal returns the version of the seal of a source if its partitions have only archived inserts, and otherwise 0.
func (e *Engine) checkSeal(ctx context.Context, sourceUUID string) (uint64, error) {
	source, err := e.findDefinition(sourceUUID)
	if err != nil || source.Seal == nil {
		return 0, err
	}
	hasInserts, err := e.hasUnarchivedInserts(ctx, source, source.Seal.PartitionIDs)
	// Every shard has now logged the seal, and queues no further insert into those partitions. A delivery ignores it.
	if err == nil && !hasInserts && source.HasInsertQueue() {
		if err = e.config.Host.DrainQueues(ctx, source, replica.DrainOptions{}); err == nil {
			hasInserts, err = e.hasUnarchivedInserts(ctx, source, source.Seal.PartitionIDs)
		}
	}
	if err != nil || hasInserts {
		return 0, err
	}
	return source.Seal.Version, nil
}

// releaseSeal admits inserts again after a statement has failed. If that fails too, RunCleanups does it later.
// It takes no context of the statement, because the catalog runs nothing for a client that has disconnected.
func (e *Engine) releaseSeal(tableUUID string, partitionIDs []string) {
	ctx, cancel := context.WithTimeout(context.Background(), archiveCheckInterval)
	defer cancel()
	if source, err := e.findDefinition(tableUUID); err == nil && source.Seal != nil && slices.Equal(source.Seal.PartitionIDs, partitionIDs) {
		_ = e.removeSeal(ctx, source)
	}
}

func (e *Engine) findDefinition(uuid string) (*schema.Table, error) {
	if table := e.config.Catalog.GetState().FindTableByUUID(uuid); table != nil {
		return table.Definition, nil
	}
	return nil, errcode.New(errcode.UnknownTable, "the table with UUID %s does not exist", uuid)
}

// archiveViews makes the views of a source store their rows for all earlier inserts. With sealedIDs, it leaves those partitions sealed.
func (e *Engine) archiveViews(ctx context.Context, sourceUUID string, sealedIDs []string) error {
	if err := e.finishArchive(ctx, sourceUUID); err != nil {
		return err
	}
	source, err := e.findDefinition(sourceUUID)
	if err != nil || !source.IsRollupSource() {
		return err
	}
	// A seal would refuse inserts for as long as a replica is down.
	if err := e.maintainReplicas(ctx, e.listNodes(source, true), maintenanceRequest{Action: string(sql.SyncReplica), TableUUID: sourceUUID}); err != nil {
		return err
	}
	if err := e.config.Host.DrainQueues(ctx, source, replica.DrainOptions{}); err != nil {
		return err
	}
	if err := e.executeArchiveStep(ctx, ddl.ArchiveStep{SourceUUID: sourceUUID, Action: ddl.BeginArchive, SealedPartitionIDs: sealedIDs}); err != nil {
		return err
	}
	return e.finishArchive(ctx, sourceUUID)
}

// finishArchive completes the pending archive of a source, if there is one.
func (e *Engine) finishArchive(ctx context.Context, sourceUUID string) error {
	source, err := e.findDefinition(sourceUUID)
	if err != nil || source.GetPendingVersion() == 0 {
		return err
	}
	version := source.GetPendingVersion()
	request := maintenanceRequest{Action: prepareArchiveAction, TableUUID: sourceUUID, TableVersion: version}
	if err := e.maintainReplicas(ctx, e.listNodes(source, true), request); err != nil {
		return err
	}
	// No shard queues under an earlier version now. Once this one counts as archived, an expiry would remove such rows uncounted.
	if err := e.config.Host.DrainQueues(ctx, source, replica.DrainOptions{}); err != nil {
		return err
	}
	request.Action = writeArchiveAction
	var writers []topology.Node
	for _, group := range listGroups(source) {
		writers = append(writers, e.config.Topology.GetReplicas(group.shard)[int(version/2%topology.ReplicaCount)])
	}
	if err := e.maintainReplicas(ctx, writers, request); err != nil {
		return err
	}
	// The rows must not have fewer copies in the target than they had in the source.
	targetUUIDs := ddl.ListRollupTables(source)[1:]
	if err := cmp.Or(wait.RunAll(maximumConcurrentViews, len(targetUUIDs), func(index int) error {
		return e.maintainReplicas(ctx, e.listNodes(source, true), maintenanceRequest{Action: string(sql.SyncReplica), TableUUID: targetUUIDs[index]})
	})...); err != nil {
		return err
	}
	return e.executeArchiveStep(ctx, ddl.ArchiveStep{SourceUUID: sourceUUID, Action: ddl.FinishArchive, Version: version})
}

// executeArchiveStep hides the advice of an unknown outcome from the client, whose own statement has not run. Every step can be repeated.
func (e *Engine) executeArchiveStep(ctx context.Context, step ddl.ArchiveStep) error {
	err := e.config.Catalog.Execute(ctx, &step, "")
	if !errcode.Is(err, errcode.Unfinished) {
		return err
	}
	e.config.Logger.Warn("a step of an archive is unfinished", "table_uuid", step.SourceUUID, "action", step.Action, "error", err)
	return errcode.New(errcode.TableIsReadOnly, "the catalog or a shard has not confirmed the preparatory step %q; see the log of %s", step.Action, e.node.Name)
}

func (e *Engine) removeSeal(ctx context.Context, source *schema.Table) error {
	return e.executeArchiveStep(ctx, ddl.ArchiveStep{SourceUUID: source.UUID, Action: ddl.RemoveSeal, Version: source.Seal.Version})
}

// maintainReplicas sends request to nodes. It repeats a retryable failure a few times, which covers an election.
func (e *Engine) maintainReplicas(ctx context.Context, nodes []topology.Node, request maintenanceRequest) error {
	return runForEach(nodes, describeNode, func(node topology.Node) (err error) {
		for range maximumArchiveAttempts {
			_, err = maintainMethod.Call(ctx, e.config.PeerClient, node.Name, &request)
			if !errcode.IsRetryable(err) || errcode.Is(err, errcode.MetadataMismatch) || !wait.Sleep(ctx, archiveRetryDelay) {
				break
			}
		}
		return err
	})
}

// archiveRollups stores the rows of the views that read or write table.
func (e *Engine) archiveRollups(ctx context.Context, table *schema.Table) error {
	isArchived := map[string]bool{}
	for _, rollup := range table.Rollups {
		if !isArchived[rollup.SourceUUID] {
			if err := e.archiveViews(ctx, rollup.SourceUUID, nil); err != nil {
				err = fmt.Errorf("the materialized views of %s must first store their rows, which needs every replica: %w", rollup.SourceName, err)
				if ctx.Err() != nil { // The archive continues, so a repeat can succeed.
					return errcode.New(errcode.TableIsReadOnly, "%v", err)
				}
				return err
			}
		}
		isArchived[rollup.SourceUUID] = true
	}
	return nil
}
