package expr

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql"
)

func parse(t testing.TB, text string) sql.Expression {
	t.Helper()
	expression, err := sql.ParseExpression(text)
	if err != nil {
		t.Fatal(err)
	}
	return expression
}

// parseColumn returns a field and its values from "name Type" and a list of literals.
func parseColumn(t testing.TB, declaration, literals string) (column.Field, column.Vector) {
	t.Helper()
	name, typeName, _ := strings.Cut(declaration, " ")
	fieldType, err := column.ParseType(typeName)
	if err != nil {
		t.Fatal(err)
	}
	array := column.NewVector(column.ArrayOf(fieldType))
	if err := textvalue.NewParser(column.ArrayOf(fieldType), textvalue.Options{})(array, []byte("["+literals+"]")); err != nil {
		t.Fatal(err)
	}
	return column.Field{Name: name, Type: fieldType}, array.(*column.Array).Elements
}

func formatValues(t *column.Type, values column.Vector) string {
	array := &column.Array{Offsets: []uint32{0, uint32(values.Len())}, Elements: values}
	text := textvalue.NewFormatter(column.ArrayOf(t))(nil, array, 0)
	return string(text[1 : len(text)-1])
}

func readValueCases(t testing.TB) (cases [][]string) {
	data, err := os.ReadFile("testdata/values.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.SplitSeq(string(data), "\n") {
		if line != "" && line[0] != '#' {
			cases = append(cases, strings.SplitN(line, "\t", 2))
		}
	}
	return cases
}

func TestValuesMatchClickHouse(t *testing.T) {
	for _, c := range readValueCases(t) {
		actual := "error"
		constant, err := EvaluateConstant(parse(t, c[0]), Options{})
		if err == nil {
			text := textvalue.NewFormatter(constant.Type)(nil, constant.Value, 0)
			if constant.Type.Kind.IsString() && string(text) != `\N` {
				text = textvalue.AppendEscaped(nil, text)
			}
			actual = fmt.Sprintf("%s\t%s", constant.Type, text)
		}
		if actual != c[1] {
			t.Errorf("%s: %q (error %v), expected %q", c[0], actual, err, c[1])
		}
	}
}

func TestRowsThatSkipABranchRaiseNoError(t *testing.T) {
	field, values := parseColumn(t, "x Nullable(Int8)", "0, 2, NULL, -3")
	for text, expected := range map[string]string{
		"if(x = 0, 7, intDiv(6, x))":                                    "7,3,NULL,-2",
		"multiIf(x = 0, 7, intDiv(6, x) > 0, 1, intDiv(6, x - 2))":      "7,1,NULL,-1",
		"x != 0 AND intDiv(6, x) > 0":                                   "0,1,NULL,0",
		"x = 0 OR intDiv(6, x) > 0":                                     "1,1,NULL,0",
		"intDiv(6, nullIf(x, 0))":                                       "NULL,3,NULL,-2",
		"coalesce(x, intDiv(6, toInt8(isNull(x))))":                     "0,2,6,-3",
		"if(x > 100, intDiv(1, 0), 1)":                                  "1,1,1,1",
		"if(x >= 0, toString(accurateCast(ifNull(x, 0), 'UInt8')), '')": "'0','2','',''",
	} {
		program, err := Compile(parse(t, text), []column.Field{field}, Options{})
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		result, err := program.Evaluate(&column.Block{RowCount: values.Len(), Vectors: []column.Vector{values}})
		if err != nil {
			t.Errorf("%s: %v", text, err)
		} else if actual := formatValues(program.Type(), result); actual != expected {
			t.Errorf("%s: %s, expected %s", text, actual, expected)
		}
	}
}

