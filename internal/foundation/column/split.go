package column

// Split returns read-only views of the consecutive rows that end at each of ends. It allocates for each vector, and not for each view.
func (b *Block) Split(ends []int) []Block {
	blocks, vectors, start := make([]Block, len(ends)), make([]Vector, len(ends)*len(b.Vectors)), 0
	for index, end := range ends {
		blocks[index], start = Block{RowCount: end - start, Vectors: vectors[index*len(b.Vectors):][:len(b.Vectors):len(b.Vectors)]}, end
	}
	for position, vector := range b.Vectors {
		slice, start := vector.Slice, 0
		if v, hasBulkViews := vector.(bulkSlicer); hasBulkViews {
			slice = v.prepareSlices(len(ends))
		}
		for index, end := range ends {
			blocks[index].Vectors[position], start = slice(start, end), end
		}
	}
	return blocks
}

type bulkSlicer interface {
	// prepareSlices returns Vector.Slice for count calls.
	prepareSlices(count int) func(start, end int) Vector
}

func (v *Fixed[T]) prepareSlices(count int) func(start, end int) Vector {
	views := make([]Fixed[T], 0, count)
	return func(start, end int) Vector {
		views = append(views, Fixed[T]{Values: v.Values[start:end:end]})
		return &views[len(views)-1]
	}
}

func (v *Strings) prepareSlices(count int) func(start, end int) Vector {
	views := make([]Strings, 0, count)
	return func(start, end int) Vector {
		views = append(views, v.getView(start, end))
		return &views[len(views)-1]
	}
}
