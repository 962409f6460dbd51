package layout

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// This file has the rules for the expressions that formats 1 and 2 stored without a function version.

// compileStoredDefault falls back to function version 2, because version 3 can refuse a constant of an older definition.
func (l *Layout) compileStoredDefault(expression sql.Expression, t *column.Type, options expr.Options) (*expr.Program, error) {
	program, err := expr.CompileAs(expression, t, l.fields, options)
	if err != nil && options.FunctionVersion == schema.FunctionVersion3 {
		options.FunctionVersion = schema.FunctionVersion2
		return expr.CompileAs(expression, t, l.fields, options)
	}
	return program, err
}

// wasAddedInFormat1 reports whether the column id is older than format 2, which began to record ADD COLUMN.
func (l *Layout) wasAddedInFormat1(id schema.ColumnID) bool {
	recorded := l.table.Deduplication
	return !recorded.FollowsEngine && (recorded.FirstAddedColumnID == 0 || id < recorded.FirstAddedColumnID)
}

// getFirstFunctionVersion returns the version of the release that added the column id, if that recorded none.
func (l *Layout) getFirstFunctionVersion(id schema.ColumnID) int {
	if l.wasAddedInFormat1(id) {
		return schema.FunctionVersion1
	}
	return schema.FunctionVersion2
}

func (l *Layout) compilePartDefaults() (err error) {
	l.partDefaults = slices.Clone(l.defaults)
	for index, definition := range l.table.Columns {
		if definition.Expression == "" || definition.FunctionVersion != 0 || definition.PartDefault != nil {
			continue
		}
		options := expr.Options{FunctionVersion: l.getFirstFunctionVersion(definition.ID)}
		if l.partDefaults[index], err = l.compileDefault(definition, options); err != nil {
			return fmt.Errorf("expression of column %s for older parts: %w", definition.Name, err)
		}
	}
	return nil
}

// compileEarlierDefaults returns the default of the column at index with the functions of format 2, and of format 1 if that had the column.
func (l *Layout) compileEarlierDefaults(index int) (programs []*expr.Program) {
	definition := l.table.Columns[index]
	for version := l.getFirstFunctionVersion(definition.ID); version < schema.FunctionVersion3 && definition.FunctionVersion <= schema.FunctionVersion3; version++ {
		if program, err := l.compileDefault(definition, expr.Options{FunctionVersion: version}); err == nil { // Otherwise that format has stored no value.
			programs = append(programs, program)
		}
	}
	return programs
}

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

// IsTTLSuspended reports whether no row expires, because the TTL reads a column that format 1 can have added. That format kept the
// rows that are older than the column, and a merged part does not show which those are. A TTL with a function version was set later.
func (l *Layout) IsTTLSuspended() bool { return l.ttl != nil && l.ttl.isSuspended }

// mustSuspendTTL takes the indexes of the columns that the TTL reads.
func (l *Layout) mustSuspendTTL(inputs []int) bool {
	return l.table.TTLFunctionVersion == 0 && slices.ContainsFunc(l.listIDs(inputs), l.mayBeAddedInFormat1)
}

// mayBeAddedInFormat1 reports whether ADD COLUMN of format 1 can have created the column id. That format did not record it, but the
// columns up to the last one of a key are as old as the table.
func (l *Layout) mayBeAddedInFormat1(id schema.ColumnID) bool {
	return l.wasAddedInFormat1(id) && id > slices.Max(slices.Concat([]schema.ColumnID{1}, l.table.SortKey, l.GetPartitionKeyColumns()))
}
