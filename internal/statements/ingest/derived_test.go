package ingest

import (
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// copyingSink is a view that selects all columns.
type copyingSink struct{ *Insert }

func (s *copyingSink) Append(block *column.Block) error { return s.AppendCopy(s.Fields(), block) }

func beginDerivedInsert(t *testing.T, service *Service) *Insert {
	sink := &copyingSink{}
	input := &schema.Table{UUID: "input", Engine: schema.NullEngine, Columns: testTable.Columns[:2]}
	source, err := service.Begin(t.Context(), input, Options{Sink: sink, Token: "token"})
	require.NoError(t, err)
	t.Cleanup(source.Abort)
	sink.Insert, err = service.Begin(t.Context(), testTable, Options{Source: source, Token: "view", Columns: []string{"id", "day"}, IsUnordered: true})
	require.NoError(t, err)
	return source
}

func buildSourceBlock(rowCount int) *column.Block {
	ids, days := make([]uint64, rowCount), make([]uint8, rowCount)
	for row := range rowCount {
		ids[row], days[row] = uint64(row), uint8(row%3)
	}
	return &column.Block{RowCount: rowCount, Vectors: []column.Vector{column.NewFixed(ids...), column.NewFixed(days...)}}
}

// Cluster format version 4 has saved the rows of a view as an unordered insert.
func TestDerivedInsertMatchesUnorderedRecord(t *testing.T) {
	for rowCount, spills := range map[int]bool{100: false, 400_000: true} {
		f, block := newFixture(t, 8<<20), buildSourceBlock(rowCount)
		earlier, err := f.leader.Begin(t.Context(), testTable, Options{Token: "view", Columns: []string{"id", "day"}, IsUnordered: true})
		require.NoError(t, err)
		require.NoError(t, earlier.AppendCopy(earlier.Fields(), block))
		_, err = earlier.Commit(t.Context())
		require.NoError(t, err)

		source := beginDerivedInsert(t, f.leader)
		require.NoError(t, source.AppendCopy(source.Fields(), block))
		if hasSpilled := source.derived[0].spill != nil; hasSpilled != spills {
			t.Fatalf("the insert of %d rows has spilled: %t", rowCount, hasSpilled)
		}
		if result, err := source.Commit(t.Context()); err != nil || !result.Duplicate {
			t.Errorf("the retry of %d rows has result %+v and error %v, expected a duplicate", rowCount, result, err)
		}
	}
}

// Inserts that each held memory and waited for more would deadlock.
func TestDerivedInsertUsesMemoryOfItsSource(t *testing.T) {
	const rowCount = 1000
	f := newFixture(t, 64<<20)
	service := f.leader
	source := beginDerivedInsert(t, service)
	admission, err := service.Admit(t.Context(), AdmissionRequest{Insert: source, SizeBytes: 1 << 20})
	require.NoError(t, err)
	require.NoError(t, source.Attach(admission))
	admission.estimateTimer.Stop()

	// Other inserts hold all remaining memory of both lanes.
	for _, memory := range []*limiter{&service.liveLane.memory, &service.bulkLane.memory} {
		freeBytes := memory.capacity - memory.getUsed()
		memory.add(0, freeBytes)
		defer memory.add(0, -freeBytes)
	}
	require.NoError(t, source.AppendCopy(source.Fields(), buildSourceBlock(rowCount)))
	if usedBytes := admission.memory.getUsed(); usedBytes > admission.memory.capacity {
		t.Errorf("%d bytes are reserved, expected at most the capacity of %d", usedBytes, admission.memory.capacity)
	}
	result, err := source.Commit(t.Context())
	if require.NoError(t, err); result.RowCount != rowCount || len(slices.Concat(f.readNumbers(1)...)) != rowCount {
		t.Errorf("result %+v, expected %d saved rows", result, rowCount)
	}
}
