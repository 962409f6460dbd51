package function

import (
	"bytes"
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// This file holds the functions that examine the elements of arrays. Each computes one array with a subgraph,
// such as the mask of the matching elements, and then reduces it or selects by it.

// lambdaBinder receives the first array argument, and the results of the lambda or else that array again.
type lambdaBinder func(b *Builder, array, results *Node) *Node

func listArrayContentFunctions() []definition {
	defineLambda := func(name string, minimum int, bind lambdaBinder) definition {
		return definition{name, minimum, variadic, acceptsLambda, func(b *Builder, arguments []*Node) *Node {
			array, results := b.evaluateLambda(arguments, minimum > 1)
			if !b.requireKinds(isArray, array) {
				return b.Fail(b.err)
			}
			return bind(b, array, results)
		}}
	}
	defineReduction := func(name string, t *column.Type, reduce maskReduction) definition {
		return defineLambda(name, 1, func(b *Builder, _, results *Node) *Node { return b.reduceMasks(b.toMasks(results), t, reduce) })
	}
	defineSearch := func(name string, t *column.Type, reduce maskReduction) definition {
		return definition{name, 2, 2, handlesNulls | dropsLowCardinality, func(b *Builder, arguments []*Node) *Node {
			return b.search(arguments[0], arguments[1], t, reduce)
		}}
	}
	defineSubset := func(name string, reduce maskReduction) definition {
		return definition{name, 2, 2, 0, func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(isArray, arguments...)
			return b.reduceMasks(b.mapElements(arguments[1], func(element *Node) *Node { return b.call("has", arguments[0], element) }), column.UInt8, reduce)
		}}
	}
	definePick := func(name string, reduce maskReduction) definition {
		return defineLambda(name, 2, func(b *Builder, array, results *Node) *Node {
			return b.call("arrayElement", array, b.reduceMasks(b.toMasks(results), column.UInt32, reduce))
		})
	}
	defineExtreme := func(name string, isDescending bool) definition {
		return defineLambda(name, 1, func(b *Builder, _, results *Node) *Node {
			return b.call("arrayElement", b.sortArray(results, results, isDescending), b.NewLiteral(1))
		})
	}
	return []definition{
		defineSearch("has", column.UInt8, hasOne),
		defineSearch("indexOf", column.UInt64, findFirstOne),
		defineSearch("countEqual", column.UInt64, countOnes),
		defineSubset("hasAny", hasOne),
		defineSubset("hasAll", hasOnlyOnes),
		defineLambda("arrayMap", 2, func(b *Builder, _, results *Node) *Node {
			if b.err == nil && results.Type.ElementType().LowCardinality && !b.omitsCorrection(schema.FunctionVersion4) {
				return b.retype(results, column.ArrayOf(results.Type.ElementType().WithLowCardinality(false)))
			}
			return results
		}),
		defineLambda("arrayFilter", 2, (*Builder).filterArray),
		defineReduction("arrayExists", column.UInt8, hasOne),
		defineReduction("arrayAll", column.UInt8, hasOnlyOnes),
		defineReduction("arrayCount", column.UInt32, countOnes),
		defineReduction("arrayFirstIndex", column.UInt32, findFirstOne),
		defineReduction("arrayLastIndex", column.UInt32, findLastOne),
		definePick("arrayFirst", findFirstOne),
		definePick("arrayLast", findLastOne),
		defineLambda("arraySort", 1, func(b *Builder, array, keys *Node) *Node { return b.sortArray(array, keys, false) }),
		defineLambda("arrayReverseSort", 1, func(b *Builder, array, keys *Node) *Node { return b.sortArray(array, keys, true) }),
		defineExtreme("arrayMin", false),
		defineExtreme("arrayMax", true),
		defineLambda("arraySum", 1, func(b *Builder, _, results *Node) *Node { return b.sumArray(results) }),
		defineLambda("arrayAvg", 1, func(b *Builder, _, results *Node) *Node {
			count := b.call("greatest", b.call("length", results), b.NewLiteral(1))
			return b.convert(b.call("divide", b.sumArray(results), count), column.Float64) // A Decimal quotient keeps its scale.
		}),
		{"arrayDistinct", 1, 1, 0, func(b *Builder, arguments []*Node) *Node { return b.removeDuplicates(b.removeNulls(arguments[0])) }},
		{"arrayUniq", 1, 1, 0, func(b *Builder, arguments []*Node) *Node {
			return b.convert(b.call("length", b.removeDuplicates(arguments[0])), column.UInt32)
		}},
		{"arrayCompact", 1, 1, 0, bindCompact},
		{"arrayIntersect", 2, 2, 0, func(b *Builder, arguments []*Node) *Node {
			if !arguments[0].Type.Equal(arguments[1].Type) {
				return b.refuseTypes(arguments...)
			}
			isShared := b.mapElements(arguments[0], func(element *Node) *Node { return b.call("has", arguments[1], element) })
			return b.removeDuplicates(b.filterArray(arguments[0], isShared))
		}},
		{"arrayStringConcat", 1, 2, 0, bindStringJoin},
		{"transform", 3, 4, handlesNulls, bindTransform},
	}
}

