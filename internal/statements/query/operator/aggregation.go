package operator

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

const (
	// A worker's table of up to cachedGroupCount groups fits a level 2 cache. It grows further, up to
	// maximumWorkerGroups, only while at least a fifth of its lookups find an existing group.
	cachedGroupCount    = 1<<16 - BlockRows
	maximumWorkerGroups = 1<<19 - BlockRows
	// lookupTrialInterval is how often a worker that skips lookups checks whether keys have begun to repeat.
	lookupTrialInterval = 16
	// The tables of the workers are merged by one goroutine if they total at most maximumSerialMergeBytes.
	maximumSerialMergeBytes = 512 << 10
)

// Aggregation is a GROUP BY in progress.
//
// Each worker aggregates into a table of its own. When that outgrows the cache or the worker's share of the
// memory, the worker moves its groups to shared partitions, chosen by a hash of the key, and starts again. Memory
// is therefore proportional to the groups and their states, not to the threads, and merging and output are parallel.
// When memory is scarce, the partitions move to disk.
type Aggregation struct {
	environment  *Environment
	step         *plan.Aggregate
	inputFields  []column.Field
	keyIndexes   []int
	keyTypes     []*column.Type
	functions    []*aggregate.Function
	arguments    [][]int
	totalsFilter *expr.Program
	// StateFields describes the blocks of states: the keys, then a state for each function.
	StateFields  []column.Field
	resultFields []column.Field
	// chunkRows is how many groups are gathered at once. Even an empty state can have a large result.
	chunkRows int

	mutex         sync.Mutex
	workerTables  []*groupTable // Guarded by mutex. They have no owner while they are listed here.
	workerCount   atomic.Int32  // The worker tables that have been created.
	isPartitioned atomic.Bool
	partitions    [partitionCount]partition
	moveCount     atomic.Uint32
	// pendingLimitBytes is the size up to which a partition defers merging.
	pendingLimitBytes int

	// MaximumStateBytes, if not 0, ends AddRows with code Aborted once the workers have moved more to the partitions.
	MaximumStateBytes int
	movedBytes        atomic.Int64
	keepsStates       bool // See KeepStatesAndSetSizes.
	// DiffersInVersion4 says that a node of 81409328 would compute other results from the same states.
	DiffersInVersion4 bool

	file          blockFile
	absorbedFiles []blockFile // Guarded by mutex.
	spillDepth    int         // How often the groups have been partitioned by other aggregations.
}

// NewAggregation returns an empty aggregation of rows with the given fields.
func (e *Environment) NewAggregation(step *plan.Aggregate, fields []column.Field) (*Aggregation, error) {
	a := &Aggregation{environment: e, step: step, inputFields: fields, keyIndexes: findFields(fields, step.Keys)}
	a.StateFields, a.resultFields = gatherByIndex(fields, a.keyIndexes), gatherByIndex(fields, a.keyIndexes)
	a.keyTypes = listTypes(a.StateFields)
	a.pendingLimitBytes = int(min(maximumPendingBytes, e.Memory.GetLimitBytes()/4) / partitionCount)
	levelCount := 0
	for _, call := range step.Calls {
		levelCount += len(call.Parameters)
		arguments := findFields(fields, call.Arguments)
		types := listTypes(gatherByIndex(fields, arguments))
		name, parameters, isChanged := aggregate.RewriteVersion4Call(call.Function, call.Parameters, types)
		if a.DiffersInVersion4 = a.DiffersInVersion4 || isChanged; !e.HasVersion4Plan {
			name, parameters = call.Function, call.Parameters
		}
		function, err := aggregate.Resolve(name, parameters, types)
		if err != nil {
			return nil, err
		}
		a.functions, a.arguments = append(a.functions, function), append(a.arguments, arguments)
		a.StateFields = append(a.StateFields, column.Field{Name: call.Name, Type: function.StateType})
		a.resultFields = append(a.resultFields, column.Field{Name: call.Name, Type: function.ResultType})
	}
	a.chunkRows = e.getChunkRows(measureDefaults(a.resultFields) + 8*levelCount)
	a.file = e.newBlockFile(a.StateFields)
	var err error
	if step.TotalsFilter.Expression != nil {
		a.totalsFilter, err = expr.CompileFilter(step.TotalsFilter.Expression, a.resultFields, e.Options)
	}
	return a, err
}

