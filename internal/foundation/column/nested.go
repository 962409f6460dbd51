package column

import "slices"

// Nullable adds NULLs to a vector.
type Nullable struct {
	Nulls  []uint8 // 1 for NULL, else 0.
	Values Vector  // Has a value for each row. The value of a NULL row is unspecified.
}

// Len implements Vector.
func (v *Nullable) Len() int { return len(v.Nulls) }

// SizeBytes implements Vector.
func (v *Nullable) SizeBytes() int { return len(v.Nulls) + v.Values.SizeBytes() }

// Slice implements Vector.
func (v *Nullable) Slice(start, end int) Vector {
	return &Nullable{Nulls: v.Nulls[start:end:end], Values: v.Values.Slice(start, end)}
}

// Gather implements Vector.
func (v *Nullable) Gather(rows []uint32) Vector {
	return &Nullable{Nulls: GatherValues(nil, v.Nulls, rows), Values: v.Values.Gather(rows)}
}

// AppendRange implements Vector.
func (v *Nullable) AppendRange(source Vector, start, end int) {
	nullable := source.(*Nullable)
	v.Nulls = append(v.Nulls, nullable.Nulls[start:end]...)
	v.Values.AppendRange(nullable.Values, start, end)
}

// AppendZeros implements Vector.
func (v *Nullable) AppendZeros(count int) {
	v.Nulls = append(v.Nulls, slices.Repeat([]uint8{1}, count)...)
	v.Values.AppendZeros(count)
}

// Truncate implements Vector.
func (v *Nullable) Truncate(rowCount int) {
	v.Nulls = v.Nulls[:rowCount]
	v.Values.Truncate(rowCount)
}

// Array holds arrays or maps.
type Array struct {
	// Offsets has one more element than there are rows. Row i is Elements[Offsets[i]:Offsets[i+1]].
	// Offsets[0] can be greater than 0.
	Offsets  []uint32
	Elements Vector
}

// FinishValue adds a row that holds the values appended to Elements since the previous row.
func (v *Array) FinishValue() { v.Offsets = append(v.Offsets, ToOffset(v.Elements.Len())) }

// UsedElements returns a view of the elements that the rows refer to.
func (v *Array) UsedElements() Vector {
	return v.Elements.Slice(int(v.Offsets[0]), int(v.Offsets[v.Len()]))
}

// Len implements Vector.
func (v *Array) Len() int { return len(v.Offsets) - 1 }

// SizeBytes implements Vector.
func (v *Array) SizeBytes() int { return 4*v.Len() + v.UsedElements().SizeBytes() }

// Slice implements Vector.
func (v *Array) Slice(start, end int) Vector {
	return &Array{Offsets: v.Offsets[start : end+1 : end+1], Elements: v.Elements}
}

// Gather implements Vector.
func (v *Array) Gather(rows []uint32) Vector {
	offsets := make([]uint32, 1, len(rows)+1)
	elementRows := make([]uint32, 0, ToOffset(sumLengths(v.Offsets, rows)))
	for _, row := range rows {
		for element := v.Offsets[row]; element < v.Offsets[row+1]; element++ {
			elementRows = append(elementRows, element)
		}
		offsets = append(offsets, uint32(len(elementRows)))
	}
	return &Array{Offsets: offsets, Elements: v.Elements.Gather(elementRows)}
}

// AppendRange implements Vector.
func (v *Array) AppendRange(source Vector, start, end int) {
	array := source.(*Array)
	v.Offsets = appendOffsets(v.Offsets, array.Offsets[start:end+1])
	v.Elements.AppendRange(array.Elements, int(array.Offsets[start]), int(array.Offsets[end]))
}

// AppendZeros implements Vector.
func (v *Array) AppendZeros(count int) { v.Offsets = repeatLastOffset(v.Offsets, count) }

// Truncate implements Vector.
func (v *Array) Truncate(rowCount int) {
	v.Offsets = v.Offsets[:rowCount+1]
	v.Elements.Truncate(int(v.Offsets[rowCount]))
}

// Tuple holds one vector for each field. It has at least one field.
type Tuple struct {
	Fields []Vector
}

// Len implements Vector.
func (v *Tuple) Len() int { return v.Fields[0].Len() }

// SizeBytes implements Vector.
func (v *Tuple) SizeBytes() int { return v.asBlock().SizeBytes() }

// Slice implements Vector.
func (v *Tuple) Slice(start, end int) Vector {
	return &Tuple{Fields: v.asBlock().Slice(start, end).Vectors}
}

// Gather implements Vector.
func (v *Tuple) Gather(rows []uint32) Vector { return &Tuple{Fields: v.asBlock().Gather(rows).Vectors} }

// AppendRange implements Vector.
func (v *Tuple) AppendRange(source Vector, start, end int) {
	v.asBlock().AppendRange(source.(*Tuple).asBlock(), start, end)
}

// AppendZeros implements Vector.
func (v *Tuple) AppendZeros(count int) {
	for _, field := range v.Fields {
		field.AppendZeros(count)
	}
}

// Truncate implements Vector.
func (v *Tuple) Truncate(rowCount int) { v.asBlock().Truncate(rowCount) }

func (v *Tuple) asBlock() *Block { return &Block{Vectors: v.Fields} }
