package merge_test

import (
	"fmt"
	"io"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

func buildEventParts(b *testing.B, partCount, rowCount int, compression part.Compression) []*part.File {
	table, store := parttest.NewEventsTable(), parttest.NewDiskStore(b)
	files := make([]*part.File, partCount)
	for number := range files {
		data, err := part.BuildWithCompression(nil, parttest.NewIdentity(table, uint64(number+1), rowCount), compression, parttest.GenerateEvents(number, rowCount))
		require.NoError(b, err)
		files[number] = store.Write(b, data, uint64(rowCount))
	}
	return files
}

func BenchmarkRun(b *testing.B) {
	for _, test := range []struct {
		partCount, rowCount int
		compression         part.Compression
	}{
		{100, 100, part.CompressionAuto}, {100, 1000, part.CompressionAuto}, {30, 10_000, part.CompressionAuto},
		{100, 10_000, part.CompressionAuto}, {100, 10_000, part.CompressionNone}, {100, 10_000, part.CompressionZstd},
		{300, 10_000, part.CompressionAuto}, {10, 1_000_000, part.CompressionAuto},
	} {
		b.Run(fmt.Sprintf("parts=%d/rows=%d/compression=%d", test.partCount, test.rowCount, test.compression), func(b *testing.B) {
			files := buildEventParts(b, test.partCount, test.rowCount, test.compression)
			options := merge.Options{Table: parttest.NewEventsTable(), Compression: test.compression}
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
