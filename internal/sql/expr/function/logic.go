package function

import (
	"encoding/binary"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// A mask is a UInt8 node that is never NULL and holds only 0 and 1.

func listLogicalFunctions() []definition {
	const inspectsNulls = handlesNulls | dropsLowCardinality
	return []definition{
		{"and", 2, variadic, inspectsNulls, conjunction.bind},
		{"or", 2, variadic, inspectsNulls, disjunction.bind},
		{"not", 1, 1, caseInsensitive, func(b *Builder, arguments []*Node) *Node {
			return b.retype(b.invert(b.toMask(arguments[0])), getLogicalType(arguments))
		}},
		{"xor", 2, variadic, dropsLowCardinality, func(b *Builder, arguments []*Node) *Node {
			result := b.toMask(arguments[0])
			for _, argument := range arguments[1:] {
				result = b.call("notEquals", result, b.toMask(argument))
			}
			return b.retype(result, getLogicalType(arguments))
		}},
		{"isNull", 1, 1, inspectsNulls | caseInsensitive, func(b *Builder, arguments []*Node) *Node {
			return b.getNullMask(arguments[0])
		}},
		{"isNotNull", 1, 1, inspectsNulls, func(b *Builder, arguments []*Node) *Node {
			return b.invert(b.getNullMask(arguments[0]))
		}},
		{"toNullable", 1, 1, handlesNulls, func(b *Builder, arguments []*Node) *Node {
			if arguments[0].Type.Kind >= column.KindArray {
				return b.refuseTypes(arguments...)
			}
			return b.addNulls(arguments[0], b.newMask(false))
		}},
		{"assumeNotNull", 1, 1, handlesNulls, func(b *Builder, arguments []*Node) *Node {
			if isNullLiteral(arguments[0]) {
				return b.refuseTypes(arguments...)
			}
			return b.call("ifNull", arguments[0], newDefault(arguments[0].Type.Base()))
		}},
	}
}

func getLogicalType(arguments []*Node) *column.Type {
	if slices.ContainsFunc(arguments, func(n *Node) bool { return n.Type.Kind == column.KindBool && !n.Type.Nullable }) {
		return column.Bool
	}
	return column.UInt8
}

func (b *Builder) newMask(value bool) *Node { return b.NewLiteral(uint64(column.ToByte(value))) }

// peekMask returns the value of a constant mask.
func peekMask(mask *Node) (value, isConstant bool) {
	integer, isConstant := peekInteger(mask)
	return integer != 0, isConstant
}

// toMask returns the mask of the rows in which node is neither 0 nor NULL.
func (b *Builder) toMask(node *Node) *Node {
	switch {
	case isNullLiteral(node):
		return b.newMask(false)
	case !isNativeNumber(node.Type.Kind):
		b.Fail(errcode.New(errcode.IllegalTypeOfArgument, "a condition must be a number, not %s", node.Type))
		return b.newMask(false)
	case node.Type.Nullable:
		return b.combine(conjunction, b.invert(b.getNullMask(node)), b.toMask(b.unwrap(node)))
	case node.IsBoolean:
		return b.retype(node, column.UInt8)
	}
	return b.call("notEquals", b.retype(node, node.Type.Base()), b.newMask(false))
}

// ToFilter returns the mask of the rows in which all conditions are true. A condition raises no error for a
// row that an earlier one rejects.
func (b *Builder) ToFilter(conditions ...*Node) *Node {
	return conjunction.fold(b, column.MapSlice(conditions, b.toMask))
}

// connective is AND or OR, named by the value that decides the result.
type connective bool

const (
	conjunction connective = false
	disjunction connective = true
)

// bind implements three-valued logic: a deciding operand wins over NULL.
func (c connective) bind(b *Builder, arguments []*Node) *Node {
	var masks, nullMasks []*Node
	for _, argument := range arguments {
		mask := b.toMask(argument)
		if argument.Type.Nullable {
			nullMasks = append(nullMasks, b.getNullMask(argument))
			if c == conjunction {
				mask = b.combine(disjunction, mask, b.getNullMask(argument))
			}
		}
		masks = append(masks, mask)
	}
	value := c.fold(b, masks)
	result := b.retype(value, getLogicalType(arguments))
	if nullMasks == nil {
		return result
	}
	return b.addNulls(result, b.combine(conjunction, c.isUndecided(b, value), b.combine(disjunction, nullMasks...)))
}

func (c connective) isUndecided(b *Builder, mask *Node) *Node {
	if c == disjunction {
		return b.invert(mask)
	}
	return mask
}

// fold combines masks from left to right. A mask raises no error for a row that is already decided.
func (c connective) fold(b *Builder, masks []*Node) *Node {
	result, evaluated := masks[0], graph.Evaluated{}
	for _, mask := range masks[1:] {
		result = b.combine(c, result, b.guard(mask, func() *Node { return c.isUndecided(b, result) }, evaluated))
	}
	return result
}

func (b *Builder) guard(body *Node, newMask func() *Node, evaluated graph.Evaluated) *Node {
	if !b.hold(nodeBytes) {
		return body
	}
	return graph.Guard(b.budget, body, newMask, evaluated)
}

// combine joins masks, all of which are evaluated for every row.
func (b *Builder) combine(c connective, masks ...*Node) *Node {
	var operands []*Node
	for _, mask := range masks {
		if value, isConstant := peekMask(mask); !isConstant {
			operands = append(operands, mask)
		} else if value == bool(c) {
			return mask
		}
	}
	if len(operands) == 0 {
		return b.newMask(!bool(c))
	}
	operation := markBoolean(newBinaryOperation(c.combineBytes))
	operation.Bound = c.bound
	result := operands[0]
	for _, operand := range operands[1:] {
		result = b.apply(column.UInt8, operation, result, operand)
	}
	return result
}

// combineBytes processes 8 rows at a time.
func (c connective) combineBytes(results, left, right []uint8) {
	// With inverted inputs and output, AND is OR.
	inversion := uint64(column.ToByte(c == disjunction)) * everyByte
	for ; len(results) >= 8 && len(left) >= 8 && len(right) >= 8; results, left, right = results[8:], left[8:], right[8:] {
		word := (binary.LittleEndian.Uint64(left) ^ inversion) & (binary.LittleEndian.Uint64(right) ^ inversion)
		binary.LittleEndian.PutUint64(results, word^inversion)
	}
	for row := range results {
		results[row] = (left[row]^uint8(inversion))&(right[row]^uint8(inversion)) ^ uint8(inversion)
	}
}

const everyByte = 0x0101010101010101

func (c connective) bound(operands []graph.Interval) graph.Interval {
	return graph.NewBooleanInterval(len(operands[0].Flags), func(index int) (mayBeFalse, mayBeTrue bool) {
		leftFalse, leftTrue := operands[0].GetTruth(index)
		rightFalse, rightTrue := operands[1].GetTruth(index)
		if c == disjunction {
			return leftFalse && rightFalse, leftTrue || rightTrue
		}
		return leftFalse || rightFalse, leftTrue && rightTrue
	})
}

func (b *Builder) invert(mask *Node) *Node {
	return b.memoize("invert", []*Node{mask}, func() *Node {
		operation := markBoolean(newUnaryOperation(invertBytes))
		operation.Bound = func(operands []graph.Interval) graph.Interval {
			return graph.NewBooleanInterval(len(operands[0].Flags), func(index int) (bool, bool) {
				mayBeFalse, mayBeTrue := operands[0].GetTruth(index)
				return mayBeTrue, mayBeFalse
			})
		}
		return b.apply(column.UInt8, operation, mask)
	})
}

func invertBytes(results, values []uint8) {
	for ; len(results) >= 8 && len(values) >= 8; results, values = results[8:], values[8:] {
		binary.LittleEndian.PutUint64(results, binary.LittleEndian.Uint64(values)^everyByte)
	}
	for row, value := range values {
		results[row] = value ^ 1
	}
}

// AcceptFailedRows returns the mask of the rows in which condition is true or fails.
func (b *Builder) AcceptFailedRows(condition *Node) *Node {
	mask := b.toMask(condition)
	if b.err != nil {
		return mask
	}
	return graph.AcceptFailedRows(b.budget, mask)
}
