package ddl

import (
	"cmp"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/layout"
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
			element := makeAbsentValue(added.Type.ElementType())
			return schema.Default, sql.NewCall("arrayMap", &sql.Lambda{Parameters: []string{"x"}, Body: element}, sql.NewIdentifier(sibling.Name))
		}
	}
	return added.DefaultKind, nil
}

// makeAbsentValue returns an expression for the default value of t, with 1900-01-01 for each Date32. See layout.HasMinimumDateDefault.
func makeAbsentValue(t *column.Type) sql.Expression {
	switch {
	case !layout.HasDate32(t):
		emptyArray := sql.NewCall("CAST", sql.NewCall("array"), &sql.Literal{Value: column.ArrayOf(t).String()})
		return sql.NewCall("arrayElement", emptyArray, &sql.Literal{Value: uint64(1)})
	case t.Kind == column.KindTuple:
		return sql.NewCall("tuple", column.MapSlice(t.Elements, makeAbsentValue)...)
	}
	return sql.NewCall("toDate32", &sql.Literal{Value: "1900-01-01"})
}

func canBeNested(c *schema.Column) bool {
	return !c.Hidden && c.Type.Kind == column.KindArray && strings.Index(c.Name, ".") > 0
}

// markNestedColumns sets IsNested for the arrays with a dot in their name that table has and previous lacks.
func markNestedColumns(table, previous *schema.Table) {
	for index, c := range table.Columns {
		if previous.FindColumnByID(c.ID) == nil && canBeNested(&c) {
			table.Columns[index].IsNested = true
		}
	}
}

// listNestedFields returns the names of the arrays of the Nested structure name.
func listNestedFields(table *schema.Table, name string) (names []string) {
	for _, c := range ListVisibleColumns(table) {
		if c.Type.Kind == column.KindArray && strings.HasPrefix(c.Name, name+".") {
			names = append(names, c.Name)
		}
	}
	return names
}

// addNestedColumn applies ADD COLUMN for the arrays of a Nested structure. They are empty in the existing rows.
func addNestedColumn(table *schema.Table, command sql.AlterCommand) (bool, error) {
	if name := command.Column.Name; listNestedFields(table, name) != nil || findDeclaredPosition(table, name) >= 0 {
		return false, ignoreIf(command.Conditional, errcode.New(errcode.DuplicateColumn, "column %q already exists", name))
	}
	for _, field := range command.Column.Fields {
		command.Column = field
		if err := addDeclaredColumn(table, command); err != nil {
			return false, err
		}
		added := table.FindColumn(field.Name)
		added.DefaultKind, added.Expression, added.FunctionVersion = schema.NoDefault, "", 0
		command.First, command.After = false, field.Name
	}
	return true, nil
}

// dropNestedColumn drops the arrays of a Nested structure, the last first, because an added one reads an earlier one.
func dropNestedColumn(table *schema.Table, names []string) error {
	columns := column.MapSlice(names, func(name string) schema.Column { return *table.FindColumn(name) })
	slices.SortFunc(columns, func(a, b schema.Column) int { return cmp.Compare(b.ID, a.ID) })
	for _, c := range columns {
		if err := dropColumn(table, c); err != nil {
			return err
		}
	}
	return nil
}
