package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

const (
	maximumIndexCount        = 1000
	defaultFalsePositiveRate = 0.025
)

// textIndexGranularity is what ClickHouse prints for every index of the type text.
const textIndexGranularity = 100_000_000

// indexArgumentCounts has the least and the greatest number of arguments of each type of skip index.
var indexArgumentCounts = map[string][2]int{
	"minmax": {0, 0}, "set": {1, 1}, "bloom_filter": {0, 1}, "tokenbf_v1": {3, 3}, "ngrambf_v1": {4, 4}, "sparse_grams": {5, 6}, "text": {1, 8},
}

// alterIndexes applies ADD, DROP or MATERIALIZE INDEX to table, which the caller owns. It reports whether anything changed.
func alterIndexes(table *schema.Table, command sql.AlterCommand) (bool, error) {
	newMissingError := func(name string) error {
		return errcode.New(errcode.BadArguments, "the table has no index %.255q", name)
	}
	name, position := command.Index.Name, len(table.Indexes)
	switch existing := table.FindIndex(name); {
	case command.Kind != sql.AddIndex && existing < 0:
		return false, ignoreIf(command.Conditional, newMissingError(name))
	case command.Kind == sql.MaterializeIndex:
		return false, nil
	case command.Kind == sql.DropIndex:
		table.Indexes = slices.Delete(table.Indexes, existing, existing+1)
		return true, nil
	case existing >= 0:
		return false, ignoreIf(command.Conditional, errcode.New(errcode.IllegalColumn, "the index %q already exists", name))
	case len(table.Indexes) == maximumIndexCount:
		return false, errcode.New(errcode.BadArguments, "a table can have at most %d indexes", maximumIndexCount)
	case command.First:
		position = 0
	case command.After != "":
		if position = 1 + table.FindIndex(command.After); position == 0 {
			return false, newMissingError(command.After)
		}
	}
	index, err := defineIndex(command.Index)
	table.Indexes = slices.Insert(table.Indexes, position, index)
	return true, err
}

func defineIndex(declared sql.IndexDefinition) (schema.Index, error) {
	typeName, arguments := strings.ToLower(declared.Type.Name), declared.Type.Arguments
	index := schema.Index{Name: declared.Name, Expression: sql.FormatExpression(declared.Expression), Type: typeName, Granularity: max(declared.Granularity, 1)}
	if arguments != nil {
		index.Type += "(" + strings.Join(column.MapSlice(arguments, sql.FormatExpression), ", ") + ")"
	}
	if typeName == "text" {
		index.Granularity = textIndexGranularity
	}
	switch counts, isKnown := indexArgumentCounts[typeName]; {
	case !isKnown:
		return index, errcode.New(errcode.NotImplemented, "the index type %.100s is not supported", declared.Type.Name)
	case len(arguments) < counts[0] || len(arguments) > counts[1]:
		return index, errcode.New(errcode.BadArguments, "index %q: the type %s takes %d to %d arguments, not %d", index.Name, typeName, counts[0], counts[1], len(arguments))
	case typeName == "text" && strings.Contains(index.Type, "processor"): // It changes the result of hasToken in ClickHouse.
		return index, errcode.New(errcode.NotImplemented, "index %q: a text index with a preprocessor or a postprocessor is not supported", index.Name)
	case typeName == "bloom_filter" && len(arguments) == 1 && !isProbability(arguments[0]):
		return index, errcode.New(errcode.BadArguments, "index %q: the false positive rate of bloom_filter must be between 0 and 1", index.Name)
	}
	return index, validateName("index", index.Name)
}

func isProbability(argument sql.Expression) bool {
	literal, isLiteral := argument.(*sql.Literal)
	if !isLiteral {
		return false
	}
	value, _ := literal.Value.(float64)
	return value > 0 && value < 1
}

