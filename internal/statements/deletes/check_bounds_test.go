package deletes

import (
	"strings"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

func TestCheckReadsOnlySegmentsWhoseRowsCanFail(t *testing.T) {
	const rowCount, granuleCount = 40_000, 5
	table := parttest.NewTable([]*column.Type{column.String})
	table.Columns[0].Name = "text"
	textID := table.Columns[0].ID
	// No file stores the column copy.
	altered := *table
	altered.Columns = append(altered.Columns, schema.Column{ID: 8, Name: "copy", Type: column.String, DefaultKind: schema.Default, Expression: "text"})
	copies := "concat(text" + strings.Repeat(", text", 300) + ")"
	for _, test := range []struct {
		expression   string
		lastBytes    int
		isRead       bool
		expectedCode errcode.Code
	}{
		{"lower(trim(text))", 10, false, 0},
		{"lower(copy)", 10, true, 0},
		{"hex(text)", 10, true, 0},
		{"toString(toUInt8(lower(text)))", 10, true, errcode.CannotParseText},
		{copies, 1 << 20, true, errcode.MemoryLimitExceeded},
	} {
		values := column.NewStrings()
		for range rowCount - 1 {
			values.Append([]byte("7"))
		}
		values.Append([]byte(strings.Repeat("x", test.lastBytes)))
		block := &column.Block{RowCount: rowCount, Vectors: []column.Vector{values}}
		file := parttest.NewStore(part.CacheOptions{}).Build(t, parttest.NewIdentity(table, 1, rowCount), block)
		snapshot := &part.Snapshot{Table: &altered, Partitions: []*part.Partition{{ID: "all", Files: []*part.File{file}}}}

		columnName, columnID := "text", textID
		if strings.Contains(test.expression, "copy") {
			columnName, columnID = "copy", 8
		}
		condition := manifest.EncodeValue(storedCondition{
			Expression: test.expression + " = 'y'", FunctionVersion: schema.CurrentFunctionVersion, ColumnNames: []string{columnName},
		})
		added := altered
		added.Columns = append(added.Columns, schema.Column{ID: 9, Name: "added", Type: column.String, DefaultKind: schema.Default, Expression: test.expression})
		for name, check := range map[string]Check{
			"condition": {Condition: condition, ConditionColumnIDs: []schema.ColumnID{columnID}},
			"default":   {AddedColumnIDs: []schema.ColumnID{9}},
		} {
			var stepCount atomic.Int64
			failure, err := check.FindFailure(t.Context(), snapshot, &added, func() { stepCount.Add(1) })
			require.NoError(t, err)
			if (failure != nil) != (test.expectedCode != 0) || failure != nil && !errcode.Is(failure, test.expectedCode) {
				t.Errorf("%s %.40s: failure %v, expected code %d", name, test.expression, failure, test.expectedCode)
			}
			if isRead := stepCount.Load() >= granuleCount; isRead != test.isRead {
				t.Errorf("%s %.40s: %d steps for %d granules, expected a read of the rows: %t", name, test.expression, stepCount.Load(), granuleCount, test.isRead)
			}
		}
	}
}
