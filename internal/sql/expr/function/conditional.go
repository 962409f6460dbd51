package function

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

func listConditionalFunctions() []definition {
	const selects = handlesNulls | dropsLowCardinality
	return []definition{
		{"if", 3, 3, selects | caseInsensitive, bindMultiIf},
		{"multiIf", 3, variadic, selects, bindMultiIf},
		{"caseWithExpression", 4, variadic, selects, bindCase},
		{"coalesce", 1, variadic, handlesNulls | caseInsensitive, bindCoalesce},
		{"ifNull", 2, 2, handlesNulls | caseInsensitive, bindCoalesce},
		{"nullIf", 2, 2, handlesNulls | caseInsensitive, func(b *Builder, arguments []*Node) *Node {
			if arguments[0].Type.Kind >= column.KindArray {
				return b.refuseTypes(arguments...)
			}
			return b.addNulls(arguments[0], b.toMask(b.call("equals", arguments...)))
		}},
		{"greatest", 1, variadic, handlesNulls | caseInsensitive, bindExtreme("greater", true)},
		{"least", 1, variadic, handlesNulls | caseInsensitive, bindExtreme("less", true)},
	}
}

// findSupertype returns the common type of nodes. A UInt64 literal that fits counts as signed
// if that is the only way to find one.
func (b *Builder) findSupertype(nodes ...*Node) *column.Type {
	types := listTypes(nodes)
	result, err := cast.FindSupertype(types...)
	if err == nil {
		return result
	}
	for index, node := range nodes {
		if value, fits := peekInteger(node); fits && node.Type.Kind == column.KindUInt64 && b.literals[uint64(value)] == node {
			types[index] = column.Int64
		}
	}
	if result, retryErr := cast.FindSupertype(types...); retryErr == nil {
		return result
	}
	return b.fail(errcode.NoCommonType, "%w", err).Type
}

func bindMultiIf(b *Builder, arguments []*Node) *Node {
	return b.bindBranches(b.preservePadding(arguments), true)
}

// preservePadding retypes the FixedString branches of a single condition whose result is a String. ClickHouse's if keeps their
// padding, which a conversion removes. It does so for the fields of tuples too, unless the condition is constant.
func (b *Builder) preservePadding(arguments []*Node) []*Node {
	if len(arguments) != 3 || arguments[0].IsConstant() && arguments[1].Type.Kind == column.KindTuple {
		return arguments
	}
	result := slices.Clone(arguments)
	for index := 1; index <= 2; index++ {
		if t := getPaddedBranchType(arguments[index].Type, arguments[3-index].Type); !t.Equal(arguments[index].Type) && !b.omitsCorrection(schema.FunctionVersion3) {
			result[index] = b.retype(arguments[index], t)
		}
	}
	return result
}

// getPaddedBranchType returns t with String for each FixedString that is another string type in other.
func getPaddedBranchType(t, other *column.Type) *column.Type {
	result := *t
	switch {
	case t.Kind == column.KindFixedString && other.Kind.IsString() && t.Length != other.Length:
		result.Kind, result.Length = column.KindString, 0
	case t.Kind == column.KindTuple && other.Kind == t.Kind && len(other.Elements) == len(t.Elements):
		result.Elements = make([]*column.Type, len(t.Elements))
		for index, element := range t.Elements {
			result.Elements[index] = getPaddedBranchType(element, other.Elements[index])
		}
	}
	return &result
}

// bindBranches binds the arguments of multiIf. With keepsBranchZone, a branch that the only condition always selects keeps its time zone.
func (b *Builder) bindBranches(arguments []*Node, keepsBranchZone bool) *Node {
	if len(arguments)%2 == 0 {
		return b.fail(errcode.NumberOfArgumentsDoesntMatch, "%d arguments, expected an odd number", len(arguments))
	}
	last := len(arguments) - 1
	var branches []*Node
	for index := 1; index < last; index += 2 {
		branches = append(branches, arguments[index])
	}
	t := b.findSupertype(append(branches, arguments[last])...)
	if value, isConstant := peekMask(arguments[0]); isConstant && last == 2 {
		// ClickHouse replaces the call with a branch that is not constant, if its type differs at most in the time zone.
		branch := arguments[2-column.ToByte(value)]
		if own := branch.Type; !branch.IsConstant() && hasTimeOfDay(t.Kind) && own.Kind == t.Kind && own.Scale == t.Scale && own.Nullable == t.Nullable &&
			(keepsBranchZone || b.omitsCorrection(schema.FunctionVersion3)) {
			return branch
		}
	}
	var conditions []*Node
	for index := 0; index < last; index += 2 {
		conditions = append(conditions, b.toMask(arguments[index]))
	}
	return b.chooseFirst(conditions, b.convertAll(append(branches, arguments[last]), t))
}

