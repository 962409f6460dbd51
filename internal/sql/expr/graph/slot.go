package graph

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// slotBytes stands for a slot and its kernel, without their buffers.
const slotBytes = 384

// slot holds the value of one node in a Runner.
type slot struct {
	budget   *Budget
	node     *Node // Nil for a parameter.
	value    column.Vector
	operands []*slot
	// variables are the operands that are not constant, unless the node is volatile. When they repeat their values, the
	// kernel runs once for each value.
	variables []*slot
	kernel    Kernel
	buffer    []column.Vector
	// expanded is reused for the rows of a dictionary. For a constant, it has as many copies as any chunk had rows.
	expanded column.Vector

	rowBytes    int // The least size of a value.
	isFixedSize bool
	// The greatest sizes of the result of the kernel, and of its expansion.
	peakResultBytes, peakExpandedBytes int
}

func newSlot(budget *Budget, node *Node) slot {
	s := slot{budget: budget, node: node, buffer: make([]column.Vector, len(node.Operands))}
	switch {
	case node.newNestedKernel != nil:
		s.kernel = node.newNestedKernel(budget)
	case node.newContextKernel != nil:
		s.kernel = node.newContextKernel(budget.ctx)
	case node.NewKernel != nil:
		s.kernel = node.NewKernel()
	default:
		return s
	}
	s.rowBytes, s.isFixedSize = column.MeasureDefault(node.Type)
	return s
}

func (s *slot) isConstant() bool { return s.node != nil && s.node.IsConstant() }

func (s *slot) evaluate(rowCount int) (err error) {
	switch {
	case s.isConstant():
		return nil
	case s.kernel == nil:
		s.value = s.operands[0].value
		return nil
	case len(s.variables) > 0 && (s.evaluateDictionary(rowCount) || s.evaluateRepeated(rowCount)):
		return nil
	}
	s.value, err = s.runKernel(rowCount)
	return err
}

func (s *slot) runKernel(rowCount int) (_ column.Vector, err error) {
	for index, operand := range s.operands {
		if _, isRepeated := operand.value.(*column.Repeated); isRepeated && index == 0 && s.node.AcceptsRepeated {
			s.buffer[index] = operand.value
		} else if s.buffer[index], err = operand.getValue(rowCount); err != nil {
			return nil, err
		}
	}
	return s.callKernel(rowCount)
}

// callKernel runs the kernel on s.buffer, after the budget has admitted the memory that it can need.
func (s *slot) callKernel(rowCount int) (column.Vector, error) {
	if s.node.IsView {
		return s.kernel(s.buffer, rowCount)
	}
	resultBytes, extraBytes := rowCount*s.rowBytes, 0
	if s.node.EstimateBytes != nil {
		extraBytes = s.node.EstimateBytes(s.buffer)
	} else if !s.isFixedSize && s.node.newNestedKernel == nil {
		extraBytes = column.MeasureExpanded(s.buffer...)
	}
	if err := s.budget.admit(resultBytes + extraBytes); err != nil {
		return nil, err
	}
	result, err := s.kernel(s.buffer, rowCount)
	if err != nil {
		return nil, err
	}
	// The estimate stays in the size of the chunk, or the runner would keep trying larger chunks that it refuses.
	chunkBytes := resultBytes + extraBytes
	if !s.isFixedSize {
		resultBytes, chunkBytes = result.SizeBytes(), max(chunkBytes, column.MeasureExpanded(result))
	}
	s.budget.chunkBytes += chunkBytes
	return result, s.budget.holdBuffer(&s.peakResultBytes, resultBytes)
}

// runOnValues runs the kernel on valueCount rows that getValues takes from each variable operand. It returns nil after a
// failure, which is not final, because there can be values that no row uses.
func (s *slot) runOnValues(valueCount int, getValues func(column.Vector) column.Vector) column.Vector {
	b := s.budget
	if valueCount == 1 { // A smaller chunk would need the same memory.
		defer func(chunkBytes int, canSplit bool) { b.chunkBytes, b.canSplit = chunkBytes, canSplit }(b.chunkBytes, b.canSplit)
		b.canSplit = false
	}
	var err error
	for index, operand := range s.operands {
		if !operand.isConstant() {
			s.buffer[index] = getValues(operand.value)
		} else if s.buffer[index], err = operand.getValue(valueCount); err != nil {
			return nil
		}
	}
	result, err := s.callKernel(valueCount)
	if err != nil {
		return nil
	}
	return result
}

