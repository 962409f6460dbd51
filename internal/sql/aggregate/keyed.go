package aggregate

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
)

// ErrArrayLengths is the panic value of Accumulator.Add for arrays of keys and values that do not match. A query reports
// it as its error.
var ErrArrayLengths = errcode.NewPermanent(errcode.BadArguments,
	"the arrays of keys and values of sumMap, minMap or maxMap have different lengths")

// resolveMap resolves the combinator -Map, which applies the function of c to the values of each key.
func resolveMap(c call) (*Function, error) {
	if len(c.types) != 1 || c.types[0].Kind != column.KindMap {
		return resolveMappedArrays(c)
	}
	t := RemoveLowCardinality(c.types[0])
	inner, err := Resolve(c.name, c.parameters, t.Elements[1:])
	if err != nil {
		return nil, err
	}
	return newKeyedFunction(column.MapOf(t.Elements[0], inner.ResultType), inner, keyedShape{
		keyType: t.Elements[0],
		splitArguments: func(arguments []column.Vector) (*column.Array, []column.Vector) {
			entries := arguments[0].(*column.Array)
			return entries, entries.UsedElements().(*column.Tuple).Fields
		},
		buildResult: func(offsets []uint32, keys, values column.Vector) column.Vector {
			return &column.Array{Offsets: offsets, Elements: &column.Tuple{Fields: []column.Vector{keys, values}}}
		},
	}), nil
}

// resolveMappedArrays resolves sumMap, minMap and maxMap of an array of keys and arrays of values, or of a tuple of those.
func resolveMappedArrays(c call) (*Function, error) {
	types := column.MapSlice(c.types, RemoveLowCardinality)
	if len(types) == 1 && types[0].Kind == column.KindTuple {
		types = types[0].Elements
	}
	if !slices.Contains([]string{"sum", "min", "max"}, c.name) || len(types) < 2 ||
		slices.ContainsFunc(types, func(t *column.Type) bool { return t.Kind != column.KindArray }) {
		return nil, errcode.New(errcode.IllegalTypeOfArgument, "aggregate function %sMap does not accept arguments of types %v", c.name, c.types)
	}
	resultType, parts := column.TupleOf(types[0]), make([]*Function, len(types)-1)
	for index := range parts {
		part, err := resolveMappedValue(call{name: c.name, parameters: c.parameters, types: types[index+1].Elements})
		if err != nil {
			return nil, err
		}
		parts[index], resultType.Elements = selectArgument(part, index), append(resultType.Elements, column.ArrayOf(part.ResultType.Base()))
	}
	inner := combine(nil, parts, func(results []column.Vector) column.Vector { return &column.Tuple{Fields: results} })
	return newKeyedFunction(resultType, inner, keyedShape{
		keyType: types[0].Elements[0], splitArguments: splitArrays,
		buildResult: func(offsets []uint32, keys, values column.Vector) column.Vector {
			fields := append([]column.Vector{keys}, values.(*column.Tuple).Fields...)
			if c.name == "sum" {
				offsets, fields = removeZeroSums(offsets, fields)
			}
			for index, field := range fields[1:] {
				if nullable, ok := field.(*column.Nullable); ok { // replaceEmptyResult has put defaults under its NULLs.
					fields[1+index] = nullable.Values
				}
			}
			return &column.Tuple{Fields: column.MapSlice(fields, func(elements column.Vector) column.Vector {
				return &column.Array{Offsets: slices.Clone(offsets), Elements: elements}
			})}
		},
	}), nil
}

// resolveMappedValue resolves the function for one array of values. A sum of decimals keeps their type, and so can wrap.
func resolveMappedValue(c call) (*Function, error) {
	found := definitions[c.name]
	if t := c.types[0].Base(); c.name == "sum" && t.Kind == column.KindDecimal {
		found.resolve = func(c call) (*Function, error) {
			function, err := resolveSum(c)
			if storageType := getStorageType(t); storageType != nil {
				function, err = resolveSumWithOverflow(call{name: c.name, types: []*column.Type{storageType}})
			}
			if err == nil {
				function.ResultType = t
			}
			return function, err
		}
	}
	return found.resolveNullable(c)
}

func splitArrays(arguments []column.Vector) (*column.Array, []column.Vector) {
	if tuple, ok := arguments[0].(*column.Tuple); ok {
		arguments = tuple.Fields
	}
	keys := arguments[0].(*column.Array)
	return keys, column.MapSlice(arguments, func(argument column.Vector) column.Vector {
		array := argument.(*column.Array)
		if !slices.EqualFunc(array.Offsets, keys.Offsets, func(a, b uint32) bool { return a-array.Offsets[0] == b-keys.Offsets[0] }) {
			panic(ErrArrayLengths)
		}
		return array.UsedElements()
	})
}

