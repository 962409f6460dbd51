// Package scan reads the rows of a snapshot that satisfy a filter.
//
// The filter is split into the operands of its AND. Statistics decide each operand for a partition, then a
// segment, then a granule. An operand that is never true skips the rows. One that is always true is not
// evaluated, so its columns are not read. The rest are evaluated in order, each on the rows that passed the
// previous ones, and the output columns are decoded only for the rows that pass all.
//
// Workers share a stack of tasks. A task for a partition or a part pushes smaller tasks, so both a few
// large parts and many thousands of small ones are pruned and read in parallel.
package scan

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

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
	Snapshot  *part.Snapshot
	Columns   []plan.SourceColumn
	Filter    sql.Expression // Optional.
	Output    []string       // Names among Columns.
	Counters  *Counters
	Scheduler *scheduler.Scheduler // Optional.
	// IsStreamed says that the consumer can wait for a client or a peer, and so must run without a slot.
	IsStreamed bool
	// Steps, which must be row-local, are applied to the rows of a streamed scan before its worker releases the slot.
	Steps []plan.Step
	// LaterSteps, which are optional and begin with Steps, are the only consumer of Output. The scan then omits the content of strings that they only measure.
	LaterSteps []plan.Step
}

// scanner is the state that the workers of a scan share.
type scanner struct {
	Request
	memory     *operator.Memory
	defaults   schema.Defaults
	conditions []condition
	pruneOrder []int // Indexes of conditions.
	output     []columnRead

	partitionKeyColumns []schema.ColumnID

	cutoff       *operator.Cutoff // Nil unless ORDER BY ... LIMIT sorts by one of Columns first.
	cutoffColumn int
	tasks        taskStack
	cpuTask      *scheduler.Task // Nil if the scan needs no slots.

	startMutex     sync.Mutex
	startingWorker *worker // The one that creates its consumer. It holds startMutex.
}

func newScanner(environment *operator.Environment, request Request) (*scanner, []column.Field, error) {
	s := &scanner{Request: request, memory: environment.Memory}
	fields := make([]column.Field, len(request.Columns))
	for index, source := range request.Columns {
		if stored := request.Snapshot.Table.FindColumnByID(source.ID); stored == nil || !stored.Type.Equal(source.Type) {
			if request.Snapshot.Stale { // It can be from before ADD COLUMN, so another replica or a retry can succeed.
				return nil, nil, errcode.New(errcode.AllReplicasAreStale, "the stale replica lacks column %s", source.TableName)
			}
			return nil, nil, errcode.New(errcode.NoSuchColumnInTable, "column %s was dropped or changed while the query started", source.TableName)
		}
		fields[index] = source.Field
	}
	tableLayout, err := layout.Get(request.Snapshot.Table)
	if err != nil {
		return nil, nil, err
	}
	s.defaults, s.partitionKeyColumns = tableLayout, tableLayout.GetPartitionKeyColumns()
	return s, fields, s.compileConditions(fields, environment.Options)
}

// IsProvedEmpty reports whether the ranges of the partitions show that no row satisfies the filter of request. It reads no rows.
func IsProvedEmpty(ctx context.Context, environment *operator.Environment, request Request) (bool, error) {
	s, _, err := newScanner(environment, request)
	if err != nil {
		return false, err
	}
	partitions, err := s.selectPartitions(ctx, 1)
	for index := 0; index < len(partitions) && err == nil; index++ {
		var selected []selectedRange
		getRanges := func(id schema.ColumnID) (part.Ranges, error) { return partitions[index].GetRanges(id), nil }
		if selected, err = s.newWorker(ctx, nil).prune(getRanges, 1, partitions[index].undecided); len(selected) > 0 {
			return false, nil
		}
	}
	return err == nil, err
}

// NewStream returns the rows of request. The snapshot must stay valid until the stream has run.
func NewStream(environment *operator.Environment, request Request) (operator.Stream, error) {
	s, fields, err := newScanner(environment, request)
	if err != nil {
		return operator.Stream{}, err
	}
	s.planReads()
	stream := operator.Stream{}
	for _, name := range request.Output {
		stream.Fields = append(stream.Fields, fields[s.findColumn(name)])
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
				s.cpuTask.DisableRefusal()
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
	if s.Scheduler != nil && rowCount >= part.MaximumGranuleRows { // A smaller scan costs about as much as its request.
		s.cpuTask = s.Scheduler.NewScan()
	}
	return operator.RunWorkers(ctx, workerCount, func(ctx context.Context, _ int) error {
		if s.Scheduler != nil {
			finish, err := s.Scheduler.RegisterWorker(ctx)
			if err != nil {
				return err
			}
			defer finish()
		}
		defer context.AfterFunc(ctx, s.tasks.stop)()
		w := s.newWorker(ctx, newConsumer)
		defer w.release()
		if s.cpuTask != nil {
			w.slot = s.cpuTask.NewWorker()
		}
		for {
			next, ok := s.tasks.pop(w.slot.Release)
			if !ok {
				return ctx.Err()
			}
			if err := w.waitForSlot(ctx); err != nil {
				return err
			}
			w.subtasks = w.subtasks[:0]
			if err := w.runTask(ctx, &next); err != nil {
				return s.reportCorruption(next.file, err)
			}
			s.Counters.Steps.Add(1)
			s.finishTask(next, w.subtasks)
		}
	})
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
