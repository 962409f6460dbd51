package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/ingest"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/statements/query/scan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// This file drives the replacements that schema.Replacements describes.

const (
	copyScanLimitBytes = 1 << 30
	// cancelTimeout bounds one attempt to cancel a replacement.
	cancelTimeout = 5 * time.Second
)

type copyRequest struct{ TableUUID, ReplacementID string }

// copyPartitionMethod copies the rows of the node's shard, and answers with their count.
var copyPartitionMethod = peer.NewMethod[copyRequest, uint64]("engine.copyPartition")

func (x *execution) replacePartition(ctx context.Context, statement *sql.AlterTable) error {
	copyContext, cancel := x.limitWait(ctx)
	defer cancel()
	deadline, _ := copyContext.Deadline()
	begin := &ddl.BeginReplacement{
		Options: statement.Options, Table: statement.Table, Source: statement.Commands[0].Source, Partition: statement.Commands[0].Partition,
		ID: uuid.NewString(), EndUnixTime: deadline.Add(x.getDDLTimeout()).Unix(),
	}
	err := x.changeCatalog(ctx, begin)
	state := x.config.Catalog.GetState()
	tables := state.ListStoredTables()
	index := slices.IndexFunc(tables, func(table *schema.Table) bool { return table.Replacements.FindPending(begin.ID) != nil })
	if index < 0 {
		return explainUnfinishedCopy(err)
	}
	end := &ddl.EndReplacement{TableUUID: tables[index].UUID, ID: begin.ID}
	pending := *tables[index].Replacements.FindPending(begin.ID)
	if source := state.FindTableByUUID(pending.SourceUUID); err == nil && source != nil { // A later DELETE interrupts the replacement.
		err = x.recordCopiedSources(ctx, source.ListRestoredSources(), end.TableUUID)
	}
	if err == nil {
		err = x.copyShards(copyContext, tables[index], pending)
	}
	if err != nil {
		err = explainUnfinishedCopy(err)
	} else if err = x.changeCatalog(ctx, end); err == nil || errcode.Is(err, errcode.Unfinished) {
		x.logRemovals(statement, err)
		return err
	}
	_ = x.cancelReplacement(context.WithoutCancel(ctx), end.TableUUID, end.ID) // RunCleanups repeats it.
	return err
}

// explainUnfinishedCopy takes the result of the steps before the last catalog entry, whose unknown outcomes no reader sees.
func explainUnfinishedCopy(err error) error {
	switch {
	case errcode.Is(err, errcode.Unfinished): // Its text forbids a repeat, which is safe here.
		return errcode.New(errcode.TableIsReadOnly, "the statement was not executed, because the catalog or a shard has not confirmed the start of the copy; see `lodestone status`")
	case errors.Is(err, context.DeadlineExceeded) && !errcode.IsRetryable(err):
		return errcode.New(errcode.TableIsReadOnly, "the statement was not executed, because the copy of the partition has not finished within receive_timeout: %v", err)
	case err == nil || errcode.IsRetryable(err):
		return errcode.New(errcode.TableIsReadOnly, "the statement was not executed, because the copy of the partition was interrupted: %v", err)
	}
	return err
}

func (x *execution) copyShards(ctx context.Context, table *schema.Table, pending schema.PendingReplacement) error {
	source, err := x.findDefinition(pending.SourceUUID)
	if err == nil {
		err = x.checkShardCount(source)
	}
	if err == nil {
		err = x.config.Host.DrainQueues(ctx, source, replica.DrainOptions{})
	}
	if err != nil {
		return err
	}
	var rowCount atomic.Uint64
	err = runForEach(listGroups(source), tableShard.String, func(group tableShard) (err error) {
		for index, node := range x.config.Topology.GetReplicas(group.shard) {
			var copiedCount *uint64
			if copiedCount, err = copyPartitionMethod.Call(ctx, x.config.PeerClient, node.Name, &copyRequest{table.UUID, pending.ID}); err == nil {
				rowCount.Add(*copiedCount)
			}
			if index > 0 && errcode.Is(err, errcode.IncorrectData) { // The source has changed since an earlier replica saved its copy.
				return errcode.New(errcode.TableIsReadOnly, "%v", err)
			}
			if errcode.Is(err, errcode.CorruptedData) { // That replica fetches the part again.
				err = errcode.New(errcode.NoReplicaHasPart, "%v", err)
			}
			if !errcode.IsRetryable(err) {
				break
			}
		}
		return err
	})
	if err == nil && rowCount.Load() == 0 && !x.settings.AllowEmptyReplacement {
		return errcode.New(errcode.BadArguments, "nothing was replaced, because table %s has no rows in partition ID '%s'; "+
			"to empty the partition, use DROP PARTITION, or set allow_replace_partition_from_empty_source = 1", ddl.GetName(source), pending.PartitionID)
	}
	return err
}

