package column

// Repeated is a read-only view in which rows of Values repeat, without a copy of them. ARRAY JOIN and lambdas
// produce it. Only expressions and the Measure functions accept it; other code needs the result of Expand.
type Repeated struct {
	Rows   []uint32 // Indexes into Values, which never decrease.
	Values Vector
}

// Expand returns the rows as an ordinary vector.
func (v *Repeated) Expand() Vector { return GatherView(v.Values, v.Rows) }

// Len implements Vector.
func (v *Repeated) Len() int { return len(v.Rows) }

// SizeBytes implements Vector.
func (v *Repeated) SizeBytes() int { return 4*len(v.Rows) + v.Values.SizeBytes() }

// Slice implements Vector.
func (v *Repeated) Slice(start, end int) Vector {
	return &Repeated{Rows: v.Rows[start:end], Values: v.Values}
}

// Gather implements Vector, for rows that never decrease.
func (v *Repeated) Gather(rows []uint32) Vector {
	return &Repeated{Rows: GatherValues(nil, v.Rows, rows), Values: v.Values}
}

// AppendRange panics, because the vector is a view.
func (*Repeated) AppendRange(Vector, int, int) { panic("column: append to a Repeated vector") }

// AppendZeros panics, because the vector is a view.
func (*Repeated) AppendZeros(int) { panic("column: append to a Repeated vector") }

// Truncate implements Vector.
func (v *Repeated) Truncate(rowCount int) { v.Rows = v.Rows[:rowCount] }