func bindCase(b *Builder, arguments []*Node) *Node {
	for index := 1; index+1 < len(arguments); index += 2 {
		arguments[index] = b.call("isNotDistinctFrom", arguments[0], arguments[index])
	}
	return b.bindBranches(arguments[1:], false)
}

func bindCoalesce(b *Builder, arguments []*Node) *Node {
	arguments = slices.DeleteFunc(arguments, isNullLiteral)
	if last := slices.IndexFunc(arguments, func(node *Node) bool { return !node.Type.Nullable }); last >= 0 {
		arguments = arguments[:last+1]
	}
	if len(arguments) == 0 {
		return b.NewLiteral(nil)
	}
	var branches []*Node
	for _, argument := range arguments[:len(arguments)-1] {
		branches = append(branches, b.invert(b.getNullMask(argument)), b.unwrap(argument))
	}
	return b.bindBranches(b.preservePadding(append(branches, arguments[len(arguments)-1])), false)
}

// bindExtreme returns the binder of greatest or least, which skip NULLs.
func bindExtreme(comparison string, skipsNaN bool) binder {
	return func(b *Builder, arguments []*Node) *Node {
		if len(arguments) == 2 && arguments[0].Type.Kind.IsInteger() && arguments[1].Type.Kind.IsInteger() {
			if _, err := cast.FindSupertype(listTypes(arguments)...); err != nil {
				return b.chooseMixedExtreme(comparison, arguments[0], arguments[1])
			}
		}
		t := b.findSupertype(arguments...)
		if t.Kind == column.KindBool && len(arguments) == 2 && !t.Nullable {
			t = column.UInt8
		}
		result := b.convertToSupertype(arguments[0], t)
		for _, argument := range arguments[1:] {
			next := b.convertToSupertype(argument, t)
			keeps := b.combine(disjunction, b.toMask(b.call(comparison, result, next)), b.getNullMask(next))
			if skipsNaN && t.Kind.IsFloat() && (len(arguments) > 2 || t.Nullable) { // Of two plain numbers, ClickHouse takes a second NaN.
				isSkipped := b.combine(conjunction, b.toMask(b.call("isNaN", next)), b.invert(b.getNullMask(result)))
				keeps = b.combine(disjunction, keeps, isSkipped, b.toMask(b.call("equals", result, next)))
			}
			result = b.selectValues(keeps, result, next)
		}
		return result
	}
}

// chooseMixedExtreme handles Int64 with UInt64, for which the result always fits in one of the two types.
func (b *Builder) chooseMixedExtreme(comparison string, left, right *Node) *Node {
	if cast.GetBitCount(left.Type) != cast.GetBitCount(right.Type) || left.Type.Nullable || right.Type.Nullable {
		return b.refuseTypes(left, right)
	}
	t := cast.GetIntegerType(comparison == "less", 64)
	return b.choose(b.call(comparison, left, right), b.convert(left, t), b.convert(right, t))
}

// choose is chooseFirst for one mask.
func (b *Builder) choose(mask, whenTrue, whenFalse *Node) *Node {
	return b.chooseFirst([]*Node{mask}, []*Node{whenTrue, whenFalse})
}

// chooseFirst returns, in each row, the branch of the first mask that is 1, or else the last branch, which has no mask. The
// branches have the same type. A mask or a branch raises no error for a row that does not reach it. Each has a guard of
// its own, beside the others, so the graph is linear in their count.
func (b *Builder) chooseFirst(masks, branches []*Node) *Node {
	var values, isDecidedBy []*Node
	isDecided, otherwise, evaluated := b.newMask(false), branches[len(masks)], graph.Evaluated{}
	getUndecided := func() *Node { return b.invert(isDecided) }
	for index, mask := range masks {
		if value, isConstant := peekMask(mask); isConstant && value {
			otherwise = branches[index]
			break
		} else if isConstant {
			continue
		}
		mask = b.guard(mask, getUndecided, evaluated)
		values = append(values, b.guard(branches[index], func() *Node { return b.combine(conjunction, getUndecided(), mask) }, evaluated))
		isDecided = b.combine(disjunction, isDecided, mask)
		isDecidedBy = append(isDecidedBy, isDecided)
	}
	return b.selectFirst(b.newMask(false), isDecidedBy, append(values, b.guard(otherwise, getUndecided, evaluated)))
}

