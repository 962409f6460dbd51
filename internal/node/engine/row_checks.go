package engine

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/deletes"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// This file refuses a statement whose expression fails for a stored row, before the catalog has it.

// maximumRowChecks bounds the memory of the compiled conditions of a node's concurrent checks.
const maximumRowChecks = 4

// rowCheckReportInterval is the least time between two reports of progress.
const rowCheckReportInterval = 100 * time.Millisecond

type rowCheckRequest struct {
	// Definition is the JSON of the table as the statement leaves it. TableVersion is the version from which that derives.
	Definition   []byte
	TableVersion uint64
	Check        deletes.Check
}

// rowCheckResponse reports progress, unless IsDone. It then has the error of a failing row, if there is one. That is no error of the
// call, so one replica's answer suffices.
type rowCheckResponse struct {
	IsDone  bool
	Code    errcode.Code
	Message string
}

var checkRowsMethod = peer.NewStreamMethod[rowCheckRequest]("engine.checkRows").WithClass(peer.QueryClass)

// rowCheckProgress is that of one check. While it waits for a slot, the progress of the node's other checks counts.
type rowCheckProgress struct {
	hasSlot   atomic.Bool
	stepCount atomic.Uint64
}

// handleCheckRows sends nothing while the check makes no progress.
func (e *Engine) handleCheckRows(ctx context.Context, request *rowCheckRequest, stream *peer.Stream) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var progress rowCheckProgress
	var response *rowCheckResponse
	done := make(chan error, 1)
	go func() {
		done <- errcode.CatchPanic("the check of the stored rows", func() (err error) {
			response, err = e.runRowCheck(ctx, request, &progress)
			return err
		})
	}()
	for reportedCount := e.rowCheckStepCount.Load(); ; {
		select {
		case err := <-done:
			if err != nil {
				return err
			}
			response.IsDone = true
			return stream.Send(response)
		case <-time.After(rowCheckReportInterval):
		}
		stepCount := e.rowCheckStepCount.Load()
		if progress.hasSlot.Load() {
			stepCount = progress.stepCount.Load()
		}
		if stepCount == reportedCount {
			continue
		}
		reportedCount = stepCount
		if err := cmp.Or(stream.Send(&rowCheckResponse{}), stream.Flush()); err != nil {
			cancel()
			return errors.Join(err, <-done)
		}
	}
}

func (e *Engine) runRowCheck(ctx context.Context, request *rowCheckRequest, progress *rowCheckProgress) (*rowCheckResponse, error) {
	table := &schema.Table{}
	if err := json.Unmarshal(request.Definition, table); err != nil {
		return nil, err
	}
	if err := e.rowCheckSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer e.rowCheckSlots.Release(1)
	progress.hasSlot.Store(true)
	options := part.ReadOptions{WaitForLeader: true, MinimumVersion: request.TableVersion, IncludeDetached: true}
	snapshot, err := e.config.Host.OpenSnapshot(ctx, table.UUID, options)
	if err != nil {
		return nil, err
	}
	defer snapshot.Release()
	failure, err := request.Check.FindFailure(ctx, snapshot, table, func() {
		progress.stepCount.Add(1)
		e.rowCheckStepCount.Add(1)
	})
	switch {
	case errcode.Is(err, errcode.TypeMismatch) && snapshot.Table.FenceVersion > request.TableVersion:
		return nil, errcode.New(errcode.MetadataMismatch, "the columns of table %s changed during the check; retry the statement", ddl.GetName(table))
	case err != nil || failure == nil:
		return &rowCheckResponse{}, err
	}
	return &rowCheckResponse{Code: errcode.Get(failure), Message: failure.Error()}, nil
}

