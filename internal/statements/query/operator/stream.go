// Package operator runs the steps of a plan on one node.
//
// Execution pushes blocks. A source calls one Consumer for each of its worker goroutines, and each step
// wraps the consumers of the next, so a block stays in the cache of one core from the scan to the
// aggregation. A step that needs all rows (aggregation, sort) runs its input to the end and is then a source
// itself. A stream is ordered if it has one consumer.
package operator

import (
	"context"
	"errors"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// BlockRows is the row count of the blocks that a step produces. Their columns fit a level 2 cache.
const BlockRows = 8192

// Consumer receives the blocks of one worker. It must not retain or change a block.
type Consumer func(block *column.Block) error

// Stream is a sequence of rows that can be run once.
type Stream struct {
	Fields []column.Field
	// Run passes every row to a consumer and returns the first error. It calls newConsumer, possibly
	// concurrently, once for each worker.
	Run func(ctx context.Context, newConsumer func() Consumer) error
	// GetTotals, if not nil, returns the row of WITH TOTALS after Run. The row is nil if Run stopped early.
	GetTotals func() (*column.Block, error)
	// AcceptCutoff, if not nil, offers a cutoff to the source, which can then omit the rows beyond it.
	AcceptCutoff func(*Cutoff)
	// repeatedNames lists the columns that can be a *column.Repeated. Only Apply sees such a stream.
	repeatedNames []string
}

// Environment is what the steps of one query share on one node.
type Environment struct {
	ThreadCount int
	Memory      *Memory
	Options     expr.Options
	Data        map[string]plan.Data
	// HasVersion4Plan says that the coordinator runs 81409328, so the aggregate calls have the meaning of that release.
	HasVersion4Plan bool
	// Task, if not nil, gives slots to the steps that Apply compiles. Their source must hold none.
	Task *scheduler.Task
	// RowsBeforeLimit counts the input of the steps with CountsRows.
	RowsBeforeLimit atomic.Uint64
	// HasNondeterministicStep is set once Apply has compiled a filter or a computed column that depends on more than the rows and Data.
	HasNondeterministicStep atomic.Bool
}

// NewEnvironment returns an environment whose expressions count against memory and stop when ctx ends.
func NewEnvironment(ctx context.Context, threadCount int, memory *Memory, options expr.Options) *Environment {
	e := &Environment{ThreadCount: threadCount, Memory: memory, Options: options}
	e.Options.Resources = &expr.Resources{
		Context: ctx, ChunkBytes: e.getChunkBytes(), NewReservation: func() expr.Reservation { return memory.NewReservation() },
	}
	return e
}

// newChild returns an environment without Data, whose memory can be released separately.
func (e *Environment) newChild(ctx context.Context) *Environment {
	return NewEnvironment(ctx, e.ThreadCount, NewMemory(e.Memory, "", 0), e.Options)
}

// CheckSteps returns the columns that steps make of fields, and keeps nothing of their compilation.
func (e *Environment) CheckSteps(ctx context.Context, fields []column.Field, steps []plan.Step) ([]column.Field, error) {
	temporary := e.newChild(ctx)
	defer temporary.Memory.Release()
	temporary.Data = e.Data
	output, err := temporary.Apply(Stream{Fields: fields}, steps)
	return output.Fields, err
}

// AddData makes data available to expressions and joins.
func (e *Environment) AddData(name string, data plan.Data) {
	if e.Data == nil {
		e.Data, e.Options.Constants, e.Options.Sets = map[string]plan.Data{}, map[string]expr.Constant{}, map[string]expr.Set{}
	}
	e.Data[name] = data
	switch data.Kind {
	case plan.ConstantData:
		e.Options.Constants[name] = expr.Constant{Type: data.Fields[0].Type, Value: data.Block.Vectors[0]}
	case plan.SetData:
		e.Options.Sets[name] = expr.Set{Types: listTypes(data.Fields), Block: data.Block}
	case plan.DictionaryData:
		e.Options.Sets[name] = expr.Set{Types: listTypes(data.Fields), Block: data.Block, Index: data.Dictionary.Table}
	}
}

// Apply returns the result of steps on input.
func (e *Environment) Apply(input Stream, steps []plan.Step) (Stream, error) {
	var repeatedNames []string
	var section *slotSection
	sectionEnd := -1 // The index of its aggregation or sort.
	for index, step := range steps {
		if e.Task != nil && index > sectionEnd {
			if count := countStepsInSlot(steps[index:]); count >= 0 {
				section, sectionEnd = &slotSection{task: e.Task}, index+count
				input = section.wrapInput(input)
			}
		}
		if step.ArrayJoin != nil {
			input = e.expandRepeated(input, slices.DeleteFunc(slices.Clone(repeatedNames), func(name string) bool {
				return !slices.Contains(step.ArrayJoin.Arrays, name)
			}))
		} else if step.Filter == nil && step.Compute == nil && step.Limit == nil {
			input, repeatedNames = e.expandRepeated(input, repeatedNames), nil
		}
		if step.CountsRows {
			input = e.countRows(input)
		}
		if index == sectionEnd {
			input = section.wrapOutput(input)
		}
		output, err := e.applyStep(input, step)
		if err != nil {
			return Stream{}, err
		}
		input, repeatedNames = output.Select(step.Output), append(repeatedNames, output.repeatedNames...)
	}
	return e.expandRepeated(input, repeatedNames), nil
}

func (e *Environment) applyStep(input Stream, step plan.Step) (Stream, error) {
	switch {
	case step.Filter != nil:
		return e.applyFilter(input, step)
	case step.Compute != nil:
		return e.applyCompute(input, step.Compute)
	case step.ArrayJoin != nil:
		return applyWithTotals(input, func(rows Stream) Stream { return e.applyArrayJoin(rows, step) }), nil
	case step.Expand != nil:
		return e.applyExpand(input, step.Expand), nil
	case step.Fallback != nil:
		return e.applyFallback(input, step.Fallback), nil
	case step.Window != nil:
		return e.applyWindow(input, step.Window)
	case step.Join != nil && step.Join.AsOf != nil:
		return e.applyAsOfJoin(input, step.Join), nil
	case step.Join != nil:
		return e.applyJoin(input, step.Join)
	case step.Aggregate != nil:
		aggregation, err := e.NewAggregation(step.Aggregate, input.Fields)
		if err != nil {
			return Stream{}, err
		}
		return aggregation.NewResultStream(func(ctx context.Context) error { return aggregation.AddRows(ctx, input) }), nil
	case step.Distinct != nil:
		return e.applyDistinct(input, step.Distinct, 0), nil
	case step.Sort != nil:
		return e.applySort(input, step.Sort), nil
	case step.Fill != nil:
		return e.applyFill(input, step.Fill)
	case step.LimitBy != nil:
		return e.applyLimitBy(input, step.LimitBy), nil
	}
	return applyLimit(input, *step.Limit, step.ReadsAllRows), nil
}

func (e *Environment) countRows(input Stream) Stream {
	output := input.wrap(input.Fields, func(next Consumer) Consumer {
		return func(block *column.Block) error {
			e.RowsBeforeLimit.Add(uint64(block.RowCount))
			return next(block)
		}
	})
	output.GetTotals, output.AcceptCutoff = input.GetTotals, input.AcceptCutoff
	return output
}

// Select returns the stream of the named columns.
func (s Stream) Select(names []string) Stream {
	if slices.EqualFunc(s.Fields, names, func(field column.Field, name string) bool { return field.Name == name }) {
		return s
	}
	indexes := findFields(s.Fields, names)
	output := s.wrap(gatherByIndex(s.Fields, indexes), func(next Consumer) Consumer {
		selected := &column.Block{Vectors: make([]column.Vector, len(indexes))}
		return func(block *column.Block) error {
			for position, index := range indexes {
				selected.Vectors[position] = block.Vectors[index]
			}
			selected.RowCount = block.RowCount
			return next(selected)
		}
	})
	output.AcceptCutoff = s.AcceptCutoff
	output.GetTotals = s.mapTotals(func(totals *column.Block) ([]column.Vector, error) {
		return gatherByIndex(totals.Vectors, indexes), nil
	})
	return output
}

// mapTotals returns the GetTotals of a stream that has the rows of s with other columns.
func (s Stream) mapTotals(mapRow func(totals *column.Block) ([]column.Vector, error)) func() (*column.Block, error) {
	if s.GetTotals == nil {
		return nil
	}
	return func() (*column.Block, error) {
		totals, err := s.GetTotals()
		if totals == nil || err != nil {
			return nil, err
		}
		vectors, err := mapRow(totals)
		return &column.Block{RowCount: totals.RowCount, Vectors: vectors}, err
	}
}

// wrap returns the stream in which each worker's blocks pass through a consumer of its own.
func (s Stream) wrap(fields []column.Field, newConsumer func(next Consumer) Consumer) Stream {
	return Stream{Fields: fields, Run: func(ctx context.Context, newNext func() Consumer) error {
		return s.Run(ctx, func() Consumer {
			next := newNext()
			// A step can make any number of blocks from one, so the checks of the source do not suffice.
			return newConsumer(func(block *column.Block) error {
				if err := ctx.Err(); err != nil {
					return err
				}
				return next(block)
			})
		})
	}}
}

// RunSerial passes the blocks of all workers to consume, one at a time.
func (s Stream) RunSerial(ctx context.Context, consume Consumer) error {
	serial := serializeConsumer(consume)
	return s.Run(ctx, func() Consumer { return serial })
}

// serializeConsumer returns a consumer that is safe for concurrent use. After an error it only repeats that error.
func serializeConsumer(consume Consumer) Consumer {
	var mutex sync.Mutex
	var err error
	return func(block *column.Block) error {
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil && block.RowCount > 0 {
			err = consume(block)
		}
		return err
	}
}

// Collect runs input and returns a copy of all its rows. Their memory stays reserved until the query ends.
func (e *Environment) Collect(ctx context.Context, input Stream) (*column.Block, error) {
	rows, reservation := column.NewBlock(input.Fields), e.Memory.NewReservation()
	return rows, input.RunSerial(ctx, func(block *column.Block) error { return appendBlock(rows, block, reservation) })
}

// EmitBlock passes the rows of block to consume, BlockRows at a time.
func EmitBlock(ctx context.Context, block *column.Block, consume Consumer) error {
	for start := 0; start < block.RowCount; start += BlockRows {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := consume(block.Slice(start, min(start+BlockRows, block.RowCount))); err != nil {
			return err
		}
	}
	return nil
}

// RunWorkers calls work for each worker number, in parallel, and returns the first error. That error
// cancels the context of the other workers.
func RunWorkers(ctx context.Context, workerCount int, work func(ctx context.Context, worker int) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var firstError error
	var once sync.Once
	run := func(worker int) {
		if err := CatchPanic(func() error { return work(ctx, worker) }); err != nil {
			once.Do(func() { firstError = err })
			cancel()
		}
	}
	var workers sync.WaitGroup
	for worker := 1; worker < workerCount; worker++ {
		workers.Go(func() { run(worker) })
	}
	if workerCount > 0 {
		run(0)
	}
	workers.Wait()
	return firstError
}

// CatchPanic calls run and turns a panic into an error, so that a defect fails one query and not the node.
func CatchPanic(run func() error) (err error) {
	defer func() {
		value := recover()
		if cause, _ := value.(error); errors.Is(cause, column.ErrOffsetOverflow) || errors.Is(cause, aggregate.ErrInvalidInput) {
			err = cause
		} else if value != nil {
			slog.Error("panic in a query", "panic", value, "stack", string(debug.Stack()))
			err = errcode.New(errcode.LogicalError, "internal error in the query: %v", value)
		}
	}()
	return run()
}

// findFields returns the index of each of names. The planner guarantees that fields has them.
func findFields(fields []column.Field, names []string) []int {
	indexes := make(map[string]int, len(fields))
	for index, field := range slices.Backward(fields) {
		indexes[field.Name] = index
	}
	return column.MapSlice(names, func(name string) int {
		index, ok := indexes[name]
		if !ok {
			panic("the input of a step lacks column " + name)
		}
		return index
	})
}

func gatherByIndex[T any](values []T, indexes []int) []T {
	result := make([]T, len(indexes))
	for position, index := range indexes {
		result[position] = values[index]
	}
	return result
}

func listTypes(fields []column.Field) []*column.Type {
	types := make([]*column.Type, len(fields))
	for index, field := range fields {
		types[index] = field.Type
	}
	return types
}
