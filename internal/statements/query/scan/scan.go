// Package scan reads the rows of a snapshot that satisfy a filter.
//
// The filter is split into the operands of its AND. Statistics decide each operand for a partition, then a
// segment, then a granule. An operand that is never true skips the rows. One that is always true is not
// evaluated, so its columns are not read. The rest are evaluated in order, each on the rows that passed the
// previous ones, and the output columns are decoded only for the rows that pass all.
//
// A filter that fixes the first column of the sort key finds its rows by binary search instead: see lookup.go.
//
// Workers share a stack of tasks. A task for a partition or a part pushes smaller tasks, so both a few
// large parts and many thousands of small ones are pruned and read in parallel.
package scan

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// serialLookupDuration is how long a lookup runs on one worker. Each further one needs buffers and aggregate states of its own, which
// cost more than most lookups.
const serialLookupDuration = 2 * time.Millisecond

// Counters measures a scan while it runs.
type Counters struct {
	ReadRows, ReadBytes atomic.Uint64
	// Steps grows whenever the scan makes progress, including by skipping rows.
	Steps atomic.Uint64
	// ComputingCount is the number of goroutines that compile or process rows, and so cannot be stuck on a disk.
	ComputingCount atomic.Int64
	// MaximumRows, if not 0, fails a scan that reads more rows.
	MaximumRows uint64
}

// AddRows counts rows that are read.
func (c *Counters) AddRows(rowCount, sizeBytes uint64) error {
	c.Steps.Add(1)
	c.ReadBytes.Add(sizeBytes)
	if readRows := c.ReadRows.Add(rowCount); c.MaximumRows > 0 && readRows > c.MaximumRows {
		return errcode.New(errcode.TooManyRows, "the query reads more than max_rows_to_read = %d rows", c.MaximumRows)
	}
	return nil
}

// Request describes a scan.
type Request struct {
	Snapshot *part.Snapshot
	Columns  []plan.SourceColumn
	Filter   sql.Expression // Optional.
	Output   []string       // Names among Columns.
	Counters *Counters
	Task     *scheduler.Task // Optional. Its workers hold slots.
	// IsStreamed says that the consumer can wait for a client or a peer, and so must run without a slot.
	IsStreamed bool
	// Steps, which must be row-local, are applied to the rows of a streamed scan before its worker releases the slot.
	Steps []plan.Step
	// LaterSteps, which are optional and begin with Steps, are the only consumer of Output. The scan then omits the content of strings that they only measure.
	LaterSteps []plan.Step
	// Units is optional. It needs a Snapshot without SelectInserts, and a consumer that does not depend on the order of the rows.
	Units          UnitHandler
	IgnoresIndexes bool // The scan reads no bloom filters.
}

// scanner is the state that the workers of a scan share.
type scanner struct {
	Request
	memory     *operator.Memory
	options    expr.Options
	fields     []column.Field // Those of Columns.
	defaults   schema.Defaults
	conditions []condition
	pruneOrder []int // Indexes of conditions.
	probes     []probe
	output     []columnRead

	partitionKeyColumns []schema.ColumnID
	// fileConditions compare a column of a fixed width with constants, or depend on one time. They are decided for all files of a partition at once.
	fileConditions conditionSet
	keyIntervals   []keyInterval // Nil unless the scan is a lookup.
	buildCount     atomic.Int32  // Of copies.

	cutoff       *operator.Cutoff // Nil unless ORDER BY ... LIMIT sorts by one of Columns first.
	cutoffColumn int
	tasks        taskStack

	startMutex     sync.Mutex
	startingWorker *worker // The one that creates its consumer. It holds startMutex.
}

func newScanner(environment *operator.Environment, request Request) (*scanner, error) {
	s := &scanner{Request: request, memory: environment.Memory, options: environment.Options, fields: make([]column.Field, len(request.Columns))}
	for index, source := range request.Columns {
		if stored := request.Snapshot.Table.FindColumnByID(source.ID); stored == nil || !stored.Type.Equal(source.Type) {
			if request.Snapshot.Stale { // It can be from before ADD COLUMN, so another replica or a retry can succeed.
				return nil, errcode.New(errcode.AllReplicasAreStale, "the stale replica lacks column %s", source.TableName)
			}
			return nil, errcode.New(errcode.NoSuchColumnInTable, "column %s was dropped or changed while the query started", source.TableName)
		}
		s.fields[index] = source.Field
	}
	tableLayout, err := layout.Get(request.Snapshot.Table)
	if err != nil {
		return nil, err
	}
	s.defaults, s.partitionKeyColumns = tableLayout, tableLayout.GetPartitionKeyColumns()
	return s, s.compileConditions()
}

// IsProvedEmpty reports whether the ranges of the partitions and files show that no row satisfies the filter of request. It reads no rows.
func IsProvedEmpty(ctx context.Context, environment *operator.Environment, request Request) (bool, error) {
	s, err := newScanner(environment, request)
	if err != nil {
		return false, err
	}
	partitions, err := s.selectPartitions(ctx, 1)
	var files []selectedRange
	for index := 0; index < len(partitions) && len(files) == 0 && err == nil; index++ {
		files, err = s.newWorker().selectFiles(partitions[index].Partition, partitions[index].undecided)
	}
	return err == nil && len(files) == 0, err
}

