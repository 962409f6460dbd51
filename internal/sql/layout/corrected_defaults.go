package layout

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

func (l *Layout) compileEarlierKeyDefaults() {
	l.earlierKeyDefaults = map[int][]*expr.Program{}
	sources := slices.Clone(l.partitionKey.UsedInputs())
	for _, index := range slices.Backward(l.defaultOrder) {
		if l.defaults[index] != nil && l.defaults[index].IsDeterministic() && slices.Contains(sources, index) {
			l.earlierKeyDefaults[index], sources = l.compileEarlierDefaults(index), append(sources, l.listInputs(index)...)
		}
	}
}

// HasCorrectedKeyDefault takes the result of Complete for supplied and missing. It reports whether the partition key depends on
// a default that had another value for one of those rows in an earlier release. The caller checks whether resources have failed.
func (l *Layout) HasCorrectedKeyDefault(block *column.Block, supplied []column.Vector, missing [][]uint8, resources *expr.Resources) bool {
	for index, programs := range l.earlierKeyDefaults {
		if supplied[index] != nil && (missing == nil || !slices.Contains(missing[index], 1)) {
			continue
		}
		for _, program := range programs {
			rows := block
			if supplied[index] != nil {
				rows = gatherColumns(block, append([]int{index}, program.UsedInputs()...), graph.SelectRows(nil, missing[index][:block.RowCount]))
			}
			// A release whose default fails has not saved the rows.
			if earlier, err := program.WithResources(resources).Evaluate(rows); err == nil && !column.HaveEqualBytes(earlier, rows.Vectors[index]) {
				return true
			}
		}
	}
	return false
}
