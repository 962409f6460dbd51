package hashtable

import (
	"bytes"
	"unsafe"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// Assignment holds the IDs of the rows of one block, row by row or run by run.
type Assignment struct {
	RowCount int
	// IDs has one element for each row if RunEnds is nil, and otherwise one for each run.
	IDs []uint32
	// RunEnds holds the row after the last of each run. A run can be empty.
	RunEnds []uint32

	rowIDs []uint32 // The cached result of GetRowIDs, or empty.
}

func (a *Assignment) reset(rowCount int) {
	a.RowCount, a.RunEnds, a.rowIDs = rowCount, nil, a.rowIDs[:0]
}

// GetRowIDs returns one ID for each row.
func (a *Assignment) GetRowIDs() []uint32 {
	if a.RunEnds == nil {
		return a.IDs
	}
	if len(a.rowIDs) != a.RowCount {
		a.rowIDs = column.Resize(a.rowIDs, a.RowCount)
		start := uint32(0)
		for run, end := range a.RunEnds {
			id, rows := a.IDs[run], a.rowIDs[start:end]
			for index := range rows {
				rows[index] = id
			}
			start = end
		}
	}
	return a.rowIDs
}

// Select sets a to the given rows of source, which are in ascending order.
func (a *Assignment) Select(source *Assignment, rows []uint32) {
	runEnds := a.RunEnds[:0]
	a.reset(len(rows))
	if source.RunEnds == nil {
		a.IDs = column.GatherValues(a.IDs, source.IDs, rows)
		return
	}
	a.IDs = append(a.IDs[:0], source.IDs...)
	position := 0
	for _, end := range source.RunEnds {
		for position < len(rows) && rows[position] < end {
			position++
		}
		runEnds = append(runEnds, uint32(position))
	}
	a.RunEnds = runEnds
}

const (
	// A run costs about as much as minimumMeanRunLength single rows, because its end is a mispredicted branch.
	minimumMeanRunLength = 16
	// A block can begin with one short run for every slackRows of its rows.
	slackRows = 128
	// runChunkRows is the number of rows that one call of the vectorized bytes.Equal compares.
	runChunkRows = 128
)

// runFinder finds the rows at which a key differs from the previous row.
type runFinder struct {
	starts, refined []uint32
}

// findStarts returns the first row of each run of equal keys, or nil if the runs are short. Adjacent runs
// can have equal keys.
func (f *runFinder) findStarts(keys []column.Vector, rowCount int) []uint32 {
	if rowCount < minimumMeanRunLength && len(keys) > 0 || rowCount == 0 {
		return nil
	}
	f.starts = append(f.starts[:0], 0)
	for _, key := range keys {
		if !f.refine(key) {
			return nil
		}
	}
	if len(f.starts) > max(rowCount/4, 1) {
		return nil
	}
	return f.starts
}

// refine splits the runs at the rows where key changes. It reports whether the runs are still long.
func (f *runFinder) refine(key column.Vector) bool {
	switch v := key.(type) {
	case *column.Dictionary:
		return refineRuns(f, v.Codes)
	case *column.Nullable:
		return refineRuns(f, v.Nulls) && f.refine(v.Values)
	case column.FixedWidth:
		switch v.Width() {
		case 1:
			return refineRuns(f, v.Bytes())
		case 2:
			return refineRuns(f, viewAs[uint16](v))
		case 4:
			return refineRuns(f, viewAs[uint32](v))
		case 8:
			return refineRuns(f, viewAs[uint64](v))
		}
	}
	return false
}

func refineRuns[T unsigned](f *runFinder, values []T) bool {
	refined := f.refined[:0]
	for run, start := range f.starts {
		end := len(values)
		if run+1 < len(f.starts) {
			end = int(f.starts[run+1])
		}
		for row := int(start); row < end; row = findRunEnd(values[:end], row) {
			if len(refined) > 1+len(values)/slackRows+row/minimumMeanRunLength {
				f.refined = refined
				return false
			}
			refined = append(refined, uint32(row))
		}
	}
	f.starts, f.refined = refined, f.starts
	return true
}

// findRunEnd returns the first index after start whose value differs from values[start], or len(values).
func findRunEnd[T unsigned](values []T, start int) int {
	value, row := values[start], start+1
	for row+runChunkRows <= len(values) && values[row+runChunkRows-1] == value &&
		bytes.Equal(viewBytes(values[row-1:row+runChunkRows-1]), viewBytes(values[row:row+runChunkRows])) {
		row += runChunkRows
	}
	for row < len(values) && values[row] == value {
		row++
	}
	return row
}

type unsigned interface {
	uint8 | uint16 | uint32 | uint64
}

// viewAs returns the bytes of vector as values of type T, without a copy.
func viewAs[T unsigned](vector column.FixedWidth) []T {
	data := vector.Bytes()
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(data))), len(data)/int(unsafe.Sizeof(T(0))))
}

func viewBytes[T unsigned](values []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(T(0))))
}