// evaluateDictionary runs the kernel on the values of a dictionary, and reports whether it set s.value.
func (s *slot) evaluateDictionary(rowCount int) bool {
	dictionary, ok := s.variables[0].value.(*column.Dictionary)
	if !ok || len(s.variables) > 1 || dictionary.Values.Len() >= rowCount {
		return false
	}
	switch values := s.runOnValues(dictionary.Values.Len(), func(column.Vector) column.Vector { return dictionary.Values }).(type) {
	case nil:
		return false
	case *column.Strings:
		s.value = &column.Dictionary{Codes: dictionary.Codes, Values: values}
		s.budget.chunkBytes += column.MeasureExpanded(s.value)
	default:
		if s.budget.allocate(&s.peakExpandedBytes, column.MeasureRows(values, dictionary.Codes)) != nil {
			return false
		}
		s.expanded = column.GatherInto(s.expanded, values, dictionary.Codes)
		s.value = s.expanded
	}
	return true
}

// evaluateRepeated runs the kernel once for each row that all variable operands repeat, and reports whether it set s.value.
func (s *slot) evaluateRepeated(rowCount int) bool {
	var rows []uint32
	for index, operand := range s.variables {
		repeated, ok := operand.value.(*column.Repeated)
		if !ok || rowCount == 0 || index > 0 && !slices.Equal(repeated.Rows, rows) {
			return false
		}
		rows = repeated.Rows
	}
	start, end := int(rows[0]), int(rows[rowCount-1])+1
	if end-start >= rowCount {
		return false
	}
	values := s.runOnValues(end-start, func(vector column.Vector) column.Vector { return vector.(*column.Repeated).Values.Slice(start, end) })
	if values == nil || s.budget.allocate(&s.peakExpandedBytes, 4*rowCount) != nil {
		return false
	}
	s.value = &column.Repeated{Rows: column.MapSlice(rows, func(row uint32) uint32 { return row - rows[0] }), Values: values}
	return true
}

// getValue returns the values of the slot. It expands a constant to rowCount rows, and repeated rows.
func (s *slot) getValue(rowCount int) (column.Vector, error) {
	if repeated, ok := s.value.(*column.Repeated); ok {
		if err := s.budget.allocate(&s.peakExpandedBytes, column.MeasureExpanded(repeated)); err != nil {
			return nil, err
		}
		s.value = repeated.Expand()
	}
	if !s.isConstant() {
		return s.value, nil
	}
	expandedBytes := rowCount * column.MeasureExpanded(s.node.Constant)
	sizeBytes := expandedBytes
	if _, isString := s.node.Constant.(column.StringVector); isString {
		sizeBytes = 4 * rowCount
	}
	s.budget.chunkBytes += expandedBytes - sizeBytes
	if err := s.budget.allocate(&s.peakExpandedBytes, sizeBytes); err != nil {
		return nil, err
	}
	if s.expanded == nil || s.expanded.Len() < rowCount {
		s.expanded = repeatConstant(s.node.Constant, rowCount)
	}
	if s.value == nil || s.value.Len() != rowCount {
		s.value = s.expanded.Slice(0, rowCount)
	}
	return s.value, nil
}

func repeatConstant(value column.Vector, rowCount int) column.Vector {
	if nullable, ok := value.(*column.Nullable); ok {
		return &column.Nullable{Nulls: slices.Repeat(nullable.Nulls[:1], rowCount), Values: repeatConstant(nullable.Values, rowCount)}
	}
	if _, isString := value.(column.StringVector); isString {
		return &column.Dictionary{Codes: make([]uint32, rowCount), Values: column.ToStrings(value)}
	}
	return column.Repeat(value, 0, rowCount)
}
