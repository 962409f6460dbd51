package scan

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/storage/codec"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	// taskGranuleCount is small enough to balance the workers, and large enough that the stack is rarely locked.
	taskGranuleCount = 8
	// countBlockRows bounds a block without columns, for which later steps can still compute constants.
	countBlockRows = 1 << 16
	// unprunedGranuleCount is the result of a lookup that costs less to read than the ranges of its segment cost to decode.
	unprunedGranuleCount = 3
)

// worker is the state of one goroutine of a scan.
type worker struct {
	*scanner
	ctx         context.Context // Ends when another worker fails or reaches a LIMIT.
	newConsumer func() operator.Consumer
	consumer    operator.Consumer // Nil until the first block, so that an idle worker allocates no state downstream.
	subtasks    []task
	label       int               // That of the present task.
	slot        *scheduler.Worker // Nil if the scan needs none.

	analyzers  []*expr.RangeAnalyzer // For each condition. Nil until used, like evaluators.
	evaluators []*expr.Evaluator
	ranges     []expr.Range // For each column.

	granule        granuleReader
	releaseBuffers func()
	deleteReader   *part.Reader // Nil until used. It has its own buffers.
	passed         []uint32
	smallTasks     []task
	copiedFiles    []*part.File
	literalFlags   []uint8
	result         column.Block
}

// newWorker returns a worker that can only prune, until start is called.
func (s *scanner) newWorker() *worker {
	return &worker{scanner: s, analyzers: make([]*expr.RangeAnalyzer, len(s.conditions)), ranges: make([]expr.Range, len(s.Columns))}
}

func (w *worker) start(newConsumer func() operator.Consumer) {
	w.newConsumer, w.evaluators = newConsumer, make([]*expr.Evaluator, len(w.conditions))
	w.granule = newGranuleReader(part.NewReader(w.Snapshot.Table, w.defaults), w.Columns, w.memory.NewReservation())
	w.granule.reader.ReportFailedDefault = w.Snapshot.ReportFailedDefault
	w.granule.reader.Reserve = func(sizeBytes int) error { return w.granule.reservation.Reserve(int(w.granule.readBytes) + sizeBytes) }
	if w.releaseBuffers = w.granule.reader.BorrowBuffers(); w.Task != nil {
		w.slot = w.Task.NewWorker()
	}
}

// release returns the memory of the buffers of a worker that has started.
func (w *worker) release() {
	w.releaseBuffers()
	w.granule.reservation.Release()
	for _, evaluator := range w.evaluators {
		if evaluator != nil {
			evaluator.Release()
		}
	}
}

// waitForSlot counts as computing, because a second attempt on another replica would add to the overload.
func (w *worker) waitForSlot(ctx context.Context) error {
	w.Counters.ComputingCount.Add(1)
	defer w.Counters.ComputingCount.Add(-1)
	return w.slot.Acquire(ctx)
}

func (w *worker) runTask(ctx context.Context, next *task) error {
	if next.file != nil && next.segment == nil && next.segmentNumber == 0 && !next.isCopy {
		if hasRows, err := w.selectInserts(next); !hasRows {
			return err
		}
		var err error
		if next.deletes, err = w.Snapshot.Deletes.OpenFilter(ctx, next.file); err != nil {
			return err
		}
	}
	t := *next
	w.label = t.label
	switch {
	case t.file == nil:
		return w.splitPartition(t)
	case t.granules != nil:
		return w.readGranules(ctx, t)
	case t.segmentNumber == 0 && t.undecided == 0 && len(w.output) == 0 && t.isInsertSelected == nil && t.deletes == nil && !t.isCopy:
		rowCount, err := w.Snapshot.Deletes.CountStoredRows(t.file)
		if err != nil {
			return err
		}
		return w.emitCount(ctx, rowCount)
	case t.segmentNumber == 0:
		return w.splitFile(t)
	}
	return w.splitSegment(t)
}

