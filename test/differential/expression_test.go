package differential

import (
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

// memoryTable holds generated rows for tests that call package expr directly.
type memoryTable struct {
	fields []column.Field
	block  *column.Block
	// zoneName is the session_timezone of its expressions.
	zoneName string
}

func newMemoryTable(t *testing.T, rows [][]string) memoryTable {
	t.Helper()
	fields := []column.Field{{Name: "id", Type: column.UInt32}}
	for _, spec := range columnSpecs {
		fieldType, err := column.ParseType(spec.typeName)
		require.NoError(t, err)
		fields = append(fields, column.Field{Name: spec.name, Type: fieldType})
	}
	block := column.NewBlock(fields)
	block.RowCount = len(rows)
	for index, field := range fields {
		parse := textvalue.NewLiteralParser(field.Type, textvalue.Options{})
		for _, row := range rows {
			_, err := parse(block.Vectors[index], []byte(row[index]))
			require.NoError(t, err)
		}
		if field.Type.LowCardinality {
			block.Vectors[index] = encodeDictionary(block.Vectors[index])
		}
	}
	return memoryTable{fields: fields, block: block}
}

func encodeDictionary(vector column.Vector) column.Vector {
	if nullable, ok := vector.(*column.Nullable); ok {
		return &column.Nullable{Nulls: nullable.Nulls, Values: encodeDictionary(nullable.Values)}
	}
	var values []string
	codes := make([]uint32, vector.Len())
	for row := range codes {
		value := string(vector.(*column.Strings).Get(row))
		if !slices.Contains(values, value) {
			values = append(values, value)
		}
		codes[row] = uint32(slices.Index(values, value))
	}
	return &column.Dictionary{Codes: codes, Values: column.NewStrings(values...)}
}

// evaluate returns the values of an expression for rows [start, end) in resultFormat. It uses two blocks, so that
// kernels reuse their buffers.
func (m memoryTable) evaluate(t *testing.T, text string, start, end int) (string, error) {
	defer func() {
		if failure := recover(); failure != nil {
			t.Errorf("%s\n\tpanic: %v\n%s", text, failure, debug.Stack())
		}
	}()
	expression, err := sql.ParseExpression(text)
	if err != nil {
		return "", err
	}
	if m.zoneName != "" {
		expressions, err := expr.ApplyTimeZone([]sql.Expression{expression}, m.zoneName, m.fields, expr.Options{})
		if err != nil {
			return "", err
		}
		expression = expressions[0]
	}
	program, err := expr.Compile(expression, m.fields, expr.Options{})
	if err != nil {
		return "", err
	}
	var output strings.Builder
	writer, err := format.NewWriter(resultFormat, &output, format.WriterOptions{})
	require.NoError(t, err)
	require.NoError(t, writer.WriteHeader([]column.Field{{Name: "result", Type: program.Type().WithDefaultZone(m.zoneName)}}))
	evaluator, middle := program.NewEvaluator(), start+(end-start)*2/3
	for _, block := range []*column.Block{m.block.Slice(start, middle), m.block.Slice(middle, end)} {
		results, err := evaluator.Evaluate(block)
		if err != nil {
			return "", err
		}
		require.NoError(t, writer.WriteBlock(&column.Block{RowCount: block.RowCount, Vectors: results}))
	}
	require.NoError(t, writer.Close(format.Statistics{}))
	return output.String(), nil
}

// TestExpressions compares values and types without a cluster, which makes many more cases affordable.
func TestExpressions(t *testing.T) { compareExpressions(t, "", 3000, "any") }

func TestExpressionsInSessionTimeZone(t *testing.T) {
	compareExpressions(t, "America/Los_Angeles", 150, "temporal", "calendar", "condition", "string")
}

func compareExpressions(t *testing.T, zoneName string, countPerClass int, classes ...string) {
	const rowCount = 120
	random := newRandom(0)
	rows := generateRows(random, rowCount)
	// In ClickHouse, the functions of a column without a zone use the zone of the session that has created it.
	engine := startReference(t, "CREATE TABLE source "+formatColumnList()+" ENGINE = Memory", formatInsert("source", rows),
		"SET session_timezone = '"+zoneName+"'", "CREATE TABLE t "+formatColumnList()+" ENGINE = Memory", "INSERT INTO t SELECT * FROM source")
	table, g := newMemoryTable(t, rows), newGrammar(random)
	var outcomes tally
	table.zoneName = zoneName
	for index := range countPerClass * len(classes) * *caseFactor {
		text := g.generate(classes[index%len(classes)], 1+random.IntN(3))
		start, end := g.chooseRows(rowCount)
		actual, err := table.evaluate(t, text, start, end)
		query := fmt.Sprintf("SELECT %s AS result FROM (SELECT * FROM t LIMIT %d, %d)", text, start, end-start)
		outcomes.compare(t, engine, query, actual, err)
	}
	outcomes.check(t)
}
