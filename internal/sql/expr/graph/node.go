// Package graph represents typed expressions as a directed acyclic graph of vectorized kernels, and runs it.
//
// The package knows no SQL. A Runner computes values block by block, and an Analyzer computes bounds of
// the same nodes from bounds of the inputs. Any node can serve as a parameter of a Runner, so a kernel can
// run a subgraph on other rows than its own: that is how guarded branches and lambdas work.
//
// Kernels do not account memory. The runner predicts it from the type and the operands of a node, and asks its
// Budget before it calls the kernel (journal/expression-memory.md).
package graph

import (
	"cmp"
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// Kernel computes rowCount values. Each operand has rowCount rows. The result can alias an operand or a
// buffer of the kernel, and is valid until the next call.
type Kernel func(operands []column.Vector, rowCount int) (column.Vector, error)

// Operation describes how a node computes its values.
type Operation struct {
	// NewKernel returns a kernel with its own buffers. Nil means that the node has the values of its operand.
	NewKernel func() Kernel
	// newNestedKernel replaces NewKernel for a kernel that runs a subgraph, within the budget of its caller.
	newNestedKernel func(*Budget) Kernel
	// newContextKernel replaces NewKernel in a Runner. See WithContext.
	newContextKernel func(context.Context) Kernel
	// EstimateBytes returns the most that the kernel allocates beyond a default value for each row. If it is nil, that is
	// nothing for a type of fixed size, and otherwise about the size of the operands.
	EstimateBytes func(operands []column.Vector) int
	// IsBoundedByOperands is set if neither the value of a row nor its estimate exceeds its operands together by more than BoundedOverheadBytes.
	IsBoundedByOperands bool
	// IsView is set if the result is a part of the operand, so the kernel allocates nothing.
	IsView bool
	// AcceptsRepeated is set if the first operand can be a *column.Repeated.
	AcceptsRepeated bool
	// CanFail is set if the kernel can return an error that depends on the value of a row.
	CanFail bool
	// IsVolatile is set if the result does not depend on the operands alone.
	IsVolatile bool
	// IsBoolean is set if every value is 0 or 1.
	IsBoolean bool
	// Monotonicity and Bound support range analysis. Without both, nothing is known about the node.
	Monotonicity *Monotonicity
	Bound        func(operands []Interval) Interval
}

// BoundedOverheadBytes covers the text of a scalar. See Operation.IsBoundedByOperands.
const BoundedOverheadBytes = 64

// WithContext returns the operation of create, whose kernel has a long loop. That watches the context of its Runner, and can return any
// values once it has ended. The context of the compilation would not do, because a stored expression outlives it.
func WithContext(create func(context.Context) Operation) Operation {
	operation := create(context.Background())
	operation.newContextKernel = func(ctx context.Context) Kernel { return create(ctx).NewKernel() }
	return operation
}

// Node is a parameter, a constant or an operation on other nodes. It is immutable.
type Node struct {
	Operation
	Type     *column.Type
	Operands []*Node
	// Constant is the value of a constant node, as one row.
	Constant column.Vector
	// FoldError is the error of an operation on constants. It is raised only if the node is evaluated.
	FoldError error
	// Annotation belongs to the code that builds the graph.
	Annotation any

	// These say that CanFail or IsVolatile is set for the node or for one that it depends on.
	isFallible, dependsOnVolatile bool
}

// NewParameter returns a node whose values the caller of a Runner supplies.
func NewParameter(t *column.Type) *Node { return &Node{Type: t} }

// NewConstant returns a node with the one row of value.
func NewConstant(t *column.Type, value column.Vector) *Node { return &Node{Type: t, Constant: value} }

// IsConstant reports whether the node has the same value in each row.
func (n *Node) IsConstant() bool { return n.Constant != nil }

func isVariable(n *Node) bool { return n.Constant == nil }

func (n *Node) hasKernel() bool { return n.NewKernel != nil || n.newNestedKernel != nil }

// Apply returns the node for operation on operands. If all operands are constant, so is the result, which budget holds.
func Apply(budget *Budget, t *column.Type, operation Operation, operands ...*Node) *Node {
	node := &Node{Operation: operation, Type: t, Operands: operands, isFallible: operation.CanFail, dependsOnVolatile: operation.IsVolatile}
	for _, operand := range operands {
		node.isFallible, node.dependsOnVolatile = node.isFallible || operand.isFallible, node.dependsOnVolatile || operand.dependsOnVolatile
	}
	if !node.hasKernel() {
		node.IsBoolean = operands[0].IsBoolean
	}
	if operation.IsVolatile || slices.ContainsFunc(operands, isVariable) {
		return node
	}
	if !node.hasKernel() {
		return NewConstant(t, operands[0].Constant)
	}
	s := newSlot(budget, node)
	for index, operand := range operands {
		s.buffer[index] = operand.Constant
	}
	previousBytes := budget.heldBytes
	value, err := s.callKernel(1)
	budget.heldBytes = previousBytes + s.peakResultBytes // The buffers of a subgraph are garbage now.
	if err := cmp.Or(err, budget.ctx.Err()); err != nil {
		node.FoldError, node.CanFail, node.isFallible = err, true, true
		return node
	}
	return NewConstant(t, value)
}

// Sort returns the nodes that outputs depend on, operands first. It includes the nodes that
// isLeaf accepts, but not their operands.
func Sort(outputs []*Node, isLeaf func(*Node) bool) []*Node {
	// A long AND or CASE is a chain of nodes, which is too deep for recursion.
	type frame struct {
		node      *Node
		unvisited []*Node
	}
	var order []*Node
	visited := map[*Node]bool{}
	for stack := []frame{{unvisited: outputs}}; len(stack) > 1 || len(stack[0].unvisited) > 0; {
		top := &stack[len(stack)-1]
		if len(top.unvisited) == 0 {
			order, stack = append(order, top.node), stack[:len(stack)-1]
			continue
		}
		node := top.unvisited[0]
		top.unvisited = top.unvisited[1:]
		switch {
		case visited[node]:
		case isLeaf != nil && isLeaf(node):
			order = append(order, node)
		default:
			stack = append(stack, frame{node, node.Operands})
		}
		visited[node] = true
	}
	return order
}

// findBoundary splits the graph below output in two. The inner nodes are those that isInner accepts and
// those that depend on one. It returns the variable outer nodes that an inner node reads, and whether
// output is inner. The nodes that isOuter accepts are not examined.
func findBoundary(output *Node, isOuter, isInner func(*Node) bool) (boundary []*Node, ok bool) {
	inner, listed := map[*Node]bool{}, map[*Node]bool{}
	for _, node := range Sort([]*Node{output}, isOuter) {
		if isOuter(node) || !isInner(node) && !slices.ContainsFunc(node.Operands, func(n *Node) bool { return inner[n] }) {
			continue
		}
		inner[node] = true
		for _, operand := range node.Operands {
			if !inner[operand] && !operand.IsConstant() && !listed[operand] {
				boundary, listed[operand] = append(boundary, operand), true
			}
		}
	}
	return boundary, inner[output]
}
