package view

import (
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

func TestDeriveRowsComputesDefaultsInZoneOfView(t *testing.T) {
	c := newTestCatalog(t, "CREATE TABLE source (at DateTime('America/New_York')) ORDER BY ()",
		"CREATE TABLE target (at DateTime, seen DateTime DEFAULT at, hour UInt8 DEFAULT toHour(at), seen_hour UInt8 DEFAULT toHour(seen)) ORDER BY toHour(at)",
		"CREATE MATERIALIZED VIEW v TO target AS SELECT at FROM source")
	source, target := c.getTable("source").Definition, c.getTable("target").Definition
	rows := &column.Block{RowCount: 1, Vectors: []column.Vector{column.NewFixed[uint32](86400)}}
	// The hour is 19 in the zone of the view, and 0 in that of the columns. The last is the sort key.
	for version, expectedHours := range map[int][]uint8{schema.FunctionVersion4: {19, 19, 0}, schema.CurrentFunctionVersion: {19, 0, 0}} {
		rollup := source.Rollups[0]
		rollup.FunctionVersion = version
		var hours []uint8
		require.NoError(t, DeriveRows(t.Context(), source, target, rollup, rows, func(derived *column.Block) error {
			hours = column.MapSlice(derived.Vectors[2:], func(vector column.Vector) uint8 { return vector.(*column.Fixed[uint8]).Values[0] })
			return nil
		}))
		if !slices.Equal(hours, expectedHours) {
			t.Errorf("function version %d: hours %v, expected %v", version, hours, expectedHours)
		}
	}
}