// checkRows fails if an expression of check does for a stored row. altered is what the statement makes of table.
func (x *execution) checkRows(ctx context.Context, table, altered *schema.Table, check deletes.Check) error {
	definition, err := json.Marshal(altered)
	if err == nil {
		err = x.storeVisibleRows(ctx, table, check.Condition != nil)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if x.settings.MaxExecutionTime > 0 { // A deadline would also reach the replicas, whose error could arrive first and name no setting.
		defer time.AfterFunc(x.settings.MaxExecutionTime, func() {
			cancel(errcode.NewPermanent(errcode.TimeoutExceeded, "the check of the stored rows has exceeded max_execution_time"))
		}).Stop()
	}
	request := &rowCheckRequest{Definition: definition, TableVersion: table.Version, Check: check}
	return runForEach(listGroups(table), tableShard.String, func(group tableShard) error {
		response, err := callReplicas(ctx, x.Engine, group.shard, func(ctx context.Context, nodeName string) (*rowCheckResponse, error) {
			return x.checkReplicaRows(ctx, nodeName, request)
		})
		switch {
		case err == nil && response.Message == "":
			return nil
		case err == nil:
			return errcode.NewPermanent(response.Code, "%s", response.Message)
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, peer.ErrUnknownMethod):
			return errcode.New(errcode.NotImplemented, "the check of an expression that can fail needs a replica that runs this release; continue the upgrade")
		}
		return err
	})
}

// checkReplicaRows waits for as long as the node makes progress, because the duration of a check grows with the table.
func (x *execution) checkReplicaRows(ctx context.Context, nodeName string, request *rowCheckRequest) (*rowCheckResponse, error) {
	timeout := cmp.Or(x.settings.ReceiveTimeout, settings.Default().ReceiveTimeout)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() {
		cancel(errcode.NewPermanent(errcode.TimeoutExceeded, "the check of the stored rows on node %s has made no progress within receive_timeout (%v)", nodeName, timeout))
	})
	defer timer.Stop()
	stream, err := checkRowsMethod.Open(ctx, x.config.PeerClient, nodeName, request)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	defer stream.Close()
	for {
		var response rowCheckResponse
		if err := stream.Receive(&response); err != nil {
			return nil, cmp.Or(context.Cause(ctx), err)
		}
		if response.IsDone {
			return &response, nil
		}
		timer.Reset(timeout)
	}
}

// storeVisibleRows puts the rows of the insert queue into the files of table, and with archivesViews those that a query derives for a view.
// An archive needs every replica, which only a DELETE needs anyway. Such a view allows no default that can fail in its target.
func (x *execution) storeVisibleRows(ctx context.Context, table *schema.Table, archivesViews bool) error {
	if err := x.checkShardCount(table); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, x.getDDLTimeout())
	defer cancel()
	if err := x.waitForQueue(ctx, table, replica.DrainOptions{}); err != nil {
		return errcode.New(errcode.TableIsReadOnly, "the insert queues of %s must first be delivered: %v", ddl.GetName(table), err)
	}
	if !archivesViews || !table.IsRollupTarget() {
		return nil
	}
	return x.archiveRollups(ctx, table)
}

// checkAlteredExpressions checks the defaults that statement adds, and its TTL. It leaves an invalid statement to the catalog,
// which names the cause.
func (x *execution) checkAlteredExpressions(ctx context.Context, statement *sql.AlterTable) error {
	hasNewTTL := slices.ContainsFunc(statement.Commands, func(command sql.AlterCommand) bool { return command.Kind == sql.ModifyTTL })
	if !hasNewTTL && !slices.ContainsFunc(statement.Commands, func(command sql.AlterCommand) bool {
		return command.Kind == sql.AddColumn && command.Column.Default != nil && hasIdentifier(command.Column.Default)
	}) {
		return nil
	}
	table, err := x.resolveCurrentColumns(ctx, statement.Table)
	if err != nil || table.IsInput() || table.NamedQuery != nil { // These store no rows.
		return err
	}
	altered := ddl.PreviewAlter(table, statement.Commands, x.config.Host.GetFormatVersion)
	if altered == nil {
		return nil
	}
	check, isNeeded := deletes.PlanAlterCheck(table, altered, hasNewTTL)
	if !isNeeded {
		return nil
	}
	switch err := x.checkRows(ctx, table, altered, check); {
	case err == nil:
		return nil
	case check.HasNewTTL:
		return fmt.Errorf("the table is unchanged, because the TTL or an added default was not computed for every existing row: %w", err)
	default:
		return fmt.Errorf("no column was added, because its default was not computed for every existing row: %w", err)
	}
}

func hasIdentifier(expression sql.Expression) (isFound bool) {
	sql.Walk(expression, func(node sql.Expression) bool {
		_, isIdentifier := node.(*sql.Identifier)
		isFound = isFound || isIdentifier
		return !isFound
	})
	return isFound
}
