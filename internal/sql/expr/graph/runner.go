package graph

import (
	"errors"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// Runner evaluates nodes block by block and reuses its buffers. It divides a block into chunks whose values fit the
// chunk limit of its budget; only a single row can exceed that. It is not safe for concurrent use.
type Runner struct {
	budget              *Budget
	parameters, outputs []*Node
	chunkRows           int // The most rows that the next chunk gets.
	heldBytes           int // The share of budget.heldBytes that ends with slots, nested runners included.

	slots       []slot // The parameters, then the other nodes in evaluation order. Nil until they are needed.
	outputSlots []*slot
	results     []column.Vector
}

// NewRunner returns a runner that computes outputs from the values of parameters.
func NewRunner(budget *Budget, parameters, outputs []*Node) *Runner {
	return &Runner{budget: budget, parameters: parameters, outputs: outputs, chunkRows: math.MaxInt}
}

// ChunkVisitor receives the values of each output for rows [start, end). They are valid until the next chunk.
type ChunkVisitor func(start, end int, results []column.Vector) error

// chunkLoader returns the values of the parameters for rows [start, end).
type chunkLoader func(start, end int) ([]column.Vector, error)

func sliceVectors(vectors []column.Vector, rowCount, start, end int) ([]column.Vector, error) {
	if end-start == rowCount {
		return vectors, nil
	}
	return (&column.Block{Vectors: vectors}).Slice(start, end).Vectors, nil
}

// Run returns rowCount values of each output. They are valid until the next call and can alias parameters.
func (r *Runner) Run(parameters []column.Vector, rowCount int) ([]column.Vector, error) {
	return r.collectChunks(rowCount, func(start, end int) ([]column.Vector, error) { return sliceVectors(parameters, rowCount, start, end) })
}

// RunChunks is Run without the memory for all results at once.
func (r *Runner) RunChunks(parameters []column.Vector, rowCount int, visit ChunkVisitor) error {
	return r.visitChunks(rowCount, func(start, end int) ([]column.Vector, error) { return sliceVectors(parameters, rowCount, start, end) }, visit)
}

func (r *Runner) collectChunks(rowCount int, load chunkLoader) (collected []column.Vector, err error) {
	err = r.visitChunks(rowCount, load, func(start, end int, results []column.Vector) error {
		if end-start == rowCount {
			collected = results
			return nil
		}
		sizeBytes := column.MeasureExpanded(results...)
		for index, result := range results {
			if _, isDictionary := result.(*column.Dictionary); start == 0 && isDictionary {
				collected = append(collected, &column.Dictionary{Values: column.NewStrings()})
			} else if start == 0 {
				collected = append(collected, column.NewVector(r.outputs[index].Type))
			}
			sizeBytes += collected[index].SizeBytes()
		}
		if err := r.budget.admit(sizeBytes); err != nil {
			return err
		}
		for index, result := range results {
			collected[index].AppendRange(result, 0, end-start)
		}
		return nil
	})
	return collected, err
}

func (r *Runner) visitChunks(rowCount int, load chunkLoader, visit ChunkVisitor) error {
	b := r.budget
	if b.canSplit { // An enclosing runner divides the work.
		if err := r.runChunk(0, rowCount, load); err != nil {
			return err
		}
		return visit(0, rowCount, r.results)
	}
	// The caller sees the sum of the chunks, so that it does not take a row that had to be divided for a small one.
	totalBytes := b.chunkBytes
	defer func() { b.chunkBytes = totalBytes }()
	for start := 0; ; {
		end := start + min(r.chunkRows, rowCount-start)
		b.chunkBytes, b.canSplit = 0, end-start > 1
		err := r.runChunk(start, end, load)
		b.canSplit = false
		if errors.Is(err, errChunkTooLarge) {
			r.chunkRows = (end - start) / 2
			r.dropBuffers()
			continue
		}
		totalBytes = min(totalBytes+b.chunkBytes, MaximumVectorBytes)
		if end-start == r.chunkRows && b.chunkBytes < b.chunkLimitBytes/8 {
			r.chunkRows += 1 + r.chunkRows/4
		}
		if err == nil {
			err = visit(start, end, r.results)
		}
		if err != nil || end == rowCount {
			return err
		}
		start = end
	}
}

func (r *Runner) dropBuffers() {
	r.budget.heldBytes -= r.heldBytes
	r.slots, r.outputSlots, r.results, r.heldBytes = nil, nil, nil, 0
}

// runChunk sets r.results.
func (r *Runner) runChunk(start, end int, load chunkLoader) error {
	defer func(previousBytes int) { r.heldBytes += r.budget.heldBytes - previousBytes }(r.budget.heldBytes)
	parameters, err := load(start, end)
	if err == nil && r.slots == nil {
		err = r.createSlots()
	}
	for index := 0; index < len(r.slots) && err == nil; index++ {
		if index < len(parameters) {
			r.slots[index].value = parameters[index]
		} else {
			err = r.slots[index].evaluate(end - start)
		}
	}
	for index := 0; index < len(r.results) && err == nil; index++ {
		r.results[index], err = r.outputSlots[index].getValue(end - start)
	}
	if err != nil {
		return err
	}
	return r.budget.ctx.Err()
}

func (r *Runner) createSlots() error {
	indexes := make(map[*Node]int, len(r.parameters))
	for index, parameter := range r.parameters {
		indexes[parameter] = index
	}
	isParameter := func(node *Node) bool { _, ok := indexes[node]; return ok }
	nodes := slices.Concat(r.parameters, slices.DeleteFunc(Sort(r.outputs, isParameter), isParameter))
	if err := r.budget.Hold(slotBytes * len(nodes)); err != nil {
		return err
	}
	r.slots = make([]slot, len(nodes))
	for index, node := range nodes {
		s := &r.slots[index]
		if index < len(r.parameters) {
			s.budget = r.budget
			continue
		}
		*s, indexes[node] = newSlot(r.budget, node), index
		s.operands = column.MapSlice(node.Operands, func(operand *Node) *slot { return &r.slots[indexes[operand]] })
		if !node.IsVolatile {
			s.variables = slices.DeleteFunc(slices.Clone(s.operands), (*slot).isConstant)
		}
	}
	r.outputSlots = column.MapSlice(r.outputs, func(output *Node) *slot { return &r.slots[indexes[output]] })
	r.results = make([]column.Vector, len(r.outputs))
	return nil
}
