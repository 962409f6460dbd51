package part

import (
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// maximumHelperBytes is the size of encoded columns from which a Helper takes no further one.
const maximumHelperBytes = MaximumSegmentBytes / 2

// SpareCore is implemented by scheduler.SpareCore.
type SpareCore interface {
	// TryStart reports whether it will call step on another goroutine. The calls can be late, and end at any time.
	TryStart(step func() (hasMoreWork bool)) bool
	// Wait calls wait, which blocks.
	Wait(wait func())
}

// Helper encodes columns of a segment on a second core. It takes them from the last one down, while the Writer takes them from
// the first one up, so they need no estimate of their costs. The Writer then appends the helper's blocks, which makes the part
// the same as without a helper. A Helper keeps its buffers for the next segment.
type Helper struct {
	Core SpareCore
	// Load is the argument of Writer.WriteSegment, but is called concurrently with that. It is not called after WriteSegment has returned.
	Load func(schema.Column) (column.Vector, error)

	// writer has the finished columns in descending order, with the checksums of other offsets.
	writer   Writer
	granules []Granule
}

// columnClaims divides the columns of one segment. A late step of the helper finds none left, and touches nothing else.
type columnClaims struct {
	mutex sync.Mutex
	// The columns [next, end) are unclaimed.
	next, end int

	// stepMutex is held while the helper claims and writes a column.
	stepMutex sync.Mutex
	err       error // Of the helper. Guarded by stepMutex.
}

func (c *columnClaims) claimFirst() (index int, isClaimed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.next >= c.end {
		return 0, false
	}
	c.next++
	return c.next - 1, true
}

func (c *columnClaims) claimLast() (index int, isClaimed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.next >= c.end {
		return 0, false
	}
	c.end--
	return c.end, true
}

// close ends the claims, passes any wait for the helper's column to core, and returns the helper's error.
func (c *columnClaims) close(core SpareCore) error {
	c.mutex.Lock()
	c.next = c.end
	c.mutex.Unlock()
	if !c.stepMutex.TryLock() {
		core.Wait(c.stepMutex.Lock)
	}
	defer c.stepMutex.Unlock()
	return c.err
}

// writeColumnsWithHelper is the loop over the columns of a segment. The helper starts as soon as a core is idle.
func (w *Writer) writeColumnsWithHelper(h *Helper, rows []uint32, granules []Granule, load func(schema.Column) (column.Vector, error)) error {
	h.beginSegment(w, granules)
	claims := &columnClaims{end: len(w.footer.schema.columns)}
	defer func() { _ = claims.close(h.Core) }() // After a failure, the helper must stop using the caller's data too.
	step := func() bool {
		claims.stepMutex.Lock()
		defer claims.stepMutex.Unlock()
		index, isClaimed := claims.claimLast()
		if isClaimed {
			claims.err = errcode.CatchPanic("the encoding of a column", func() error { return h.writer.loadAndWriteColumn(index, rows, h.granules, h.Load) })
		}
		return isClaimed && claims.err == nil && len(h.writer.buffer) < maximumHelperBytes
	}
	isStarted := false
	for index, isClaimed := claims.claimFirst(); isClaimed; index, isClaimed = claims.claimFirst() {
		isStarted = isStarted || h.Core.TryStart(step)
		if err := w.loadAndWriteColumn(index, rows, granules, load); err != nil {
			return err
		}
	}
	if err := claims.close(h.Core); err != nil {
		return err
	}
	return w.appendHelpedColumns(h, granules)
}

// beginSegment shares those lists of w whose elements each belong to one column.
func (h *Helper) beginSegment(w *Writer, granules []Granule) {
	own := &h.writer
	own.table, own.filters, own.ranges, own.keySections = w.table, w.filters, w.ranges, w.keySections
	own.footer = footer{schema: w.footer.schema, compression: w.footer.compression}
	own.buffer, own.blockStart, own.blockSizes = own.buffer[:0], 0, own.blockSizes[:0]
	own.sections = sectionList{Offsets: append(own.sections.Offsets[:0], 0), Data: own.sections.Data[:0]}
	h.granules = append(h.granules[:0], granules...)
}

func (w *Writer) appendHelpedColumns(h *Helper, granules []Granule) error {
	own, blockCount := &h.writer, 1+len(granules)
	columnEnd := len(own.buffer)
	for position := own.sections.Len() - 1; position >= 0; position-- {
		blockSizes, columnStart := own.blockSizes[position*blockCount:][:blockCount], columnEnd
		for _, sizeBytes := range blockSizes {
			columnStart -= sizeBytes
		}
		blocks := own.buffer[columnStart:columnEnd]
		for _, sizeBytes := range blockSizes {
			if sizeBytes == 0 {
				w.blockSizes = append(w.blockSizes, 0)
				continue
			}
			w.buffer, blocks = append(w.buffer, blocks[:sizeBytes-checksumBytes]...), blocks[sizeBytes:]
			if err := w.finishColumnBlock(); err != nil {
				return err
			}
		}
		w.sections.Append(own.sections.Get(position))
		columnEnd = columnStart
	}
	for index, granule := range h.granules {
		granules[index].SizeBytes = max(granules[index].SizeBytes, granule.SizeBytes)
	}
	w.footer.summary.UncompressedBytes += own.footer.summary.UncompressedBytes
	return nil
}