// evaluateLambda returns the first array among arguments, and the results of the lambda that precedes it.
func (b *Builder) evaluateLambda(arguments []*Node, isRequired bool) (array, results *Node) {
	lambda, ok := arguments[0].Annotation.(*Lambda)
	switch {
	case !ok && !isRequired && len(arguments) == 1:
		return arguments[0], arguments[0]
	case !ok || lambda.ParameterCount != len(arguments)-1 || len(arguments) == 1:
		failed := b.fail(errcode.IllegalTypeOfArgument, "expected a lambda and one array for each of its parameters")
		return failed, failed
	}
	b.requireKinds(isArray, arguments[1:]...)
	return arguments[1], b.mapArrays(arguments[1:], lambda.Build)
}

// maskReduction computes a number from the mask of the elements of one row.
type maskReduction func(mask []uint8) int

func findFirstOne(mask []uint8) int { return bytes.IndexByte(mask, 1) + 1 }
func findLastOne(mask []uint8) int  { return bytes.LastIndexByte(mask, 1) + 1 }
func countOnes(mask []uint8) int    { return bytes.Count(mask, []byte{1}) }
func hasOne(mask []uint8) int       { return min(findFirstOne(mask), 1) }
func hasOnlyOnes(mask []uint8) int  { return int(column.ToByte(bytes.IndexByte(mask, 0) < 0)) }

func (b *Builder) toMasks(array *Node) *Node { return b.mapElements(array, b.toMask) }

func (b *Builder) reduceMasks(masks *Node, t *column.Type, reduce maskReduction) *Node {
	return b.convert(reduceArrays(b, masks, column.UInt64, func(mask []uint8) uint64 { return uint64(reduce(mask)) }), t)
}

// reduceArrays computes one value of type t from the fixed-width elements of each row.
func reduceArrays[S, T column.Scalar](b *Builder, array *Node, t *column.Type, reduce func([]S) T) *Node {
	return b.apply(t, newFixedOperation(func(results []T, operands []column.Vector) {
		array := operands[0].(*column.Array)
		elements := column.GetValues[S](array.Elements)
		for row := range results {
			results[row] = reduce(elements[array.Offsets[row]:array.Offsets[row+1]])
		}
	}), array)
}

// search reduces the mask of the elements that equal value. NULL equals NULL. A map is searched by its keys.
func (b *Builder) search(array, value *Node, t *column.Type, reduce maskReduction) *Node {
	if array.Type.Kind == column.KindMap {
		array = b.call("mapKeys", array)
	}
	if !b.requireKinds(isArray, array) {
		return b.Fail(b.err)
	}
	element := array.Type.Elements[0]
	if element.Kind == column.KindNothing && !element.Nullable {
		return newDefault(t)
	}
	if t == column.UInt8 && array.IsConstant() && element.Equal(value.Type.Base()) && element.Kind < column.KindArray && !element.Kind.IsFloat() {
		return b.toMask(b.call("in", value, array))
	}
	return b.reduceMasks(b.mapElements(array, func(element *Node) *Node { return b.call("isNotDistinctFrom", element, value) }), t, reduce)
}

func (b *Builder) filterArray(array, conditions *Node) *Node {
	return b.selectElements([]*Node{array, b.toMasks(conditions)}, func(operands []column.Vector) elementSelector {
		mask := column.GetValues[uint8](operands[1].(*column.Array).UsedElements())
		return func(elements []uint32, _ int) []uint32 {
			return slices.DeleteFunc(elements, func(element uint32) bool { return mask[element] == 0 })
		}
	})
}

func (b *Builder) removeNulls(array *Node) *Node {
	if !b.requireKinds(isArray, array) || !array.Type.Elements[0].Nullable {
		return array
	}
	return b.mapElements(b.filterArray(array, b.mapElements(array, func(element *Node) *Node { return b.call("isNotNull", element) })), b.unwrap)
}

func (b *Builder) sortArray(array, keys *Node, isDescending bool) *Node {
	b.requireKinds(isArray, array)
	return b.apply(array.Type, graph.WithContext(func(ctx context.Context) graph.Operation { return newArraySort(ctx, keys.Type, isDescending) }), array, keys)
}

