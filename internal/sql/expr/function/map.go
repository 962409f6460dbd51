package function

import (
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func listMapFunctions() []definition {
	definePart := func(name string, field int) definition {
		return definition{name, 1, 1, 0, func(b *Builder, arguments []*Node) *Node {
			if !b.requireKinds(isMap, arguments...) {
				return b.Fail(b.err)
			}
			return b.apply(column.ArrayOf(arguments[0].Type.Elements[field]), newViewOperation(func(vector column.Vector) column.Vector {
				entries := vector.(*column.Array)
				return &column.Array{Offsets: entries.Offsets, Elements: entries.Elements.(*column.Tuple).Fields[field]}
			}), arguments...)
		}}
	}
	defineSearch := func(name, partName string) definition {
		return definition{name, 2, 2, handlesNulls | dropsLowCardinality, func(b *Builder, arguments []*Node) *Node {
			return b.call("has", b.call(partName, arguments[0]), arguments[1])
		}}
	}
	return []definition{
		{"map", 0, variadic, handlesNulls | handlesLowCardinality, bindMap},
		{"mapFromArrays MAP_FROM_ARRAYS", 2, 2, handlesLowCardinality, bindMapFromArrays},
		definePart("mapKeys", 0),
		definePart("mapValues", 1),
		defineSearch("mapContainsKey mapContains", "mapKeys"),
		defineSearch("mapContainsValue", "mapValues"),
		{"mapFilter", 2, 2, acceptsLambda | handlesLowCardinality, func(b *Builder, arguments []*Node) *Node {
			entries := arguments[1]
			_, conditions := b.evaluateLambda([]*Node{arguments[0], b.call("mapKeys", entries), b.call("mapValues", entries)}, true)
			if b.err != nil {
				return b.Fail(b.err)
			}
			return b.retype(b.filterArray(b.retype(entries, column.ArrayOf(entries.Type.ElementType())), conditions), entries.Type)
		}},
	}
}

func isMap(k column.Kind) bool { return k == column.KindMap }

func bindMap(b *Builder, arguments []*Node) *Node {
	if len(arguments)%2 != 0 {
		return b.fail(errcode.NumberOfArgumentsDoesntMatch, "%d arguments, expected an even number", len(arguments))
	}
	var parts [2][]*Node
	for index, argument := range arguments {
		parts[index%2] = append(parts[index%2], argument)
	}
	return bindMapFromArrays(b, []*Node{b.call("array", parts[0]...), b.call("array", parts[1]...)})
}

func bindMapFromArrays(b *Builder, arguments []*Node) *Node {
	if !b.requireKinds(isArray, arguments...) || arguments[0].Type.Elements[0].Nullable {
		return b.refuseTypes(arguments...)
	}
	entries := b.mapArrays(arguments, func(elements []*Node) *Node { return b.call("tuple", elements...) })
	return b.retype(entries, column.MapOf(arguments[0].Type.Elements[0], arguments[1].Type.Elements[0]))
}