// NewEmptyCopy returns the result of NewAggregation for the arguments of a.
func (a *Aggregation) NewEmptyCopy() (*Aggregation, error) {
	return a.environment.NewAggregation(a.step, a.inputFields)
}

// AddRows aggregates the rows of input.
func (a *Aggregation) AddRows(ctx context.Context, input Stream) error {
	return input.Run(ctx, a.NewRowConsumer)
}

// NewRowConsumer returns what AddRows gives to each worker of its input.
func (a *Aggregation) NewRowConsumer() Consumer {
	table := a.newWorkerTable()
	a.addWorkerTable(table)
	var vectors []column.Vector
	gatherVectors := func(block *column.Block, indexes []int) []column.Vector {
		vectors = vectors[:0]
		for _, index := range indexes {
			vectors = append(vectors, block.Vectors[index])
		}
		return vectors
	}
	return a.environment.boundCopies(append(slices.Concat(a.arguments...), a.keyIndexes...), func(block *column.Block) error {
		groups := table.insert(gatherVectors(block, a.keyIndexes), block.RowCount)
		for index, accumulator := range table.accumulators {
			accumulator.Add(groups, gatherVectors(block, a.arguments[index]))
		}
		return a.limitWorkerTable(table)
	})
}

// IsWithin reports whether no worker has more than groupCount groups, or states of more than stateBytes. No input may be running.
func (a *Aggregation) IsWithin(groupCount, stateBytes int) bool {
	return !a.isPartitioned.Load() && !slices.ContainsFunc(a.workerTables, func(table *groupTable) bool {
		return table.getGroupCount() > groupCount || table.getStateBytes() > stateBytes
	})
}

func (a *Aggregation) newWorkerTable() *groupTable {
	a.workerCount.Add(1)
	return a.newGroupTable(a.keyTypes)
}

func (a *Aggregation) addWorkerTable(table *groupTable) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.workerTables = append(a.workerTables, table)
}

// takeWorkerTable removes and returns any worker table, or returns nil.
func (a *Aggregation) takeWorkerTable() *groupTable {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.workerTables) == 0 {
		return nil
	}
	last := len(a.workerTables) - 1
	table := a.workerTables[last]
	a.workerTables = slices.Delete(a.workerTables, last, last+1)
	return table
}

// MergeStates merges a block with StateFields. It is safe for concurrent use, but not during AddRows.
func (a *Aggregation) MergeStates(block *column.Block) error {
	table := a.takeWorkerTable()
	if table == nil {
		table = a.newWorkerTable()
	}
	defer a.addWorkerTable(table)
	if err := table.mergeStates(block); err != nil {
		return err
	}
	return a.limitWorkerTable(table)
}

// Absorb takes over the groups of other, an aggregation of the same step and query that has all its rows.
// It is safe for concurrent use with MergeStates.
func (a *Aggregation) Absorb(other *Aggregation) error {
	for _, table := range other.workerTables {
		a.addWorkerTable(table)
	}
	other.workerTables = nil
	a.workerCount.Add(other.workerCount.Load())
	if !other.isPartitioned.Load() {
		return nil
	}
	a.isPartitioned.Store(true)
	a.mutex.Lock()
	a.absorbedFiles = append(a.absorbedFiles, other.file)
	a.mutex.Unlock()
	for index := range other.partitions {
		if err := a.absorbPartition(&a.partitions[index], other, &other.partitions[index]); err != nil {
			return err
		}
	}
	return nil
}

// moveAllGroups merges source, which can be nil, into target and releases it.
func (a *Aggregation) moveAllGroups(target, source *groupTable) error {
	if source == nil {
		return nil
	}
	source.reservation.Release()
	return source.visitGroups(func(ids []uint32) error {
		target.moveGroups(source, ids, a.environment.ThreadCount)
		return target.updateReservation()
	})
}

