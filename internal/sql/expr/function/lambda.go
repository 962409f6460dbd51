package function

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// mapElements returns the array of build(element) for each element of an array or a map.
func (b *Builder) mapElements(array *Node, build func(elements *Node) *Node) *Node {
	return b.mapArrays([]*Node{array}, func(parameters []*Node) *Node { return build(parameters[0]) })
}

// mapArrays evaluates a subgraph once on all elements of arrays, whose lengths must be equal in each row.
// The subgraph can read other nodes, whose values are repeated for each element.
func (b *Builder) mapArrays(arrays []*Node, build func(parameters []*Node) *Node) *Node {
	if !b.requireKinds(hasElements, arrays...) {
		return b.Fail(b.err)
	}
	parameters := column.MapSlice(arrays, func(array *Node) *Node { return graph.NewParameter(array.Type.ElementType()) })
	body := build(parameters)
	if body.Annotation != nil {
		return b.refuseTypes(body)
	}
	operation, captured := graph.NewLambda(parameters, body)
	return b.apply(column.ArrayOf(body.Type), operation, slices.Concat(arrays, captured)...)
}

func hasElements(k column.Kind) bool { return k == column.KindArray || k == column.KindMap }
