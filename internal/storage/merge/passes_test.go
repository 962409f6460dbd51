package merge_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

func TestLongKeysAreMergedInSeveralPasses(t *testing.T) {
	const sourceCount, keyBytes = 11, 10_000
	table := parttest.NewTable([]*column.Type{column.String, column.UInt32}, 1)
	f := newFixture(t, table)
	for source := range uint32(sourceCount) {
		keys := column.NewStrings()
		for _, last := range []uint32{source % 3, 5} {
			keys.Append(fmt.Append(nil, strings.Repeat("k", keyBytes), last))
		}
		f.addPart(&column.Block{RowCount: 2, Vectors: []column.Vector{keys, column.NewFixed(source, source)}})
	}
	createdCount, removedCount, failedNumber, errNoSpace := 0, 0, -1, errors.New("no space")
	options := merge.Options{Table: table, PassBytes: 8 * keyBytes, CreateScratchFile: func(uint64) (merge.ScratchFile, error) {
		if createdCount == failedNumber {
			return merge.ScratchFile{}, errNoSpace
		}
		createdCount++
		path := fmt.Sprint("scratch", createdCount)
		output, err := f.store.FS.Create(path, vfs.WriteCategoryUnspecified)
		return merge.ScratchFile{Output: output, Part: f.store.Cache.NewFile(path, 0), Remove: func() {
			removedCount++
			require.NoError(t, f.store.FS.Remove(path))
		}}, err
	}}
	f.checkPart(f.mergeFiles(f.files, options), f.rows, f.inserts)
	if createdCount < sourceCount/4 {
		t.Errorf("%d scratch files, expected at least %d", createdCount, sourceCount/4)
	}

	const keptCount = 5 // The later passes have no rows.
	options.KeepInsert = func(sourceIndex int, _ part.Insert) bool { return sourceIndex < keptCount }
	kept := newFixture(t, table).rows
	kept.AppendRange(f.rows, 0, 2*keptCount)
	f.checkPart(f.mergeFiles(f.files, options), kept, f.inserts[:keptCount])

	failedNumber = createdCount + 2
	if _, err := merge.Run(t.Context(), io.Discard, f.files, options); !errors.Is(err, errNoSpace) || removedCount != createdCount {
		t.Errorf("error %v, and %d of %d scratch files were removed", err, removedCount, createdCount)
	}
}

func TestAddedWideColumnGetsBoundedGranules(t *testing.T) {
	const rowCount, valueBytes = 10_000, 1000
	wideType, err := column.ParseType(fmt.Sprintf("FixedString(%d)", valueBytes))
	require.NoError(t, err)
	f := newFixture(t, parttest.NewTable([]*column.Type{column.UInt32}, 1))
	f.addPart(&column.Block{RowCount: rowCount, Vectors: []column.Vector{column.NewFixed(column.FillSequence(nil, rowCount)...)}})
	altered := *f.table
	altered.Version++
	altered.Columns = append(altered.Columns, schema.Column{ID: 2, Name: "wide", Type: wideType})
	require.NoError(t, parttest.VisitGranules(f.mergeFiles(f.files, merge.Options{Table: &altered}), func(segment *part.Segment, granule int) error {
		if sizeBytes := segment.GetRowCount(granule) * valueBytes; sizeBytes > part.MaximumGranuleBytes {
			return fmt.Errorf("granule %d has %d bytes", granule, sizeBytes)
		}
		return nil
	}))
}
