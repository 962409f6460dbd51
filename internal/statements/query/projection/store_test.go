package projection

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/statements/query/scan"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// testPartition is the only partition of a table with the columns key and value, and a store for its sums by key.
type testPartition struct {
	t         testing.TB
	random    *rand.Rand
	table     *schema.Table
	fs        *vfs.MemFS
	partCache *part.Cache
	files     []*part.File
	store     *Store
}

func newTestPartition(t testing.TB, seed uint64) *testPartition {
	p := &testPartition{t: t, random: rand.New(rand.NewPCG(seed, 0)), fs: vfs.NewMem(), table: &schema.Table{
		UUID: "uuid", Database: "default", Name: "events", Version: 1, NextColumnID: 3, SortKey: []schema.ColumnID{2},
		Columns:     []schema.Column{{ID: 1, Name: "key", Type: column.UInt64}, {ID: 2, Name: "value", Type: column.UInt64}},
		Projections: []schema.Projection{{Name: "sums", Query: "SELECT key, sum(value) GROUP BY key"}},
	}}
	p.partCache = part.NewCache(p.fs, part.CacheOptions{})
	p.restartStore()
	return p
}

func (p *testPartition) restartStore() {
	p.store = NewStore(Config{
		FS: p.fs, Directory: "projections", PartCache: p.partCache, Logger: slog.New(slog.DiscardHandler), FileBytes: 1 << (8 + p.random.IntN(12)),
		ListTables:       func() []*schema.Table { return []*schema.Table{p.table} },
		ApplyDiskReserve: func(file vfs.File) vfs.File { return file },
		OpenSnapshot:     func(context.Context, string, part.ReadOptions) (*part.Snapshot, error) { return p.getSnapshot(), nil },
	})
	_, err := p.store.updateCaches()
	require.NoError(p.t, err)
}

func (p *testPartition) getSnapshot() *part.Snapshot {
	snapshot := &part.Snapshot{Table: p.table, Release: func() {}}
	if len(p.files) > 0 {
		snapshot.Partitions = []*part.Partition{part.NewPartition("all", slices.Clone(p.files))}
	}
	return snapshot
}

func (p *testPartition) storePart(data []byte, rowCount, digest uint64) *part.File {
	path := fmt.Sprint(p.random.Uint64())
	file, err := p.fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(p.t, err)
	_, err = file.Write(data)
	require.NoError(p.t, err)
	return p.partCache.NewIdentifiedFile(path, rowCount, "all", digest)
}

// insertRows has few distinct row counts, which make prefixes of different histories differ only in their digests.
func (p *testPartition) insertRows() { p.insertRandomRows(10<<p.random.IntN(2), 30) }

func (p *testPartition) insertRandomRows(rowCount, keyCount uint64) {
	insert := part.Insert{RowCount: rowCount, AttemptIDSum: p.random.Uint64()}
	keys, values := &column.Fixed[uint64]{}, &column.Fixed[uint64]{}
	for range insert.RowCount {
		keys.Values, values.Values = append(keys.Values, p.random.Uint64N(keyCount)), append(values.Values, p.random.Uint64())
	}
	block := &column.Block{RowCount: keys.Len(), Vectors: []column.Vector{keys, values}}
	data, err := part.Build(nil, part.Identity{Table: p.table, PartitionID: "all", Inserts: []part.Insert{insert}}, block)
	require.NoError(p.t, err)
	p.files = append(p.files, p.storePart(data, insert.RowCount, insert.AttemptIDSum))
}

func (p *testPartition) mergeParts(start, end int) {
	var output bytes.Buffer
	summary, err := merge.Run(p.t.Context(), &output, p.files[start:end], merge.Options{Table: p.table})
	require.NoError(p.t, err)
	p.files = slices.Replace(p.files, start, end, p.storePart(output.Bytes(), summary.RowCount, summary.AttemptIDSum))
}

// sumByKey takes snapshots of the table or of the states, whose columns are alike.
func (p *testPartition) sumByKey(snapshots ...*part.Snapshot) map[uint64]uint64 {
	sums := map[uint64]uint64{}
	for _, snapshot := range snapshots {
		request := scan.Request{Snapshot: snapshot, Counters: &scan.Counters{}}
		for _, stored := range snapshot.Table.Columns {
			request.Columns = append(request.Columns, plan.SourceColumn{Field: column.Field{Name: stored.Name, Type: stored.Type}, ID: stored.ID})
			request.Output = append(request.Output, stored.Name)
		}
		stream, err := scan.NewStream(operator.NewEnvironment(p.t.Context(), 1, operator.NewMemory(nil, "", 0), expr.Options{}), request)
		require.NoError(p.t, err)
		require.NoError(p.t, stream.RunSerial(p.t.Context(), func(block *column.Block) error {
			for row, key := range column.GetValues[uint64](block.Vectors[0]) {
				sums[key] += column.GetValues[uint64](block.Vectors[1])[row]
			}
			return nil
		}))
	}
	return sums
}

