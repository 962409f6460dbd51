package engine

import (
	"context"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/query"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/statements/query/projection"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// waitForMutations applies mutations_sync to MATERIALIZE PROJECTION and MODIFY TTL. Without it, the replicas work in the background.
func (x *execution) waitForMutations(ctx context.Context, statement sql.Statement) error {
	alter, isAlter := statement.(*sql.AlterTable)
	if !isAlter {
		return nil
	}
	if err := x.removeDisabledQueue(ctx, alter); err != nil {
		return err
	}
	if err := x.materializeIndexes(ctx, alter); err != nil || x.settings.MutationsSync == 0 {
		return err
	}
	ctx, cancel := x.limitWait(ctx)
	defer cancel()
	for _, command := range alter.Commands {
		if command.Kind == sql.ModifyTTL {
			if err := x.materializeTTL(ctx, alter.Table, command); err != nil {
				return fmt.Errorf("the TTL is changed, but has not removed its rows yet: %w", err)
			}
		}
		if command.Kind != sql.MaterializeProjection {
			continue
		}
		table, _, err := x.resolvePartition(ctx, alter.Table, command.Partition)
		if err == nil && table.FindProjection(command.Projection.Name) >= 0 {
			request := maintenanceRequest{Action: string(command.Kind), TableVersion: table.Version, ProjectionName: command.Projection.Name}
			err = x.maintain(ctx, table, x.settings.MutationsSync > 1, request)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *Engine) materializeProjection(ctx context.Context, request *maintenanceRequest) error {
	found, err := catalog.Lookup(ctx, e.config.Catalog, func(state *ddl.State) (*plan.Projection, error) {
		if table := state.FindTableByUUID(request.TableUUID); table != nil && table.Definition.Version >= request.TableVersion {
			projections := plan.ListProjections(table.Definition)
			if index := slices.IndexFunc(projections, func(p *plan.Projection) bool { return p.Name == request.ProjectionName }); index >= 0 {
				return projections[index], nil
			}
		}
		return nil, errcode.New(errcode.UnknownTable, "the table or its projection %q does not exist", request.ProjectionName)
	})
	if err != nil {
		return err
	}
	return e.config.Projections.Materialize(ctx, found)
}

// projectionRow is a row of system.projections.
type projectionRow struct {
	schema.Projection
	projection.Status
}

func (e *Engine) listProjections(ctx context.Context, request query.VirtualRead) (rows []*tableItem[projectionRow], err error) {
	for _, table := range e.listLocalTables(request) {
		if len(table.Projections) == 0 {
			continue
		}
		snapshot, err := e.config.Host.OpenSnapshot(ctx, table.UUID, part.ReadOptions{AllowStale: true})
		for _, compiled := range plan.ListProjections(table) {
			index := table.FindProjection(compiled.Name)
			if index < 0 {
				continue
			}
			row := projectionRow{Projection: table.Projections[index]}
			if err != nil {
				row.Failure = err.Error()
			} else {
				row.Status = e.config.Projections.GetStatus(compiled.ID, snapshot)
			}
			rows = append(rows, &tableItem[projectionRow]{table, row})
		}
		if err == nil {
			snapshot.Release()
		}
	}
	return rows, nil
}

func (e *Engine) defineProjections() *query.VirtualTable {
	type row = *tableItem[projectionRow]
	return newVirtualTable(e.listProjections, prependTableColumns([]rowColumn[row]{
		stringColumn("name", func(r row) string { return r.item.Name }),
		stringColumn("type", func(row) string { return "Aggregate" }),
		stringColumn("query", func(r row) string { return r.item.Query }),
		uint64Column("files", func(r row) uint64 { return r.item.FileCount }),
		uint64Column("rows", func(r row) uint64 { return r.item.GroupCount }),
		uint64Column("bytes_on_disk", func(r row) uint64 { return r.item.SizeBytes }),
		uint64Column("uncovered_rows", func(r row) uint64 { return r.item.UncoveredRowCount }),
		stringColumn("last_exception", func(r row) string { return r.item.Failure }),
	})...)
}
