package layout

import (
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// listNestedSiblings returns, by column index, the indexes of all arrays of its Nested structure. It is nil for a table without one.
func listNestedSiblings(table *schema.Table) (siblings [][]int) {
	structures := map[string][]int{}
	for index, c := range table.Columns {
		if name, _, _ := strings.Cut(c.Name, "."); c.IsNested {
			structures[name] = append(structures[name], index)
		}
	}
	for _, indexes := range structures {
		if siblings == nil {
			siblings = make([][]int, len(table.Columns))
		}
		for _, index := range indexes {
			siblings[index] = indexes
		}
	}
	return siblings
}

// findSuppliedSibling returns the array whose sizes the omitted column at index takes, or nil.
func (l *Layout) findSuppliedSibling(index int, supplied []column.Vector) *column.Array {
	if l.nestedSiblings == nil || supplied[index] != nil || l.defaults[index] != nil {
		return nil
	}
	for _, sibling := range l.nestedSiblings[index] {
		if array, isArray := supplied[sibling].(*column.Array); isArray {
			return array
		}
	}
	return nil
}

// newSiblingDefaults returns arrays for the column c with the sizes of sibling. Their elements are those of NewAbsentValues.
func newSiblingDefaults(c *schema.Column, sibling *column.Array) column.Vector {
	offsets := column.MapSlice(sibling.Offsets, func(offset uint32) uint32 { return offset - sibling.Offsets[0] })
	element := &schema.Column{Type: c.Type.ElementType(), FunctionVersion: c.FunctionVersion}
	return &column.Array{Offsets: offsets, Elements: NewAbsentValues(element, int(offsets[sibling.Len()]))}
}

// CheckNestedSizes fails if the arrays of a Nested structure have different sizes in a row of block, which is complete.
func (l *Layout) CheckNestedSizes(block *column.Block) error {
	for index, siblings := range l.nestedSiblings {
		if siblings == nil || siblings[0] == index {
			continue
		}
		if err := CheckEqualSizes(l.fields, block, siblings[0], index); err != nil {
			return err
		}
	}
	return nil
}

// CheckEqualSizes is CheckNestedSizes for two arrays of block, which has fields.
func CheckEqualSizes(fields []column.Field, block *column.Block, firstIndex, otherIndex int) error {
	first, other := block.Vectors[firstIndex].(*column.Array).Offsets, block.Vectors[otherIndex].(*column.Array).Offsets
	for row := range block.RowCount {
		if firstSize, otherSize := first[row+1]-first[row], other[row+1]-other[row]; firstSize != otherSize {
			return errcode.New(errcode.SizesOfArraysDontMatch, "the arrays %s and %s of one Nested structure have %d and %d elements in the same row",
				fields[firstIndex].Name, fields[otherIndex].Name, firstSize, otherSize)
		}
	}
	return nil
}
