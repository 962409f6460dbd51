// Package graph represents typed expressions as a directed acyclic graph of vectorized kernels, and runs it.
//
// The package knows no SQL. A Runner computes values block by block, and an Analyzer computes bounds of
// the same nodes from bounds of the inputs. Any node can serve as a parameter of a Runner, so a kernel can
// run a subgraph on other rows than its own: that is how guarded branches and lambdas work.
package graph

import (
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
}

// NewParameter returns a node whose values the caller of a Runner supplies.
func NewParameter(t *column.Type) *Node { return &Node{Type: t} }

// NewConstant returns a node with the one row of value.
func NewConstant(t *column.Type, value column.Vector) *Node { return &Node{Type: t, Constant: value} }

// IsConstant reports whether the node has the same value in each row.
func (n *Node) IsConstant() bool { return n.Constant != nil }

func isVariable(n *Node) bool { return n.Constant == nil }

// Apply returns the node for operation on operands. If all operands are constant, so is the result.
func Apply(t *column.Type, operation Operation, operands ...*Node) *Node {
	node := &Node{Operation: operation, Type: t, Operands: operands}
	if operation.NewKernel == nil {
		node.IsBoolean = operands[0].IsBoolean
	}
	if operation.IsVolatile || slices.ContainsFunc(operands, isVariable) {
		return node
	}
	if operation.NewKernel == nil {
		return NewConstant(t, operands[0].Constant)
	}
	values := make([]column.Vector, len(operands))
	for index, operand := range operands {
		values[index] = operand.Constant
	}
	value, err := operation.NewKernel()(values, 1)
	if err != nil {
		node.FoldError, node.CanFail = err, true
		return node
	}
	return NewConstant(t, value)
}

// Retype returns a node with the values of node and the type t, which has the same physical vector and order.
func Retype(node *Node, t *column.Type) *Node {
	if node.Type.Equal(t) && node.Annotation == nil {
		return node
	}
	return Apply(t, Operation{}, node)
}

// Sort returns the nodes that outputs depend on, operands first. It includes the nodes that
// isLeaf accepts, but not their operands.
func Sort(outputs []*Node, isLeaf func(*Node) bool) []*Node {
	var order []*Node
	visited := map[*Node]bool{}
	var visit func(node *Node)
	visit = func(node *Node) {
		if visited[node] {
			return
		}
		visited[node] = true
		if isLeaf == nil || !isLeaf(node) {
			for _, operand := range node.Operands {
				visit(operand)
			}
		}
		order = append(order, node)
	}
	for _, output := range outputs {
		visit(output)
	}
	return order
}

// FindBoundary splits the graph below output in two. The inner nodes are those that isInner accepts and
// those that depend on one. It returns the variable outer nodes that an inner node reads, and whether
// output is inner. The nodes in outer are not examined.
func FindBoundary(output *Node, outer []*Node, isInner func(*Node) bool) (boundary []*Node, ok bool) {
	isOuter := func(node *Node) bool { return slices.Contains(outer, node) }
	inner := map[*Node]bool{}
	for _, node := range Sort([]*Node{output}, isOuter) {
		if isOuter(node) || !isInner(node) && !slices.ContainsFunc(node.Operands, func(n *Node) bool { return inner[n] }) {
			continue
		}
		inner[node] = true
		for _, operand := range node.Operands {
			if !inner[operand] && !operand.IsConstant() && !slices.Contains(boundary, operand) {
				boundary = append(boundary, operand)
			}
		}
	}
	return boundary, inner[output]
}