// validateIndexes checks that each index is a deterministic function of the columns and the aliases, and sets its filter.
func validateIndexes(table *schema.Table) error {
	inputs := &schema.Table{Columns: ListDeclaredColumns(table)}
	for position, index := range table.Indexes {
		expression, err := sql.ParseFormattedExpression(index.Expression)
		if err != nil {
			return err
		}
		if err := requireDeterministic(inputs, expression, "INDEX "+sql.QuoteName(index.Name)); err != nil {
			return err
		}
		table.Indexes[position].Filter, table.Indexes[position].BitsPerValue = selectFilter(table, expression, index.Type)
	}
	return nil
}

// filterSizes has the bits for each value that a filter needs for the false positive rates, which descend.
var filterSizes = []struct {
	rate         float64
	bitsPerValue int
}{{0.1, 6}, {0.025, 9}, {0.01, 11}, {0.001, 17}, {0, 27}}

// selectFilter returns the bloom filter for an index of indexType on expression. bitsPerValue is 0 if it has none.
func selectFilter(table *schema.Table, expression sql.Expression, indexType string) (key schema.FilterKey, bitsPerValue int) {
	if call, isCall := expression.(*sql.Function); isCall && len(call.Arguments) == 1 && schema.MapComponents[call.Name] != schema.FilterValues {
		expression, key.Component = call.Arguments[0], schema.MapComponents[call.Name]
	}
	_, isName := expression.(*sql.Identifier)
	argument, isBloomFilter := strings.CutPrefix(indexType, "bloom_filter")
	source := table.FindColumn(sql.ColumnName(expression))
	if !isName || !isBloomFilter || source == nil || key.Component.GetValueType(source.Type) == nil {
		return schema.FilterKey{}, 0
	}
	rate, err := strconv.ParseFloat(strings.Trim(argument, "()"), 64)
	if err != nil {
		rate = defaultFalsePositiveRate
	}
	key.ColumnID = source.ID
	for _, size := range filterSizes {
		if bitsPerValue = size.bitsPerValue; rate >= size.rate {
			break
		}
	}
	return key, bitsPerValue
}

// defineSampleKey sets SAMPLE BY, or removes it if expression is nil.
func defineSampleKey(table *schema.Table, expression sql.Expression) error {
	if table.SampleBy = ""; expression == nil {
		return nil
	}
	table.SampleBy = sql.FormatExpression(expression)
	if !slices.Contains(listPrimaryKey(table), table.SampleBy) {
		return errcode.New(errcode.BadArguments, "SAMPLE BY %s must be an element of the primary key", table.SampleBy)
	}
	program, err := compileOverColumns(table, expression, "SAMPLE BY")
	if err == nil && !slices.ContainsFunc([]*column.Type{column.UInt8, column.UInt16, column.UInt32, column.UInt64}, program.Type().Equal) {
		return errcode.New(errcode.BadArguments, "SAMPLE BY %s has the type %s, and needs an unsigned integer", table.SampleBy, program.Type())
	}
	return err
}

// checkDeclarations refuses the aliases, indexes and sampling key of table unless the cluster can store them. It marks the Nested
// columns that previous lacks.
func (p *planner) checkDeclarations(table, previous *schema.Table) error {
	version := p.FormatVersion.Get()
	if version >= clusterformat.Version4 {
		markNestedColumns(table, previous)
	}
	return cmp.Or(
		ignoreIf(len(table.Aliases) == 0, version.Require(clusterformat.Version4, "an ALIAS column")),
		ignoreIf(len(table.Indexes) == 0, version.Require(clusterformat.Version4, "a skip index")),
		ignoreIf(table.SampleBy == "", version.Require(clusterformat.Version4, "SAMPLE BY")))
}

func formatIndex(index schema.Index) string {
	return fmt.Sprintf("INDEX %s %s TYPE %s GRANULARITY %d", sql.QuoteName(index.Name), formatStored(index.Expression), index.Type, index.Granularity)
}

// FormatIndexElements returns the comma-separated elements of the expression of index.
func FormatIndexElements(index schema.Index) string {
	expression, _ := sql.ParseFormattedExpression(index.Expression) // validateIndexes has parsed it.
	return strings.Join(column.MapSlice(sql.GetTupleElements(expression), sql.FormatExpression), ", ")
}