// removeZeroSums removes the entries whose sums are all 0 or, if nullable, NULL. fields holds the keys and then the sums.
func removeZeroSums(offsets []uint32, fields []column.Vector) ([]uint32, []column.Vector) {
	isKept := make([]bool, fields[0].Len())
	for _, sums := range fields[1:] {
		if nullable, ok := sums.(*column.Nullable); ok {
			for entry, isNull := range nullable.Nulls {
				isKept[entry] = isKept[entry] || isNull == 0
			}
			continue
		}
		for entry, sum := range appendFloats(nil, sums, 0) {
			isKept[entry] = isKept[entry] || sum != 0
		}
	}
	var entries []uint32
	keptOffsets := make([]uint32, len(offsets))
	for row, end := range offsets[1:] {
		for entry := offsets[row]; entry < end; entry++ {
			if isKept[entry] {
				entries = append(entries, entry)
			}
		}
		keptOffsets[row+1] = uint32(len(entries))
	}
	return keptOffsets, (&column.Block{Vectors: fields}).Gather(entries).Vectors
}

// selectArgument returns a function that passes only one of its arguments to inner.
func selectArgument(inner *Function, index int) *Function {
	return wrapInput(inner, func(accumulator Accumulator) Accumulator {
		return &argumentSelector{Accumulator: accumulator, index: index}
	})
}

type argumentSelector struct {
	Accumulator
	index int
}

func (s *argumentSelector) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	s.Accumulator.Add(groups, arguments[s.index:s.index+1])
}

// keyedShape converts between the entries of keyedStates and the arguments and results of a function.
type keyedShape struct {
	keyType *column.Type
	// splitArguments returns an array with the entries of each row, and the keys and then the values of all entries.
	splitArguments func(arguments []column.Vector) (*column.Array, []column.Vector)
	buildResult    func(offsets []uint32, keys, values column.Vector) column.Vector
}

func newKeyedFunction(resultType *column.Type, inner *Function, shape keyedShape) *Function {
	stateType := column.ArrayOf(column.TupleOf(shape.keyType, inner.StateType))
	return &Function{ResultType: resultType, StateType: stateType, NewAccumulator: func() Accumulator {
		keys := distinctValues{table: hashtable.New([]*column.Type{column.UInt32, shape.keyType})}
		return &keyedStates{keyedShape: shape, keys: keys, values: inner.NewAccumulator()}
	}}
}

// keyedStates holds a state for each key of each group. Its own state is Array(Tuple(key, state)).
type keyedStates struct {
	keyedShape
	keys   distinctValues
	values Accumulator // Has a group for each entry of keys.
}

func (k *keyedStates) Grow(groupCount int) { k.keys.Grow(groupCount) }

// insertKeys returns the entry of each of keys, which belong to the elements of array.
func (k *keyedStates) insertKeys(ids []uint32, array *column.Array, keys column.Vector) []uint32 {
	entries := k.keys.insert(assignElements(ids, array), []column.Vector{keys})
	k.values.Grow(k.keys.table.Len())
	return entries
}

func (k *keyedStates) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	array, fields := k.splitArguments(arguments)
	entries := k.insertKeys(groups.GetRowIDs(), array, fields[0])
	k.values.Add(&hashtable.Assignment{RowCount: len(entries), IDs: entries}, fields[1:])
}

func (k *keyedStates) GatherStates(ids []uint32) column.Vector {
	entries, offsets := k.keys.members.list(ids, 0)
	fields := append(k.keys.gatherValues(entries), k.values.GatherStates(entries))
	return &column.Array{Offsets: offsets, Elements: &column.Tuple{Fields: fields}}
}

func (k *keyedStates) MergeStates(ids []uint32, states column.Vector) error {
	array := states.(*column.Array)
	fields := array.UsedElements().(*column.Tuple).Fields
	return k.values.MergeStates(k.insertKeys(ids, array, fields[0]), fields[1])
}

func (k *keyedStates) GatherResults(ids []uint32, threadCount int) column.Vector {
	entries, offsets := k.keys.members.list(ids, 0)
	keys := k.keys.gatherValues(entries)[0]
	rows := assignElements(column.FillSequence(nil, len(ids)), &column.Array{Offsets: offsets}).GetRowIDs()
	order := sortkey.Sort([]sortkey.Column{
		{Vector: column.NewFixed(rows...), Type: column.UInt32}, {Vector: keys, Type: k.keyType, NullsFirst: k.keyType.Nullable},
	}, len(entries))
	return k.buildResult(offsets, keys.Gather(order), k.values.GatherResults(column.GatherValues(nil, entries, order), threadCount))
}

func (k *keyedStates) SizeBytes() int { return k.keys.SizeBytes() + k.values.SizeBytes() }
