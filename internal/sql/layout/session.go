package layout

import (
	"cmp"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

func dependsOnSession(program *expr.Program) bool {
	return program != nil && program.DependsOnSession()
}

// GetForSession is Get with the defaults of an insert that the node hostName has received from user.
func GetForSession(table *schema.Table, user, hostName string) (*Layout, error) {
	l, err := Get(table)
	if err != nil || !slices.ContainsFunc(l.defaults, dependsOnSession) {
		return l, err
	}
	bound := *l
	bound.withoutSession, bound.defaults = l, slices.Clone(l.defaults)
	for index, program := range l.defaults {
		if !dependsOnSession(program) {
			continue
		}
		if bound.defaults[index], err = l.compileDefault(table.Columns[index], expr.Options{User: user, HostName: hostName}); err != nil {
			return nil, err
		}
	}
	bound.defaultOrder = nil // A condition on the session decides which columns a default reads.
	return &bound, bound.orderDefaults()
}

// RemoveSession takes the result of Complete for supplied and missing, and returns it with the values that its defaults have
// without a session. Those are the same on every node.
func (l *Layout) RemoveSession(block *column.Block, supplied []column.Vector, missing [][]uint8) (*column.Block, error) {
	if l.withoutSession == nil {
		return block, nil
	}
	vectors, recomputed := slices.Clone(block.Vectors), make([][]uint8, len(supplied))
	for index, program := range l.defaults {
		if !dependsOnSession(program) {
			continue
		}
		if vectors[index] = supplied[index]; missing != nil {
			recomputed[index] = missing[index]
		}
	}
	return l.withoutSession.Complete(vectors, recomputed, block.RowCount, nil)
}

// IsConstantWithoutSession reports whether RemoveSession gives the default of the column at index the same values in every insert
// of the same rows.
func (l *Layout) IsConstantWithoutSession(index int) bool {
	l = cmp.Or(l.withoutSession, l)
	canVary := make([]bool, len(l.defaults))
	hasVaryingInput := func(program *expr.Program) bool {
		return slices.ContainsFunc(program.UsedInputs(), func(inputIndex int) bool { return canVary[inputIndex] })
	}
	for _, columnIndex := range l.defaultOrder {
		if program := l.defaults[columnIndex]; program != nil {
			canVary[columnIndex] = !program.IsDeterministic() || hasVaryingInput(program)
		}
	}
	return l.defaults[index].IsRepeatable() && !hasVaryingInput(l.defaults[index])
}
