package query

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/statements/query/scan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// A dashboard repeats its queries, and most parts have not changed in between. The first run of an aggregation records that it has few
// groups. The second aggregates each scan.Unit apart and caches its states, and later runs read only the other units.
// A moving time range divides the same large part in many runs. The states of that part are kept for each second, and serve every shorter range.
// The files of a projection are units too: a month of minutes has far more states than its chart has points.

const (
	// The limits of an aggregation whose states are cached.
	maximumUnitGroups     = 2048
	maximumUnitStateBytes = 256 << 10
	// windowSizeFactor multiplies both for a unit with a window.
	windowSizeFactor = 4
	// maximumNewUnits bounds the memory that one fragment spends on filling the cache.
	maximumNewUnits = 64
)

// unitAggregation is the use of the unitCache by one fragment. It implements scan.UnitHandler.
type unitAggregation struct {
	run   *fragmentRun
	table *schema.Table
	// getPlan returns the encoding of what determines the states of given rows, or nil if that includes more than the plan.
	getPlan    func() []byte
	nextLabel  *int
	timeColumn string // See scan.UnitHandler.
	// uncovered is nil for a scan of rows. For one of a projection's states, it has the partitions whose files will soon be replaced.
	uncovered *part.Snapshot

	mutex      sync.Mutex // Guards the fields below while the scan runs.
	isRepeated map[unitKey]bool
	found      []*column.Block
	// added has the unit with label i+1 at index i.
	added []addedUnit
}

type addedUnit struct {
	key unitKey
	scan.Unit
	aggregation *operator.Aggregation // Nil until the unit has a row.
}

// The options are constant and valid.
var planEncoder, _ = cbor.EncOptions{TextMarshaler: cbor.TextMarshalerTextString}.EncMode()

// canUseUnits is false with one thread, because a query can then rely on the order of the rows.
func (r *fragmentRun) canUseUnits() bool {
	return r.fragment.Session.Settings.UsesConditionCache && r.fragment.Session.Settings.MaxThreads != 1
}

// newUnitAggregation returns nil unless the fragment can use the cache.
func (r *fragmentRun) newUnitAggregation(snapshot *part.Snapshot) *unitAggregation {
	steps := r.fragment.Steps
	rowSteps, aggregate := splitAggregate(steps)
	if aggregate == nil || !r.canUseUnits() || snapshot.SelectInserts != nil ||
		slices.ContainsFunc(rowSteps, func(step plan.Step) bool { return step.Filter == nil && step.Compute == nil || step.CountsRows }) {
		return nil
	}
	// The scan applies a leading filter, and describes what each unit needs of it.
	var filterOutput []string
	if steps[0].Filter != nil {
		filterOutput, steps = steps[0].Output, steps[1:]
	}
	timeColumn := ""
	for _, source := range r.fragment.Source.Columns {
		if source.Type.Kind == column.KindDateTime && !source.Type.Nullable && slices.Contains(filterOutput, source.Name) {
			timeColumn = source.Name
		}
	}
	u := r.describeUnits(snapshot.Table, r.fragment.Source.Columns, filterOutput, steps)
	u.timeColumn = timeColumn
	return u
}

// describeUnits returns the handler of a scan of columns, whose output passes through steps.
func (r *fragmentRun) describeUnits(table *schema.Table, columns []plan.SourceColumn, output []string, steps []plan.Step) *unitAggregation {
	return &unitAggregation{run: r, table: table, isRepeated: map[unitKey]bool{}, getPlan: sync.OnceValue(func() []byte {
		if r.environment.HasNondeterministicStep.Load() || slices.ContainsFunc(steps, r.usesData) {
			return nil
		}
		encoded, err := planEncoder.Marshal([]any{columns, output, steps})
		if err != nil {
			return nil
		}
		return slices.Clip(encoded)
	})}
}

func (r *fragmentRun) usesData(step plan.Step) bool {
	return slices.ContainsFunc(step.ListUsedNames(), func(name string) bool {
		_, isData := r.environment.Data[name]
		return isData
	})
}

// keepTimeColumn returns steps, which follow the scan and precede the aggregation, with the time column in each output.
func (u *unitAggregation) keepTimeColumn(steps []plan.Step) []plan.Step {
	return column.MapSlice(steps, func(step plan.Step) plan.Step {
		if u.timeColumn != "" && !slices.Contains(step.Output, u.timeColumn) {
			step.Output = append(slices.Clip(step.Output), u.timeColumn)
		}
		return step
	})
}

// GetTimeColumn implements scan.UnitHandler.
func (u *unitAggregation) GetTimeColumn() string { return u.timeColumn }

