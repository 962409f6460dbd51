package part

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/bufferstack"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
)

// SegmentPlan divides rows, in their sorted order, into the granules of one segment.
type SegmentPlan struct {
	Granules     []Granule
	rowCount     int
	sizeBytes    int
	isForLookups bool // See BuildForLookups.
}

// Reset empties the plan.
func (p *SegmentPlan) Reset() {
	*p = SegmentPlan{Granules: p.Granules[:0], isForLookups: p.isForLookups}
}

func (p *SegmentPlan) getGranuleLimits() (rowCount, sizeBytes int) {
	if p.isForLookups {
		return lookupGranuleRows, lookupGranuleBytes
	}
	return MaximumGranuleRows, MaximumGranuleBytes
}

// AddRows adds up to count rows of rowBytes each, and returns how many fit into the segment. At least one row
// fits into an empty segment.
func (p *SegmentPlan) AddRows(count, rowBytes int) int {
	rowBytes = max(rowBytes, 1)
	count = min(count, MaximumSegmentRows-p.rowCount)
	if p.sizeBytes+count*rowBytes > MaximumSegmentBytes {
		count = max((MaximumSegmentBytes-p.sizeBytes)/rowBytes, 1-p.rowCount, 0)
	}
	granuleRows, granuleBytes := p.getGranuleLimits()
	for remaining := count; remaining > 0; {
		last := len(p.Granules) - 1
		if last < 0 || p.Granules[last].RowCount == granuleRows || p.Granules[last].SizeBytes+rowBytes > granuleBytes {
			p.Granules, last = append(p.Granules, Granule{}), last+1
		}
		granule := &p.Granules[last]
		added := min(remaining, granuleRows-granule.RowCount)
		if added > 1 {
			added = max(min(added, (granuleBytes-granule.SizeBytes)/rowBytes), 1)
		}
		granule.RowCount, granule.SizeBytes, remaining = granule.RowCount+added, granule.SizeBytes+added*rowBytes, remaining-added
	}
	p.rowCount, p.sizeBytes = p.rowCount+count, p.sizeBytes+count*rowBytes
	return count
}

// Builder builds one part after another, and describes their table only once. The table must not change until Release.
type Builder struct {
	// AllowsInline, which needs cluster format version 4, stores a part of few rows inline. Release clears it.
	AllowsInline bool

	table *schema.Table
	// emptyVectors has a vector for each column of table.
	emptyVectors []column.Vector
	// schemas has the description of a part of table with one insert and with several, or nil.
	schemas [2]*encodedSchema

	writer        Writer
	sorter        sortkey.Sorter
	plan          SegmentPlan
	rows          []uint32
	rowSizes      []int
	vectors       VectorCache
	insertIndexes column.Fixed[uint32]
	locations     []rowLocation
}

var idleBuilders = bufferstack.Stack[Builder]{IdleTimeout: 5 * time.Second}

// Build sorts the rows of blocks by the table's sort key and appends one part to buffer. A block has one vector for
// each of the table's columns, and the rows are grouped by insert in the order of identity.Inserts. Rows with equal
// keys keep their order.
func Build(buffer []byte, identity Identity, blocks ...*column.Block) ([]byte, error) {
	return BuildWithCompression(buffer, identity, CompressionAuto, blocks...)
}

// BuildWithCompression is Build with a choice of compression.
func BuildWithCompression(buffer []byte, identity Identity, compression Compression, blocks ...*column.Block) ([]byte, error) {
	b := AcquireBuilder()
	defer b.Release()
	return b.Build(buffer, identity, compression, blocks...)
}

// BuildForLookups is Build with small granules, for readers that need few rows.
func BuildForLookups(buffer []byte, identity Identity, blocks ...*column.Block) ([]byte, error) {
	b := AcquireBuilder()
	defer b.Release()
	b.plan.isForLookups = true
	defer func() { b.plan.isForLookups = false }()
	return b.Build(buffer, identity, CompressionAuto, blocks...)
}

// AcquireBuilder returns a builder from a pool.
func AcquireBuilder() *Builder { return idleBuilders.Get() }

