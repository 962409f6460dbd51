package function

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

func listTupleFunctions() []definition {
	return []definition{
		{"tuple", 0, variadic, handlesNulls | handlesLowCardinality, bindTuple},
		{"tupleElement", 2, 2, handlesLowCardinality, func(b *Builder, arguments []*Node) *Node {
			return b.selectField(arguments[0], arguments[1])
		}},
	}
}

func bindTuple(b *Builder, arguments []*Node) *Node {
	if len(arguments) == 0 { // There is no such type, so it is valid after IN only.
		return NewAnnotated(Set{Types: []*column.Type{column.Nothing}, Block: &column.Block{}})
	}
	operation := newStatelessOperation(func(operands []column.Vector, _ int) (column.Vector, error) {
		return &column.Tuple{Fields: slices.Clone(operands)}, nil
	})
	result := b.apply(column.TupleOf(listTypes(arguments)...), operation, arguments...)
	if b.err == nil && !result.IsConstant() {
		// A field of the result is the argument itself, whose range is known.
		for index, argument := range arguments {
			b.memoize(getFieldLabel(index), []*Node{result}, func() *Node { return argument })
		}
	}
	return result
}

func getFieldLabel(index int) string { return fmt.Sprint("field ", index) }

// selectField returns the field of a tuple, or of each tuple in an array, with a number or a name.
func (b *Builder) selectField(node, selector *Node) *Node {
	t := node.Type
	if t.Kind == column.KindArray {
		return b.mapElements(node, func(elements *Node) *Node { return b.selectField(elements, selector) })
	}
	if t.Kind != column.KindTuple {
		return b.refuseTypes(node, selector)
	}
	name, isName := peekString(selector)
	if !isName {
		return b.getField(node, int(b.requireInteger(selector, "the index", 1, int64(len(t.Elements))))-1)
	}
	if index := slices.Index(t.FieldNames, name); index >= 0 {
		return b.getField(node, index)
	}
	return b.fail(errcode.NoSuchColumnInTable, "%s has no field %q", t, name)
}

func (b *Builder) getField(tuple *Node, index int) *Node {
	if tuple.Type.Nullable {
		return b.refuseTypes(tuple)
	}
	if tuple.IsConstant() {
		return graph.NewConstant(tuple.Type.Elements[index], tuple.Constant.(*column.Tuple).Fields[index])
	}
	return b.memoize(getFieldLabel(index), []*Node{tuple}, func() *Node {
		view := func(vector column.Vector) column.Vector { return vector.(*column.Tuple).Fields[index] }
		return b.apply(tuple.Type.Elements[index], newViewOperation(view), tuple)
	})
}

func (b *Builder) listFields(tuple *Node) []*Node {
	fields := make([]*Node, len(tuple.Type.Elements))
	for index := range fields {
		fields[index] = b.getField(tuple, index)
	}
	return fields
}
