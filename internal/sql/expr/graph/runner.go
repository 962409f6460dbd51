package graph

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// MaximumVectorBytes limits the size of a vector that an expression produces from one block.
const MaximumVectorBytes = 1 << 30

// CheckSize returns an error if sizeBytes exceeds MaximumVectorBytes.
func CheckSize(sizeBytes int) error {
	if sizeBytes > MaximumVectorBytes || sizeBytes < 0 {
		return errcode.New(errcode.ArgumentOutOfBound, "an expression produces more than %d bytes for one block",
			MaximumVectorBytes)
	}
	return nil
}

// Runner evaluates nodes block by block and reuses its buffers. It is not safe for concurrent use.
type Runner struct {
	slots   []slot // The parameters, then the other nodes in evaluation order.
	outputs []*slot
	results []column.Vector
	// parameterCount is the number of leading slots that Run fills.
	parameterCount int
}

// slot holds the value of one node.
type slot struct {
	node     *Node
	value    column.Vector
	operands []*slot
	kernel   Kernel
	buffer   []column.Vector
	repeated column.Vector // For a constant: at least as many copies as any block had rows.
	// stringOperand is the only variable operand, if it holds strings. When it arrives as a dictionary, the
	// kernel runs once for each dictionary value.
	stringOperand *slot
	expanded      column.Vector
}

// NewRunner returns a runner that computes outputs from the values of parameters.
func NewRunner(parameters, outputs []*Node) *Runner {
	indexes := make(map[*Node]int, len(parameters))
	for index, parameter := range parameters {
		indexes[parameter] = index
	}
	isParameter := func(node *Node) bool { _, ok := indexes[node]; return ok }
	nodes := slices.Concat(parameters, slices.DeleteFunc(Sort(outputs, isParameter), isParameter))
	r := &Runner{slots: make([]slot, len(nodes)), parameterCount: len(parameters)}
	for index := len(parameters); index < len(nodes); index++ {
		node, s := nodes[index], &r.slots[index]
		indexes[node] = index
		for _, operand := range node.Operands {
			s.operands = append(s.operands, &r.slots[indexes[operand]])
		}
		s.node, s.buffer = node, make([]column.Vector, len(node.Operands))
		if node.NewKernel != nil {
			s.kernel = node.NewKernel()
		}
		variables := slices.DeleteFunc(slices.Clone(s.operands), (*slot).isConstant)
		if len(variables) == 1 && !node.IsVolatile {
			s.stringOperand = variables[0]
		}
	}
	for _, output := range outputs {
		r.outputs = append(r.outputs, &r.slots[indexes[output]])
	}
	r.results = make([]column.Vector, len(outputs))
	return r
}

// Run returns rowCount values of each output. They are valid until the next call and can alias parameters.
func (r *Runner) Run(parameters []column.Vector, rowCount int) ([]column.Vector, error) {
	for index := range r.slots {
		s := &r.slots[index]
		if index < r.parameterCount {
			s.value = parameters[index]
		} else if err := s.evaluate(rowCount); err != nil {
			return nil, err
		}
	}
	for index, output := range r.outputs {
		var err error
		if r.results[index], err = output.getValue(rowCount); err != nil {
			return nil, err
		}
	}
	return r.results, nil
}

func (s *slot) isConstant() bool { return s.node != nil && s.node.IsConstant() }

func (s *slot) evaluate(rowCount int) (err error) {
	switch {
	case s.isConstant():
		return nil
	case s.kernel == nil:
		s.value = s.operands[0].value
		return nil
	case s.stringOperand != nil && s.evaluateDictionary(rowCount):
		return nil
	}
	s.value, err = s.runKernel(rowCount)
	return err
}

func (s *slot) runKernel(rowCount int) (_ column.Vector, err error) {
	for index, operand := range s.operands {
		if s.buffer[index], err = operand.getValue(rowCount); err != nil {
			return nil, err
		}
	}
	return s.kernel(s.buffer, rowCount)
}

// evaluateDictionary runs the kernel on the values of a dictionary, and reports whether it set s.value.
// A failure is not final, because a dictionary can hold values that no row uses.
func (s *slot) evaluateDictionary(rowCount int) bool {
	dictionary, ok := s.stringOperand.value.(*column.Dictionary)
	if !ok || dictionary.Values.Len() >= rowCount {
		return false
	}
	s.stringOperand.value = dictionary.Values
	values, err := s.runKernel(dictionary.Values.Len())
	s.stringOperand.value = dictionary
	if err != nil {
		return false
	}
	if _, isArray := values.(*column.Array); isArray {
		return false // The kernel bounds the size of its own result, and a gather does not.
	}
	if strings, ok := values.(*column.Strings); ok {
		s.value = &column.Dictionary{Codes: dictionary.Codes, Values: strings}
	} else {
		s.expanded = column.GatherInto(s.expanded, values, dictionary.Codes)
		s.value = s.expanded
	}
	return true
}

// getValue returns the values of the slot. It expands a constant to rowCount rows.
func (s *slot) getValue(rowCount int) (_ column.Vector, err error) {
	if !s.isConstant() || s.value != nil && s.value.Len() == rowCount {
		return s.value, nil
	}
	if s.repeated == nil || s.repeated.Len() < rowCount {
		if s.repeated, err = repeatConstant(s.node.Constant, rowCount); err != nil {
			return nil, err
		}
	}
	s.value = s.repeated.Slice(0, rowCount)
	return s.value, nil
}

func repeatConstant(value column.Vector, rowCount int) (column.Vector, error) {
	if _, isString := value.(column.StringVector); isString {
		return &column.Dictionary{Codes: make([]uint32, rowCount), Values: column.ToStrings(value)}, nil
	}
	if err := CheckSize(value.SizeBytes() * rowCount); err != nil {
		return nil, err
	}
	return column.Repeat(value, 0, rowCount), nil
}
