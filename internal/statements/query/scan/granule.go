package scan

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/storage/codec"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// maximumBatchBytes bounds the values of one column that the part lacks. It is several of the chunks in which they are computed.
const maximumBatchBytes = 4 * part.MaximumGranuleBytes

// maximumCachedBlockBytes is the size of a granule of 64-bit values.
const maximumCachedBlockBytes = 8 * part.MaximumGranuleRows

// granuleReader decodes the columns of one granule on demand, for a shrinking set of its rows.
type granuleReader struct {
	reader      *part.Reader
	sources     []plan.SourceColumn
	reservation *operator.Reservation // Of the largest granule, because buffers are reused.

	segment *part.Segment
	index   int
	// block has the current rows. A vector is nil until load has been called for the current rows.
	block     column.Block
	rows      []uint32 // The current rows within the granule. Valid unless isWhole.
	isWhole   bool
	readBytes uint64
	cached    *part.CachedGranule // Nil unless the granule is read through the cache of lookups.

	whole   []column.Vector      // For each column, all its rows if they have been decoded.
	buffers []column.Vector      // For each column, reusable storage for some rows of whole.
	details []codec.StringDetail // For each column, the detail of its vectors in whole and block.
}

func newGranuleReader(reader *part.Reader, sources []plan.SourceColumn, reservation *operator.Reservation) granuleReader {
	reader.MaximumBatchBytes = maximumBatchBytes
	return granuleReader{
		reader: reader, sources: sources, reservation: reservation, block: column.Block{Vectors: make([]column.Vector, len(sources))},
		whole: make([]column.Vector, len(sources)), buffers: make([]column.Vector, len(sources)),
		details: make([]codec.StringDetail, len(sources)),
	}
}

func (g *granuleReader) begin(segment *part.Segment, index int) {
	g.segment, g.index, g.isWhole, g.readBytes, g.block.RowCount = segment, index, true, 0, segment.GetRowCount(index)
	g.cached = nil
	clear(g.block.Vectors)
	clear(g.whole)
}

func (g *granuleReader) enableCache() { g.cached = g.segment.LookUpGranule(g.index) }

// readCached returns all rows of a column, or nil.
func (g *granuleReader) readCached(id schema.ColumnID) (column.Vector, error) {
	if g.cached == nil {
		return nil, nil
	}
	return g.reader.ReadCached(g.cached, g.segment, g.index, id)
}

// isCacheable is false for a column that can have long strings or arrays. A read decodes only the rows of those that it needs.
func (g *granuleReader) isCacheable(t *column.Type) bool {
	return t.LowCardinality || !t.Kind.IsString() && t.Elements == nil || g.segment.GetGranule(g.index).SizeBytes <= maximumCachedBlockBytes
}

// readInsertIndexes returns the current rows of the hidden column.
func (g *granuleReader) readInsertIndexes() (column.Vector, error) {
	whole, err := g.readCached(part.InsertColumnID)
	if whole == nil && err == nil {
		whole, err = g.reader.Read(g.segment, g.index, part.InsertColumnID)
	}
	if err != nil || g.isWhole {
		return whole, err
	}
	return whole.Gather(g.rows), nil
}

// load sets the vectors of block for reads.
func (g *granuleReader) load(reads []columnRead) (err error) {
	for _, read := range reads {
		index := read.index
		if g.details[index] < read.detail || g.block.Vectors[index] == nil && g.whole[index] == nil {
			g.details[index], g.block.Vectors[index], g.whole[index] = read.detail, nil, nil
		}
		if g.block.Vectors[index] != nil {
			continue
		}
		wasRead := g.whole[index] != nil
		if !wasRead && g.cached != nil && g.isCacheable(g.sources[index].Type) {
			if g.whole[index], err = g.readCached(g.sources[index].ID); err != nil {
				return err
			}
		}
		vector := g.whole[index]
		switch {
		case vector == nil && g.isWhole:
			vector, err = g.reader.ReadDetail(g.segment, g.index, g.sources[index].ID, nil, read.detail)
			g.whole[index] = vector
		case vector == nil:
			vector, err = g.reader.ReadDetail(g.segment, g.index, g.sources[index].ID, g.rows, read.detail)
		case g.isWhole:
		case len(g.rows) > 0 && int(g.rows[len(g.rows)-1]-g.rows[0]) == len(g.rows)-1:
			vector = vector.Slice(int(g.rows[0]), int(g.rows[0])+len(g.rows))
		default:
			g.buffers[index] = column.GatherInto(g.buffers[index], vector, g.rows)
			vector = g.buffers[index]
		}
		if wasRead {
			g.block.Vectors[index] = vector
			continue
		}
		if err != nil {
			return err
		}
		g.block.Vectors[index], g.readBytes = vector, g.readBytes+uint64(vector.SizeBytes())
		if err := g.reservation.Reserve(int(g.readBytes)); err != nil {
			return err
		}
	}
	return nil
}

// keepRows keeps the given rows of block, which are in ascending order.
func (g *granuleReader) keepRows(rows []uint32) {
	if len(rows) == g.block.RowCount {
		return
	}
	if g.isWhole {
		g.rows = append(g.rows[:0], rows...)
	} else {
		g.rows = column.GatherValues(g.rows, g.rows, rows)
	}
	g.isWhole, g.block.RowCount = false, len(rows)
	clear(g.block.Vectors)
}

// keepRange keeps rows [start, end) of the whole granule.
func (g *granuleReader) keepRange(start, end int) {
	if end-start < g.block.RowCount {
		g.rows, g.isWhole, g.block.RowCount = column.FillRange(g.rows, start, end-start), false, end-start
		clear(g.block.Vectors)
	}
}

// visitChunks divides the current rows, so that a wide column which the part lacks is no larger than a stored one. It makes
// each chunk the current rows, and calls visit. A chunk has at most chunkRows, which does not exceed the current row count.
func (g *granuleReader) visitChunks(chunkRows int, visit func() error) error {
	for _, source := range g.sources {
		if !g.segment.HasColumn(source.ID) {
			rowBytes, _ := column.MeasureDefault(source.Type)
			chunkRows = min(chunkRows, part.MaximumGranuleBytes/max(rowBytes, 1)+1)
		}
	}
	if chunkRows == g.block.RowCount {
		return visit()
	}
	rows, totalBytes := slices.Clone(g.rows), g.readBytes
	if g.isWhole {
		rows = column.FillSequence(rows, g.block.RowCount)
	}
	for chunk := range slices.Chunk(rows, chunkRows) {
		g.rows, g.isWhole, g.block.RowCount, g.readBytes = append(g.rows[:0], chunk...), false, len(chunk), 0
		clear(g.block.Vectors)
		if err := visit(); err != nil {
			return err
		}
		totalBytes += g.readBytes
	}
	g.readBytes = totalBytes
	return nil
}