// Release returns the builder to the pool.
func (b *Builder) Release() {
	b.writer.Release()
	b.table, b.emptyVectors, b.schemas, b.AllowsInline = nil, nil, [2]*encodedSchema{}, false
	idleBuilders.Put(b)
}

// SetPrefixReporter makes the next Build call report with each longer start of the part whose bytes are final.
func (b *Builder) SetPrefixReporter(report func(prefix []byte)) { b.writer.reportPrefix = report }

// Build is BuildWithCompression.
func (b *Builder) Build(buffer []byte, identity Identity, compression Compression, blocks ...*column.Block) ([]byte, error) {
	defer b.SetPrefixReporter(nil)
	if b.table != identity.Table {
		b.table, b.schemas = identity.Table, [2]*encodedSchema{}
		b.emptyVectors = column.MapSlice(b.table.Columns, func(definition schema.Column) column.Vector { return column.NewVector(definition.Type) })
	}
	totalRows, sizeBytes, err := b.checkBlocks(identity, blocks)
	if err != nil {
		return nil, err
	}
	writer, schemaIndex := &b.writer, column.ToByte(len(identity.Inserts) > 1)
	// A part is usually less than half the size of its values.
	if err := writer.begin(column.Grow(buffer, sizeBytes/2), identity, compression); err != nil {
		return nil, err
	}
	table := identity.Table
	writer.schema = b.schemas[schemaIndex]
	keys := make([]sortkey.Column, len(table.SortKey))
	for position, id := range table.SortKey {
		index := findColumnIndex(table, id)
		keyType := table.Columns[index].Type
		keys[position] = sortkey.Column{Vector: b.vectors.concatenate(position, keyType, blocks, index, totalRows), Type: keyType}
	}
	load := func(stored schema.Column) (column.Vector, error) {
		if position := slices.Index(table.SortKey, stored.ID); position >= 0 {
			return keys[position].Vector, nil
		}
		if stored.ID == InsertColumnID {
			return b.fillInsertIndexes(identity.Inserts), nil
		}
		return b.vectors.concatenate(ValueRole, stored.Type, blocks, findColumnIndex(table, stored.ID), totalRows), nil
	}
	b.rows = b.sorter.Sort(b.rows, keys, totalRows)
	if isInline, err := b.writeInline(blocks, identity.Inserts); err != nil {
		return nil, err
	} else if !isInline {
		if err := b.writeSegments(blocks, load); err != nil {
			return nil, err
		}
	}
	if _, err := writer.Finish(); err != nil {
		return nil, err
	}
	b.schemas[schemaIndex] = writer.schema
	return writer.buffer, nil
}

// writeSegments writes blocks in the order of b.rows.
func (b *Builder) writeSegments(blocks []*column.Block, load func(schema.Column) (column.Vector, error)) error {
	rowBytes := b.measureRows(blocks, len(b.rows))
	for rows := b.rows; len(rows) > 0; {
		rowCount := b.planSegment(rows, rowBytes)
		if err := b.writer.WriteSegment(rows[:rowCount], b.plan.Granules, load, nil); err != nil {
			return err
		}
		rows = rows[rowCount:]
	}
	return nil
}

func findColumnIndex(table *schema.Table, id schema.ColumnID) int {
	// IDs are consecutive until a column is dropped or inserted.
	if index := int(id) - 1; index >= 0 && index < len(table.Columns) && table.Columns[index].ID == id {
		return index
	}
	return slices.IndexFunc(table.Columns, func(c schema.Column) bool { return c.ID == id })
}

