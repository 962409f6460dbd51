package graph

import (
	"slices"

	"lodestone.example/lodestone/internal/column"
)

// SelectRows returns the indexes of the ones in mask, whose values are 0 or 1. It reuses the capacity of buffer.
func SelectRows(buffer []uint32, mask []uint8) []uint32 {
	rows := slices.Grow(buffer[:0], len(mask))[:len(mask)]
	count, row := 0, 0
	for ; row+8 <= len(mask); row += 8 {
		group := [8]uint8(mask[row:])
		if group == [8]uint8{} {
			continue
		}
		for offset := range uint32(8) {
			rows[count] = uint32(row) + offset
			count += int(group[offset])
		}
	}
	for ; row < len(mask); row++ {
		rows[count] = uint32(row)
		count += int(mask[row])
	}
	return rows[:count]
}

// Guard returns a node that has the values of body in the rows where the boolean mask is 1, and that raises
// no error for the other rows, whose values are unspecified. The nodes in outer are evaluated for all rows.
// newMask is called only if body can fail.
func Guard(body *Node, newMask func() *Node, outer ...*Node) *Node {
	boundary, canFail := FindBoundary(body, outer, func(node *Node) bool { return node.CanFail })
	if !canFail {
		return body
	}
	mask := newMask()
	if mask.IsConstant() {
		if column.GetValues[uint8](mask.Constant)[0] != 0 {
			return body
		}
		return NewConstant(body.Type, NewDefaults(body.Type, 1))
	}
	newKernel := func() Kernel { return newGuardKernel(NewRunner(boundary, []*Node{body}), body.Type) }
	operation := Operation{NewKernel: newKernel, CanFail: true, IsBoolean: body.IsBoolean, IsVolatile: IsVolatile(body)}
	return Apply(body.Type, operation, append([]*Node{mask}, boundary...)...)
}

// IsVolatile reports whether one of outputs depends on a volatile node.
func IsVolatile(outputs ...*Node) bool {
	return slices.ContainsFunc(Sort(outputs, nil), func(node *Node) bool { return node.IsVolatile })
}

func newGuardKernel(runner *Runner, t *column.Type) Kernel {
	var rows, sourceRows []uint32
	return func(operands []column.Vector, rowCount int) (column.Vector, error) {
		mask := column.GetValues[uint8](operands[0])
		rows = SelectRows(rows, mask)
		if len(rows) == 0 {
			return NewDefaults(t, rowCount), nil
		}
		block := &column.Block{RowCount: rowCount, Vectors: operands[1:]}
		if len(rows) < rowCount {
			block = block.Gather(rows)
		}
		results, err := runner.Run(block.Vectors, len(rows))
		if err != nil {
			return nil, err
		}
		if len(rows) == rowCount {
			return results[0], nil
		}
		// The other rows get the default value, which is appended after the computed ones.
		values := column.NewVector(t)
		values.AppendRange(results[0], 0, len(rows))
		column.AppendDefaults(values, t, 1)
		sourceRows = slices.Grow(sourceRows[:0], rowCount)[:rowCount]
		for row := range sourceRows {
			sourceRows[row] = uint32(len(rows))
		}
		for index, row := range rows {
			sourceRows[row] = uint32(index)
		}
		return values.Gather(sourceRows), nil
	}
}

// NewDefaults returns rowCount default values of t.
func NewDefaults(t *column.Type, rowCount int) column.Vector {
	vector := column.NewVector(t)
	column.AppendDefaults(vector, t, rowCount)
	return vector
}
