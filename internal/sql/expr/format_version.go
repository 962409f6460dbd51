package expr

import (
	"strings"

	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr/function"
)

// FindVersion4Function describes a function of expressions that a node of cluster format version 3 lacks, or returns an empty string.
func FindVersion4Function(expressions ...sql.Expression) (description string) {
	for _, e := range expressions {
		sql.Walk(e, func(node sql.Expression) bool {
			if call, ok := node.(*sql.Function); ok && function.NeedsFormatVersion4(call.Name) {
				description = "function " + call.Name
			} else if ok && strings.Contains(call.Name, zoneSeparator) {
				description = "session_timezone"
			}
			return description == ""
		})
	}
	return description
}