func (w *worker) splitPartition(t task) error {
	selected, err := w.selectFiles(t.partition.Partition, t.undecided)
	w.addFileTasks(t, selected)
	if w.cutoff != nil && w.cutoff.Key.Descending {
		slices.Reverse(w.subtasks) // Newer parts tend to hold greater values.
	}
	return err
}

func (w *worker) splitFile(t task) error {
	segmentCount, err := t.file.GetSegmentCount()
	if err != nil {
		return err
	}
	if segmentCount == 1 && w.cutoff == nil && t.undecided&^w.fileConditions == 0 { // selectFiles has used the same ranges.
		t.segmentNumber = 1
		return w.splitSegment(t)
	}
	selected, err := w.selectRanges(t.file.GetSegmentRanges, segmentCount, selectAll(segmentCount, t.undecided))
	for _, segment := range selected {
		w.subtasks = append(w.subtasks, task{file: t.file, segmentNumber: segment.index + 1, undecided: segment.undecided, deletes: t.deletes})
	}
	return err
}

func (w *worker) splitSegment(t task) error {
	segment, err := t.file.LoadSegment(t.segmentNumber - 1)
	if err != nil {
		return err
	}
	selected, err := w.selectGranules(segment, t.undecided)
	if err == nil {
		selected, err = w.applyProbes(segment, selected)
	}
	if len(selected) == 0 {
		return err
	}
	deletes, err := t.deletes.OpenSegment(segment, t.segmentNumber-1)
	if err != nil {
		return err
	}
	shared, err := w.evaluateShared(segment, selected)
	for granules := range slices.Chunk(selected, taskGranuleCount) {
		w.subtasks = append(w.subtasks, task{file: t.file, segment: segment, granules: granules, shared: shared, deletes: deletes})
	}
	return err
}

func (w *worker) selectGranules(segment *part.Segment, undecided conditionSet) (selected []selectedRange, err error) {
	if !w.hasKeyCondition(undecided) {
		selected = selectAll(segment.GranuleCount(), undecided)
	} else if selected, err = w.findGranules(segment, undecided); err != nil || len(selected) <= unprunedGranuleCount && w.cutoff == nil {
		return selected, err
	}
	getRanges := func(id schema.ColumnID, t *column.Type) (part.Ranges, error) {
		return w.getGranuleRanges(segment, id, t)
	}
	return w.selectRanges(getRanges, segment.GranuleCount(), selected)
}

func (w *worker) emit(block *column.Block) error {
	w.Counters.ComputingCount.Add(1)
	defer w.Counters.ComputingCount.Add(-1)
	if w.consumer == nil {
		w.createConsumer()
	}
	return w.consumer(block)
}

func (w *worker) createConsumer() {
	w.startMutex.Lock()
	defer w.startMutex.Unlock()
	if w.startingWorker = w; w.Units != nil {
		w.Units.BindLabel(&w.label)
	}
	w.consumer = w.newConsumer()
}

func (w *worker) emitCount(ctx context.Context, rowCount uint64) error {
	err := w.Counters.AddRows(rowCount, 0)
	for ; rowCount > 0 && err == nil; rowCount -= min(rowCount, countBlockRows) {
		err = cmp.Or(ctx.Err(), w.emit(&column.Block{RowCount: int(min(rowCount, countBlockRows))}))
	}
	return err
}