func (a *Aggregation) limitWorkerTable(table *groupTable) error {
	groupCount := table.getGroupCount()
	// A few groups can be large too, such as those of uniqExact. A single worker duplicates none of them.
	sizeBytes := table.getSizeBytes()
	isTooLarge := a.workerCount.Load() > 1 && sizeBytes > a.environment.getWorkerLimitBytes() || table.reservation.shouldSpill(sizeBytes)
	if !isTooLarge && (groupCount <= cachedGroupCount || groupCount <= maximumWorkerGroups && 4*table.lookupCount >= 5*groupCount) {
		return table.updateReservation()
	}
	if a.MaximumStateBytes > 0 && a.movedBytes.Add(int64(sizeBytes)) > int64(a.MaximumStateBytes) {
		return errcode.New(errcode.Aborted, "the states of the aggregation exceed %d bytes", a.MaximumStateBytes)
	}
	if err := a.moveToPartitions(table); err != nil {
		return err
	}
	if isTooLarge {
		*table = *a.newGroupTable(a.keyTypes) // A reset would keep the capacity.
		return nil
	}
	// If almost every row was a new group, lookups are wasted here, so they are skipped for a while.
	table.moveCount++
	skipsLookups := 7*table.rowCount < 8*groupCount && table.moveCount%lookupTrialInterval != 0
	if table.reset(a.functions); !skipsLookups {
		table.rawKeys = nil
	} else if table.rawKeys == nil {
		table.rawKeys = column.NewBlock(a.StateFields[:len(a.keyTypes)])
	}
	return table.updateReservation()
}

// mergeWorkerTables merges pairs of worker tables. When the last concurrent call returns, at most one is left.
func (a *Aggregation) mergeWorkerTables() error {
	for {
		a.mutex.Lock()
		if len(a.workerTables) < 2 {
			a.mutex.Unlock()
			return nil
		}
		target, source := a.workerTables[0], a.workerTables[1]
		a.workerTables = slices.Delete(a.workerTables, 0, 2)
		a.mutex.Unlock()
		if err := a.moveAllGroups(target, source); err != nil {
			return err
		}
		a.addWorkerTable(target)
	}
}

// finish moves the groups of the worker tables to partitions, and returns those that are not empty.
func (a *Aggregation) finish(ctx context.Context) ([]*partition, error) {
	sizeBytes := 0
	for _, table := range a.workerTables {
		sizeBytes += table.reservation.sizeBytes
	}
	if !a.isPartitioned.Load() && (len(a.workerTables) < 2 || len(a.keyTypes) == 0 || sizeBytes <= maximumSerialMergeBytes) {
		err := RunWorkers(ctx, min(1+sizeBytes/maximumSerialMergeBytes, len(a.workerTables)/2, a.environment.ThreadCount), func(context.Context, int) error {
			return a.mergeWorkerTables()
		})
		return []*partition{{table: a.takeWorkerTable()}}, err
	}
	err := RunWorkers(ctx, min(len(a.workerTables), a.environment.ThreadCount), func(ctx context.Context, _ int) error {
		for table := a.takeWorkerTable(); table != nil; table = a.takeWorkerTable() {
			if err := cmp.Or(a.moveToPartitions(table), ctx.Err()); err != nil {
				return err
			}
		}
		return nil
	})
	var partitions []*partition
	for index := range a.partitions {
		if p := &a.partitions[index]; p.table != nil || p.pending != nil || p.spilled != nil {
			partitions = append(partitions, p)
		}
	}
	return partitions, err
}

// emitPartitions passes the blocks that gather makes of the groups to consumers, and empties the partitions.
func (a *Aggregation) emitPartitions(ctx context.Context, partitions []*partition, newConsumer func() Consumer, gather func(*groupTable, []uint32) *column.Block) error {
	var nextIndex atomic.Int64
	gatherContext := ctx
	return RunWorkers(ctx, min(len(partitions), a.environment.ThreadCount), func(ctx context.Context, _ int) error {
		consume := newConsumer()
		var spare *groupTable
		for index := nextIndex.Add(1) - 1; index < int64(len(partitions)); index = nextIndex.Add(1) - 1 {
			p := partitions[index]
			if a.step.AllowsPartialCounts && p.pending != nil && p.table == nil {
				if err := a.emitPending(ctx, p, consume); err != nil {
					return err
				}
				continue
			}
			if spare != nil && p.table == nil {
				spare.reset(a.functions)
			}
			if err := a.mergePending(p, spare); err != nil {
				return err
			}
			table := p.table
			err := table.visitGroups(func(ids []uint32) error {
				block := gather(table, ids)
				if err := gatherContext.Err(); err != nil { // The results can be arbitrary then.
					return err
				}
				return cmp.Or(ctx.Err(), consume(block))
			})
			if table.reservation.Release(); err != nil {
				return err
			}
			p.table, spare = nil, table
		}
		return nil
	})
}

