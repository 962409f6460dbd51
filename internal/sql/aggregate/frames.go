package aggregate

import (
	"cmp"
	"context"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
)

// Frame is the rows [Start, End) of a window.
type Frame struct {
	Start, End uint32
}

func (f Frame) getRowCount() int { return int(f.End - f.Start) }

// Reserver gets the memory that a computation has or is about to allocate. It fails if that exceeds a limit, or if
// the query is cancelled.
type Reserver func(sizeBytes int) error

// add returns the reserver for a computation during which heldBytes more stay allocated.
func (r Reserver) add(heldBytes int) Reserver {
	return func(sizeBytes int) error { return r(heldBytes + sizeBytes) }
}

// frameEvaluator is the signature of Function.EvaluateFrames.
type frameEvaluator func(ctx context.Context, frames []Frame, arguments []column.Vector, reserve Reserver) (column.Vector, error)

const (
	// maximumDirectOverlap is the mean number of frames around a row up to which each frame adds all of its rows.
	maximumDirectOverlap = 32
	// leafRows is the row count of a leaf of the segment tree.
	leafRows = 16
	// These bound the frames of one accumulator, and the rows or states that are copied at a time.
	maximumChunkFrames = 1024
	maximumChunkBytes  = 1 << 20
)

// EvaluateFrames returns the result for each of frames, which are ranges of the rows of arguments. There is at least one
// frame, and neither their starts nor their ends decrease.
func (f *Function) EvaluateFrames(ctx context.Context, frames []Frame, arguments []column.Vector, reserve Reserver) (column.Vector, error) {
	totalRows, maximumRows, isCumulative := 0, 0, true
	for index, frame := range frames {
		previous := frames[max(index-1, 0)]
		totalRows, maximumRows = totalRows+frame.getRowCount(), max(maximumRows, frame.getRowCount())
		isCumulative = isCumulative && (frame.Start == previous.Start || frame.Start >= previous.End)
	}
	rowCount := frames[len(frames)-1].End
	a := &frameAggregation{
		ctx: ctx, function: f, arguments: arguments, reserve: reserve, results: column.NewVector(f.ResultType),
		gathered:  make([]column.Vector, len(arguments)),
		chunkRows: max(maximumChunkBytes/max(column.MeasureLargestRow(arguments), 16), 1),
	}
	_, a.hasFixedSize = column.MeasureDefault(f.StateType)
	switch {
	case totalRows <= maximumDirectOverlap*int(rowCount):
		return a.results, a.aggregateChunks(frames, a.addRows)
	case f.slideFrames != nil:
		return f.slideFrames(ctx, frames, arguments, reserve)
	case isCumulative && a.hasFixedSize:
		return a.results, a.aggregateChunks(frames, (&runningState{frameAggregation: a}).addFromCheckpoints)
	case isCumulative:
		return a.results, (&runningState{frameAggregation: a}).appendResults(frames)
	}
	if err := a.buildTree(rowCount, maximumRows); err != nil {
		return nil, err
	}
	return a.results, a.aggregateChunks(frames, a.addFromTree)
}

// frameAggregation computes frames with nothing but the Accumulator of a function. Rows reach each state in their order.
type frameAggregation struct {
	ctx          context.Context
	function     *Function
	arguments    []column.Vector
	chunkRows    int
	reserve      Reserver
	results      column.Vector
	hasFixedSize bool // Of the state.
	// The buffers of addRows.
	rows, ids []uint32
	gathered  []column.Vector
	// tree is a segment tree. Group i of tree[level] has the leafRows<<level rows from i times that count.
	tree []Accumulator
}

func (a *frameAggregation) checkMemory(accumulator Accumulator) error {
	return a.reserve(accumulator.SizeBytes() + column.MeasureCapacity(a.results))
}

// aggregateChunks appends the result of each frame. fill adds frame i of its argument to group firstID+i.
func (a *frameAggregation) aggregateChunks(frames []Frame, fill func(target Accumulator, firstID int, frames []Frame) error) error {
	var accumulator Accumulator
	for len(frames) > 0 {
		count := 0
		for rowCount := 0; count < min(len(frames), maximumChunkFrames) && (a.hasFixedSize || rowCount < 16*a.chunkRows); count++ {
			rowCount += frames[count].getRowCount()
		}
		accumulator = a.function.ResetAccumulator(accumulator)
		accumulator.Grow(count)
		if err := fill(accumulator, 0, frames[:count]); err != nil {
			return err
		}
		a.results.AppendRange(accumulator.GatherResults(a.ctx, column.FillSequence(nil, count), 1), 0, count)
		if err := a.checkMemory(accumulator); err != nil {
			return err
		}
		frames = frames[count:]
	}
	return nil
}

// addRows adds the rows of frames[i] to group firstID+i of target.
func (a *frameAggregation) addRows(target Accumulator, firstID int, frames []Frame) error {
	for index, frame := range frames {
		for frame.Start < frame.End {
			rows, ids := a.rows, a.ids
			for ; frame.Start < frame.End && len(rows) < a.chunkRows; frame.Start++ {
				rows, ids = append(rows, frame.Start), append(ids, uint32(firstID+index))
			}
			a.rows, a.ids = rows, ids
			if len(rows) < a.chunkRows {
				break
			}
			if err := a.flushRows(target); err != nil {
				return err
			}
		}
	}
	return a.flushRows(target)
}

