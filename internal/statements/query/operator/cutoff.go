package operator

import (
	"bytes"
	"slices"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// Cutoff is the feedback from ORDER BY ... LIMIT n to its input. Once the sort holds n rows, a row whose
// first key is after the nth cannot be in the result, and a scan need not read its other columns. It is safe
// for concurrent use.
type Cutoff struct {
	Key     plan.SortKey
	keyType *column.Type
	bound   atomic.Pointer[Bound]
}

// Bound is the value of a cutoff at one time.
type Bound struct {
	cutoff *Cutoff
	value  column.Vector // One row.
}

// GetBound returns the current bound, or nil if every row is still needed.
func (c *Cutoff) GetBound() *Bound { return c.bound.Load() }

// Compare compares row i of a with row j of b in the order of the sort.
func (c *Cutoff) Compare(a column.Vector, i int, b column.Vector, j int) int {
	return compareKeys(c.Key, c.keyType, a, i, b, j)
}

func (c *Cutoff) tighten(value column.Vector) {
	owned := column.NewVector(c.keyType) // value can share the dictionary of a block that will be reused.
	owned.AppendRange(value, 0, 1)
	for current := c.bound.Load(); current == nil || c.Compare(owned, 0, current.value, 0) < 0; current = c.bound.Load() {
		c.bound.CompareAndSwap(current, &Bound{cutoff: c, value: owned})
	}
}

// Excludes reports whether the given row of keys is after the bound.
func (b *Bound) Excludes(keys column.Vector, row int) bool {
	return b.cutoff.Compare(keys, row, b.value, 0) > 0
}

// SelectRows returns at least the rows of keys that are not after the bound. It reuses the capacity of buffer.
func (b *Bound) SelectRows(keys column.Vector, buffer []uint32) []uint32 {
	rows := slices.Grow(buffer[:0], keys.Len())
	switch v := keys.(type) {
	case *column.Fixed[uint8]:
		return selectNumbers(b, v.Values, rows)
	case *column.Fixed[uint16]:
		return selectNumbers(b, v.Values, rows)
	case *column.Fixed[uint32]:
		return selectNumbers(b, v.Values, rows)
	case *column.Fixed[uint64]:
		return selectNumbers(b, v.Values, rows)
	case *column.Fixed[int8]:
		return selectNumbers(b, v.Values, rows)
	case *column.Fixed[int16]:
		return selectNumbers(b, v.Values, rows)
	case *column.Fixed[int32]:
		return selectNumbers(b, v.Values, rows)
	case *column.Fixed[int64]:
		return selectNumbers(b, v.Values, rows)
	case *column.Fixed[float32]:
		return selectNumbers(b, v.Values, rows)
	case *column.Fixed[float64]:
		return selectNumbers(b, v.Values, rows)
	case column.StringVector:
		return b.selectStrings(v, rows)
	}
	for row := range keys.Len() {
		if !b.Excludes(keys, row) {
			rows = append(rows, uint32(row))
		}
	}
	return rows
}

func (b *Bound) selectStrings(keys column.StringVector, rows []uint32) []uint32 {
	if dictionary, ok := keys.(*column.Dictionary); ok && dictionary.Values.Len() < keys.Len()/2 {
		isKept := make([]bool, dictionary.Values.Len())
		for _, code := range b.selectStrings(dictionary.Values, rows) {
			isKept[code] = true
		}
		for row, code := range dictionary.Codes {
			if isKept[code] {
				rows = append(rows, uint32(row))
			}
		}
		return rows
	}
	bound, excludedOrder := b.value.(column.StringVector).Get(0), 1
	if b.cutoff.Key.Descending {
		excludedOrder = -1
	}
	for row := range keys.Len() {
		if bytes.Compare(keys.Get(row), bound) != excludedOrder {
			rows = append(rows, uint32(row))
		}
	}
	return rows
}

// selectNumbers keeps NaN, and everything if the bound is NaN, because no comparison with NaN is true.
func selectNumbers[T column.Number](b *Bound, values []T, rows []uint32) []uint32 {
	bound, isDescending := b.value.(*column.Fixed[T]).Values[0], b.cutoff.Key.Descending
	for row, value := range values {
		if isDescending && value < bound || !isDescending && value > bound {
			continue
		}
		rows = append(rows, uint32(row))
	}
	return rows
}
