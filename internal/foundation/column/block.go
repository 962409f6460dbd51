package column

// Field names and types one column of a block.
type Field struct {
	Name string
	Type *Type
}

// Block is a batch of rows. Its producer states the fields once, apart from the blocks.
type Block struct {
	RowCount int // Also valid for a block without vectors.
	Vectors  []Vector
}

// NewBlock returns an empty block for fields that accepts appends.
func NewBlock(fields []Field) *Block {
	vectors := make([]Vector, len(fields))
	for index, field := range fields {
		vectors[index] = NewVector(field.Type)
	}
	return &Block{Vectors: vectors}
}

// SizeBytes returns the size of the values in memory.
func (b *Block) SizeBytes() int {
	sizeBytes := 0
	for _, vector := range b.Vectors {
		sizeBytes += vector.SizeBytes()
	}
	return sizeBytes
}

// Slice returns a read-only view of rows [start, end).
func (b *Block) Slice(start, end int) *Block {
	vectors := make([]Vector, len(b.Vectors))
	for index, vector := range b.Vectors {
		vectors[index] = vector.Slice(start, end)
	}
	return &Block{RowCount: end - start, Vectors: vectors}
}

// Gather returns a new block with the given rows, in that order.
func (b *Block) Gather(rows []uint32) *Block {
	vectors := make([]Vector, len(b.Vectors))
	for index, vector := range b.Vectors {
		vectors[index] = vector.Gather(rows)
	}
	return &Block{RowCount: len(rows), Vectors: vectors}
}

// AppendRange appends rows [start, end) of source, which has the same fields.
func (b *Block) AppendRange(source *Block, start, end int) {
	for index, vector := range b.Vectors {
		vector.AppendRange(source.Vectors[index], start, end)
	}
	b.RowCount += end - start
}

// Truncate keeps the first rowCount rows and the capacity.
func (b *Block) Truncate(rowCount int) {
	for _, vector := range b.Vectors {
		vector.Truncate(rowCount)
	}
	b.RowCount = rowCount
}

// BlockWriter consumes a result.
type BlockWriter interface {
	// WriteHeader is called once, before any block.
	WriteHeader(fields []Field) error
	// WriteBlock must not retain block after it returns.
	WriteBlock(block *Block) error
	// WriteTotals is called at most once, after the last block, with the row of WITH TOTALS.
	WriteTotals(block *Block) error
}
