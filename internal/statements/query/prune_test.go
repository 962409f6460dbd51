package query

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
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
