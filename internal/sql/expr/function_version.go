package expr

import (
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// One plan mixes the expressions of a query with stored ones, such as the query of a materialized view, so a stored call
// carries its function version in its name. version4Suffix is an empty zone: a shard of 81409328 ignores that, and has version 4.
const version4Suffix = zoneSeparator

// QualifyByVersion returns a name with which call, of a stored expression with the given function version, keeps its value in a plan.
// Plans have had stored expressions since version 4, which a lower version therefore stands for. Each later correction must be listed here.
func QualifyByVersion(call *sql.Function, version int) string {
	if version >= schema.FunctionVersion5 || call.Name != "JSONExtract" && call.Name != "JSONExtractKeysAndValues" || len(call.Arguments) == 0 {
		return call.Name
	}
	// An unaffected call keeps its name, on which the ID of a view's cached states depends.
	if typeName, isLiteral := call.Arguments[len(call.Arguments)-1].(*sql.Literal); isLiteral &&
		!strings.Contains(strings.ToLower(sql.FormatExpression(typeName)), "datetime") {
		return call.Name
	}
	return call.Name + version4Suffix
}
