package graph

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

// The flags of an Interval.
const (
	NoLow     uint8 = 1 << iota // The value of Low is meaningless.
	NoHigh                      // The value of High is meaningless.
	MayBeNull                   // Some values can be NULL.

	Unbounded = NoLow | NoHigh
)

// Interval bounds the values of a node, other than NULL and NaN, in several cases, such as the blocks of a
// part. Row i of each field describes case i. The bounds are inclusive, and never nullable.
type Interval struct {
	Low, High column.Vector
	Flags     []uint8
}

// NewUnknownInterval returns the interval of caseCount cases that holds every value of t.
func NewUnknownInterval(t *column.Type, caseCount int) Interval {
	flags := MayBeNull * column.ToByte(t.Nullable)
	if limits, ok := cast.GetLimits(t); ok {
		low, high := cast.NewInteger(t, limits.Minimum), cast.NewInteger(t, limits.Maximum)
		return Interval{column.Repeat(low, 0, caseCount), column.Repeat(high, 0, caseCount), repeatFlags(flags, caseCount)}
	}
	defaults := NewDefaults(t.WithNullable(false), caseCount)
	return Interval{defaults, defaults, repeatFlags(flags|Unbounded, caseCount)}
}

func repeatFlags(flags uint8, caseCount int) []uint8 { return slices.Repeat([]uint8{flags}, caseCount) }

// NewBooleanInterval returns the interval of a boolean node from a function that examines one case.
func NewBooleanInterval(caseCount int, examine func(index int) (mayBeFalse, mayBeTrue bool)) Interval {
	values := make([]uint8, 3*caseCount)
	low, high := values[:caseCount], values[caseCount:2*caseCount]
	for index := range caseCount {
		mayBeFalse, mayBeTrue := examine(index)
		low[index], high[index] = column.ToByte(mayBeTrue && !mayBeFalse), column.ToByte(mayBeTrue)
	}
	return Interval{column.NewFixed(low...), column.NewFixed(high...), values[2*caseCount:]}
}

// GetTruth reports which values a boolean node can have in one case.
func (i Interval) GetTruth(index int) (mayBeFalse, mayBeTrue bool) {
	return i.Flags[index]&NoLow != 0 || column.GetValues[uint8](i.Low)[index] == 0,
		i.Flags[index]&NoHigh != 0 || column.GetValues[uint8](i.High)[index] != 0
}

// Monotonicity states that a kernel preserves or reverses the order of one operand. The others are constant.
type Monotonicity struct {
	Operand      int
	IsDecreasing bool
	// Domain restricts the statement to a range of an operand that is stored as an integer.
	Domain *cast.Limits
	// Tolerance is the amount by which an increasing Int64 result can be out of order.
	Tolerance int64
}

// Analyzer computes the interval of a node from the intervals of parameters. It is not safe for concurrent use.
type Analyzer struct {
	nodes   []*Node // In evaluation order. The output is the last.
	indexes map[*Node]int
	kernels [][2]Kernel // For the two bounds of each monotonic node.
	values  []Interval
}

const (
	// maximumBoundBytes is the size above which a constant is not copied for each case.
	maximumBoundBytes = 256
	// maximumCaseBytes bounds the values of all nodes for one case.
	maximumCaseBytes = 128 << 10
)

// NewAnalyzer returns an analyzer for output. It knows nothing about a graph that exceeds maximumCaseBytes.
func NewAnalyzer(output *Node) *Analyzer {
	nodes, caseBytes := Sort([]*Node{output}, isOpaque), 0
	for _, node := range nodes {
		sizeBytes, _ := column.MeasureDefault(node.Type)
		caseBytes += sizeBytes
	}
	if caseBytes > maximumCaseBytes {
		nodes = []*Node{{Type: output.Type, Operation: Operation{NewKernel: func() Kernel { return nil }}}}
	}
	a := &Analyzer{nodes, map[*Node]int{}, make([][2]Kernel, len(nodes)), make([]Interval, len(nodes))}
	for index, node := range nodes {
		a.indexes[node] = index
		if node.Monotonicity != nil {
			a.kernels[index] = [2]Kernel{node.NewKernel(), node.NewKernel()}
		}
	}
	return a
}

func isOpaque(node *Node) bool {
	return node.hasKernel() && node.Monotonicity == nil && node.Bound == nil
}

// Analyze returns the interval of the output, which is valid until the next call. getParameter returns the
// interval of a parameter.
func (a *Analyzer) Analyze(caseCount int, getParameter func(*Node) Interval) Interval {
	for index, node := range a.nodes {
		switch {
		case node.IsConstant() || isOpaque(node):
			if len(a.values[index].Flags) != caseCount {
				a.values[index] = newFixedInterval(node, caseCount)
			}
		case len(node.Operands) == 0:
			a.values[index] = getParameter(node)
		default:
			a.values[index] = a.computeInterval(node, a.kernels[index])
		}
	}
	return a.values[len(a.values)-1]
}

// newFixedInterval returns the interval of a node that does not depend on the parameters.
func newFixedInterval(node *Node, caseCount int) Interval {
	value := node.Constant
	if nullable, ok := value.(*column.Nullable); ok {
		if value = nullable.Values; nullable.Nulls[0] != 0 {
			value = nil
		}
	}
	if _, isString := value.(column.StringVector); isString || value != nil && column.MeasureExpanded(value) <= maximumBoundBytes {
		values := repeatConstant(value, caseCount)
		return Interval{values, values, make([]uint8, caseCount)}
	}
	return NewUnknownInterval(node.Type, caseCount)
}

func (a *Analyzer) computeInterval(node *Node, kernels [2]Kernel) Interval {
	operands := make([]Interval, len(node.Operands))
	for index, operand := range node.Operands {
		operands[index] = a.values[a.indexes[operand]]
	}
	switch {
	case node.Bound != nil:
		return node.Bound(operands)
	case node.Monotonicity != nil:
		return applyMonotonic(node, kernels, operands)
	}
	return operands[0]
}

func applyMonotonic(node *Node, kernels [2]Kernel, operands []Interval) Interval {
	source := operands[node.Monotonicity.Operand]
	caseCount := len(source.Flags)
	vectors := make([]column.Vector, len(operands))
	for index, operand := range operands {
		vectors[index] = operand.Low
	}
	low, lowErr := kernels[0](vectors, caseCount)
	vectors[node.Monotonicity.Operand] = source.High
	high, highErr := kernels[1](vectors, caseCount)
	if lowErr != nil || highErr != nil {
		return NewUnknownInterval(node.Type, caseCount)
	}
	result := Interval{low, high, slices.Clone(source.Flags)}
	if domain := node.Monotonicity.Domain; domain != nil {
		for index, flags := range result.Flags {
			if flags&Unbounded != 0 || !domain.Contains(cast.GetInteger(source.Low, index)) ||
				!domain.Contains(cast.GetInteger(source.High, index)) {
				result.Flags[index] |= Unbounded
			}
		}
	}
	if tolerance := node.Monotonicity.Tolerance; tolerance != 0 {
		result.Low, result.High = shiftValues(low, -tolerance), shiftValues(high, tolerance)
	}
	if node.Monotonicity.IsDecreasing {
		result.Low, result.High = high, low
		for index, flags := range result.Flags {
			result.Flags[index] = flags&MayBeNull | flags&NoLow<<1 | flags&NoHigh>>1
		}
	}
	return result
}

func shiftValues(vector column.Vector, shift int64) column.Vector {
	values := slices.Clone(column.GetValues[int64](vector))
	for index := range values {
		values[index] += shift
	}
	return column.NewFixed(values...)
}
