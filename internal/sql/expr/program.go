package expr

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// Program is a list of compiled expressions. It is immutable and safe for concurrent use.
type Program struct {
	inputs, outputs                       []*graph.Node
	usedInputs                            []int
	isDeterministic, dependsOnEnvironment bool
	resources                             *Resources
	reservation                           Reservation

	dependsOnSession  bool
	dependsOnUser     bool
	isRepeatable      bool
	timeZones         []string
	outdatedFunctions []string
}

// Release returns the memory of the constants to the query before that ends. The caller evaluates p no more.
func (p *Program) Release() { p.reservation.Release() }

// Type returns the type of the first output.
func (p *Program) Type() *column.Type { return p.outputs[0].Type }

// Types returns the type of each output.
func (p *Program) Types() []*column.Type {
	types := make([]*column.Type, len(p.outputs))
	for index, output := range p.outputs {
		types[index] = output.Type
	}
	return types
}

// GetConstant returns the one row of the first output if the compiler has computed it, and otherwise nil.
func (p *Program) GetConstant() column.Vector { return p.outputs[0].Constant }

// UsedInputs returns the indexes of the inputs that the program reads, in ascending order. The other vectors
// of a block can be nil.
func (p *Program) UsedInputs() []int { return p.usedInputs }

// DependsOnEnvironment reports whether the results depend on the time, the session or the node.
func (p *Program) DependsOnEnvironment() bool { return p.dependsOnEnvironment }

// IsDeterministic reports whether the results depend on the inputs alone.
func (p *Program) IsDeterministic() bool { return p.isDeterministic }

// IsRepeatable reports whether the results depend on neither the time nor a random value.
func (p *Program) IsRepeatable() bool { return p.isRepeatable }

// DependsOnSession reports whether a result depends on the Database, the User or the HostName of the options.
func (p *Program) DependsOnSession() bool { return p.dependsOnSession }

// DependsOnUser reports whether a result depends on the User of the options.
func (p *Program) DependsOnUser() bool { return p.dependsOnUser }

// ListTimeZones returns the time zones that the expressions name.
func (p *Program) ListTimeZones() []string { return p.timeZones }

// ListOutdatedFunctions returns the functions whose results can differ between Options.FunctionVersion and the current version.
func (p *Program) ListOutdatedFunctions() []string { return p.outdatedFunctions }

// CanFail reports whether the value of a row can cause an error, as a division by zero does.
func (p *Program) CanFail() bool {
	for _, node := range graph.Sort(p.outputs, nil) {
		if node.CanFail {
			return true
		}
	}
	return false
}

// CanFailOrExceedLimits is CanFail, or whether a step computes values of a variable size, which can exceed the limits for one row.
func (p *Program) CanFailOrExceedLimits() bool {
	return slices.ContainsFunc(graph.Sort(p.outputs, nil), func(node *graph.Node) bool {
		_, isFixedSize := column.MeasureDefault(node.Type)
		return node.CanFail || node.NewKernel != nil && !node.IsView && (!isFixedSize || node.EstimateBytes != nil)
	})
}

// IsSafeForStoredRows reports whether no row can fail or exceed the limits of NewStoredRowResources, if none of its inputs
// is larger than inputBytes. It is false if the size of a step has no known bound.
func (p *Program) IsSafeForStoredRows(inputBytes int) bool {
	boundBytes, totalBytes := map[*graph.Node]int{}, 0
	for _, node := range graph.Sort(p.outputs, nil) {
		sizeBytes, isFixedSize := column.MeasureDefault(node.Type)
		switch {
		case node.CanFail || node.EstimateBytes != nil && !node.IsBoundedByOperands:
			return false
		case node.IsConstant():
			sizeBytes = column.MeasureExpanded(node.Constant)
		case isFixedSize:
		case node.NewKernel == nil && len(node.Operands) == 0:
			sizeBytes += inputBytes
		case node.NewKernel == nil || node.IsView || node.IsBoundedByOperands:
			sizeBytes += graph.BoundedOverheadBytes
			for _, operand := range node.Operands {
				sizeBytes += boundBytes[operand]
			}
		default:
			return false
		}
		// A step needs the values of all earlier ones and its own estimate, which is at most twice the total. The rest covers the slots.
		if boundBytes[node], totalBytes = sizeBytes, totalBytes+sizeBytes; totalBytes > standaloneLimitBytes/4 {
			return false
		}
	}
	return true
}

// IsMonotonic reports whether each step preserves or reverses the order of its only variable operand.
func (p *Program) IsMonotonic() bool {
	return !slices.ContainsFunc(graph.Sort(p.outputs, nil), func(node *graph.Node) bool {
		return node.Monotonicity == nil && (node.NewKernel != nil || node.CanFail)
	})
}

// WithResources returns p with other resources for its evaluation.
func (p *Program) WithResources(resources *Resources) *Program {
	copied := *p
	copied.resources = resources
	return &copied
}

// Evaluate returns the first output. The caller keeps the result, which can alias block.
func (p *Program) Evaluate(block *column.Block) (column.Vector, error) {
	evaluator := p.NewEvaluator()
	defer evaluator.Release()
	results, err := evaluator.Evaluate(block)
	if err != nil {
		return nil, err
	}
	return results[0], nil
}

// Evaluator runs a program and reuses its buffers. Each goroutine needs its own.
type Evaluator struct {
	runner      *graph.Runner
	budget      *graph.Budget
	reservation Reservation
	usedInputs  []int
	vectors     []column.Vector
}

// NewEvaluator returns an evaluator for p.
func (p *Program) NewEvaluator() *Evaluator {
	parameters := make([]*graph.Node, len(p.usedInputs))
	for index, input := range p.usedInputs {
		parameters[index] = p.inputs[input]
	}
	budget, reservation := p.resources.newBudget()
	return &Evaluator{graph.NewRunner(budget, parameters, p.outputs), budget, reservation, p.usedInputs, make([]column.Vector, len(parameters))}
}

// Release returns the memory of the buffers to the query before that ends. The caller uses e no more.
func (e *Evaluator) Release() {
	e.runner = nil
	e.reservation.Release()
}

func (e *Evaluator) loadInputs(block *column.Block) []column.Vector {
	if standalone, ok := e.reservation.(*standaloneReservation); ok {
		rowCount := block.RowCount
		if standalone.hasFixedLimits {
			rowCount = 1
		}
		standalone.rowCount = max(standalone.rowCount, rowCount)
		e.budget.LimitWork(standaloneWorkBytes + standaloneRowWorkBytes*rowCount)
	}
	for index, input := range e.usedInputs {
		e.vectors[index] = block.Vectors[input]
	}
	return e.vectors
}

// Evaluate returns block.RowCount values of each output. They are read-only, can alias block, and are valid
// until the next call. So is a Slice of them, and the dictionary that a Gather shares.
func (e *Evaluator) Evaluate(block *column.Block) ([]column.Vector, error) {
	return e.runner.Run(e.loadInputs(block), block.RowCount)
}

// EvaluateChunks passes the results to visit in pieces of a bounded size, in order.
func (e *Evaluator) EvaluateChunks(block *column.Block, visit graph.ChunkVisitor) error {
	return e.runner.RunChunks(e.loadInputs(block), block.RowCount, visit)
}

// SelectRows returns the indexes of the rows that a program from CompileFilter accepts. It reuses the
// capacity of buffer.
func (e *Evaluator) SelectRows(block *column.Block, buffer []uint32) ([]uint32, error) {
	results, err := e.Evaluate(block)
	if err != nil {
		return nil, err
	}
	return graph.SelectRows(buffer, column.GetValues[uint8](results[0])), nil
}
