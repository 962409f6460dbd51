package ddl

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// GetName returns the qualified name of table.
func GetName(table *schema.Table) sql.TableName {
	return sql.TableName{Database: table.Database, Name: table.Name}
}

// ListVisibleColumns returns the columns that users can see.
func ListVisibleColumns(table *schema.Table) []schema.Column {
	return slices.DeleteFunc(slices.Clone(table.Columns), func(c schema.Column) bool { return c.Hidden })
}

// ListSortKey returns the elements of the sort key as SQL.
func ListSortKey(table *schema.Table) []string {
	elements := make([]string, len(table.SortKey))
	for index, id := range table.SortKey {
		if c := table.FindColumnByID(id); c.Hidden {
			elements[index] = formatStored(c.Expression)
		} else {
			elements[index] = sql.QuoteName(c.Name)
		}
	}
	return elements
}

// FormatKey returns the elements of a key as one expression, or the empty string if there are none.
func FormatKey(elements []string) string {
	if len(elements) <= 1 {
		return strings.Join(elements, "")
	}
	return "(" + strings.Join(elements, ", ") + ")"
}

// GetEngineName returns the engine of table without its arguments.
func GetEngineName(table *schema.Table) string {
	name, _, _ := strings.Cut(table.GetEngine(), "(")
	return name
}

// FormatCreateTable returns the statement that creates table, as ClickHouse prints it.
func FormatCreateTable(table *schema.Table, oneLine bool) string {
	var definitions []string
	for _, c := range ListDeclaredColumns(table) {
		definitions = append(definitions, formatColumn(c))
	}
	definitions = slices.Concat(definitions, column.MapSlice(table.Indexes, formatIndex), column.MapSlice(table.Projections, formatProjection))
	separator, columns := "\n", "(\n    "+strings.Join(definitions, ",\n    ")+"\n)"
	if oneLine {
		separator, columns = " ", "("+strings.Join(definitions, ", ")+")"
	}
	var lines []string
	switch name, view := GetName(table).String(), table.View; {
	case view != nil && view.OwnsTarget:
		lines = []string{"CREATE MATERIALIZED VIEW " + name, columns, view.TargetClause, "AS " + view.Query}
	case view != nil:
		lines = []string{"CREATE MATERIALIZED VIEW " + name + " " + view.TargetClause, columns, "AS " + view.Query}
	case table.Engine == schema.ViewEngine:
		lines = []string{"CREATE VIEW " + name, columns, "AS " + table.NamedQuery.Query}
	case table.Engine == schema.DictionaryEngine:
		keys := strings.Join(column.MapSlice(table.NamedQuery.KeyNames, sql.QuoteName), ", ")
		lines = append([]string{"CREATE DICTIONARY " + name, columns, "PRIMARY KEY " + keys}, table.NamedQuery.Clauses...)
	case definitions == nil:
		lines = []string{"CREATE TABLE " + name, "ENGINE = " + FormatEngine(table, separator)}
	default:
		lines = []string{"CREATE TABLE " + name, columns, "ENGINE = " + FormatEngine(table, separator)}
	}
	if table.Comment != "" {
		lines = append(lines, "COMMENT "+sql.QuoteString(table.Comment))
	}
	return strings.Join(lines, separator)
}

// formatStored returns a stored expression as text that has the same meaning in a statement. See sql.ParseFormattedExpression.
func formatStored(text string) string {
	if !strings.Contains(text, "<=>") {
		return text
	}
	expression, err := sql.ParseFormattedExpression(text)
	if err != nil {
		return text
	}
	return sql.FormatExpression(expression)
}

func formatColumn(c schema.Column) string {
	text := sql.Backquote(c.Name) + " " + c.FormatType()
	if c.DefaultKind != schema.NoDefault {
		text += " " + string(c.DefaultKind) + " " + formatStored(c.Expression)
	}
	if c.Comment != "" {
		text += " COMMENT " + sql.QuoteString(c.Comment)
	}
	return strings.TrimSuffix(text+" "+FormatCodec(c), " ")
}

// FormatCodec returns the CODEC clause of c, or the empty string. It omits a codec that format version 1 stored without any
// effect, and that CREATE TABLE refuses.
func FormatCodec(c schema.Column) string {
	if c.Codec == "" || checkCodec(sql.ColumnDefinition{Codec: c.Codec}) != nil {
		return ""
	}
	return "CODEC(" + c.Codec + ")"
}

// FormatPrimaryKey returns the comma-separated elements of the primary key, which defaults to the sort key.
func FormatPrimaryKey(table *schema.Table) string { return strings.Join(listPrimaryKey(table), ", ") }

func listPrimaryKey(table *schema.Table) []string {
	elements := ListSortKey(table)
	if declared, err := sql.ParseExpression(table.PrimaryKey); err == nil {
		elements = elements[:min(len(elements), len(sql.GetTupleElements(declared)))]
	}
	return elements
}

// FormatEngine returns the engine of table and its clauses, joined by separator.
func FormatEngine(table *schema.Table, separator string) string {
	if table.NamedQuery != nil {
		return ""
	}
	orderBy := FormatKey(ListSortKey(table))
	if orderBy == "" && table.ShardCount > 0 {
		orderBy = "tuple()"
	}
	var assignments []string
	for _, name := range slices.Sorted(maps.Keys(table.Settings)) {
		value := table.Settings[name]
		if checkTableSettings(map[string]string{name: value}) != nil || isIgnoredTTLSetting(table, name) {
			continue // Format version 1 stored it without any effect, and CREATE TABLE refuses it.
		}
		if _, err := strconv.ParseUint(value, 10, 64); err != nil {
			value = sql.QuoteString(value)
		}
		assignments = append(assignments, name+" = "+value)
	}
	text := table.GetEngine()
	for _, clause := range [][2]string{
		{"PARTITION BY", FormatKey(column.MapSlice(table.PartitionBy, formatStored))}, {"PRIMARY KEY", table.PrimaryKey}, {"ORDER BY", orderBy},
		{"SAMPLE BY", table.SampleBy}, {"TTL", formatStored(table.TTL)}, {"SETTINGS", strings.Join(assignments, ", ")},
	} {
		if clause[1] != "" {
			text += separator + clause[0] + " " + clause[1]
		}
	}
	return text
}
