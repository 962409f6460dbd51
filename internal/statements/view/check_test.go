package view

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestDeriveRowsComputesDefaultsInZoneOfView(t *testing.T) {
	c := newTestCatalog(t, "CREATE TABLE source (at DateTime('America/New_York')) ORDER BY ()",
		"CREATE TABLE target (at DateTime, hour UInt8 DEFAULT toHour(at)) ORDER BY toHour(at)", "CREATE MATERIALIZED VIEW v TO target AS SELECT at FROM source")
	source, target := c.getTable("source").Definition, c.getTable("target").Definition
	rows := &column.Block{RowCount: 1, Vectors: []column.Vector{column.NewFixed[uint32](86400)}}
	var hours []uint8
	require.NoError(t, DeriveRows(t.Context(), source, target, source.Rollups[0], rows, func(derived *column.Block) error {
		hours = column.MapSlice(derived.Vectors[1:], func(vector column.Vector) uint8 { return vector.(*column.Fixed[uint8]).Values[0] })
		return nil
	}))
	if len(hours) != 2 || hours[0] != 19 || hours[1] != 0 {
		t.Errorf("the default and the sort key: %v, expected 19 in the zone of the view and 0 in that of the column", hours)
	}
}
