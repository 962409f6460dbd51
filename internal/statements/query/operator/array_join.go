package operator

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// maximumCopiedValueBytes is the size up to which ARRAY JOIN copies a value for each element. It passes larger ones on as a
// *column.Repeated, on which expressions run once for each value.
const maximumCopiedValueBytes = 64

func (e *Environment) applyArrayJoin(input Stream, step plan.Step) Stream {
	arrays := findFields(input.Fields, step.ArrayJoin.Arrays)
	kept := findFields(input.Fields, slices.DeleteFunc(slices.Clone(step.Output), func(name string) bool {
		return slices.Contains(step.ArrayJoin.Elements, name)
	}))
	fields := gatherByIndex(input.Fields, kept)
	for position, name := range step.ArrayJoin.Elements {
		fields = append(fields, column.Field{Name: name, Type: input.Fields[arrays[position]].Type.ElementType()})
	}
	chunkRows := e.getChunkRows(len(kept)*maximumCopiedValueBytes + measureDefaults(fields[len(kept):]))
	output := input.wrap(fields, func(next Consumer) Consumer {
		j := &arrayJoiner{memory: e.Memory, elementFields: fields[len(kept):], isLeft: step.ArrayJoin.IsLeft, chunkRows: chunkRows, next: next}
		return func(block *column.Block) error {
			if j.setKept(gatherByIndex(block.Vectors, kept)); step.ArrayJoin.IsCount {
				return j.repeatRows(column.GetValues[uint64](block.Vectors[arrays[0]]))
			}
			return j.joinArrays(gatherByIndex(block.Vectors, arrays))
		}
	})
	for _, field := range fields[:len(kept)] {
		if sizeBytes, isFixed := column.MeasureDefault(field.Type); !isFixed || sizeBytes > maximumCopiedValueBytes {
			output.repeatedNames = append(output.repeatedNames, field.Name)
		}
	}
	return output
}

// arrayJoiner is the state of one worker.
type arrayJoiner struct {
	memory        *Memory
	elementFields []column.Field
	isLeft        bool
	chunkRows     int
	next          Consumer
	rowBuffer     []uint32

	// These describe the current block.
	kept       []column.Vector
	isRepeated []bool // For each of kept.
	elements   *column.Block
	offsets    []uint32 // Into elements.
}

func (j *arrayJoiner) setKept(kept []column.Vector) {
	j.kept, j.isRepeated = kept, column.MapSlice(kept, func(vector column.Vector) bool {
		_, isRepeated := vector.(*column.Repeated) // Its Gather copies no values.
		return !isRepeated && column.MeasureLargestValue(vector) > maximumCopiedValueBytes
	})
}

func (j *arrayJoiner) repeatRows(counts []uint64) error {
	rows := j.rowBuffer[:0]
	for row, count := range counts {
		for range count {
			if rows = append(rows, uint32(row)); len(rows) < j.chunkRows {
				continue
			}
			if err := j.emitChunk(rows, &column.Block{RowCount: len(rows)}); err != nil {
				return err
			}
			rows = rows[:0]
		}
	}
	j.rowBuffer = rows
	return j.emitChunk(rows, &column.Block{RowCount: len(rows)})
}

func (j *arrayJoiner) joinArrays(arrays []column.Vector) error {
	j.elements, j.offsets = &column.Block{}, graph.GetRelativeOffsets(arrays[0].(*column.Array))
	for _, vector := range arrays {
		if !slices.Equal(graph.GetRelativeOffsets(vector.(*column.Array)), j.offsets) {
			return errcode.New(errcode.SizesOfArraysDontMatch, "the arrays of ARRAY JOIN have different lengths")
		}
		j.elements.Vectors = append(j.elements.Vectors, vector.(*column.Array).UsedElements())
	}
	rows := j.rowBuffer[:0]
	start, end := 0, 0 // The elements of rows.
	for row := range uint32(len(j.offsets) - 1) {
		length := int(j.offsets[row+1] - j.offsets[row])
		for range max(length, int(column.ToByte(j.isLeft))) {
			rows, end = append(rows, row), end+min(length, 1)
			if len(rows) < j.chunkRows {
				continue
			}
			if err := j.emitChunk(rows, j.elements.Slice(start, end)); err != nil {
				return err
			}
			rows, start = rows[:0], end
		}
	}
	j.rowBuffer = rows
	return j.emitChunk(rows, j.elements.Slice(start, end))
}

// emitChunk passes on the given input rows, each with the next of elements, or with defaults if its arrays are empty.
func (j *arrayJoiner) emitChunk(rows []uint32, elements *column.Block) error {
	if len(rows) == 0 {
		return nil
	}
	if elements.RowCount < len(rows) {
		return j.memory.RunReserved(column.MeasureExpanded(elements.Vectors...), func() error {
			return j.emitChunk(rows, j.insertDefaults(rows, elements))
		})
	}
	output := &column.Block{RowCount: len(rows)}
	for index, vector := range j.kept {
		if j.isRepeated[index] {
			output.Vectors = append(output.Vectors, &column.Repeated{Rows: rows, Values: vector})
		} else {
			output.Vectors = append(output.Vectors, vector.Gather(rows))
		}
	}
	return j.next(concatenateColumns(output, elements))
}

func (j *arrayJoiner) insertDefaults(rows []uint32, elements *column.Block) *column.Block {
	extended, sourceRows, next := newDefaultBlock(j.elementFields, 1), make([]uint32, len(rows)), uint32(1)
	extended.AppendRange(elements, 0, elements.RowCount)
	for position, row := range rows {
		if j.offsets[row] < j.offsets[row+1] {
			sourceRows[position], next = next, next+1
		}
	}
	return extended.Gather(sourceRows)
}

// expandRepeated returns input with ordinary vectors in those of the named columns that it still has.
func (e *Environment) expandRepeated(input Stream, names []string) Stream {
	var indexes []int
	for index, field := range input.Fields {
		if slices.Contains(names, field.Name) {
			indexes = append(indexes, index)
		}
	}
	if indexes == nil {
		return input
	}
	return input.wrap(input.Fields, func(next Consumer) Consumer {
		return e.reserveCopies(indexes, func(block *column.Block) error { return next(expandBlock(block)) })
	})
}

func expandBlock(block *column.Block) *column.Block {
	return &column.Block{RowCount: block.RowCount, Vectors: column.MapSlice(block.Vectors, func(vector column.Vector) column.Vector {
		if repeated, ok := vector.(*column.Repeated); ok {
			return repeated.Expand()
		}
		return vector
	})}
}
