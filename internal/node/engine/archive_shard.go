package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/ingest"
	"lodestone.example/lodestone.git/internal/statements/query"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// The steps of an archive on a replica. Their TableVersion is the pending version of the source.
const (
	prepareArchiveAction = "PREPARE ARCHIVE"
	writeArchiveAction   = "WRITE ARCHIVE"
)

// findNewInsertsMethod reports whether a shard that has logged TableVersion has an insert from FirstVersion on in PartitionIDs.
var findNewInsertsMethod = peer.NewMethod[maintenanceRequest, bool]("engine.findNewInserts")

func (e *Engine) handleFindNewInserts(ctx context.Context, request *maintenanceRequest) (*bool, error) {
	isFound, err := e.findInsert(ctx, *request, func(part.Insert) bool { return true })
	return &isFound, err
}

// findInsert reports whether one of the inserts that request selects in this node's shard matches.
func (e *Engine) findInsert(ctx context.Context, request maintenanceRequest, matches func(part.Insert) bool) (bool, error) {
	snapshot, err := e.config.Host.OpenSnapshot(ctx, request.TableUUID, part.ReadOptions{WaitForLeader: true, MinimumVersion: request.TableVersion})
	if err != nil {
		return false, err
	}
	defer snapshot.Release()
	selected := schema.Seal{PartitionIDs: request.PartitionIDs}
	for _, partition := range snapshot.Partitions {
		if !selected.Contains(manifest.TrimCopyPrefix(partition.ID)) || partition.GetLatestVersion() < request.FirstVersion {
			continue
		}
		for _, file := range slices.Backward(partition.Files) {
			flags, err := file.MapInserts(func(insert part.Insert) bool { return insert.TableVersion >= request.FirstVersion && matches(insert) })
			if err != nil || slices.Contains(flags, true) {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// waitForArchiveState returns the catalog once this node's copy has the version of request.
func (e *Engine) waitForArchiveState(ctx context.Context, request *maintenanceRequest) (*ddl.State, *schema.Table, error) {
	state, err := e.config.Catalog.ConfirmAfterError(ctx, errors.New("the archive is pending"))
	if err != nil {
		return nil, nil, err
	}
	table := state.FindTableByUUID(request.TableUUID)
	if table == nil || table.Definition.Version < request.TableVersion {
		return nil, nil, errcode.New(errcode.UnknownTable, "the catalog lacks version %d of the source", request.TableVersion)
	}
	return state, table.Definition, nil
}

// prepareArchive returns once this replica holds every insert of the pending archive.
func (e *Engine) prepareArchive(ctx context.Context, request *maintenanceRequest) error {
	if _, _, err := e.waitForArchiveState(ctx, request); err != nil {
		return err
	}
	// The snapshot shows that the shard has logged the version, so the sync covers all earlier inserts.
	if _, err := e.findInsert(ctx, maintenanceRequest{TableUUID: request.TableUUID, TableVersion: request.TableVersion}, nil); err != nil {
		return err
	}
	return e.config.Host.Sync(ctx, request.TableUUID)
}

// joinArchiveWrite shares one writeArchive among its callers. If the caller that runs it gives up, another one continues at once.
func (e *Engine) joinArchiveWrite(ctx context.Context, request *maintenanceRequest) error {
	for {
		select {
		case result := <-e.archiveWrites.DoChan(fmt.Sprint(request.TableUUID, "/", request.TableVersion), func() (any, error) {
			err := e.writeArchive(ctx, request)
			return err != nil && ctx.Err() != nil, err
		}):
			if isInterrupted := result.Val.(bool); !isInterrupted || ctx.Err() != nil {
				return result.Err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// queryBytesPerViewWrite is the query memory of a node that gives it one slot of viewWriteSlots. The insert of an archive waits for
// no admission, and the writer of a large one has about 14 MiB of buffers that no budget counts.
const queryBytesPerViewWrite = 64 << 20

func countViewWriteSlots(queryBytes int64) int64 {
	return min(max(queryBytes/queryBytesPerViewWrite, 1), maximumConcurrentViews)
}

// writeArchive stores the rows of the pending archive for this node's shard.
func (e *Engine) writeArchive(ctx context.Context, request *maintenanceRequest) error {
	state, source, err := e.waitForArchiveState(ctx, request)
	if err != nil {
		return err
	}
	rollups := slices.DeleteFunc(slices.Clone(source.Rollups), func(r schema.Rollup) bool { return r.PendingVersion != request.TableVersion })
	write := func(index int) error {
		if err := e.viewWriteSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer e.viewWriteSlots.Release(1)
		return errcode.CatchPanic("an archive", func() error {
			return e.writeViewArchive(ctx, state.FindTableByUUID(rollups[index].TargetUUID).Definition, rollups[index])
		})
	}
	errs := wait.RunAll(maximumConcurrentViews, len(rollups), write)
	for index, err := range errs {
		if len(rollups) > 1 && (errcode.Is(err, errcode.MemoryLimitExceeded) || errcode.Is(err, errcode.TooManySimultaneousQueries)) { // It can fit without the other views.
			errs[index] = write(index)
		}
	}
	return cmp.Or(errs...)
}

func (e *Engine) writeViewArchive(ctx context.Context, target *schema.Table, rollup schema.Rollup) error {
	err := e.writeArchiveSlice(ctx, target, plan.ArchiveRead{Rollup: rollup}, 0)
	if errors.Is(err, ingest.ErrTooManyPartitions) {
		err = nil
		for index := 0; index < schema.MaximumArchiveSlices-1 && err == nil; index++ {
			err = e.writeArchiveSlice(ctx, target, plan.ArchiveRead{Rollup: rollup, SliceIndex: index, SliceCount: schema.MaximumArchiveSlices - 1}, index+1)
		}
	}
	if err == nil {
		return nil
	}
	// The query of the archive names the columns that target had when this attempt began.
	if current, _ := e.findDefinition(target.UUID); current != nil && current.FenceVersion > target.Version && !errcode.IsRetryable(err) {
		err = errcode.New(errcode.TableIsReadOnly, "its columns have changed meanwhile: %v", err)
	}
	return fmt.Errorf("store the rows of a view in %s: %w", ddl.GetName(target), err)
}

func (e *Engine) writeArchiveSlice(ctx context.Context, target *schema.Table, read plan.ArchiveRead, tokenNumber int) error {
	token := read.Rollup.GetArchiveToken(e.node.Shard, tokenNumber)
	blockID := identity.MakeTokenID(token)
	isSavedSince := func(firstVersion uint64) bool {
		inserts := maintenanceRequest{TableUUID: target.UUID, FirstVersion: firstVersion, PartitionIDs: []string{""}}
		isSaved, _ := e.findInsert(ctx, inserts, func(insert part.Insert) bool { return insert.BlockID == blockID })
		return isSaved
	}
	if isSavedSince(target.Version) { // An interrupted attempt keeps the views that it has stored.
		return nil
	}
	err := e.insertArchive(ctx, target, read, token)
	// An earlier attempt can have saved the same rows with other bytes, such as sums of floats in another order.
	if err != nil && !errors.Is(err, ingest.ErrTooManyPartitions) && isSavedSince(0) {
		return nil
	}
	return err
}

func (e *Engine) insertArchive(ctx context.Context, target *schema.Table, read plan.ArchiveRead, token string) error {
	insert, err := e.config.Ingest.Begin(ctx, target, ingest.Options{
		Token: token, ShardID: e.node.Shard, IsUnordered: true, Deduplicate: true, SkipsRanges: true, UsesMergeReserve: true,
		// After the archive has finished, a drop can make the target forget the token. So this attempt ends with its version.
		ResolveAgain: func(context.Context, error) (*schema.Table, error) { return target, nil },
	})
	if err != nil {
		return err
	}
	defer insert.Abort()
	request := query.Request{Settings: settings.Default(), Archive: &read, IsForWrite: true, QueryID: token, Select: &sql.Select{From: &sql.TableSource{Table: ddl.GetName(target)}}}
	for _, field := range insert.Fields() {
		request.Select.Columns = append(request.Select.Columns, sql.NewIdentifier(field.Name))
	}
	request.Settings.ReadScope, request.Settings.SelectSequentialConsistency = settings.ReadScopeReplica, true
	if _, err := e.executor.Run(ctx, request, &insertWriter{insert: insert}); err != nil {
		return err
	}
	_, err = insert.Commit(ctx)
	return err
}
