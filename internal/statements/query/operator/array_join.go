package operator

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

func applyArrayJoin(input Stream, step plan.Step) Stream {
	arrays := findFields(input.Fields, step.ArrayJoin.Arrays)
	kept := findFields(input.Fields, slices.DeleteFunc(slices.Clone(step.Output), func(name string) bool {
		return slices.Contains(step.ArrayJoin.Elements, name)
	}))
	fields := gatherByIndex(input.Fields, kept)
	for position, index := range arrays {
		fields = append(fields, column.Field{Name: step.ArrayJoin.Elements[position], Type: input.Fields[index].Type.ElementType()})
	}
	return input.wrap(fields, func(next Consumer) Consumer {
		return func(block *column.Block) error {
			elements, rows, elementRows, err := listElements(gatherByIndex(block.Vectors, arrays), fields[len(kept):], step.ArrayJoin.IsLeft)
			repeated := &column.Block{Vectors: gatherByIndex(block.Vectors, kept)}
			chunkRows := getChunkRows(column.MeasureLargestRow(repeated.Vectors))
			for start := 0; start < len(rows) && err == nil; start += chunkRows {
				end := min(start+chunkRows, len(rows))
				output := repeated.Gather(rows[start:end])
				output.Vectors = append(output.Vectors, elements.Gather(elementRows[start:end]).Vectors...)
				err = next(output)
			}
			return err
		}
	})
}

// listElements returns the elements of arrays and, for each output row, its input row and its row in elements.
func listElements(arrays []column.Vector, fields []column.Field, isLeft bool) (elements *column.Block, rows, elementRows []uint32, err error) {
	elements, offsets := column.NewBlock(fields), arrays[0].(*column.Array).Offsets
	for index, vector := range arrays {
		array := vector.(*column.Array)
		if !slices.EqualFunc(array.Offsets, offsets, func(a, b uint32) bool { return a-array.Offsets[0] == b-offsets[0] }) {
			return nil, nil, nil, errcode.New(errcode.SizesOfArraysDontMatch, "the arrays of ARRAY JOIN have different lengths")
		}
		used := array.UsedElements()
		if !isLeft {
			elements.Vectors[index] = used
			continue
		}
		elements.Vectors[index].AppendRange(used, 0, used.Len())
		column.AppendDefaults(elements.Vectors[index], fields[index].Type, 1)
	}
	for row := range uint32(len(offsets) - 1) {
		if isLeft && offsets[row] == offsets[row+1] {
			rows, elementRows = append(rows, row), append(elementRows, offsets[len(offsets)-1]-offsets[0])
		}
		for element := offsets[row]; element < offsets[row+1]; element++ {
			rows, elementRows = append(rows, row), append(elementRows, element-offsets[0])
		}
	}
	return elements, rows, elementRows, nil
}
