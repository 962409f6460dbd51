package merge_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

// dataset is a table and a generator of its inserts.
type dataset struct {
	name     string
	table    *schema.Table
	generate func(number, rowCount int) *column.Block
}

// newOrders returns a dataset whose unique sort key exceeds 128 bits, with nested columns.
func newOrders(b *testing.B) dataset {
	var types []*column.Type
	for _, name := range []string{"UInt32", "UInt64", "UInt64", "Float64", "Nullable(UInt32)", "Array(UInt16)", "String", "String"} {
		parsed, err := column.ParseType(name)
		require.NoError(b, err)
		types = append(types, parsed)
	}
	return dataset{"orders", parttest.NewTable(types, 1, 2, 3), func(number, rowCount int) *column.Block {
		random := rand.New(rand.NewPCG(uint64(number), 0))
		zipf := rand.NewZipf(random, 1.2, 1, 100_000)
		sellers, highIDs, lowIDs := column.NewFixed[uint32](), column.NewFixed[uint64](), column.NewFixed[uint64]()
		prices, coupons, items := column.NewFixed[float64](), column.NewFixed[uint32](), column.NewFixed[uint16]()
		cities, notes, nulls, offsets := column.NewStrings(), column.NewStrings(), []uint8{}, []uint32{0}
		for range rowCount {
			sellers.Values = append(sellers.Values, uint32(zipf.Uint64()))
			highIDs.Values, lowIDs.Values = append(highIDs.Values, random.Uint64()), append(lowIDs.Values, random.Uint64())
			prices.Values = append(prices.Values, float64(random.IntN(100_000))/100)
			coupons.Values, nulls = append(coupons.Values, random.Uint32N(500)), append(nulls, column.ToByte(random.IntN(4) > 0))
			for range random.IntN(4) {
				items.Values = append(items.Values, uint16(zipf.Uint64()))
			}
			offsets = append(offsets, uint32(items.Len()))
			cities.Append(fmt.Appendf(nil, "city %d", zipf.Uint64()%3000))
			notes.Append(fmt.Appendf(nil, "order %x was sent to customer %d", random.Uint32(), zipf.Uint64()))
		}
		return &column.Block{RowCount: rowCount, Vectors: []column.Vector{
			sellers, highIDs, lowIDs, prices, &column.Nullable{Nulls: nulls, Values: coupons},
			&column.Array{Offsets: offsets, Elements: items}, cities, notes,
		}}
	}}
}

// newMetrics returns a dataset of narrow rows that arrive in the order of their sort key.
func newMetrics() dataset {
	table := parttest.NewTable([]*column.Type{column.UInt64, column.UInt32, column.Float64}, 1)
	return dataset{"metrics", table, func(number, rowCount int) *column.Block {
		random := rand.New(rand.NewPCG(uint64(number), 0))
		times, sensors, values := column.NewFixed[uint64](), column.NewFixed[uint32](), column.NewFixed[float64]()
		for row := range rowCount {
			times.Values = append(times.Values, uint64(number*rowCount+row)*100+random.Uint64N(100))
			sensors.Values, values.Values = append(sensors.Values, random.Uint32N(5000)), append(values.Values, random.NormFloat64())
		}
		return &column.Block{RowCount: rowCount, Vectors: []column.Vector{times, sensors, values}}
	}}
}

// buildParts returns parts of rowCount rows. Like a server, it combines inserts of 10,000 rows into parts of up to 90,000.
func (d dataset) buildParts(b *testing.B, partCount, rowCount int, compression part.Compression) []*part.File {
	insertRows := rowCount
	if rowCount <= 90_000 {
		insertRows = min(rowCount, 10_000)
	}
	store, files, number := parttest.NewDiskStore(b), make([]*part.File, partCount), 0
	for index := range files {
		var blocks []*column.Block
		var rowCounts []int
		for range rowCount / insertRows {
			blocks, rowCounts, number = append(blocks, d.generate(number, insertRows)), append(rowCounts, insertRows), number+1
		}
		data, err := part.BuildWithCompression(nil, parttest.NewIdentity(d.table, uint64(number), rowCounts...), compression, blocks...)
		require.NoError(b, err)
		files[index] = store.Write(b, data, uint64(rowCount))
	}
	return files
}

func BenchmarkRun(b *testing.B) {
	events, orders, metrics := dataset{"events", parttest.NewEventsTable(), parttest.GenerateEvents}, newOrders(b), newMetrics()
	cities := dataset{"cities", parttest.NewTable(nil, 7, 4), orders.generate} // Sorted by a string and a float.
	cities.table.Columns = orders.table.Columns
	const auto = part.CompressionAuto
	for _, test := range []struct {
		dataset
		partCount, rowCount int
		compression         part.Compression
	}{
		{events, 50, 2, auto}, {events, 100, 100, auto}, {events, 100, 1000, auto}, {events, 100, 10_000, auto},
		{events, 100, 10_000, part.CompressionNone}, {events, 100, 10_000, part.CompressionZstd},
		{events, 8, 30_000, auto}, {events, 16, 30_000, auto}, {events, 32, 30_000, auto}, {events, 100, 30_000, auto},
		{events, 16, 60_000, auto}, {events, 10, 1_000_000, auto}, {events, 60, 300_000, auto},
		{orders, 32, 30_000, auto}, {orders, 100, 30_000, auto}, {metrics, 32, 30_000, auto}, {metrics, 100, 30_000, auto},
		{cities, 32, 30_000, auto},
	} {
		b.Run(fmt.Sprintf("%s/parts=%d/rows=%d/compression=%d", test.name, test.partCount, test.rowCount, test.compression), func(b *testing.B) {
			files := test.buildParts(b, test.partCount, test.rowCount, test.compression)
			options := merge.Options{Table: test.table, Compression: test.compression}
			summary, err := merge.Run(b.Context(), io.Discard, files, options)
			require.NoError(b, err)
			b.ReportAllocs()
			for b.Loop() {
				for _, file := range files {
					require.NoError(b, file.Close()) // A merge usually finds nothing cached.
				}
				summary, err = merge.Run(b.Context(), io.Discard, files, options)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(summary.RowCount), "ns/row")
			b.ReportMetric(float64(summary.SizeBytes)/float64(summary.RowCount), "bytes/row")
		})
	}
}
