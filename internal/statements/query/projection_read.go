package query

import (
	"context"
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/statements/query/projection"
	"lodestone.example/lodestone.git/internal/statements/query/scan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// projectedRead is the use of a projection by one fragment.
type projectedRead struct {
	*projection.Read
	// planned has the Filter that complements the remainder, once the stream of appendRemainder has run.
	planned plan.ProjectionRead
}

// openProjection returns nil unless the plan names a projection that this node caches.
func (r *fragmentRun) openProjection(snapshot *part.Snapshot) *projectedRead {
	if planned, store := r.fragment.Source.Projection, r.executor.config.Projections; planned != nil && store != nil && !r.fragment.Session.Settings.ReadRejectedInserts {
		if read := store.OpenRead(planned.ID, snapshot); read != nil {
			return &projectedRead{read, *planned}
		}
	}
	return nil
}

func hasAggregate(step plan.Step) bool { return step.Aggregate != nil }

// aggregateWithProjection returns the result of steps, which end with an aggregation, on source and on the states of read.
func (r *fragmentRun) aggregateWithProjection(source operator.Stream, steps []plan.Step, read *projectedRead) (operator.Stream, error) {
	rowSteps, aggregate := splitAggregate(steps)
	rows, err := r.applySteps(r.environment, source, rowSteps)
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
		return r.addStates(ctx, read, aggregation)
	}).Select(steps[len(rowSteps)].Output), nil
}

// appendRemainder returns uncovered, which is the result of openScan, followed by the covered rows that the states cannot replace.
// Both use the same consumers, and so the same compiled steps and groups.
func (r *fragmentRun) appendRemainder(uncovered operator.Stream, read *projectedRead) operator.Stream {
	return operator.Stream{Fields: uncovered.Fields, Run: func(ctx context.Context, newConsumer func() operator.Consumer) error {
		var mutex sync.Mutex
		var consumers []operator.Consumer
		usedCount := 0
		getConsumer := func() operator.Consumer {
			mutex.Lock()
			defer mutex.Unlock()
			if usedCount++; usedCount > len(consumers) {
				consumers = append(consumers, newConsumer())
			}
			return consumers[usedCount-1]
		}
		if err := uncovered.Run(ctx, getConsumer); err != nil {
			return err
		}
		if err := r.tryUnboundedRead(ctx, read); err != nil || read.planned.Remainder.Expression == nil {
			return err
		}
		remainder, _, err := r.openScan(r.environment, read.Covered, r.listRemainderSteps(read.planned.Remainder), nil)
		if usedCount = 0; err != nil {
			return err
		}
		return remainder.Run(ctx, getConsumer)
	}}
}

// tryUnboundedRead applies plan.ProjectionRead.Unbounded if the covered rows allow that.
func (r *fragmentRun) tryUnboundedRead(ctx context.Context, read *projectedRead) error {
	unbounded := read.planned.Unbounded
	if unbounded == nil {
		return nil
	}
	request := scan.Request{Snapshot: read.Covered, Columns: r.fragment.Source.Columns, Filter: unbounded.Excess.Expression, Counters: &r.counters}
	isEmpty, err := scan.IsProvedEmpty(ctx, r.environment, request)
	if isEmpty {
		read.planned.Filter, read.planned.Remainder = unbounded.Filter, unbounded.Remainder
	}
	return err
}

// addStates adds to aggregation what the fragment's steps would make of the covered rows other than the remainder.
func (r *fragmentRun) addStates(ctx context.Context, read *projectedRead, aggregation *operator.Aggregation) error {
	r.isScanned.Store(false)
	defer r.isScanned.Store(true)
	planned := &read.planned
	request := scan.Request{Snapshot: read.States, Columns: planned.Columns, Filter: planned.Filter.Expression, Counters: &r.counters, Task: r.task}
	request.Output = column.MapSlice(planned.Columns, func(c plan.SourceColumn) string { return c.Name })
	steps := []plan.Step{{Compute: planned.States, Output: column.MapSlice(planned.States, func(e plan.NamedExpression) string { return e.Name })}}
	var units *unitAggregation
	if r.canUseUnits() && planned.States != nil {
		units = r.describeUnits(read.States.Table, planned.Columns, nil, steps)
		units.uncovered, request.Units = read.Uncovered, units
	}
	stream, err := scan.NewStream(r.environment, request)
	if err == nil && planned.States != nil {
		stream, err = r.applySteps(r.environment, stream, steps)
	} else if err == nil {
		stream = stream.Select(nil)
	}
	if err != nil {
		return err
	}
	if units != nil {
		return units.addRows(ctx, stream, aggregation)
	}
	return stream.Run(ctx, func() operator.Consumer { return aggregation.MergeStates })
}

// listRemainderSteps returns the steps of the fragment, with remainder in their first filter.
func (r *fragmentRun) listRemainderSteps(remainder plan.Expression) []plan.Step {
	source, steps := r.fragment.Source, r.fragment.Steps
	conditions := []sql.Expression{remainder.Expression}
	output := column.MapSlice(source.Columns, func(c plan.SourceColumn) string { return c.Name })
	if len(steps) > 0 && steps[0].Filter != nil {
		conditions, output, steps = append(conditions, steps[0].Filter.Expression), steps[0].Output, steps[1:]
	}
	return slices.Concat([]plan.Step{{Filter: &plan.Expression{Expression: plan.JoinConjunction(conditions)}, Output: output}}, steps)
}
