package ddl

import (
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// makeSiblingDefault returns the default of an array such as n.b that is added beside the array n.a: as many default values as
// n.a has elements. ClickHouse takes such columns for one Nested structure. For another column, the expression is nil.
func makeSiblingDefault(table *schema.Table, added sql.ColumnDefinition) (schema.DefaultKind, sql.Expression) {
	prefix, _, hasDot := strings.Cut(added.Name, ".")
	if !hasDot || added.Type == nil || added.Type.Kind != column.KindArray {
		return added.DefaultKind, nil
	}
	for _, sibling := range table.Columns {
		if !sibling.Hidden && sibling.Type.Kind == column.KindArray && sibling.Name != added.Name && strings.HasPrefix(sibling.Name, prefix+".") {
			emptyArray := sql.NewCall("CAST", sql.NewCall("array"), &sql.Literal{Value: added.Type.String()})
			element := sql.NewCall("arrayElement", emptyArray, &sql.Literal{Value: uint64(1)})
			return schema.Default, sql.NewCall("arrayMap", &sql.Lambda{Parameters: []string{"x"}, Body: element}, sql.NewIdentifier(sibling.Name))
		}
	}
	return added.DefaultKind, nil
}
