package layout

import (
	"fmt"
	"slices"
	"strings"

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
