package engine

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/deletes"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// This file refuses a statement whose expression fails for a stored row, before the catalog has it.

// maximumRowChecks bounds the memory of the compiled conditions of a node's concurrent checks.
const maximumRowChecks = 4

type rowCheckRequest struct {
	// Definition is the JSON of the table as the statement leaves it. TableVersion is the version from which that derives.
	Definition   []byte
	TableVersion uint64
	Check        deletes.Check
}

// rowCheckResponse has the error of the first failing row, if there is one. It is no error of the call, so one replica's answer suffices.
type rowCheckResponse struct {
	Code    errcode.Code
	Message string
}

var checkRowsMethod = peer.NewMethod[rowCheckRequest, rowCheckResponse]("engine.checkRows")

func (e *Engine) handleCheckRows(ctx context.Context, request *rowCheckRequest) (*rowCheckResponse, error) {
	table := &schema.Table{}
	if err := json.Unmarshal(request.Definition, table); err != nil {
		return nil, err
	}
	if err := e.rowCheckSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer e.rowCheckSlots.Release(1)
	options := part.ReadOptions{WaitForLeader: true, MinimumVersion: request.TableVersion, IncludeDetached: true}
	snapshot, err := e.config.Host.OpenSnapshot(ctx, table.UUID, options)
	if err != nil {
		return nil, err
	}
	defer snapshot.Release()
	failure, err := request.Check.FindFailure(ctx, snapshot, table)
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
	ctx, cancel := x.limitWait(ctx)
	defer cancel()
	callContext := ctx
	if x.settings.MaxExecutionTime > 0 {
		callContext, cancel = context.WithTimeout(ctx, x.settings.MaxExecutionTime)
		defer cancel()
	}
	request := &rowCheckRequest{Definition: definition, TableVersion: table.Version, Check: check}
	return runForEach(listGroups(table), tableShard.String, func(group tableShard) error {
		response, err := callReplicas(callContext, x.Engine, group.shard, checkRowsMethod, request)
		switch {
		case err == nil && response.Message == "":
			return nil
		case err == nil:
			return errcode.NewPermanent(response.Code, "%s", response.Message)
		case errors.Is(callContext.Err(), context.DeadlineExceeded):
			return errcode.NewPermanent(errcode.TimeoutExceeded, "the check of the stored rows has exceeded max_execution_time or receive_timeout")
		case errors.Is(err, peer.ErrUnknownMethod):
			return errcode.New(errcode.NotImplemented, "the check of an expression that can fail needs a replica that runs this release; continue the upgrade")
		}
		return err
	})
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
	table, err := x.resolveCurrentTable(ctx, statement.Table)
	if err != nil || table.IsInput() {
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