// findReplacement returns a pending replacement of a confirmed catalog, and its table.
func (e *Engine) findReplacement(ctx context.Context, request *copyRequest, cause error) (*schema.Table, *schema.PendingReplacement, error) {
	state, err := e.config.Catalog.ConfirmAfterError(ctx, cause)
	if err != nil {
		return nil, nil, err
	}
	if table := state.FindTableByUUID(request.TableUUID); table != nil {
		if pending := table.Definition.Replacements.FindPending(request.ReplacementID); pending != nil {
			return table.Definition, pending, nil
		}
	}
	return nil, nil, errcode.New(errcode.TableIsReadOnly, "the replacement has ended")
}

func (e *Engine) handleCopyPartition(ctx context.Context, request *copyRequest) (*uint64, error) {
	table, pending, err := e.findReplacement(ctx, request, errors.New("a replacement is pending"))
	if err != nil {
		return nil, err
	}
	copyID := manifest.MakeCopyPartition(pending.Version, pending.PartitionID)
	insert, err := e.config.Ingest.Begin(ctx, table, ingest.Options{
		Token: fmt.Sprintf("replace/%s/%d", pending.ID, e.node.Shard), ShardID: e.node.Shard, CopyPartitionID: copyID, IsUnordered: true, AllowsMaterialized: true, SkipsRanges: true,
		ResolveAgain: func(ctx context.Context, cause error) (*schema.Table, error) {
			table, _, err := e.findReplacement(ctx, request, cause)
			return table, err
		},
	})
	if err != nil {
		return nil, err
	}
	defer insert.Abort()
	if err := e.scanPartition(ctx, pending, insert.Fields(), func(block *column.Block) error { return insert.AppendCopy(insert.Fields(), block) }); err != nil {
		return nil, err
	}
	result, err := insert.Commit(ctx)
	return &result.RowCount, err
}

// scanPartition visits the rows of the source in this node's shard as they are stored, because a query would combine those of one key.
func (e *Engine) scanPartition(ctx context.Context, pending *schema.PendingReplacement, fields []column.Field, visit func(*column.Block) error) error {
	whole, err := e.config.Host.OpenSnapshot(ctx, pending.SourceUUID, part.ReadOptions{WaitForLeader: true, MinimumVersion: pending.SourceVersion, RequiresSalvagedRows: true})
	if err != nil {
		return err
	}
	defer whole.Release()
	request := scan.Request{Snapshot: &part.Snapshot{Table: whole.Table, Deletes: whole.Deletes, ReportCorrupt: whole.ReportCorrupt, ReportFailedDefault: whole.ReportFailedDefault}, Counters: &scan.Counters{}}
	for index, partition := range whole.Partitions {
		if manifest.SelectsPartition(pending.PartitionID, partition.ID) {
			request.Snapshot.Partitions = append(request.Snapshot.Partitions, partition)
		} else {
			whole.ReleasePartition(index)
		}
	}
	for _, field := range fields {
		stored := whole.Table.FindColumn(field.Name)
		if stored == nil || !stored.Type.Equal(field.Type) {
			return errcode.New(errcode.TableIsReadOnly, "column %q has changed in one of the tables", field.Name)
		}
		request.Columns, request.Output = append(request.Columns, plan.SourceColumn{Field: field, TableName: field.Name, ID: stored.ID}), append(request.Output, field.Name)
	}
	stream, err := scan.NewStream(operator.NewEnvironment(ctx, 1, operator.NewMemory(nil, "the copy of a partition", copyScanLimitBytes), expr.Options{}), request)
	if err != nil {
		return err
	}
	return stream.RunSerial(ctx, visit)
}

// cancelReplacement drops the copy. If that fails, cancelExpiredReplacements does it later.
func (e *Engine) cancelReplacement(ctx context.Context, tableUUID, id string) error {
	ctx, cancel := context.WithTimeout(ctx, cancelTimeout)
	defer cancel()
	err := e.executeWithArchives(ctx, &ddl.EndReplacement{TableUUID: tableUUID, ID: id, IsCanceled: true}, "")
	if err != nil {
		e.config.Logger.Warn("the copy of a failed REPLACE PARTITION is not dropped yet", "table_uuid", tableUUID, "error", err)
	}
	return err
}

func (e *Engine) dropCanceledCopies(ctx context.Context, table *ddl.Table) error {
	ctx, cancel := context.WithTimeout(ctx, cancelTimeout)
	defer cancel()
	logger := e.config.Logger.With("table", ddl.GetName(table.Definition).String(), "copies", table.CanceledCopies)
	err := e.executeWithArchives(ctx, &ddl.DropCanceledCopies{TableUUID: table.Definition.UUID}, "")
	if err != nil {
		logger.Error("the table can show rows of a failed REPLACE PARTITION, which are not dropped yet", "error", err)
	} else {
		logger.Warn("dropped the rows that a failed REPLACE PARTITION had left")
	}
	return err
}
