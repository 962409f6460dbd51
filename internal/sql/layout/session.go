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
	bound.withoutSession, bound.defaults, bound.checkedSessionDefaults = l, slices.Clone(l.defaults), map[int]*expr.Program{}
	options := expr.Options{User: user, HostName: hostName}
	for index, program := range l.defaults {
		if !dependsOnSession(program) {
			continue
		}
		if bound.defaults[index], err = l.compileDefault(table.Columns[index], options); err != nil {
			return nil, err
		}
		if l.fields[index].Type.Kind.IsTemporal() || l.ttl != nil && slices.Contains(l.ttl.sources, index) {
			bound.checkedSessionDefaults[index] = l.compileCheckedDefault(index, options)
		}
	}
	bound.defaultOrder = nil // A condition on the session decides which columns a default reads.
	return &bound, bound.orderDefaults()
}

// checkSessionOverflow refuses a wrapped default that a TTL can read. The TTL cannot recognize it, because rows do not store their session.
func (l *Layout) checkSessionOverflow(index int, block *column.Block, resources *expr.Resources) error {
	checked, isChecked := l.checkedSessionDefaults[index]
	switch {
	case !isChecked || block.RowCount == 0:
		return nil
	case checked == nil:
		return expr.ErrOverflow
	}
	_, err := checked.WithResources(resources).Evaluate(block)
	return err
}

// RemoveSession takes the result of Complete for supplied and missing, and returns it with the values that its defaults have
// without a session. Those are the same on every node.
func (l *Layout) RemoveSession(block *column.Block, supplied []column.Vector, missing [][]uint8) (*column.Block, error) {
	if l.withoutSession == nil {
		return block, nil
	}
	vectors, recomputed := slices.Clone(block.Vectors), make([][]uint8, len(supplied))
	for index, isAffected := range l.markDependents(dependsOnSession, func(int) bool { return false }) {
		if !isAffected {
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
	canVary := l.MarkVaryingColumns()
	return l.defaults[index].IsRepeatable() && !l.hasMarkedInput(index, canVary)
}

// ListUserColumns returns the indexes of the columns whose expression calls currentUser().
func (l *Layout) ListUserColumns() (indexes []int) {
	for index, program := range cmp.Or(l.withoutSession, l).defaults {
		if program != nil && program.DependsOnUser() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// ListDerivedColumns returns the indexes of the listed columns whose expression is deterministic, but reads the time or a
// random value through columns that are not listed.
func (l *Layout) ListDerivedColumns(isListed func(index int) bool) (indexes []int) {
	if l.volatileColumns == nil {
		return nil
	}
	l = cmp.Or(l.withoutSession, l)
	canVary := l.markDependents(func(program *expr.Program) bool { return !program.IsRepeatable() }, isListed)
	for index, program := range l.defaults {
		if l.hasMarkedInput(index, canVary) && program.IsDeterministic() && isListed(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// markDependents marks each column whose expression satisfies isSource or reads a marked column, unless it is excluded.
func (l *Layout) markDependents(isSource func(*expr.Program) bool, isExcluded func(index int) bool) []bool {
	isMarked := make([]bool, len(l.defaults))
	for _, index := range l.defaultOrder {
		program := l.defaults[index]
		isMarked[index] = program != nil && !isExcluded(index) && (isSource(program) || l.hasMarkedInput(index, isMarked))
	}
	return isMarked
}

func (l *Layout) hasMarkedInput(index int, isMarked []bool) bool {
	return slices.ContainsFunc(l.listInputs(index), func(inputIndex int) bool { return isMarked[inputIndex] })
}

// MarkVaryingColumns returns, for each column, whether its expression is not deterministic or reads such a column.
func (l *Layout) MarkVaryingColumns() []bool {
	return l.markDependents(func(program *expr.Program) bool { return !program.IsDeterministic() }, func(int) bool { return false })
}
