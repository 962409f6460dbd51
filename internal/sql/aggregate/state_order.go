package aggregate

import (
	"bytes"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// SortStates returns the encoded states, which have type t, with each set in one order, so that states of the same rows have the same
// bytes. Hashes of inserts depend on that order, so it must never change.
func SortStates(states column.Vector, t *column.Type) (column.Vector, error) {
	function, err := ResolveState(t)
	if err != nil || function.sortStates == nil || t.Nullable {
		return states, err
	}
	decoder := stateDecoder{stateType: function.StateType}
	decoded, rows, err := decoder.decodeStates(states.(column.StringVector))
	if err != nil {
		return nil, err
	}
	sorted, result := encodeStates(function.sortStates(decoded)).(*column.Strings), column.NewStrings()
	for row := range states.Len() {
		if index, hasState := slices.BinarySearch(rows, uint32(row)); hasState {
			result.Data = append(result.Data, sorted.Get(index)...)
		}
		result.FinishValue()
	}
	return result, nil
}

// sortArrays sorts the outermost arrays of states by the serialized bytes of their elements.
func sortArrays(states column.Vector) column.Vector {
	switch vector := states.(type) {
	case *column.Tuple:
		return &column.Tuple{Fields: column.MapSlice(vector.Fields, sortArrays)}
	case *column.Array:
		serialized := column.NewStrings()
		for index := range vector.Elements.Len() {
			serialized.Data = column.AppendSerialized(serialized.Data, vector.Elements, index)
			serialized.FinishValue()
		}
		order := column.FillSequence(nil, vector.Elements.Len())
		for row := range vector.Len() {
			slices.SortFunc(order[vector.Offsets[row]:vector.Offsets[row+1]], func(a, b uint32) int {
				return bytes.Compare(serialized.Get(int(a)), serialized.Get(int(b)))
			})
		}
		return &column.Array{Offsets: vector.Offsets, Elements: vector.Elements.Gather(order)}
	}
	return states
}

// sortSketchHashes sorts the hashes of those sketches that have no registers yet.
func sortSketchHashes(states column.Vector) column.Vector {
	const headerBytes, hashBytes = 3, 8 // The version, the layout and the precision.
	sorted := column.NewStrings()
	for row := range states.Len() {
		sketch := states.(column.StringVector).Get(row)
		if len(sketch) > headerBytes && sketch[1] == layoutHashes {
			hashes := slices.SortedFunc(slices.Chunk(sketch[headerBytes:], hashBytes), bytes.Compare)
			sketch = slices.Concat(sketch[:headerBytes], bytes.Join(hashes, nil))
		}
		sorted.Data = append(sorted.Data, sketch...)
		sorted.FinishValue()
	}
	return sorted
}

// sortCombinedStates returns the sortStates of a combination of parts.
func sortCombinedStates(parts []*Function) func(column.Vector) column.Vector {
	if !slices.ContainsFunc(parts, func(part *Function) bool { return part.sortStates != nil }) {
		return nil
	}
	return func(states column.Vector) column.Vector {
		fields := slices.Clone(states.(*column.Tuple).Fields)
		for index, part := range parts {
			if part.sortStates != nil {
				fields[index] = part.sortStates(fields[index])
			}
		}
		return &column.Tuple{Fields: fields}
	}
}