// emitPending passes on the states of p, which has no table, without merging their equal keys. The state of count() is its result.
func (a *Aggregation) emitPending(ctx context.Context, p *partition, consume Consumer) error {
	defer a.clearPartition(p)
	for _, block := range p.pending {
		if err := EmitBlock(ctx, block, consume); err != nil {
			return err
		}
	}
	return nil
}

// NewStateStream returns the states of all groups, after every row has been added. A key can have several rows.
func (a *Aggregation) NewStateStream() Stream {
	return Stream{Fields: a.StateFields, Run: func(ctx context.Context, newConsumer func() Consumer) error {
		defer a.releaseResources()
		partitions, err := a.finish(ctx)
		if err != nil {
			return err
		}
		if hasSpilled(partitions) {
			return a.emitSpilledStates(ctx, partitions, newConsumer)
		}
		return a.emitPartitions(ctx, partitions, func() Consumer { return a.divideSets(newConsumer()) }, (*groupTable).gatherStates)
	}}
}

// NewResultStream returns the stream that calls addInput, and then produces the keys and results of all groups.
func (a *Aggregation) NewResultStream(addInput func(ctx context.Context) error) Stream {
	var totals *column.Block
	stream := Stream{Fields: a.resultFields, Run: func(ctx context.Context, newConsumer func() Consumer) error {
		defer a.releaseResources()
		if err := addInput(ctx); err != nil {
			return err
		}
		partitions, err := a.finish(ctx)
		if err == nil && a.step.WithTotals {
			totals, err = a.computeTotals(ctx, partitions)
		}
		if err != nil {
			return err
		}
		if hasSpilled(partitions) {
			return a.emitSpilledResults(ctx, partitions, newConsumer)
		}
		return a.emitPartitions(ctx, partitions, newConsumer, func(table *groupTable, ids []uint32) *column.Block {
			return table.gatherResults(ctx, ids, a.environment.ThreadCount)
		})
	}}
	if a.step.WithTotals {
		stream.GetTotals = func() (*column.Block, error) { return totals, nil }
	}
	return stream
}

// selectTotalsGroups returns those of ids that satisfy HAVING.
func (a *Aggregation) selectTotalsGroups(ids []uint32, gatherResults func([]uint32) *column.Block) ([]uint32, error) {
	if a.totalsFilter == nil {
		return ids, nil
	}
	evaluator := a.totalsFilter.NewEvaluator()
	defer evaluator.Release()
	rows, err := evaluator.SelectRows(gatherResults(ids), nil)
	if err != nil {
		return nil, err
	}
	return column.GatherValues(nil, ids, rows), nil
}

// computeTotals merges the groups that satisfy HAVING into one row, whose keys have default values.
func (a *Aggregation) computeTotals(ctx context.Context, partitions []*partition) (*column.Block, error) {
	pendingBytes := 0 // In memory, all of them become tables at once.
	for _, p := range partitions {
		pendingBytes += p.pendingBytes
	}
	if hasSpilled(partitions) || pendingBytes > 0 && a.environment.Memory.ShouldSpill(tableExpansion*pendingBytes) {
		return a.computeSpilledTotals(ctx, partitions)
	}
	totals := a.newGroupTable(nil)
	defer totals.reservation.Release()
	for _, p := range partitions {
		if err := a.mergePending(p, nil); err != nil {
			return nil, err
		}
		table := p.table
		err := table.visitGroups(func(ids []uint32) error {
			ids, err := a.selectTotalsGroups(ids, func(ids []uint32) *column.Block { return table.gatherResults(ctx, ids, a.environment.ThreadCount) })
			if err != nil {
				return err
			}
			states := table.gatherStates(ids)
			err = totals.mergeStates(&column.Block{RowCount: len(ids), Vectors: states.Vectors[len(a.keyTypes):]})
			return cmp.Or(err, totals.updateReservation(), ctx.Err())
		})
		if err != nil {
			return nil, err
		}
	}
	keys := newDefaultBlock(a.resultFields[:len(a.keyTypes)], 1)
	return concatenateColumns(keys, totals.gatherResults(ctx, []uint32{0}, a.environment.ThreadCount)), nil
}
