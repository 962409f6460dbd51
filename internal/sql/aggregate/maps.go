package aggregate

import (
	"context"
	"errors"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
)

// resolveMap returns the function that applies innerName to the values of each key. Its argument is a map, or an array of keys
// and one of values, which can be in a tuple.
func resolveMap(innerName string) func(call) (*Function, error) {
	return func(c call) (*Function, error) {
		types, isMap := c.types, len(c.types) == 1 && c.types[0].Kind == column.KindMap
		if len(types) == 1 {
			types = types[0].Elements
		}
		if !isMap {
			if len(types) != 2 || types[0].Kind != column.KindArray || types[1].Kind != column.KindArray {
				return nil, c.rejectType(0)
			}
			types = []*column.Type{types[0].Elements[0], types[1].Elements[0]}
		}
		if types[0].Nullable || types[0].Elements != nil || types[1].Nullable {
			return nil, errcode.New(errcode.NotImplemented, "aggregate function %s does not support keys of type %s with values of type %s", c.name, types[0], types[1])
		}
		inner, err := Resolve(innerName, nil, types[1:])
		if err != nil {
			return nil, err
		}
		function := &Function{ResultType: column.MapOf(types[0], inner.ResultType), StateType: column.ArrayOf(column.TupleOf(types[0], inner.StateType)), sortStates: sortArrays}
		if !isMap {
			function.ResultType = column.TupleOf(column.ArrayOf(types[0]), column.ArrayOf(inner.ResultType))
		}
		function.NewAccumulator = func() Accumulator {
			return &keyedValues{
				keys: distinctValues{table: hashtable.New([]*column.Type{column.UInt32, types[0]})}, keyType: types[0],
				values: inner.NewAccumulator(), isMap: isMap, omitsZeros: !isMap && innerName == "sum",
			}
		}
		return function, nil
	}
}

// keyedValues has one group of values for each entry of keys.
type keyedValues struct {
	keys              distinctValues
	keyType           *column.Type
	values            Accumulator
	isMap, omitsZeros bool
}

func (k *keyedValues) Grow(groupCount int) { k.keys.Grow(groupCount) }

// insertKeys returns the entry of each element of array, whose keys are keys.
func (k *keyedValues) insertKeys(ids []uint32, array *column.Array, keys column.Vector) []uint32 {
	entries := k.keys.insert(assignElements(ids, array), []column.Vector{keys})
	k.values.Grow(k.keys.table.Len())
	return entries
}

func (k *keyedValues) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	if pair, isTuple := arguments[0].(*column.Tuple); isTuple {
		arguments = pair.Fields
	}
	array := arguments[0].(*column.Array)
	var elements []column.Vector
	if k.isMap {
		elements = array.UsedElements().(*column.Tuple).Fields
	} else {
		values := arguments[1].(*column.Array)
		if !slices.EqualFunc(array.Offsets, values.Offsets, func(a, b uint32) bool { return a-array.Offsets[0] == b-values.Offsets[0] }) {
			rejectInput(errcode.BadArguments, errors.New("the arrays of keys and values have different sizes"))
		}
		elements = []column.Vector{array.UsedElements(), values.UsedElements()}
	}
	entries := k.insertKeys(groups.GetRowIDs(), array, elements[0])
	k.values.Add(&hashtable.Assignment{RowCount: len(entries), IDs: entries}, elements[1:])
}

func (k *keyedValues) GatherStates(ids []uint32) column.Vector {
	entries, offsets := k.keys.members.list(ids, 0)
	return &column.Array{Offsets: offsets, Elements: &column.Tuple{Fields: append(k.keys.gatherValues(entries), k.values.GatherStates(entries))}}
}

func (k *keyedValues) MergeStates(ids []uint32, states column.Vector) error {
	array := states.(*column.Array)
	fields := array.UsedElements().(*column.Tuple).Fields
	return k.values.MergeStates(k.insertKeys(ids, array, fields[0]), fields[1])
}

func (k *keyedValues) GatherResults(ctx context.Context, ids []uint32, threadCount int) column.Vector {
	entries, offsets := k.keys.members.list(ids, 0)
	keys, values := k.keys.gatherValues(entries)[0], k.values.GatherResults(ctx, entries, threadCount)
	rows, keptOffsets := make([]uint32, 0, len(entries)), make([]uint32, 1, len(offsets))
	var serialized []byte
	for index := range ids {
		for row := offsets[index]; row < offsets[index+1]; row++ {
			serialized = column.AppendSerialized(serialized[:0], values, int(row))
			if !k.omitsZeros || slices.Max(serialized) != 0 {
				rows = append(rows, row)
			}
		}
		slices.SortFunc(rows[keptOffsets[index]:], func(a, b uint32) int { return sortkey.Compare(k.keyType, keys, int(a), keys, int(b)) })
		keptOffsets = append(keptOffsets, uint32(len(rows)))
	}
	if keys, values = keys.Gather(rows), values.Gather(rows); k.isMap {
		return &column.Array{Offsets: keptOffsets, Elements: &column.Tuple{Fields: []column.Vector{keys, values}}}
	}
	return &column.Tuple{Fields: []column.Vector{&column.Array{Offsets: keptOffsets, Elements: keys}, &column.Array{Offsets: slices.Clone(keptOffsets), Elements: values}}}
}

func (k *keyedValues) SizeBytes() int { return k.keys.SizeBytes() + k.values.SizeBytes() }
