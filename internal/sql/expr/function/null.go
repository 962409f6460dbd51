package function

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// getNullMask returns the mask of the rows in which node is NULL.
func (b *Builder) getNullMask(node *Node) *Node {
	if !node.Type.Nullable {
		return b.newMask(false)
	}
	return b.memoize("null mask", []*Node{node}, func() *Node {
		operation := markBoolean(newViewOperation(func(vector column.Vector) column.Vector {
			return column.NewFixed(vector.(*column.Nullable).Nulls...)
		}))
		operation.Bound = func(operands []graph.Interval) graph.Interval {
			flags := operands[0].Flags
			return graph.NewBooleanInterval(len(flags), func(index int) (bool, bool) { return true, flags[index]&graph.MayBeNull != 0 })
		}
		return b.apply(column.UInt8, operation, node)
	})
}

// unwrap returns the values of a nullable node. They are unspecified in its NULL rows, and the interval of the
// result does not cover those rows, so the caller must mask them.
func (b *Builder) unwrap(node *Node) *Node {
	if !node.Type.Nullable {
		return node
	}
	return b.memoize("unwrap", []*Node{node}, func() *Node {
		operation := newViewOperation(func(vector column.Vector) column.Vector { return vector.(*column.Nullable).Values })
		operation.Bound = func(operands []graph.Interval) graph.Interval {
			result := operands[0]
			result.Flags = column.MapSlice(result.Flags, func(flags uint8) uint8 { return flags &^ graph.MayBeNull })
			return result
		}
		return b.apply(node.Type.WithNullable(false), operation, node)
	})
}

// addNulls returns node with NULL in the rows of mask.
func (b *Builder) addNulls(node, mask *Node) *Node {
	values, mask := b.unwrap(node), b.combine(disjunction, b.getNullMask(node), mask)
	operation := newStatelessOperation(func(operands []column.Vector, _ int) (column.Vector, error) {
		return &column.Nullable{Values: operands[0], Nulls: column.GetValues[uint8](operands[1])}, nil
	})
	operation.Bound = func(operands []graph.Interval) graph.Interval {
		result := operands[0]
		result.Flags = slices.Clone(result.Flags)
		for index := range result.Flags {
			_, mayBeNull := operands[1].GetTruth(index)
			result.Flags[index] |= graph.MayBeNull * column.ToByte(mayBeNull)
		}
		return result
	}
	result := b.apply(values.Type.WithNullable(true), markBounded(operation), values, mask)
	if b.err == nil && !result.IsConstant() {
		// The next function reads the two operands directly, so only the last result is assembled.
		b.memoize("unwrap", []*Node{result}, func() *Node { return values })
		b.memoize("null mask", []*Node{result}, func() *Node { return mask })
	}
	return result
}
