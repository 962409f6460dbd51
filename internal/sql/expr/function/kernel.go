package function

import (
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// newFixedOperation returns an operation whose kernel fills a reused vector of fixed-width results.
func newFixedOperation[T column.Scalar](fill func(results []T, operands []column.Vector)) graph.Operation {
	operation := newFallibleOperation(func(results []T, operands []column.Vector) error {
		fill(results, operands)
		return nil
	})
	operation.CanFail = false
	return operation
}

func newFallibleOperation[T column.Scalar](fill func(results []T, operands []column.Vector) error) graph.Operation {
	return graph.Operation{CanFail: true, NewKernel: func() graph.Kernel {
		buffer := &column.Fixed[T]{}
		return func(operands []column.Vector, rowCount int) (column.Vector, error) {
			return buffer, fill(buffer.Resize(rowCount), operands)
		}
	}}
}

// newUnaryOperation runs loop on slices of equal length.
func newUnaryOperation[S, T column.Scalar](loop func(results []T, values []S)) graph.Operation {
	return newFixedOperation(func(results []T, operands []column.Vector) { loop(results, column.GetValues[S](operands[0])) })
}

// newBinaryOperation runs loop on slices of equal length.
func newBinaryOperation[S, T column.Scalar](loop func(results []T, left, right []S)) graph.Operation {
	return newFixedOperation(func(results []T, operands []column.Vector) {
		loop(results, column.GetValues[S](operands[0]), column.GetValues[S](operands[1]))
	})
}

// mapValues calls compute for each row. It suits functions that cost much more than a call.
func mapValues[S, T column.Scalar](compute func(S) T) graph.Operation {
	return newUnaryOperation(func(results []T, values []S) {
		for row, value := range values {
			results[row] = compute(value)
		}
	})
}

// mapPairs is mapValues for two operands.
func mapPairs[S, T column.Scalar](compute func(left, right S) T) graph.Operation {
	return newBinaryOperation(func(results []T, left, right []S) {
		for row := range results {
			results[row] = compute(left[row], right[row])
		}
	})
}

// mapPairsOrFail is mapPairs for a function that can fail.
func mapPairsOrFail[S, T column.Scalar](compute func(left, right S) (T, error)) graph.Operation {
	return newFallibleOperation(func(results []T, operands []column.Vector) (err error) {
		left, right := column.GetValues[S](operands[0]), column.GetValues[S](operands[1])
		for row := 0; row < len(results) && err == nil; row++ {
			results[row], err = compute(left[row], right[row])
		}
		return err
	})
}

// newStatelessOperation returns an operation for a kernel without buffers.
func newStatelessOperation(kernel graph.Kernel) graph.Operation {
	return graph.Operation{NewKernel: func() graph.Kernel { return kernel }}
}

// newViewOperation returns an operation that returns a part of its operand.
func newViewOperation(view func(column.Vector) column.Vector) graph.Operation {
	operation := newStatelessOperation(func(operands []column.Vector, _ int) (column.Vector, error) { return view(operands[0]), nil })
	operation.IsView = true
	return operation
}

func markBoolean(operation graph.Operation) graph.Operation {
	operation.IsBoolean = true
	return operation
}

// markIncreasing states that operation never decreases while its first operand is in domain, or at all for nil.
func markIncreasing(operation graph.Operation, domain *cast.Limits) graph.Operation {
	operation.Monotonicity = &graph.Monotonicity{Domain: domain}
	return operation
}

// numberKernels holds the loops that exist for each machine number type.
type numberKernels interface {
	newArithmetic(operator arithmeticOperator) graph.Operation
	newNegation() graph.Operation
	newComparison(accepted ordering) graph.Operation
	newRangeTest(low, span uint64, isInverted bool) graph.Operation
	newChoice() graph.Operation
}

type kernelsOf[T column.Number] struct{}

var kernelsByKind = map[column.Kind]numberKernels{
	column.KindUInt8: kernelsOf[uint8]{}, column.KindUInt16: kernelsOf[uint16]{},
	column.KindUInt32: kernelsOf[uint32]{}, column.KindUInt64: kernelsOf[uint64]{},
	column.KindInt8: kernelsOf[int8]{}, column.KindInt16: kernelsOf[int16]{},
	column.KindInt32: kernelsOf[int32]{}, column.KindInt64: kernelsOf[int64]{},
	column.KindFloat32: kernelsOf[float32]{}, column.KindFloat64: kernelsOf[float64]{},
}

// getKernels returns the loops for the storage of t, or nil if it is not a machine number.
func getKernels(t *column.Type) numberKernels {
	if storage := cast.GetStorageType(t); storage != nil {
		return kernelsByKind[storage.Kind]
	}
	return nil
}

// stringReader reads a *column.Strings or a *column.Dictionary without an interface call.
type stringReader struct {
	codes, offsets []uint32
	data           []byte
}

func readStrings(vector column.Vector) stringReader {
	if dictionary, ok := vector.(*column.Dictionary); ok {
		return stringReader{dictionary.Codes, dictionary.Values.Offsets, dictionary.Values.Data}
	}
	values := vector.(*column.Strings)
	return stringReader{nil, values.Offsets, values.Data}
}

func (r *stringReader) get(row int) []byte {
	if r.codes != nil {
		row = int(r.codes[row])
	}
	return r.data[r.offsets[row]:r.offsets[row+1]]
}

// measureStrings calls compute for each row of a string operand.
func measureStrings[T column.Scalar](compute func(value []byte) T) graph.Operation {
	return newFixedOperation(func(results []T, operands []column.Vector) {
		values := readStrings(operands[0])
		for row := range results {
			results[row] = compute(values.get(row))
		}
	})
}

// measureStringPairs is measureStrings for two operands.
func measureStringPairs[T column.Scalar](compute func(left, right []byte) T) graph.Operation {
	return newFixedOperation(func(results []T, operands []column.Vector) {
		left, right := readStrings(operands[0]), readStrings(operands[1])
		for row := range results {
			results[row] = compute(left.get(row), right.get(row))
		}
	})
}

// rowAppender appends the text of one row to buffer.
type rowAppender func(buffer []byte, row int) []byte

// buildStrings returns an operation with a string result. prepare is called once for each block.
func buildStrings(prepare func(operands []column.Vector) rowAppender) graph.Operation {
	return graph.Operation{NewKernel: func() graph.Kernel {
		result := column.NewStrings()
		return func(operands []column.Vector, rowCount int) (column.Vector, error) {
			result.Truncate(0)
			appendRow := prepare(operands)
			for row := range rowCount {
				result.Data = appendRow(result.Data, row)
				result.FinishValue()
			}
			return result, nil
		}
	}}
}

// transformStrings returns an operation that appends a function of each row of a string operand.
func transformStrings(transform func(buffer, value []byte) []byte) graph.Operation {
	return buildStrings(func(operands []column.Vector) rowAppender {
		values := readStrings(operands[0])
		return func(buffer []byte, row int) []byte { return transform(buffer, values.get(row)) }
	})
}

// formatValues returns an operation that appends the text of each row of a fixed-width operand.
func formatValues[S column.Scalar](format func(buffer []byte, value S) []byte) graph.Operation {
	return buildStrings(func(operands []column.Vector) rowAppender {
		values := column.GetValues[S](operands[0])
		return func(buffer []byte, row int) []byte { return format(buffer, values[row]) }
	})
}
