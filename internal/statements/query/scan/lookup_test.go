package scan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

// lookupTable has the sort key (c1, c2, c3). c5 is the number of the row, and c6 is its text.
type lookupTable struct {
	random  *rand.Rand
	fields  []column.Field
	rows    *column.Block // Those of the selected inserts.
	request Request
}

func newLookupTable(t *testing.T, seed uint64) *lookupTable {
	l := &lookupTable{random: rand.New(rand.NewPCG(seed, 0))}
	table := parttest.NewTable([]*column.Type{column.Int8, column.UInt64, column.DateTime, column.Date, column.UInt32, column.String}, 1, 2, 3)
	table.UUID = t.Name()
	for _, stored := range table.Columns {
		l.fields = append(l.fields, column.Field{Name: stored.Name, Type: stored.Type})
		l.request.Columns = append(l.request.Columns, plan.SourceColumn{Field: l.fields[len(l.fields)-1], ID: stored.ID})
	}
	l.rows = column.NewBlock(l.fields)
	store, flagsByFile := parttest.NewStore(part.CacheOptions{MaximumMemoryBytes: 1 << (16 + 2*(seed%4))}), map[*part.File][]bool{}
	var files []*part.File
	for index, rowCount := range []int{2, 60, 1000, 3000, 10_000, 20_000} {
		block, identity := l.generateRows(index*100_000, rowCount), parttest.NewIdentity(table, 1, rowCount/2, rowCount/2)
		data := parttest.BuildInline
		if rowCount > 100 {
			data = func(t testing.TB, identity part.Identity, blocks ...*column.Block) []byte {
				built, err := part.BuildForLookups(nil, identity, blocks...)
				require.NoError(t, err)
				return built
			}
		}
		files = append(files, store.Write(t, data(t, identity, block), uint64(rowCount)))
		if l.random.IntN(3) == 0 {
			flagsByFile[files[index]], rowCount = []bool{true, false}, rowCount/2
		}
		l.rows.AppendRange(block, 0, rowCount)
	}
	l.request.Snapshot = &part.Snapshot{
		Table: table, Partitions: []*part.Partition{part.NewPartition("a", files[:2]), part.NewPartition("b", files[2:])},
		SelectInserts: func(file *part.File) ([]bool, error) { return flagsByFile[file], nil },
	}
	l.request.Output, l.request.Counters = []string{"c5", "c6"}, &Counters{}
	return l
}

// generateRows returns few distinct keys, some of which fill several granules, and the extremes of their types.
func (l *lookupTable) generateRows(firstNumber, rowCount int) *column.Block {
	first, second, times, dates, texts := make([]int8, rowCount), make([]uint64, rowCount), make([]uint32, rowCount), make([]uint16, rowCount), column.NewStrings()
	firstDate := l.random.IntN(5)
	for row := range rowCount {
		first[row] = []int8{1, 1, 1, 1, -1, 3, -128, 127}[l.random.IntN(8)]
		second[row] = []uint64{2, 2, 2, 2, 0, 5, 1 << 63, 1<<64 - 1}[l.random.IntN(8)]
		times[row], dates[row] = l.random.Uint32N(7), uint16(firstDate+l.random.IntN(2))
		texts.AppendString(fmt.Sprint(firstNumber + row))
	}
	return &column.Block{RowCount: rowCount, Vectors: []column.Vector{
		column.NewFixed(first...), column.NewFixed(second...), column.NewFixed(times...), column.NewFixed(dates...),
		column.NewFixed(column.FillRange(nil, firstNumber, rowCount)...), texts,
	}}
}

func (l *lookupTable) generateFilter() string {
	choose := func(choices string) string {
		fields := strings.Fields(choices)
		return fields[l.random.IntN(len(fields))]
	}
	const numbers = "0 1 2 3 4 5 -1 -128 127 129 257 2.5 toInt64(-1) toUInt8(2) 9223372036854775808 18446744073709551615 NULL toNullable(1)"
	var conditions []string
	for index, constants := range []string{"1 1 1 1 1 1 -1 " + numbers, "2 2 2 2 2 2 2 2 " + numbers,
		"0 1 2 3 6 7 -1 4294967297 toDateTime(3) toDateTime(5) toDate(0) toDateTime64(2.5,1)", "0 3 65538 toDate(2) toDate(4) toDateTime(86401) '1970-01-03'"} {
		for range []int{1, 1, 1, 0, 2}[l.random.IntN(5)] {
			operands, operator := []string{fmt.Sprint("c", index+1), choose(constants)}, choose("= < <= > >= !=")
			if index < 2 && l.random.IntN(3) > 0 {
				operator = "="
			}
			l.random.Shuffle(2, func(a, b int) { operands[a], operands[b] = operands[b], operands[a] })
			conditions = append(conditions, strings.Join(operands, " "+operator+" "))
		}
	}
	return strings.Join(append(conditions, choose("1 1 c5%3=0 c6<'5' length(c6)=6")), " AND ")
}

// TestLookupsSelectSameRowsAsEvaluation also reads the cache of blocks, whose size makes it evict them for some seeds.
func TestLookupsSelectSameRowsAsEvaluation(t *testing.T) {
	lookupCount := 0
	for seed := range uint64(4) {
		l := newLookupTable(t, seed)
		for range 500 {
			text := l.generateFilter()
			filter, err := sql.ParseExpression(text)
			require.NoError(t, err)
			l.request.Filter = filter
			environment := operator.NewEnvironment(t.Context(), 1+l.random.IntN(3), operator.NewMemory(nil, "", 0), expr.Options{})
			program, expectedError := expr.CompileFilter(filter, l.fields, expr.Options{})
			stream, err := NewStream(environment, l.request)
			if (err == nil) != (expectedError == nil) {
				t.Fatalf("%s: error %v, expected %v", text, err, expectedError)
			} else if err != nil {
				continue
			}
			rows, err := program.NewEvaluator().SelectRows(l.rows, nil)
			require.NoError(t, err)
			result, err := environment.Collect(t.Context(), stream)
			require.NoError(t, err)
			actual, expected := column.GetValues[uint32](result.Vectors[0]), column.GatherValues(nil, column.GetValues[uint32](l.rows.Vectors[4]), rows)
			for row, number := range actual {
				if stored := string(result.Vectors[1].(column.StringVector).Get(row)); stored != strconv.Itoa(int(number)) {
					t.Fatalf("seed %d, %s: row %d has the text %q", seed, text, number, stored)
				}
			}
			if slices.Sort(actual); !slices.Equal(actual, expected) {
				t.Fatalf("seed %d, %s: %d rows differ from the expected %d", seed, text, len(actual), len(expected))
			}
			if s, _ := newScanner(environment, l.request); len(s.keyIntervals) == 3 && len(expected) > 0 {
				lookupCount++
			}
		}
	}
	if lookupCount < 10 {
		t.Errorf("%d filters have selected rows by the whole sort key, expected at least 10", lookupCount)
	}
}