// checkBlocks returns the row count of blocks and the size of their values.
func (b *Builder) checkBlocks(identity Identity, blocks []*column.Block) (rowCount, sizeBytes int, err error) {
	table, insertRows := identity.Table, uint64(0)
	for _, id := range table.SortKey {
		if findColumnIndex(table, id) < 0 {
			return 0, 0, errcode.New(errcode.LogicalError, "sort key column %d is not in table %s", id, table.Name)
		}
	}
	for _, block := range blocks {
		if len(block.Vectors) != len(table.Columns) {
			return 0, 0, errcode.New(errcode.LogicalError, "block has %d vectors, expected %d", len(block.Vectors), len(table.Columns))
		}
		rowCount, sizeBytes = rowCount+block.RowCount, sizeBytes+block.SizeBytes()
	}
	for index, definition := range table.Columns {
		for _, block := range blocks {
			if err := checkVector(definition, b.emptyVectors[index], block.Vectors[index], block.RowCount); err != nil {
				return 0, 0, err
			}
		}
	}
	for _, insert := range identity.Inserts {
		insertRows += insert.RowCount
	}
	if len(blocks) == 0 || insertRows != uint64(rowCount) {
		return 0, 0, errcode.New(errcode.LogicalError, "%d blocks have %d rows, expected %d", len(blocks), rowCount, insertRows)
	}
	return rowCount, sizeBytes, nil
}

func (b *Builder) fillInsertIndexes(inserts []Insert) column.Vector {
	indexes := b.insertIndexes.Values[:0]
	for index, insert := range inserts {
		indexes = column.AppendRepeated(indexes, uint32(index), int(insert.RowCount))
	}
	b.insertIndexes.Values = indexes
	return &b.insertIndexes
}

// measureRows sets rowSizes to the size of each row's largest value. If no granule can reach its byte limit, it
// leaves rowSizes empty. It returns a size to assume for each row in the columns that rowSizes does not cover.
func (b *Builder) measureRows(blocks []*column.Block, rowCount int) (rowBytes int) {
	b.rowSizes = b.rowSizes[:0]
	granuleRows, granuleBytes := b.plan.getGranuleLimits()
	for index := range blocks[0].Vectors {
		longest := 0
		for _, block := range blocks {
			longest = max(longest, column.MeasureLargestValue(block.Vectors[index]))
		}
		if longest <= granuleBytes/granuleRows {
			rowBytes = max(rowBytes, longest)
			continue
		}
		sizeBytes := 0
		for _, block := range blocks {
			sizeBytes += measureValues(block.Vectors[index], 0, block.RowCount)
		}
		if sizeBytes <= granuleBytes {
			continue
		}
		if len(b.rowSizes) == 0 {
			b.rowSizes = column.AppendRepeated(b.rowSizes, 0, rowCount)
		}
		rowSizes := b.rowSizes
		for _, block := range blocks {
			for row := range block.RowCount {
				rowSizes[row] = max(rowSizes[row], measureValues(block.Vectors[index], row, row+1))
			}
			rowSizes = rowSizes[block.RowCount:]
		}
	}
	return rowBytes
}

// measureValues returns the size of rows [start, end) with dictionary codes expanded.
func measureValues(vector column.Vector, start, end int) int {
	sizeBytes := 4 * (end - start)
	switch v := vector.(type) {
	case *column.Strings:
		return sizeBytes + int(v.Offsets[end]-v.Offsets[start])
	case *column.Dictionary:
		for row := start; row < end; row++ {
			sizeBytes += len(v.Get(row))
		}
		return sizeBytes
	case *column.Nullable:
		return end - start + measureValues(v.Values, start, end)
	case *column.Array:
		return sizeBytes + measureValues(v.Elements, int(v.Offsets[start]), int(v.Offsets[end]))
	case *column.Tuple:
		sizeBytes = 0
		for _, field := range v.Fields {
			sizeBytes += measureValues(field, start, end)
		}
		return sizeBytes
	default:
		return vector.(column.FixedWidth).Width() * (end - start)
	}
}

// planSegment plans a segment for a prefix of rows, and returns the length of that prefix.
func (b *Builder) planSegment(rows []uint32, rowBytes int) int {
	b.plan.Reset()
	if len(b.rowSizes) == 0 {
		return b.plan.AddRows(len(rows), rowBytes)
	}
	for index, row := range rows {
		if b.plan.AddRows(1, max(b.rowSizes[row], rowBytes)) == 0 {
			return index
		}
	}
	return len(rows)
}