func (w *worker) readGranules(ctx context.Context, t task) error {
	var keyRanges part.Ranges
	if w.cutoff != nil {
		var err error
		if keyRanges, err = w.getGranuleRanges(t.segment, w.Columns[w.cutoffColumn].ID, w.Columns[w.cutoffColumn].Type); err != nil {
			return err
		}
	}
	for _, granule := range t.granules {
		if w.cutoff != nil && w.isBeyondCutoff(keyRanges, granule.index) {
			continue
		}
		if err := w.waitForSlot(ctx); err != nil {
			return err
		}
		w.granule.begin(t.segment, granule.index)
		if err := w.readGranule(granule.undecided, t); err != nil {
			return err
		}
		if err := cmp.Or(w.Counters.AddRows(uint64(t.segment.GetRowCount(granule.index)), w.granule.readBytes), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) readGranule(undecided conditionSet, t task) error {
	undecided, err := w.applyKeyIntervals(undecided)
	if err == nil && t.isInsertSelected != nil && w.granule.block.RowCount > 0 {
		err = w.keepInserts(t.file, t.isInsertSelected)
	}
	if err != nil || w.granule.block.RowCount == 0 {
		return err
	}
	// No condition of the query may fail on a deleted row.
	if err := w.removeDeletedRows(t.deletes); err != nil || w.granule.block.RowCount == 0 {
		return err
	}
	if shared := t.shared; shared != nil && w.granule.isWhole && undecided.getFirst() == shared.condition {
		if err := w.applyShared(shared); err != nil {
			return err
		}
		undecided &^= 1 << shared.condition
	}
	return w.readChunks(undecided, w.granule.block.RowCount)
}

// readChunks calls readRows for at most chunkRows at a time, and for fewer if their computed defaults prove too large.
func (w *worker) readChunks(undecided conditionSet, chunkRows int) error {
	return w.granule.visitChunks(chunkRows, func() error {
		remaining := undecided // A random condition must not filter a row twice.
		err := w.readRows(&remaining)
		if tooLarge, ok := errors.AsType[*part.BatchSizeError](err); ok {
			return w.readChunks(remaining, (tooLarge.RowCount+1)/2)
		}
		return err
	})
}

// readRows emits those of the current rows of the granule that satisfy the undecided conditions. It removes each
// condition that it has applied from undecided.
func (w *worker) readRows(undecided *conditionSet) error {
	block, isCutOff := &w.granule.block, w.cutoff == nil
	for index := 0; index <= len(w.conditions) && block.RowCount > 0; index++ {
		var err error
		// The cutoff is as cheap as a simple condition.
		if !isCutOff && (index == len(w.conditions) || !w.conditions[index].isSimple) {
			isCutOff, err = true, w.applyCutoff()
		}
		if err == nil && *undecided&(1<<index) != 0 && block.RowCount > 0 {
			if err = w.applyCondition(index); err == nil {
				*undecided &^= 1 << index
			}
		}
		if err != nil {
			return err
		}
	}
	if block.RowCount == 0 {
		return nil
	}
	if err := w.granule.load(w.output); err != nil {
		return err
	}
	w.result.RowCount, w.result.Vectors = block.RowCount, w.result.Vectors[:0]
	for _, read := range w.output {
		w.result.Vectors = append(w.result.Vectors, block.Vectors[read.index])
	}
	return w.emit(&w.result)
}

func (w *worker) applyCutoff() error {
	bound := w.cutoff.GetBound()
	if bound == nil {
		return nil
	}
	if err := w.granule.load([]columnRead{{w.cutoffColumn, codec.StringContent}}); err != nil {
		return err
	}
	w.passed = bound.SelectRows(w.granule.block.Vectors[w.cutoffColumn], w.passed)
	w.granule.keepRows(w.passed)
	return nil
}

func (w *worker) getEvaluator(index int) (*expr.Evaluator, error) {
	if w.evaluators[index] == nil {
		program, err := w.conditions[index].getProgram()
		if err != nil {
			return nil, err
		}
		w.evaluators[index] = program.NewEvaluator()
	}
	return w.evaluators[index], nil
}

func (w *worker) applyCondition(index int) error {
	if err := w.granule.load(w.conditions[index].reads); err != nil {
		return err
	}
	w.Counters.ComputingCount.Add(1)
	defer w.Counters.ComputingCount.Add(-1)
	evaluator, err := w.getEvaluator(index)
	if err != nil {
		return err
	}
	if w.passed, err = evaluator.SelectRows(&w.granule.block, w.passed[:0]); err == nil {
		w.granule.keepRows(w.passed)
	}
	return err
}