func (p *testPartition) checkRead(snapshot *part.Snapshot, read *Read) {
	p.t.Helper()
	defer read.Release()
	if !maps.Equal(p.sumByKey(read.States, read.Uncovered), p.sumByKey(snapshot)) || !maps.Equal(p.sumByKey(read.States), p.sumByKey(read.Covered)) {
		p.t.Fatal("the states and the uncovered rows do not add up to the snapshot")
	}
}

// TestStatesMatchEverySnapshot changes a partition as merges, expiries and forks do, and loses files of the cache as a crash can.
func TestStatesMatchEverySnapshot(t *testing.T) {
	sharedFileCount := 0
	for seed := range uint64(20) {
		p := newTestPartition(t, seed)
		projection := plan.ListProjections(p.table)[0]
		for range 100 {
			earlier := p.getSnapshot()
			switch start := p.random.IntN(len(p.files) + 1); p.random.IntN(12) {
			case 0:
				p.files = slices.Delete(p.files, start, min(start+1, len(p.files)))
			case 1:
				p.files = p.files[:start]
				p.insertRows()
			case 2, 3:
				if start+1 < len(p.files) {
					p.mergeParts(start, start+2+p.random.IntN(len(p.files)-start-1))
				}
			case 4:
				directory := p.store.caches[projection.ID].directory
				if names, _ := p.fs.List(directory); len(names) > 0 && p.random.IntN(2) == 0 {
					require.NoError(t, p.fs.Remove(p.fs.PathJoin(directory, slices.Min(names))))
				}
				p.restartStore()
			case 5, 6, 7:
				open := p.store.OpenRead(projection.ID, earlier)
				require.NoError(t, p.store.Materialize(t.Context(), projection))
				p.checkRead(earlier, open)
				status := p.store.GetStatus(projection.ID, p.getSnapshot())
				names, err := p.fs.List(p.store.caches[projection.ID].directory)
				if err != nil || status.UncoveredRowCount != 0 || status.FileCount != uint64(len(names)) {
					t.Fatalf("seed %d: status %+v with the files %v, error %v", seed, status, names, err)
				}
			default:
				p.insertRows()
			}
			for _, snapshot := range []*part.Snapshot{earlier, p.getSnapshot()} {
				p.checkRead(snapshot, p.store.OpenRead(projection.ID, snapshot))
				if current := p.store.caches[projection.ID].chains["all"]; current != nil && snapshot.Partitions != nil && current.lastDivision.Load().shared.file != nil {
					sharedFileCount++
				}
			}
		}
	}
	if sharedFileCount == 0 {
		t.Error("no span has ended within a merged part")
	}
}

func TestSmallSpansAreCombined(t *testing.T) {
	p := newTestPartition(t, 1)
	p.store.config.FileBytes = 1 << 20
	projection := plan.ListProjections(p.table)[0]
	for range 200 {
		p.insertRows()
		require.NoError(t, p.store.Materialize(t.Context(), projection))
	}
	if status := p.store.GetStatus(projection.ID, p.getSnapshot()); status.FileCount > 3 || status.GroupCount > 90 {
		t.Errorf("status %+v after 200 builds of 30 groups", status)
	}
}

func TestLargeSpansAreCombinedAfterReads(t *testing.T) {
	p := newTestPartition(t, 1)
	p.store.config.FileBytes = 1 << 20
	projection := plan.ListProjections(p.table)[0]
	listSpans := func() []*span {
		require.NoError(t, p.store.Materialize(t.Context(), projection))
		return p.store.caches[projection.ID].chains["all"].spans
	}
	for range 5 {
		p.insertRandomRows(18_000, 100_000)
		listSpans()
	}
	if spanCount := len(listSpans()); spanCount != 5 {
		t.Fatalf("%d spans without reads, expected 5", spanCount)
	}
	for range 100 {
		p.store.OpenRead(projection.ID, p.getSnapshot()).Release()
	}
	spans := listSpans()
	if len(spans) != 1 || len(spans[0].files) < 4 {
		t.Fatalf("%d spans, the first of %d files; expected one of at least 4", len(spans), len(spans[0].files))
	}
	ranges := part.NewPartition("all", spans[0].files).GetFileRanges(1, column.UInt64)
	minimums, maximums := column.GetValues[uint64](ranges.Minimum), column.GetValues[uint64](ranges.Maximum)
	for index, minimum := range minimums[1:] {
		if minimum <= maximums[index] {
			t.Errorf("the files have the keys from %v to %v, expected disjoint ranges", minimums, maximums)
		}
	}
	p.checkRead(p.getSnapshot(), p.store.OpenRead(projection.ID, p.getSnapshot()))
}