func TestUnusedDictionaryValueRaisesNoError(t *testing.T) {
	program, err := Compile(parse(t, "toUInt8(s)"), []column.Field{{Name: "s", Type: column.String}}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	dictionary := &column.Dictionary{Codes: []uint32{0, 2, 2, 0}, Values: column.NewStrings("1", "x", "2")}
	result, err := program.Evaluate(&column.Block{RowCount: 4, Vectors: []column.Vector{dictionary}})
	if err != nil || formatValues(column.UInt8, result) != "1,2,2,1" {
		t.Errorf("result %v, error %v, expected 1,2,2,1", result, err)
	}
}

func TestSubstringSearchRespectsRowBoundaries(t *testing.T) {
	program, err := CompileFilter(parse(t, "s LIKE '%abc%'"), []column.Field{{Name: "s", Type: column.String}}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	values := column.NewStrings("abc", "a", "bc", "", "abcabc", "ab", "cabc", "abd", "ab", "c").Slice(1, 9)
	rows, err := program.NewEvaluator().SelectRows(&column.Block{RowCount: 8, Vectors: []column.Vector{values}}, nil)
	if expected := []uint32{3, 5}; err != nil || !slices.Equal(rows, expected) {
		t.Errorf("rows %v, error %v, expected %v", rows, err, expected)
	}
}

func TestRefusalsNameTheConstruct(t *testing.T) {
	for _, c := range []struct {
		text, fragment string
		code           errcode.Code
	}{
		{"soundex('a')", "soundex", errcode.UnknownFunction},
		{"absent + 1", "absent", errcode.UnknownIdentifier},
		{"lower(1)", "lower", errcode.IllegalTypeOfArgument},
		{"lower()", "lower", errcode.NumberOfArgumentsDoesntMatch},
		{"if(1, 1, 'a')", "UInt8, String", errcode.NoCommonType},
		{"toDate(1) = 'monday'", "monday", errcode.TypeMismatch},
		{"toDate(now(), 'Mars/Olympus')", "Mars/Olympus", errcode.BadArguments},
		{"formatDateTime(now(), '%E')", "%E", errcode.BadArguments},
		{"match('a', '(')", "regular expression", errcode.CannotCompileRegexp},
		{"INTERVAL 1 DAY", "interval", errcode.NotImplemented},
		{"repeat('ab', 1000000)", "repeat", errcode.ArgumentOutOfBound},
		{"range(1000000000)", "bytes", errcode.ArgumentOutOfBound},
	} {
		_, err := EvaluateConstant(parse(t, c.text), Options{})
		if !errcode.Is(err, c.code) || !strings.Contains(err.Error(), c.fragment) {
			t.Errorf("%s: error %v, expected %s with %q", c.text, err, c.code, c.fragment)
		}
	}
}

func TestOptionsSupplyValues(t *testing.T) {
	_, members := parseColumn(t, "_ Int64", "5, -1, 5")
	options := Options{
		Now:       time.Unix(86400, 5e8),
		Database:  "ads",
		Constants: map[string]Constant{"five": {column.UInt8, column.NewFixed[uint8](5)}},
		Sets:      map[string]Set{"members": {Types: []*column.Type{column.Int64}, Block: &column.Block{RowCount: 3, Vectors: []column.Vector{members}}}},
	}
	constant, err := EvaluateConstant(parse(t, "(now64(1), yesterday(), currentDatabase(), five IN members, 255 IN members)"), options)
	if err != nil {
		t.Fatal(err)
	}
	if actual, expected := formatValues(constant.Type, constant.Value), "('1970-01-02 00:00:00.5','1970-01-01','ads',1,0)"; actual != expected {
		t.Errorf("%s, expected %s", actual, expected)
	}
}

func TestSharedSubtreesCompileInLinearTime(t *testing.T) {
	var expression sql.Expression = sql.NewIdentifier("x")
	for range 200 {
		expression = sql.NewCall("bitOr", expression, expression)
	}
	program, err := Compile(expression, []column.Field{{Name: "unused", Type: column.String}, {Name: "x", Type: column.UInt64}}, Options{})
	if err != nil || !slices.Equal(program.UsedInputs(), []int{1}) {
		t.Fatalf("program %v, error %v, expected one that reads input 1", program, err)
	}
}

func TestRangeAnalysisDecides(t *testing.T) {
	const times = "'2027-03-01 00:00:00', '2027-03-02 06:00:00', '2027-03-02 23:00:00'"
	const laterTimes = "'2027-03-01 23:59:59', '2027-03-02 07:00:00', '2027-03-03 12:00:00'"
	mixed := []Verdict{Never, Always, Sometimes}
	for _, c := range []struct {
		condition, declaration, minimums, maximums string
		expected                                   []Verdict
	}{
		{"toDate(x) = '2027-03-02'", "x DateTime", times, laterTimes, mixed},
		{"toYYYYMMDD(x) IN (20270302, 20280101)", "x DateTime64(3)", times, laterTimes, mixed},
		{"toDate(x, 'America/New_York') = '2027-03-02'", "x DateTime", times, laterTimes, mixed},
		{"toStartOfHour(x + INTERVAL 1 DAY) BETWEEN '2027-03-03 00:00:00' AND '2027-03-04 00:00:00'", "x DateTime", times, laterTimes, mixed},
		{"NOT (intDiv(x, 10) * 2 + 1 != 3)", "x UInt32", "0, 10, 19", "9, 19, NULL", mixed},
		{"-x < -5 OR x IS NULL", "x Int32", "0, 6, NULL", "5, 9, 6", mixed},
		{"toUInt8(x) = 1", "x UInt16", "2, 1, 2", "200, 1, 300", mixed},
		{"x > 5", "x Float64", "0, 6", "5, 9", []Verdict{Never, Sometimes}},
		{"x > 5", "x Nullable(Int8)", "0, 6", "5, 9", []Verdict{Never, Sometimes}},
		{"x IN ('b', 'e')", "x String", "'c', 'a', 'f'", "'d', 'b', NULL", []Verdict{Never, Sometimes, Never}},
		{"x LIKE 'ab%'", "x String", "'a', 'abz', 'ac'", "'aa', 'b', 'b'", []Verdict{Never, Sometimes, Never}},
	} {
		field, _ := parseColumn(t, c.declaration, "")
		_, minimums := parseColumn(t, "_ "+field.Type.WithNullable(true).String(), c.minimums)
		_, maximums := parseColumn(t, "_ "+field.Type.WithNullable(true).String(), c.maximums)
		program, err := CompileFilter(parse(t, c.condition), []column.Field{field}, Options{})
		if err != nil {
			t.Fatalf("%s: %v", c.condition, err)
		}
		if actual := program.NewRangeAnalyzer().Analyze([]Range{{Minimums: minimums, Maximums: maximums}}, minimums.Len()); !slices.Equal(actual, c.expected) {
			t.Errorf("%s: %v, expected %v", c.condition, actual, c.expected)
		}
	}
}

func TestManualListsEveryFunction(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/functions.md")
	if err != nil {
		t.Fatal(err)
	}
	// The manual names one member of each of these families.
	isInFamily := regexp.MustCompile(`Or(Null|Zero)$|^(toInterval|add|subtract|emptyArray)|UnixTimestamp64`).MatchString
	for _, info := range ListFunctions() {
		if info.AliasOf == "" && !isInFamily(info.Name) && !strings.Contains(string(manual), "`"+info.Name+"`") {
			t.Errorf("docs/functions.md lacks %s", info.Name)
		}
	}
}