func (a *frameAggregation) flushRows(target Accumulator) error {
	if len(a.rows) > 0 {
		for index, argument := range a.arguments {
			a.gathered[index] = column.GatherInto(a.gathered[index], argument, a.rows)
		}
		target.Add(&hashtable.Assignment{RowCount: len(a.rows), IDs: a.ids}, a.gathered)
	}
	a.rows, a.ids = a.rows[:0], a.ids[:0]
	return a.checkMemory(target)
}

// runningState is the state of the rows that a sequence of frames has reached. Each frame extends the previous one or starts after it.
type runningState struct {
	*frameAggregation
	accumulator Accumulator // Has one group.
	added       Frame
}

func (r *runningState) advance(frame Frame) error {
	if r.accumulator == nil || frame.Start != r.added.Start {
		r.accumulator, r.added = r.function.ResetAccumulator(r.accumulator), Frame{frame.Start, frame.Start}
		r.accumulator.Grow(1)
	}
	missing := Frame{r.added.End, frame.End}
	r.added = frame
	return r.addRows(r.accumulator, 0, []Frame{missing})
}

// appendResults appends the result of each frame, and copies no state.
func (r *runningState) appendResults(frames []Frame) error {
	for _, frame := range frames {
		if err := r.advance(frame); err != nil {
			return err
		}
		r.results.AppendRange(r.accumulator.GatherResults(r.ctx, []uint32{0}, 1), 0, 1)
	}
	return nil
}

// addFromCheckpoints is addRows for a state of fixed size. It copies the running state once for several frames, which
// saves most calls of the accumulator, and then adds their remaining rows.
func (r *runningState) addFromCheckpoints(target Accumulator, firstID int, frames []Frame) error {
	checkpoints, indexes, remainders := column.NewVector(r.function.StateType), make([]uint32, len(frames)), make([]Frame, len(frames))
	for index, frame := range frames {
		if index == 0 || frame.Start != r.added.Start || frame.End >= r.added.End+leafRows {
			if err := r.advance(frame); err != nil {
				return err
			}
			checkpoints.AppendRange(r.accumulator.GatherStates([]uint32{0}), 0, 1)
		}
		indexes[index], remainders[index] = uint32(checkpoints.Len()-1), Frame{r.added.End, frame.End}
	}
	if err := target.MergeStates(column.FillRange(nil, firstID, len(frames)), checkpoints.Gather(indexes)); err != nil {
		return err
	}
	return r.addRows(target, firstID, remainders)
}

// buildTree builds the levels whose nodes fit a frame of maximumRows.
func (a *frameAggregation) buildTree(rowCount uint32, maximumRows int) error {
	for nodeRows := leafRows; nodeRows <= maximumRows; nodeRows *= 2 {
		level, nodeCount, chunkNodes := a.function.NewAccumulator(), int(rowCount)/nodeRows, max(a.chunkRows/nodeRows, 1)
		level.Grow(nodeCount)
		for first := 0; first < nodeCount; first += chunkNodes {
			if err := a.fillNodes(level, first, min(chunkNodes, nodeCount-first)); err != nil {
				return err
			}
		}
		a.tree, a.reserve = append(a.tree, level), a.reserve.add(level.SizeBytes())
	}
	return nil
}

// fillNodes computes count nodes of the next level of the tree.
func (a *frameAggregation) fillNodes(level Accumulator, first, count int) error {
	if a.tree == nil {
		return a.addRows(level, first, column.MapSlice(column.FillRange(nil, first, count), func(leaf uint32) Frame {
			return Frame{leaf * leafRows, (leaf + 1) * leafRows}
		}))
	}
	children := column.FillRange(nil, 2*first, 2*count)
	parents := column.MapSlice(children, func(child uint32) uint32 { return child / 2 })
	return a.mergeNodes(level, nodeList{level: len(a.tree) - 1, nodes: children, targetIDs: parents})
}

// nodeList assigns nodes of one level of the tree to groups.
type nodeList struct {
	level            int
	nodes, targetIDs []uint32
}

func (l *nodeList) add(node uint32, targetID int) {
	l.nodes, l.targetIDs = append(l.nodes, node), append(l.targetIDs, uint32(targetID))
}

func (a *frameAggregation) mergeNodes(target Accumulator, list nodeList) error {
	if len(list.nodes) == 0 {
		return nil
	}
	return cmp.Or(target.MergeStates(list.targetIDs, a.tree[list.level].GatherStates(list.nodes)), a.checkMemory(target))
}

// addFromTree is addRows in logarithmic time. A frame consists of the rows before its first whole leaf, nodes of ascending
// and then of descending levels, and the rows after its last whole leaf.
func (a *frameAggregation) addFromTree(target Accumulator, firstID int, frames []Frame) error {
	heads, tails, lists := make([]Frame, len(frames)), make([]Frame, len(frames)), make([]nodeList, 2*len(a.tree))
	for index, frame := range frames {
		start, end := (frame.Start+leafRows-1)/leafRows, frame.End/leafRows
		heads[index] = Frame{frame.Start, min(start*leafRows, frame.End)}
		tails[index] = Frame{max(end*leafRows, heads[index].End), frame.End}
		for level := 0; start < end; level, start, end = level+1, (start+1)/2, end/2 {
			if start%2 == 1 {
				lists[level].add(start, firstID+index)
			}
			if end%2 == 1 {
				lists[len(lists)-1-level].add(end-1, firstID+index)
			}
		}
	}
	if err := a.addRows(target, firstID, heads); err != nil {
		return err
	}
	for index, list := range lists {
		list.level = min(index, len(lists)-1-index)
		if err := a.mergeNodes(target, list); err != nil {
			return err
		}
	}
	return a.addRows(target, firstID, tails)
}