func newArraySort(ctx context.Context, keysType *column.Type, isDescending bool) graph.Operation {
	return newElementSelection(func(operands []column.Vector) elementSelector {
		key := []sortkey.Column{{Vector: operands[1].(*column.Array).UsedElements(), Type: keysType.Elements[0], Descending: isDescending}}
		return func(elements []uint32, _ int) []uint32 {
			slices.SortStableFunc(elements, func(a, b uint32) int {
				if ctx.Err() != nil {
					return 0
				}
				return sortkey.CompareRows(key, int(a), key, int(b))
			})
			return elements
		}
	})
}

func (b *Builder) removeDuplicates(array *Node) *Node {
	return b.selectElements([]*Node{array}, func(operands []column.Vector) elementSelector {
		values, table := operands[0].(*column.Array).UsedElements(), hashtable.New(array.Type.Elements)
		ids := table.Insert([]column.Vector{values}, values.Len()).GetRowIDs()
		lastRows := slices.Repeat([]int{-1}, table.Len())
		return func(elements []uint32, row int) []uint32 {
			kept := elements[:0]
			for _, element := range elements {
				if lastRows[ids[element]] != row {
					lastRows[ids[element]], kept = row, append(kept, element)
				}
			}
			return kept
		}
	})
}

func bindCompact(b *Builder, arguments []*Node) *Node {
	t := arguments[0].Type
	return b.selectElements(arguments, func(operands []column.Vector) elementSelector {
		values := operands[0].(*column.Array).UsedElements()
		return func(elements []uint32, _ int) []uint32 {
			return slices.CompactFunc(elements, func(a, b uint32) bool { return sortkey.Compare(t.Elements[0], values, int(a), values, int(b)) == 0 })
		}
	})
}

func sumNumbers[T column.Number](values []T) (sum T) {
	for _, value := range values {
		sum += value
	}
	return sum
}

func (b *Builder) sumArray(array *Node) *Node {
	if b.err != nil {
		return array
	}
	widen := func(t *column.Type) *Node { return b.convert(array, column.ArrayOf(t)) }
	switch element := array.Type.Elements[0]; {
	case element.Nullable:
	case element.Kind.IsInteger() && b.ChecksOverflow:
		return b.convert(b.sumArray(widen(cast.Wide)), cast.GetIntegerType(element.Kind.IsSigned(), 64))
	case element.Kind.IsUnsigned():
		return reduceArrays(b, widen(column.UInt64), column.UInt64, sumNumbers[uint64])
	case element.Kind.IsSigned():
		return reduceArrays(b, widen(column.Int64), column.Int64, sumNumbers[int64])
	case element.Kind.IsFloat():
		return reduceArrays(b, widen(column.Float64), column.Float64, sumNumbers[float64])
	case element.Kind == column.KindDecimal:
		t := column.DecimalOf(cast.Wide.Precision, element.Scale)
		return reduceArrays(b, widen(t), t, func(values []column.Int128) (sum column.Int128) {
			for _, value := range values {
				sum = sum.Add(value)
			}
			return sum
		})
	}
	return b.refuseTypes(array)
}

func bindStringJoin(b *Builder, arguments []*Node) *Node {
	separator := b.requireString(append(arguments, b.NewLiteral(""))[1], "the separator")
	texts := b.convert(b.removeNulls(arguments[0]), column.ArrayOf(column.String))
	operation := buildStrings(func(operands []column.Vector) rowAppender {
		array := operands[0].(*column.Array)
		elements := readStrings(array.Elements)
		return func(buffer []byte, row int) []byte {
			for element := array.Offsets[row]; element < array.Offsets[row+1]; element++ {
				if element > array.Offsets[row] {
					buffer = append(buffer, separator...)
				}
				buffer = append(buffer, elements.get(int(element))...)
			}
			return buffer
		}
	})
	return b.apply(column.String, withElementCost(operation, len(separator)), texts)
}

// bindTransform maps a value through two constant arrays. Another value becomes the fourth argument, or stays.
func bindTransform(b *Builder, arguments []*Node) *Node {
	value, from, to := arguments[0], arguments[1], arguments[2]
	sameLength, _ := peekMask(b.call("equals", b.call("length", from), b.call("length", to)))
	if !b.requireKinds(isArray, from, to) || !sameLength {
		return b.fail(errcode.BadArguments, "expected two constant arrays of equal length")
	}
	index := b.call("indexOf", from, value)
	operands := []*Node{index, b.call("arrayElement", to, index), append(arguments, value)[3]}
	if branches := operands[1:]; !slices.Equal(b.preservePadding(operands), operands) {
		copy(branches, b.convertAll(branches, b.findSupertype(branches...))) // Unlike if, transform removes the padding of a FixedString.
	}
	return b.call("if", operands...)
}
