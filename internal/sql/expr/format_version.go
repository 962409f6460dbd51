package expr

import (
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr/function"
)

// FindVersion4Function describes a function of expressions that a node of cluster format version 3 lacks, or returns an empty string.
func FindVersion4Function(expressions ...sql.Expression) (description string) {
	for _, e := range expressions {
		sql.Walk(e, func(node sql.Expression) bool {
			if call, ok := node.(*sql.Function); ok && function.NeedsFormatVersion4(call.Name) {
				description = "function " + call.Name
			}
			return description == ""
		})
	}
	return description
}
