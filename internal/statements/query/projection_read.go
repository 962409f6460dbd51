package query

import (
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/statements/query/projection"
	"lodestone.example/lodestone.git/internal/statements/query/scan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// openProjection returns nil unless the plan names a projection that this node caches.
func (r *fragmentRun) openProjection(snapshot *part.Snapshot) *projection.Read {
	if planned, store := r.fragment.Source.Projection, r.executor.config.Projections; planned != nil && store != nil && !r.fragment.Session.Settings.ReadRejectedInserts {
		return store.OpenRead(planned.ID, snapshot)
	}
	return nil
}

func hasAggregate(step plan.Step) bool { return step.Aggregate != nil }

// aggregateWithProjection returns the result of steps, which end with an aggregation, on uncovered and on the covered rows of read.
func (r *fragmentRun) aggregateWithProjection(uncovered operator.Stream, steps []plan.Step, read *projection.Read) (operator.Stream, error) {
	rowSteps, aggregate := splitAggregate(steps)
	rows, err := r.applySteps(r.environment, uncovered, rowSteps)
	if err != nil {
		return operator.Stream{}, err
	}
	aggregation, err := r.environment.NewAggregation(aggregate, rows.Fields)
	if err != nil {
		return operator.Stream{}, err
	}
	return aggregation.NewResultStream(func(ctx context.Context) error {
		if err := aggregation.AddRows(ctx, rows); err != nil {
			return err
		}
		return r.addCoveredRows(ctx, read, aggregation)
	}).Select(steps[len(rowSteps)].Output), nil
}

// addCoveredRows adds to aggregation what the fragment's steps would make of read.Covered.
func (r *fragmentRun) addCoveredRows(ctx context.Context, read *projection.Read, aggregation *operator.Aggregation) error {
	r.isScanned.Store(false)
	defer r.isScanned.Store(true)
	planned := *r.fragment.Source.Projection
	if unbounded := planned.Unbounded; unbounded != nil {
		request := scan.Request{Snapshot: read.Covered, Columns: r.fragment.Source.Columns, Filter: unbounded.Excess.Expression, Counters: &r.counters}
		if isEmpty, err := scan.IsProvedEmpty(ctx, r.environment, request); err != nil {
			return err
		} else if isEmpty {
			planned.Filter, planned.Remainder = unbounded.Filter, unbounded.Remainder
		}
	}
	if planned.Remainder.Expression != nil {
		stream, steps, err := r.openScan(r.environment, read.Covered, r.listRemainderSteps(planned.Remainder))
		if err == nil {
			stream, err = r.applySteps(r.environment, stream, steps)
		}
		if err == nil {
			err = aggregation.AddRows(ctx, stream)
		}
		if err != nil {
			return err
		}
	}
	request := scan.Request{Snapshot: read.States, Columns: planned.Columns, Filter: planned.Filter.Expression, Counters: &r.counters, Scheduler: r.executor.scheduler}
	request.Output = column.MapSlice(planned.Columns, func(c plan.SourceColumn) string { return c.Name })
	stream, err := scan.NewStream(r.environment, request)
	if err == nil && planned.States != nil {
		names := column.MapSlice(planned.States, func(e plan.NamedExpression) string { return e.Name })
		stream, err = r.applySteps(r.environment, stream, []plan.Step{{Compute: planned.States, Output: names}})
	} else if err == nil {
		stream = stream.Select(nil)
	}
	if err != nil {
		return err
	}
	return stream.Run(ctx, func() operator.Consumer { return aggregation.MergeStates })
}

// listRemainderSteps returns the steps before the aggregation, with remainder in their first filter.
func (r *fragmentRun) listRemainderSteps(remainder plan.Expression) []plan.Step {
	source := r.fragment.Source
	steps := r.fragment.Steps[:slices.IndexFunc(r.fragment.Steps, hasAggregate)]
	conditions := []sql.Expression{remainder.Expression}
	output := column.MapSlice(source.Columns, func(c plan.SourceColumn) string { return c.Name })
	if len(steps) > 0 && steps[0].Filter != nil {
		conditions, output, steps = append(conditions, steps[0].Filter.Expression), steps[0].Output, steps[1:]
	}
	return slices.Concat([]plan.Step{{Filter: &plan.Expression{Expression: plan.JoinConjunction(conditions)}, Output: output}}, steps)
}