// OpenUnit implements scan.UnitHandler.
func (u *unitAggregation) OpenUnit(unit scan.Unit) (label int, isSkipped bool) {
	if u.uncovered != nil && slices.ContainsFunc(u.uncovered.Partitions, func(p *part.Partition) bool { return p.ID == unit.PartitionID }) {
		return 0, false
	}
	encodedPlan, cache := u.getPlan(), &u.run.executor.units
	if encodedPlan == nil {
		return 0, false
	}
	key := unitKey{table: u.table, digest: sha256.Sum256(append(encodedPlan, unit.Conditions...))}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	isRepeated, isKnown := u.isRepeated[key]
	if !isKnown {
		isRepeated = cache.find(key) != nil
		u.isRepeated[key] = isRepeated
	}
	key.firstFile, key.hasWindow = unit.Files[0].GetSerialNumber(), unit.Window != nil
	switch entry := cache.find(key); {
	case entry == nil || entry.files != part.HashFiles(unit.Files):
	case entry.states == nil:
		return 0, false
	case !key.hasWindow || entry.window.Covers(unit.Window):
		u.found = append(u.found, entry.selectStates(unit.Window))
		return 0, true
	}
	if !isRepeated || len(u.added) == maximumNewUnits {
		return 0, false
	}
	u.added = append(u.added, addedUnit{key: key, Unit: unit})
	return len(u.added), false
}

// BindLabel implements scan.UnitHandler.
func (u *unitAggregation) BindLabel(label *int) { u.nextLabel = label }

// addRows adds to total the rows, or the states, of a scan that has u as its handler.
func (u *unitAggregation) addRows(ctx context.Context, rows operator.Stream, total *operator.Aggregation) error {
	if err := rows.Run(ctx, func() operator.Consumer { return u.newConsumer(rows.Fields, total) }); err != nil {
		return err
	}
	cache := &u.run.executor.units
	for _, states := range u.found {
		if err := operator.EmitBlock(ctx, states, total.MergeStates); err != nil {
			return err
		}
	}
	for _, unit := range u.added {
		states, err := unit.moveStates(ctx, total)
		if err != nil {
			return err
		}
		cache.store(unit.key, &unitStates{part.HashFiles(unit.Files), states, unit.Window})
	}
	isSmall := total.IsWithin(maximumUnitGroups, maximumUnitStateBytes)
	for key, isRepeated := range u.isRepeated {
		if !isSmall {
			cache.remove(key)
		} else if !isRepeated {
			cache.store(key, &unitStates{})
		}
	}
	return nil
}

// newConsumer returns the consumer of one worker, which passes each block to the aggregation of its label.
func (u *unitAggregation) newConsumer(fields []column.Field, total *operator.Aggregation) operator.Consumer {
	label, consumers := u.nextLabel, make([]operator.Consumer, 1+maximumNewUnits)
	return func(block *column.Block) error {
		if consumers[*label] == nil {
			aggregation, err := u.openAggregation(*label, fields, total)
			if err != nil {
				return err
			}
			if consumers[*label] = aggregation.MergeStates; u.uncovered == nil {
				consumers[*label] = aggregation.NewRowConsumer()
			}
		}
		return consumers[*label](block)
	}
}

func (u *unitAggregation) openAggregation(label int, fields []column.Field, total *operator.Aggregation) (_ *operator.Aggregation, err error) {
	if label == 0 {
		return total, nil
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	unit := &u.added[label-1]
	if unit.aggregation == nil && unit.Window == nil {
		unit.aggregation, err = total.NewEmptyCopy()
	} else if unit.aggregation == nil {
		_, planned := splitAggregate(u.run.fragment.Steps)
		step := *planned
		step.Keys = slices.Concat([]string{u.timeColumn}, step.Keys)
		unit.aggregation, err = u.run.environment.NewAggregation(&step, fields)
	}
	return unit.aggregation, err
}

// moveStates merges the unit into total. It returns a copy of its states, or nil if they are too large to cache.
func (u *addedUnit) moveStates(ctx context.Context, total *operator.Aggregation) (states *column.Block, err error) {
	sizeFactor, fields := 1, total.StateFields
	if u.Window != nil {
		sizeFactor, fields = windowSizeFactor, slices.Concat([]column.Field{{Type: column.DateTime}}, fields)
	}
	if u.aggregation == nil {
		return column.NewBlock(fields), nil
	}
	if u.aggregation.IsWithin(sizeFactor*maximumUnitGroups, sizeFactor*maximumUnitStateBytes) {
		states = column.NewBlock(fields)
	}
	return states, u.aggregation.NewStateStream().RunSerial(ctx, func(block *column.Block) error {
		if states != nil {
			states.AppendRange(block, 0, block.RowCount)
		}
		if u.Window != nil {
			block = dropFirstColumn(block)
		}
		return total.MergeStates(block)
	})
}
