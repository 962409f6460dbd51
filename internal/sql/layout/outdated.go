package layout

import (
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

// ListOutdatedClauses describes each clause whose values for new rows can differ from those of the same expression in a query,
// such as "PARTITION BY (toDateTime64OrZero)".
func (l *Layout) ListOutdatedClauses() (clauses []string) {
	addClause := func(name string, program *expr.Program) {
		if program != nil && program.ListOutdatedFunctions() != nil {
			clauses = append(clauses, fmt.Sprintf("%s (%s)", name, strings.Join(program.ListOutdatedFunctions(), ", ")))
		}
	}
	addClause("PARTITION BY", l.partitionKey)
	for index, definition := range l.table.Columns {
		if definition.Hidden {
			addClause("ORDER BY", l.defaults[index])
		} else {
			addClause("the expression of column "+sql.QuoteName(definition.Name), l.defaults[index])
		}
	}
	if l.ttl != nil {
		declared, _ := sql.ParseFormattedExpression(l.table.TTL) // Compile has parsed it.
		program, _ := expr.Compile(declared, l.fields, expr.Options{FunctionVersion: l.table.GetTTLFunctionVersion()})
		addClause("TTL", program)
	}
	return slices.Compact(clauses)
}

// IsTTLSuspended reports whether no row expires, because the TTL reads a column that format 1 can have added. That format kept the
// rows that are older than the column, and a merged part does not show which those are. A TTL with a function version was set later.
func (l *Layout) IsTTLSuspended() bool { return l.ttl != nil && l.ttl.isSuspended }

// mayBeAddedInFormat1 reports whether ADD COLUMN of format 1 can have created the column id. That format did not record it, but the
// columns up to the last one of a key are as old as the table.
func (l *Layout) mayBeAddedInFormat1(id schema.ColumnID) bool {
	return l.wasAddedInFormat1(id) && id > slices.Max(slices.Concat([]schema.ColumnID{1}, l.table.SortKey, l.GetPartitionKeyColumns()))
}
