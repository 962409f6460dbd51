package merge

import (
	"slices"
	"unsafe"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	// tileGranules is the count of output granules whose rows are decoded together. A tile of the widest numbers
	// fits into the L2 cache.
	tileGranules = 4
	tileRows     = tileGranules * part.MaximumGranuleRows
	// tileCapacity is the length of a tile's vector. A 16-bit index into it needs no bounds check.
	tileCapacity = 1 << 16
	// maximumTiledSources bounds the memory of the streams, which is up to 200 KiB each.
	maximumTiledSources = 128
	// groupRows is the count of consecutive rows that are copied at once. In a tile, that many unused rows follow each
	// source, so the first and the last index of a group tell whether its rows are consecutive.
	groupRows    = 16
	granuleStart = tileRows + maximumTiledSources*groupRows
)

// tiling divides the rows of a segment into tiles. The vector of a tile concatenates its rows of each source.
type tiling struct {
	rows           []uint16 // For each row of the segment: its index in the vector of its tile.
	counts         []uint32 // For each tile and source: the row count.
	last, previous []rowID  // For each source: its last row up to the current tile, and before it.
	shifts         []uint32
}

// addTile adds the next rows of the merged order.
func (t *tiling) addTile(order []rowID, spans []part.Span) {
	last := t.last
	t.previous, t.shifts = append(t.previous[:0], last...), t.shifts[:0]
	for _, id := range order {
		last[id>>rowBits] = id
	}
	total := uint32(0)
	for source, previous := range t.previous {
		count := (last[source] - previous) & rowMask
		t.counts, t.shifts, total = append(t.counts, count), append(t.shifts, total-previous-1), total+count+groupRows
		spans[source].End += uint64(count)
	}
	t.rows = appendPositions(t.rows, order, t.shifts)
}

// appendPositions appends the row of each of order plus the shift of its source.
func appendPositions[T uint16 | uint32](output []T, order []rowID, shifts []uint32) []T {
	start := len(output)
	output = column.Grow(output, len(order))[:start+len(order)]
	added := output[start:][:len(order)]
	for index, id := range order {
		added[index] = T((id + shifts[id>>rowBits]) & rowMask)
	}
	return output
}

// computePermutations advances spans over the rows of plan, which are order, and sets tiles. It overwrites order with
// permutation.
func (m *merger) computePermutations(order []rowID) {
	t := &m.tiles
	t.rows, t.counts, t.last = column.Grow(t.rows[:0], len(order)), t.counts[:0], t.last[:0]
	for index, span := range m.spans {
		m.spans[index].Start, t.last = span.End, append(t.last, uint32(span.End-1))
	}
	end := 0
	for granules := range slices.Chunk(m.plan.Granules, tileGranules) {
		start := end
		for _, granule := range granules {
			end += granule.RowCount
		}
		t.addTile(order[start:end], m.spans)
	}
	total := uint64(0)
	for index, span := range m.spans {
		t.shifts[index], total = uint32(total-span.Start), total+span.End-span.Start
	}
	m.permutation = appendPositions(order[:0], order, t.shifts)
}

// gatherTile sets the first values of output to the given rows of tile, which has the capacity for any row.
func gatherTile[T any](outputBytes, tileBytes []byte, rows []uint16) {
	var value T
	size := int(unsafe.Sizeof(value))
	output := unsafe.Slice((*T)(unsafe.Pointer(&outputBytes[:len(rows)*size][0])), len(rows))
	tile := (*[tileCapacity]T)(unsafe.Pointer(&tileBytes[:tileCapacity*size][0]))
	index := 0
	for ; index+groupRows <= len(rows); index += groupRows {
		result, group := (*[groupRows]T)(output[index:index+groupRows]), (*[groupRows]uint16)(rows[index:index+groupRows])
		if first := int(group[0]); int(group[groupRows-1]) == first+groupRows-1 {
			values := [groupRows]T(tile[first : first+groupRows]) // Through a variable, the copy needs no call.
			*result = values
			continue
		}
		result[0], result[1], result[2], result[3] = tile[group[0]], tile[group[1]], tile[group[2]], tile[group[3]]
		result[4], result[5], result[6], result[7] = tile[group[4]], tile[group[5]], tile[group[6]], tile[group[7]]
		result[8], result[9], result[10], result[11] = tile[group[8]], tile[group[9]], tile[group[10]], tile[group[11]]
		result[12], result[13], result[14], result[15] = tile[group[12]], tile[group[13]], tile[group[14]], tile[group[15]]
	}
	for ; index < len(rows); index++ {
		output[index] = tile[rows[index]]
	}
}

var tileGatherers = [...]func(output, tile []byte, rows []uint16){
	1: gatherTile[uint8], 2: gatherTile[uint16], 4: gatherTile[uint32], 8: gatherTile[uint64],
}

// getLanes returns the numbers or the codes of a vector from Streams.Open.
func getLanes(vector column.Vector) column.FixedWidth {
	if dictionary, isString := vector.(*column.Dictionary); isString {
		return column.NewFixed(dictionary.Codes...)
	}
	return vector.(column.FixedWidth)
}

// openColumn returns a column of the current segment for the writer: one tile at a time if possible, or else whole.
func (m *merger) openColumn(stored schema.Column) (column.Vector, error) {
	// The tiles of a string column share all values of the sources' dictionaries, also those of the rows that another segment omits.
	hasDeletedValues := m.hasDeletedRows && !isFixedWidth(stored.Type)
	if m.omitsRows || hasDeletedValues || len(m.permutation) <= tileRows || len(m.sources) > maximumTiledSources {
		return m.loadColumn(stored)
	}
	spans := m.spans
	if stored.ID == part.InsertColumnID {
		spans = slices.Clone(spans)
		for index := range spans {
			if len(m.sources[index].insertIndexes) == 1 { // The source does not store the column.
				spans[index].End = spans[index].Start
			}
		}
	}
	vector := m.vectors.GetVector(part.ValueRole, stored.Type, tileCapacity)
	isOpen, err := m.streams.Open(m.reader, vector, tileCapacity, stored.ID, spans)
	if err != nil {
		return nil, err
	}
	if !isOpen {
		return m.loadColumn(stored)
	}
	// The granule lies behind the tile, in the same vector.
	granuleVector, rows := vector.Slice(granuleStart, granuleStart+part.MaximumGranuleRows), m.tiles.rows
	output, tile := getLanes(granuleVector), getLanes(vector)
	return &part.GranuleVector{Vector: granuleVector, Load: func(granule int) (err error) {
		if granule%tileGranules == 0 {
			err = m.loadTile(vector, stored.ID, granule/tileGranules)
		}
		rowCount := m.plan.Granules[granule].RowCount
		tileGatherers[tile.Width()](output.Bytes(), tile.Bytes(), rows[:rowCount])
		rows = rows[rowCount:]
		return err
	}}, nil
}

func (m *merger) loadTile(vector column.Vector, id schema.ColumnID, tile int) error {
	start := 0
	for index, count := range m.tiles.counts[tile*len(m.sources):][:len(m.sources)] {
		s, end := &m.sources[index], start+int(count)
		var err error
		if id != part.InsertColumnID || len(s.insertIndexes) != 1 {
			err = m.streams.Read(index, vector, start, end)
		}
		if id == part.InsertColumnID && err == nil {
			err = s.translateInserts(vector.(*column.Fixed[uint32]).Values[start:end])
		}
		if err != nil {
			return err
		}
		start = end + groupRows
	}
	return m.ctx.Err()
}
