package expr

import (
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql"
)

// sampleColumns has three rows of each kind of type. The NULL rows hold the emptiest value of their vector.
var sampleColumns = [][2]string{
	{"u UInt64", "0, 3, 18446744073709551615"},
	{"i Int64", "-9223372036854775808, -1, 9223372036854775807"},
	{"b Bool", "true, false, true"},
	{"f Float32", "nan, -inf, 1.5"},
	{"d Decimal(9, 2)", "0, -1.5, 9999999"},
	{"w Decimal(38, 38)", "0, -0.5, 0.9"},
	{"s LowCardinality(String)", `'', '%\xff(', 'http://a.b/?q=1'`},
	{"x FixedString(2)", "'', 'a', 'ab'"},
	{"day Date32", "'1900-01-01', '2000-02-29', '2299-12-31'"},
	{"t DateTime('America/St_Johns')", "0, 1000000000, 4294967295"},
	{"t64 DateTime64(9)", "'1900-01-01 00:00:00', '1970-01-01 00:00:00', '2262-01-01 00:00:00'"},
	{"e Enum8('a' = 1)", "'a', 'a', 'a'"},
	{"id UUID", strings.Repeat(",'00000000-0000-0000-0000-000000000001'", 3)[1:]},
	{"ip IPv4", "'0.0.0.0', '1.2.3.4', '255.255.255.255'"},
	{"nip Nullable(IPv6)", "'::', '::ffff:1.2.3.4', NULL"},
	{"n Nullable(Int8)", "0, -128, NULL"},
	{"ns Nullable(String)", "'a', '', NULL"},
	{"a Array(Nullable(Int8))", "[], [NULL], [1, 2]"},
	{"aa Array(Array(String))", "[], [[]], [['a'], ['']]"},
	{"m Map(String, UInt8)", "{}, {'a': 1}, {'': 0}"},
	{"p Tuple(k UInt8, v String)", "(0, ''), (1, 'a'), (2, 'b')"},
}

var sampleConstants = []string{
	"NULL", "[]", "[NULL]", "0", "1", "2", "-1", "1.5", "''", "'a'", "'day'", "'UTC'", "'String'", "[1, 2]", "['a']", "(1, 2)",
	"INTERVAL 1 MONTH", "INTERVAL 1 SECOND", "INTERVAL i NANOSECOND", "(z -> z)", "((y, z) -> 1)", "map()", "toDate(1)", "[][1]",
}

// checkRobustness requires a result of the right length, or an error with a code. It reports whether there was a result.
func checkRobustness(t *testing.T, fields []column.Field, block *column.Block, text string) (hasResult bool) {
	defer func() {
		if failure := recover(); failure != nil {
			t.Errorf("%s: panic: %v\n%s", text, failure, debug.Stack())
		}
	}()
	expression, err := sql.ParseExpression(text)
	if err != nil {
		return false
	}
	if filter, err := CompileFilter(expression, fields, Options{}); err == nil {
		filter.NewRangeAnalyzer().Analyze(make([]Range, len(fields)), 1)
	}
	program, err := Compile(expression, fields, Options{})
	for _, rows := range []*column.Block{block, block.Slice(1, 3), block.Slice(1, 1)} {
		var result column.Vector
		if err == nil {
			result, err = program.Evaluate(rows)
		}
		if err != nil {
			if errcode.Is(err, errcode.StdException) {
				t.Errorf("%s: error without a code: %v", text, err)
			}
			return false
		}
		if result.Len() != rows.RowCount {
			t.Errorf("%s: %d rows, expected %d", text, result.Len(), rows.RowCount)
		}
		for row := range rows.RowCount {
			textvalue.NewFormatter(program.Type())(nil, result, row)
		}
	}
	return true
}

func newSampleBlock(t testing.TB) ([]column.Field, *column.Block) {
	var fields []column.Field
	block := &column.Block{RowCount: 3}
	for _, sample := range sampleColumns {
		field, values := parseColumn(t, sample[0], sample[1])
		if field.Type.Nullable {
			values.Truncate(2)
			values.AppendZeros(1)
		}
		fields, block.Vectors = append(fields, field), append(block.Vectors, values)
	}
	return fields, block
}

// rareArgumentLists are valid for the functions whose signatures random arguments seldom match.
var rareArgumentLists = []string{
	"", "1, 2", "1, 2, 3", "'a', 'a'", "'a', 1", "'a', 'a', 'a'", "'2024-01-31'", "t, 1", "t, 'UTC'", "t, INTERVAL 1 SECOND", "'day', t", "'day', t, t",
	"'day', 1, t", "1, 'String'", "a, 1", "a, a", "(z -> z), [1, 2]", "1, [1], [2], 3", "m, 'a'", "p, 1", "'a', ['a']", "'1.2.3.4'", "'1', 2",
}

// TestAnyArgumentsGiveResultOrError calls every function with arguments of every type, most of them wrong. Some call of each must succeed.
func TestAnyArgumentsGiveResultOrError(t *testing.T) {
	fields, block := newSampleBlock(t)
	arguments := sampleConstants
	for _, field := range fields {
		arguments = append(arguments, field.Name)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for _, info := range ListFunctions() {
		if info.AliasOf != "" {
			continue
		}
		checkCall := func(list string) bool {
			return checkRobustness(t, fields, block, sql.Backquote(info.Name)+"("+list+")")
		}
		hasResult := slices.ContainsFunc(rareArgumentLists, checkCall)
		for index := range 300 {
			list := []string{arguments[index%len(arguments)]}
			for range min(index/len(arguments), 1+random.IntN(3)) {
				list = append(list, arguments[random.IntN(len(arguments))])
			}
			hasResult = checkCall(strings.Join(list, ", ")) || hasResult
		}
		if !hasResult {
			t.Errorf("no call of %s has a result; add valid arguments to rareArgumentLists", info.Name)
		}
	}
}

func FuzzExpression(f *testing.F) {
	for _, c := range readValueCases(f) {
		f.Add(c[0])
	}
	f.Add("if(n > 0, arrayMap(z -> z + u, a), [length(s)])")
	fields, block := newSampleBlock(f)
	f.Fuzz(func(t *testing.T, text string) { checkRobustness(t, fields, block, text) })
}
