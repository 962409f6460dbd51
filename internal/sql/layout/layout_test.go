package layout

import (
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

const march2 = 1803945600 // 2027-03-02 00:00:00 UTC

func newTable(partitionBy ...string) *schema.Table {
	return &schema.Table{PartitionBy: partitionBy, Columns: []schema.Column{
		{ID: 1, Name: "share", Type: column.UInt8, DefaultKind: schema.Default, Expression: "intDiv(100, count)"},
		{ID: 2, Name: "day", Type: column.Date, DefaultKind: schema.Materialized, Expression: "toDate(time)"},
		{ID: 3, Name: "time", Type: column.DateTime},
		{ID: 4, Name: "count", Type: column.Int8, DefaultKind: schema.Default, Expression: "4"},
		{ID: 5, Name: "name", Type: column.String},
	}}
}

func mustCompile(t testing.TB, table *schema.Table) *Layout {
	t.Helper()
	compiled, err := Compile(table)
	if err != nil {
		t.Fatal(err)
	}
	return compiled
}

func TestCompleteEvaluatesDefaultsOnlyWhereMissing(t *testing.T) {
	supplied := []column.Vector{column.NewFixed[uint8](7, 0, 0), nil, column.NewFixed[uint32](0, 86400, 86401), column.NewFixed[int8](0, 5, 0), nil}
	block, err := mustCompile(t, newTable()).Complete(supplied, [][]uint8{{0, 1, 1}, nil, nil, {0, 0, 1}, nil}, 3, nil)
	if err != nil {
		t.Fatal(err)
	}
	expected := []column.Vector{
		column.NewFixed[uint8](7, 20, 25), column.NewFixed[uint16](0, 1, 1), supplied[2], column.NewFixed[int8](0, 5, 4), column.NewStrings("", "", ""),
	}
	if difference := cmp.Diff(expected, block.Vectors); difference != "" {
		t.Error(difference)
	}
}

func TestComputeDefaultReadsDependencies(t *testing.T) {
	compiled := mustCompile(t, newTable())
	values, err := compiled.ComputeDefault(t.Context(), 1, []column.Vector{column.NewFixed[int8](10, 50)}, 2)
	if err != nil || !cmp.Equal(compiled.GetDependencies(1), []schema.ColumnID{4}) || !cmp.Equal(values, column.Vector(column.NewFixed[uint8](10, 2))) {
		t.Errorf("dependencies %v, values %v, error %v", compiled.GetDependencies(1), values, err)
	}
}

func TestPartitionsHaveTheIDsOfTheirExpressions(t *testing.T) {
	supplied := []column.Vector{nil, nil, column.NewFixed[uint32](march2, march2+86400, march2+5), column.NewFixed[int8](-1, -1, -1), column.NewStrings("a/b", "a/b", "a/b")}
	for _, c := range []struct {
		key      []string
		first    string // The key of the first row, as in DROP PARTITION.
		expected []Partition
	}{
		{nil, "tuple()", []Partition{{"all", "tuple()", nil}}},
		{[]string{"toYYYYMM(time)"}, "'202703'", []Partition{{"202703", "202703", nil}}},
		{[]string{"toStartOfDay(time)"}, "1803945600", []Partition{{"1803945600", "2027-03-02 00:00:00", []uint32{0, 2}}, {"1804032000", "2027-03-03 00:00:00", []uint32{1}}}},
		{[]string{"day", "count"}, "('2027-03-02', -1)", []Partition{{"20270302--1", "('2027-03-02',-1)", []uint32{0, 2}}, {"20270303--1", "('2027-03-03',-1)", []uint32{1}}}},
		{[]string{"name"}, "'a/b'", []Partition{{"b1697890e74a23b4e5479a3a9fae36f6", "a/b", nil}}},
	} {
		compiled := mustCompile(t, newTable(c.key...))
		block, err := compiled.Complete(supplied, nil, 3, nil)
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := compiled.SplitByPartition(block); err != nil || !cmp.Equal(actual, c.expected) {
			t.Errorf("%v: %v, error %v, expected %v", c.key, actual, err, c.expected)
		}
		expression, err := sql.ParseExpression(c.first)
		if err != nil {
			t.Fatal(err)
		}
		if id, err := compiled.GetPartitionID(expression); err != nil || id != c.expected[0].ID {
			t.Errorf("%s: ID %q, error %v, expected %q", c.first, id, err, c.expected[0].ID)
		}
	}
}

func TestCompileRefusesInvalidExpressions(t *testing.T) {
	for fragment, change := range map[string]func(*schema.Table){
		"depends on itself":  func(table *schema.Table) { table.Columns[3].Expression = "share" },
		"absent":             func(table *schema.Table) { table.Columns[3].Expression = "absent" },
		"deterministic":      func(table *schema.Table) { table.PartitionBy = []string{"today()"} },
		"Float64":            func(table *schema.Table) { table.PartitionBy = []string{"count / 2"} },
		"expected a date":    func(table *schema.Table) { table.TTL = "count" },
		"function of column": func(table *schema.Table) { table.TTL = "now()" },
	} {
		table := newTable()
		change(table)
		if _, err := Compile(table); err == nil || !strings.Contains(err.Error(), fragment) {
			t.Errorf("error %v, expected %q", err, fragment)
		}
	}
}

func BenchmarkCompleteAndSplit(b *testing.B) {
	const rowCount = 10000
	compiled, times := mustCompile(b, newTable("toYYYYMMDD(time)")), make([]uint32, rowCount)
	for row := range times {
		times[row] = march2 + uint32(row)
	}
	// Only the materialized column is absent. The others are not read.
	unread := column.NewStrings()
	supplied := []column.Vector{unread, nil, column.NewFixed(times...), unread, unread}
	b.ReportAllocs()
	for b.Loop() {
		block, err := compiled.Complete(supplied, nil, rowCount, nil)
		if err == nil {
			_, err = compiled.SplitByPartition(block)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/row")
}

// Stored tables have such defaults, although ClickHouse's toDateTime refuses the text.
func TestDefaultAcceptsShortUnixTime(t *testing.T) {
	table := &schema.Table{Columns: []schema.Column{
		{ID: 1, Name: "time", Type: column.DateTime, DefaultKind: schema.Default, Expression: "toDateTime('404')"},
	}}
	values, err := mustCompile(t, table).ComputeDefault(t.Context(), 1, nil, 1)
	if err != nil || !cmp.Equal(values, column.Vector(column.NewFixed[uint32](404))) {
		t.Errorf("values %v, error %v; expected 404", values, err)
	}
}