// selectFirst returns values[i] in the rows where i is the first mask that is 1. Each mask includes the earlier ones, which
// allows a balanced tree: a dictionary is copied at each level. The rows of isDecided have unspecified values.
func (b *Builder) selectFirst(isDecided *Node, masks, values []*Node) *Node {
	if len(masks) == 0 {
		return values[0]
	}
	middle := len(masks) / 2
	// Strings are copied in runs of equal mask values, which a sparse mask keeps long.
	isInFirstHalf := b.combine(conjunction, b.invert(isDecided), masks[middle])
	return b.selectValues(isInFirstHalf,
		b.selectFirst(isDecided, masks[:middle], values[:middle+1]), b.selectFirst(masks[middle], masks[middle+1:], values[middle+1:]))
}

// selectValues is choose for values that are evaluated in all rows.
func (b *Builder) selectValues(mask, whenTrue, whenFalse *Node) *Node {
	if value, isConstant := peekMask(mask); isConstant && value {
		return whenTrue
	} else if isConstant {
		return whenFalse
	}
	return b.apply(whenTrue.Type, markBounded(graph.Operation{NewKernel: func() graph.Kernel { return newChoiceKernel(whenTrue.Type) }}),
		mask, whenTrue, whenFalse)
}

func newChoiceKernel(t *column.Type) graph.Kernel {
	switch kernels := getKernels(t); {
	case t.Nullable:
		return newNullableChoiceKernel(newChoiceKernel(t.WithNullable(false)))
	case kernels != nil:
		return kernels.newChoice().NewKernel()
	}
	result, dictionary := column.NewVector(t), &column.Dictionary{Values: column.NewStrings()}
	return func(operands []column.Vector, rowCount int) (column.Vector, error) {
		mask := column.GetValues[uint8](operands[0])
		if chooseCodes(dictionary, mask, operands[1], operands[2]) {
			return dictionary, nil
		}
		result.Truncate(0)
		for start, end := 0, 0; start < rowCount; start = end {
			for end < rowCount && mask[end] == mask[start] {
				end++
			}
			result.AppendRange(operands[2-mask[start]], start, end)
		}
		return result, nil
	}
}

// chooseCodes selects between two small dictionaries, such as constants, without a copy of each row.
// It returns false for other operands.
func chooseCodes(result *column.Dictionary, mask []uint8, whenTrue, whenFalse column.Vector) bool {
	first, isFirstDictionary := whenTrue.(*column.Dictionary)
	second, isSecondDictionary := whenFalse.(*column.Dictionary)
	if !isFirstDictionary || !isSecondDictionary || first.Values.Len()+second.Values.Len() > len(mask) {
		return false
	}
	result.Values.Truncate(0)
	result.Values.AppendRange(second.Values, 0, second.Values.Len())
	result.Values.AppendRange(first.Values, 0, first.Values.Len())
	result.Codes = slices.Grow(result.Codes[:0], len(mask))[:len(mask)]
	chooseNumbers(result.Codes, mask, first.Codes, second.Codes)
	for codes, row, shift := result.Codes, 0, uint32(second.Values.Len()); row < len(mask); row++ {
		codes[row] += uint32(mask[row]) * shift
	}
	return true
}

func newNullableChoiceKernel(chooseValues graph.Kernel) graph.Kernel {
	nulls := &column.Fixed[uint8]{}
	return func(operands []column.Vector, rowCount int) (column.Vector, error) {
		whenTrue, whenFalse := operands[1].(*column.Nullable), operands[2].(*column.Nullable)
		chooseNumbers(nulls.Resize(rowCount), column.GetValues[uint8](operands[0]), whenTrue.Nulls, whenFalse.Nulls)
		values, err := chooseValues([]column.Vector{operands[0], whenTrue.Values, whenFalse.Values}, rowCount)
		return &column.Nullable{Nulls: nulls.Values, Values: values}, err
	}
}

func (kernelsOf[T]) newChoice() graph.Operation {
	return newFixedOperation(func(results []T, operands []column.Vector) {
		chooseNumbers(results, column.GetValues[uint8](operands[0]), column.GetValues[T](operands[1]), column.GetValues[T](operands[2]))
	})
}

// chooseNumbers selects by index, because a branch on a random mask is mispredicted half of the time.
func chooseNumbers[T column.Number](results []T, mask []uint8, whenTrue, whenFalse []T) {
	results, whenTrue, whenFalse = results[:len(mask)], whenTrue[:len(mask)], whenFalse[:len(mask)]
	for row, isTrue := range mask {
		results[row] = [2]T{whenFalse[row], whenTrue[row]}[isTrue&1]
	}
}
