package function

import (
	"slices"
	"sort"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// maximumComparedMembers is the largest set that is tested with one comparison for each member. Such a
// set needs no table, and its range analysis can also find that every row matches.
const maximumComparedMembers = 4

// setChunkBytes is how much of a set is added to its table between two checks of the budget.
const setChunkBytes = 256 << 10

func listMembershipFunctions() []definition {
	return []definition{
		{"in globalIn", 2, 2, handlesNulls | acceptsSet, bindIn},
		{"notIn globalNotIn", 2, 2, handlesNulls | acceptsSet, negated(bindIn)},
	}
}

func bindIn(b *Builder, arguments []*Node) *Node {
	left, right := arguments[0], arguments[1]
	if left.Annotation != nil {
		return b.refuseTypes(arguments...)
	}
	if isNullLiteral(left) {
		return left
	}
	keys := []*Node{left}
	if left.Type.Kind == column.KindTuple {
		keys = b.listFields(b.unwrap(left))
	}
	if set, ok := right.Annotation.(Set); ok {
		b.widenKeys(keys, set.Types)
	}
	var result *Node
	if sets, ok := b.listSets(left, right); ok {
		result = b.findInSets(keys, sets)
	} else {
		result = b.findInVariables(left, right)
	}
	if left.Type.Nullable {
		return b.addNulls(result, b.getNullMask(left))
	}
	return result
}

// widenKeys converts keys to types that lose nothing of the columns of a subquery.
func (b *Builder) widenKeys(keys []*Node, setTypes []*column.Type) {
	if len(setTypes) == 1 && setTypes[0].Kind == column.KindTuple {
		setTypes = setTypes[0].Elements
	}
	for index := range min(len(keys), len(setTypes)) {
		keys[index] = b.convert(keys[index], widenKeyType(keys[index].Type, setTypes[index]))
	}
}

// widenKeyType follows equality, which ignores the padding of a FixedString, takes a date as its midnight, and an enum as its name.
func widenKeyType(key, member *column.Type) *column.Type {
	switch {
	case key.Kind == column.KindFixedString && member.Kind == key.Kind && key.Length < member.Length:
		return member.Base().WithNullable(key.Nullable)
	case key.Kind.IsEnum() && member.Kind.IsString():
		return column.String.WithNullable(key.Nullable)
	case cast.IsDate(key) && hasTimeOfDay(member.Kind):
		return &column.Type{Kind: column.KindDateTime64, TimeZone: member.TimeZone, Nullable: key.Nullable}
	case key.Elements == nil || member.Kind != key.Kind || len(member.Elements) != len(key.Elements):
		return key
	}
	widened := *key
	widened.Elements = make([]*column.Type, len(key.Elements))
	for index, element := range key.Elements {
		widened.Elements[index] = widenKeyType(element, member.Elements[index])
	}
	return &widened
}

// getTupleDepth returns the number of tuples around the first scalar of t.
func getTupleDepth(t *column.Type) int {
	if t.Kind != column.KindTuple {
		return 0
	}
	return 1 + getTupleDepth(t.Elements[0])
}

// listMembers returns the elements of a list, or right alone if it is one value of the shape of left.
func (b *Builder) listMembers(left, right *Node) []*Node {
	if getTupleDepth(right.Type) > getTupleDepth(left.Type) {
		return b.listFields(right)
	}
	return []*Node{right}
}

// listSets returns the rows of a constant right side. Each element of a list has its own types.
func (b *Builder) listSets(left, right *Node) ([]Set, bool) {
	newSet := func(t *column.Type, values column.Vector) Set {
		return Set{Types: []*column.Type{t}, Block: &column.Block{RowCount: values.Len(), Vectors: []column.Vector{values}}}
	}
	if set, ok := right.Annotation.(Set); ok {
		return []Set{set}, true
	}
	if !right.IsConstant() {
		return nil, false
	}
	if right.Type.Kind == column.KindArray && getArrayDepth(right.Type) > getArrayDepth(left.Type) {
		return []Set{newSet(right.Type.ElementType(), right.Constant.(*column.Array).UsedElements())}, true
	}
	return column.MapSlice(b.listMembers(left, right), func(member *Node) Set { return newSet(member.Type, member.Constant) }), true
}

func getArrayDepth(t *column.Type) int {
	if t.Kind != column.KindArray {
		return 0
	}
	return 1 + getArrayDepth(t.Elements[0])
}

func (b *Builder) findInVariables(left, right *Node) *Node {
	if right.Type.Kind == column.KindArray && left.Type.Kind != column.KindArray {
		return b.call("has", right, left)
	}
	return b.combine(disjunction, column.MapSlice(b.listMembers(left, right), func(member *Node) *Node {
		return b.toMask(b.call("equals", left, member))
	})...)
}

// findInSets returns the mask of the rows whose keys, none of them NULL, are in one of sets.
func (b *Builder) findInSets(keys []*Node, sets []Set) *Node {
	var masks []*Node
	for index, key := range keys {
		masks = append(masks, b.invert(b.getNullMask(key)))
		keys[index] = b.unwrap(key)
	}
	types := listTypes(keys)
	table := hashtable.New(types)
	memberBytes, _ := column.MeasureDefault(column.TupleOf(types...))
	chunkRows := max(setChunkBytes/memberBytes, 1)
	for _, set := range sets {
		for start := 0; start == 0 || start < set.Block.RowCount; start += chunkRows {
			members, err := b.convertSet(Set{Types: set.Types, Block: set.Block.Slice(start, min(start+chunkRows, set.Block.RowCount))}, types)
			if err != nil {
				return b.Fail(err)
			}
			previousBytes := table.SizeBytes()
			table.Insert(members.Vectors, members.RowCount)
			if !b.hold(2 * (table.SizeBytes() - previousBytes)) { // Range analysis keeps a copy of the members.
				return b.Fail(b.err)
			}
		}
	}
	if table.Len() == 0 {
		return b.newMask(false)
	}
	members := table.GatherKeys(column.FillSequence(nil, table.Len()))
	if len(keys) == 1 && table.Len() <= maximumComparedMembers && getKernels(types[0]) != nil && !types[0].Kind.IsFloat() {
		var matches []*Node
		for row := range table.Len() {
			matches = append(matches, b.call("equals", keys[0], graph.NewConstant(types[0], members[0].Slice(row, row+1))))
		}
		return b.combine(conjunction, masks[0], b.combine(disjunction, matches...))
	}
	operation := graph.Operation{IsBoolean: true, NewKernel: func() graph.Kernel { return newLookupKernel(table.NewFinder()) }}
	if _, isInteger := cast.GetLimits(types[0]); isInteger && len(keys) == 1 && getKernels(types[0]) != nil {
		if newKernel := prepareDenseLookup(members[0]); newKernel != nil {
			operation.NewKernel = newKernel
		}
	}
	operation.Bound = newMembershipBound(types, members)
	return b.combine(conjunction, append(masks, b.apply(column.UInt8, operation, keys...))...)
}

func newLookupKernel(finder *hashtable.Finder) graph.Kernel {
	buffer := &column.Fixed[uint8]{}
	return func(operands []column.Vector, rowCount int) (column.Vector, error) {
		results := buffer.Resize(rowCount)
		for row, id := range finder.Find(operands, rowCount) {
			results[row] = column.ToByte(id != hashtable.NotFound)
		}
		return buffer, nil
	}
}

// prepareDenseLookup returns kernels that index a table by an integer key, or nil if the members are too far apart.
func prepareDenseLookup(members column.Vector) func() graph.Kernel {
	const maximumSpan = 1 << 18
	values := make([]int64, members.Len())
	cast.CopyNumbers(values, members)
	first := slices.Min(values)
	span := uint64(slices.Max(values) - first)
	if span > maximumSpan {
		return nil
	}
	isMember := make([]uint8, span+2) // The last element stands for every key outside the span.
	for _, value := range values {
		isMember[value-first] = 1
	}
	return func() graph.Kernel {
		keys, buffer := &column.Fixed[int64]{}, &column.Fixed[uint8]{}
		return func(operands []column.Vector, rowCount int) (column.Vector, error) {
			results := buffer.Resize(rowCount)
			cast.CopyNumbers(keys.Resize(rowCount), operands[0])
			for row, key := range keys.Values {
				results[row] = isMember[min(uint64(key-first), span+1)]
			}
			return buffer, nil
		}
	}
}

// convertSet converts the rows of set to types, and drops those that no key can be equal to.
func (b *Builder) convertSet(set Set, types []*column.Type) (*column.Block, error) {
	if len(set.Types) == 1 && set.Types[0].Kind == column.KindNothing {
		return column.NewBlock(column.MapSlice(types, func(t *column.Type) column.Field { return column.Field{Type: t} })), nil
	}
	if len(set.Types) == 1 && set.Types[0].Kind == column.KindTuple && (len(types) > 1 || types[0].Kind != column.KindTuple) {
		set = Set{Types: set.Types[0].Elements, Block: &column.Block{RowCount: set.Block.RowCount, Vectors: set.Block.Vectors[0].(*column.Tuple).Fields}}
	}
	if len(set.Types) != len(types) {
		return nil, errcode.New(errcode.TypeMismatch, "IN has %d columns on the left and %d on the right", len(types), len(set.Types))
	}
	isKept := slices.Repeat([]uint8{1}, set.Block.RowCount)
	result := &column.Block{}
	for index, t := range types {
		members, err := b.convertMembers(set.Block.Vectors[index], set.Types[index], t)
		if err != nil {
			return nil, errcode.New(errcode.TypeMismatch, "right side of IN: %w", err)
		}
		for row, isNull := range members.Nulls {
			isKept[row] &^= isNull
		}
		result.Vectors = append(result.Vectors, members.Values)
	}
	return result.Gather(graph.SelectRows(nil, isKept)), nil
}

// convertMembers converts values to t. A value that t cannot hold becomes NULL.
func (b *Builder) convertMembers(values column.Vector, from, t *column.Type) (*column.Nullable, error) {
	mode := cast.Lossless | cast.DefaultOnFailure
	switch {
	case from.Kind == column.KindDateTime64 && t.Kind == column.KindDate && !b.omitsCorrection(schema.FunctionVersion3):
		days, err := b.convertMembers(values, from, column.Date32)
		if err != nil {
			return nil, err
		}
		values, from = days, column.Date32.WithNullable(true)
	case from.Kind.IsTemporal() && cast.IsDate(t) && (from.Kind != column.KindDate32 || b.omitsCorrection(schema.FunctionVersion3)):
		mode = cast.DefaultOnFailure
	case from.Kind.IsString() && !t.Kind.IsEnum() && !t.Kind.IsString():
		mode = cast.Lossless // Malformed text is an error.
		if !b.IsTableExpression {
			mode |= cast.Version3 // So is a Unix time of ambiguous unit.
		}
	}
	conversion, err := b.prepareConversion(from, t.WithNullable(true), mode)
	if err != nil {
		return nil, err
	}
	result := values
	if conversion.NewConverter != nil {
		if result, err = conversion.NewConverter()(values); err != nil {
			return nil, err
		}
	}
	members := result.(*column.Nullable)
	if t.Kind.IsFloat() && isNativeNumber(from.Kind) && from.Kind != t.Kind {
		if nullable, ok := values.(*column.Nullable); ok {
			values = nullable.Values
		}
		for row := range members.Nulls {
			_, isExact := convertExactly(values.Slice(row, row+1), from.Base(), t)
			members.Nulls[row] |= column.ToByte(!isExact)
		}
	}
	return members, nil
}

// newMembershipBound excludes a case in which the interval of one key contains no member.
func newMembershipBound(types []*column.Type, members []column.Vector) func([]graph.Interval) graph.Interval {
	getSorted := sync.OnceValue(func() []column.Vector { return sortMembers(types, members) })
	return func(operands []graph.Interval) graph.Interval {
		sorted := getSorted()
		return graph.NewBooleanInterval(len(operands[0].Flags), func(index int) (mayBeFalse, mayBeTrue bool) {
			for key, t := range types {
				interval, values := operands[key], sorted[key]
				if values == nil {
					continue
				}
				first := sort.Search(values.Len(), func(row int) bool {
					return interval.Flags[index]&graph.NoLow != 0 || sortkey.Compare(t, values, row, interval.Low, index) >= 0
				})
				if first == values.Len() ||
					interval.Flags[index]&graph.NoHigh == 0 && sortkey.Compare(t, values, first, interval.High, index) > 0 {
					return true, false
				}
			}
			return true, true
		})
	}
}

// sortMembers sorts each column of a set by itself. It skips those whose intervals do not cover all values.
func sortMembers(types []*column.Type, members []column.Vector) []column.Vector {
	sorted := make([]column.Vector, len(types))
	for index, t := range types {
		if values := members[index]; !t.Kind.IsFloat() && t.Kind < column.KindArray {
			sorted[index] = values.Gather(sortkey.Sort([]sortkey.Column{{Vector: values, Type: t}}, values.Len()))
		}
	}
	return sorted
}