// NewStream returns the rows of request. The snapshot must stay valid until the stream has run.
func NewStream(environment *operator.Environment, request Request) (operator.Stream, error) {
	s, err := newScanner(environment, request)
	if err != nil {
		return operator.Stream{}, err
	}
	s.planReads()
	stream := operator.Stream{}
	for _, name := range request.Output {
		stream.Fields = append(stream.Fields, s.fields[s.findColumn(name)])
	}
	stream.AcceptCutoff = func(cutoff *operator.Cutoff) {
		if s.cutoffColumn = s.findColumn(cutoff.Key.Name); s.cutoffColumn >= 0 {
			s.cutoff = cutoff
		}
	}
	stream.Run = func(ctx context.Context, newConsumer func() operator.Consumer) error {
		return s.run(ctx, environment.ThreadCount, newConsumer)
	}
	if s.IsStreamed {
		return s.applyStreamedSteps(environment, stream)
	}
	return stream, nil
}

// applyStreamedSteps returns the result of Steps on source. A worker holds no slot while it is in a consumer of that result.
func (s *scanner) applyStreamedSteps(environment *operator.Environment, source operator.Stream) (operator.Stream, error) {
	stream, err := environment.Apply(source, s.Steps)
	runSteps := stream.Run
	stream.Run = func(ctx context.Context, newConsumer func() operator.Consumer) error {
		return runSteps(ctx, func() operator.Consumer {
			slot, ctx, consume := s.startingWorker.slot, s.startingWorker.ctx, newConsumer()
			if slot == nil {
				return consume
			}
			return func(block *column.Block) error {
				slot.Release()
				if err := consume(block); err != nil {
					return err
				}
				return slot.Acquire(ctx) // A step can make more blocks from the same input.
			}
		})
	}
	return stream, err
}

func (s *scanner) findColumn(name string) int {
	return slices.IndexFunc(s.Columns, func(source plan.SourceColumn) bool { return source.Name == name })
}

func (s *scanner) run(ctx context.Context, threadCount int, newConsumer func() operator.Consumer) error {
	partitions, err := s.selectPartitions(ctx, threadCount)
	if err != nil {
		return err
	}
	rowCount := uint64(0)
	var tasks []task
	for _, partition := range s.orderPartitions(partitions) {
		tasks = append(tasks, task{partition: partition, undecided: partition.undecided})
		for index := 0; index < len(partition.Files) && rowCount < uint64(threadCount)*part.MaximumGranuleRows; index++ {
			rowCount += partition.Files[index].RowCount()
		}
	}
	s.tasks.initialize(tasks)
	// A table of a few rows is read by one worker, which keeps its rows in order.
	workerCount := int(min(uint64(threadCount), rowCount/part.MaximumGranuleRows+1))
	if len(tasks) == 0 {
		return ctx.Err()
	}
	first := s.newWorker()
	first.start(newConsumer)
	defer first.release()
	if s.keyIntervals != nil && !s.IsStreamed && workerCount > 1 {
		if isDone, err := first.runTasks(ctx, serialLookupDuration); isDone {
			return err
		}
	}
	return operator.RunWorkers(ctx, workerCount, func(ctx context.Context, index int) error {
		w := first
		if index > 0 {
			w = s.newWorker()
			w.start(newConsumer)
			defer w.release()
		}
		_, err := w.runTasks(ctx, math.MaxInt64)
		return err
	})
}

// runTasks returns when the scan has ended, or with isDone false when it has run tasks for maximumDuration.
func (w *worker) runTasks(ctx context.Context, maximumDuration time.Duration) (isDone bool, err error) {
	defer w.slot.Release()
	if w.ctx, w.granule.reader.Context = ctx, ctx; w.Task != nil {
		finish, err := w.Task.RegisterWorker(ctx)
		if err != nil {
			return true, err
		}
		defer finish()
	}
	defer context.AfterFunc(ctx, w.tasks.stop)()
	for startTime := (time.Time{}); startTime.IsZero() || time.Since(startTime) < maximumDuration; {
		next, ok := w.tasks.pop(w.slot.Release)
		if !ok {
			return true, ctx.Err()
		}
		if err := w.waitForSlot(ctx); err != nil {
			return true, err
		}
		if w.subtasks = w.subtasks[:0]; startTime.IsZero() && maximumDuration < math.MaxInt64 {
			startTime = time.Now()
		}
		if err := w.runTask(ctx, &next); err != nil {
			return true, w.reportCorruption(next.file, err)
		}
		w.Counters.Steps.Add(1)
		w.finishTask(next, w.subtasks)
	}
	return false, nil
}

// reportCorruption tells the replica if err says that file is corrupt, and returns err with a code.
func (s *scanner) reportCorruption(file *part.File, err error) error {
	if !errors.Is(err, part.ErrCorrupt) {
		return err
	}
	if s.Snapshot.ReportCorrupt != nil {
		s.Snapshot.ReportCorrupt(file, err)
	}
	return errcode.New(errcode.CorruptedData, "%w", err)
}
