package query

import (
	"fmt"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/statements/query/scan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

func TestTimeFilterOpensNoFileOfOtherPartitions(t *testing.T) {
	t.Parallel()
	const march1, secondsPerDay = 1803859200, 86400
	c := startCluster(t, 1)
	table := &schema.Table{
		UUID: "visits/" + t.Name(), Name: "visits", Version: 1, ShardCount: 1, NextColumnID: 3,
		PartitionBy: []string{"toYYYYMMDD(time)"}, SortKey: []schema.ColumnID{1},
		Columns: []schema.Column{
			{ID: 1, Name: "time", Type: column.DateTime},
			{ID: 2, Name: "day", Type: column.Date, DefaultKind: schema.Materialized, Expression: "toDate(time)"},
		},
	}
	c.tables[table.Name] = table
	rows := &column.Block{RowCount: 3, Vectors: []column.Vector{
		column.NewFixed[uint32](march1, march1+9*secondsPerDay-1, march1+9*secondsPerDay),
		column.NewFixed[uint16](march1/secondsPerDay, march1/secondsPerDay+8, march1/secondsPerDay+9),
	}}
	for _, node := range c.nodes {
		partitions := c.buildPartitions(table, rows, 1)
		partitions[0].Files = []*part.File{c.store.Cache.NewFile("missing.part", 1)}
		node.partitions[table.UUID] = partitions
	}
	for _, filter := range []string{"day >= '2027-03-10'", "time >= '2027-03-10 00:00:00'"} {
		actual, _, err := c.nodes["s1r1"].runFormatted("SELECT time FROM visits WHERE "+filter, "TSV")
		if expected := "2027-03-10 00:00:00\n"; err != nil || actual != expected {
			t.Errorf("%s: result %q and error %v, expected %q", filter, actual, err, expected)
		}
	}
	if _, _, err := c.nodes["s1r1"].runFormatted("SELECT time FROM visits WHERE day <= '2027-03-01'", "TSV"); err == nil {
		t.Error("a query of the missing file succeeded")
	}
}

func TestScanRetainsOnlyPartitionsThatItCanStillRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	table := &schema.Table{
		UUID: "visits/" + t.Name(), Name: "visits", Version: 1, ShardCount: 1, NextColumnID: 2,
		PartitionBy: []string{"toYYYYMMDD(day)"}, Columns: []schema.Column{{ID: 1, Name: "day", Type: column.Date}},
	}
	var events []string
	snapshot := &part.Snapshot{
		Table:            table,
		Partitions:       c.buildPartitions(table, &column.Block{RowCount: 3, Vectors: []column.Vector{column.NewFixed[uint16](20001, 20002, 20003)}}, 1),
		ReleasePartition: func(index int) { events = append(events, fmt.Sprint("release ", index)) },
	}
	filter, err := sql.ParseExpression("day < '2024-10-07'")
	require.NoError(t, err)
	stream, err := scan.NewStream(&operator.Environment{ThreadCount: 1}, scan.Request{
		Snapshot: snapshot, Filter: filter, Counters: &scan.Counters{}, Output: []string{"day"},
		Columns: []plan.SourceColumn{{ID: 1, Field: column.Field{Name: "day", Type: column.Date}}},
	})
	require.NoError(t, err)
	require.NoError(t, stream.RunSerial(t.Context(), func(*column.Block) error {
		events = append(events, "rows")
		return nil
	}))
	if expected := []string{"release 2", "rows", "release 0", "rows", "release 1"}; !slices.Equal(events, expected) {
		t.Fatalf("events %q, expected %q", events, expected)
	}
}

// A new version can change the value of a function in a key, so a partition ID says nothing about that expression.
func TestPruningIgnoresStoredValuesOfKeyExpression(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.createTable("CREATE TABLE rehashed ENGINE = MergeTree PARTITION BY n % 4 ORDER BY (n) AS SELECT number AS n FROM numbers(100)")
	c.tables["rehashed"].PartitionBy = []string{"cityHash64(n, [n]) % 4"}
	const query = "SELECT sum(n) FROM %s WHERE cityHash64(n, [n]) %% 4 = 1"
	expected, _, err := c.nodes["s1r1"].runFormatted(fmt.Sprintf(query, "(SELECT number AS n FROM numbers(100))"), "TSV")
	require.NoError(t, err)
	if actual, _, err := c.nodes["s1r1"].runFormatted(fmt.Sprintf(query, "rehashed"), "TSV"); actual != expected || err != nil {
		t.Errorf("sum %q, error %v; expected %q", actual, err, expected)
	}
}
