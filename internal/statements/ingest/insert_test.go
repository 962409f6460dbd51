package ingest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
	"lodestone.example/lodestone.git/internal/storage/part"
)

func TestInsertCompletesSplitsAndSortsRows(t *testing.T) {
	for _, nodeName := range []string{"s1r1", "s1r2"} {
		f := newFixture(t, 0)
		service := map[string]*Service{"s1r1": f.leader, "s1r2": f.follower}[nodeName]
		result, err := insertText(t.Context(), service, Options{}, "JSONEachRow", `{"id":5,"day":2} {"id":3,"day":1,"name":"c"} {"id":1,"day":1}`)
		require.NoError(t, err)
		if result.RowCount != 3 || result.Duplicate {
			t.Errorf("result %+v, expected 3 new rows", result)
		}
		if diff := cmp.Diff([][]uint64{{2, 6}, {10}}, f.readNumbers(4)); diff != "" {
			t.Errorf("materialized column of each part (-expected +actual):\n%s", diff)
		}
		if diff := cmp.Diff(column.NewStrings("none", "c"), f.readColumn(3)[0]); diff != "" {
			t.Errorf("column with a default (-expected +actual):\n%s", diff)
		}
		if !slices.Equal(f.nodeNames, []string{"s1r1"}) {
			t.Errorf("a small insert through %s was built on %v, expected the leader", nodeName, f.nodeNames)
		}
	}
}

func TestBlockIDDecidesDuplicates(t *testing.T) {
	f := newFixture(t, 0)
	for _, step := range []struct {
		options                Options
		format, data, expected string
	}{
		{Options{Deduplicate: true}, "CSV", "1,1,a\n2,1,\n", "saved"},
		{Options{Deduplicate: true}, "JSONEachRow", `{"name":"a","day":1,"id":1} {"day":1,"id":2}`, "duplicate"},
		{Options{Deduplicate: true}, "CSV", "1,1,a\n2,1,none\n", "saved"},
		{Options{}, "CSV", "1,1,a\n2,1,\n", "saved"},
		{Options{}, "CSV", "1,1,a\n2,1,\n", "saved"},
		{Options{Token: "t", Columns: []string{"day", "id"}}, "TSV", "1\t7\n", "saved"},
		{Options{Token: "t"}, "JSONEachRow", `{"id":7,"day":1}`, "duplicate"},
		{Options{Token: "t"}, "JSONEachRow", `{"id":8,"day":1}`, "refused"},
		{Options{Token: "u"}, "JSONEachRow", `{"id":7,"day":1}`, "saved"},
	} {
		result, err := insertText(t.Context(), f.follower, step.options, step.format, step.data)
		if actual := (outcome{isDuplicate: result.Duplicate, err: err}).String(); actual != step.expected {
			t.Errorf("%+v with %q: %s (%v), expected %s", step.options, step.data, actual, err, step.expected)
		}
	}
}

func TestBeginRefusesBadOptions(t *testing.T) {
	f := newFixture(t, 0)
	for expected, options := range map[errcode.Code]Options{
		errcode.BadArguments:        {ShardID: 2},
		errcode.NoSuchColumnInTable: {Columns: []string{"absent"}},
		errcode.IllegalColumn:       {Columns: []string{"twice"}},
		errcode.DuplicateColumn:     {Columns: []string{"id", "id"}},
	} {
		if _, err := f.leader.Begin(t.Context(), testTable, options); !errcode.Is(err, expected) {
			t.Errorf("%+v: %v, expected %s", options, err, expected)
		}
	}
}

func TestConversionErrorNamesRowOfWholeInsert(t *testing.T) {
	f := newFixture(t, 0)
	insert, err := f.follower.Begin(t.Context(), testTable, Options{})
	require.NoError(t, err)
	defer insert.Abort()
	appendDays := func(days ...int64) error {
		return insert.Append(&format.Batch{
			Fields: []column.Field{{Name: "day", Type: column.Int64}},
			Block:  &column.Block{RowCount: len(days), Vectors: []column.Vector{column.NewFixed(days...)}},
		})
	}
	require.NoError(t, appendDays(1, 2, 3))
	if err := appendDays(4, 256); !errcode.Is(err, errcode.CannotConvertType) || !strings.Contains(err.Error(), `row 5, column "day"`) {
		t.Errorf("error %v, expected a conversion error in row 5", err)
	}
}

func TestDefaultsUseMemoryAndContextOfInsert(t *testing.T) {
	f, table := newFixture(t, 4<<20), *testTable
	table.UUID, table.Columns = "expensive-default", slices.Clone(table.Columns)
	table.Columns[3].Expression = "arraySum(arrayMap(x -> x * x, range(id)))"
	appendRow := func(id uint64, isCanceled bool) error {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		insert, err := f.follower.Begin(ctx, &table, Options{})
		require.NoError(t, err)
		defer insert.Abort()
		admission, err := f.follower.Admit(t.Context(), AdmissionRequest{SizeBytes: 1})
		require.NoError(t, err)
		require.NoError(t, insert.Attach(admission))
		if isCanceled {
			cancel()
		}
		return insert.Append(&format.Batch{
			Fields: insert.Fields()[:1], Block: &column.Block{RowCount: 1, Vectors: []column.Vector{column.NewFixed(id)}},
		})
	}
	require.NoError(t, appendRow(1000, false))
	if err := appendRow(1000, true); !errors.Is(err, context.Canceled) {
		t.Errorf("canceled insert: error %v, expected %v", err, context.Canceled)
	}
	if err := appendRow(3_000_000, false); err == nil || !strings.Contains(err.Error(), "limits.memory_mib") {
		t.Errorf("intermediate values above the insert memory: error %v, expected one that names limits.memory_mib", err)
	}
}

func TestRepeatWritesOnlySelectedPartitions(t *testing.T) {
	f := newFixture(t, 0)
	f.savedPartitions = []string{"1", "3"}
	_, err := insertText(t.Context(), f.leader, Options{}, "CSV", "1,1,a\n2,2,b\n3,3,c\n")
	require.NoError(t, err)
	if diff := cmp.Diff([][]uint64{{2}}, f.readNumbers(1)); diff != "" {
		t.Errorf("IDs of each part (-expected +actual):\n%s", diff)
	}
}

func TestRepeatWhoseRowsMovedToOtherPartitionsWritesNothing(t *testing.T) {
	f := newFixture(t, 0)
	f.savedPartitions = []string{"1"}
	_, err := insertText(t.Context(), f.leader, Options{}, "CSV", "2,2,b\n3,3,c\n")
	if !errcode.Is(err, errcode.BadArguments) || len(f.parts) != 0 {
		t.Errorf("error %v with %d parts, expected a refusal with none", err, len(f.parts))
	}
}

func TestCombinedInsertsKeepTheirOutcomes(t *testing.T) {
	f := newFixture(t, 0)
	_, err := insertText(t.Context(), f.leader, Options{Token: "0"}, "CSV", "0,1,a\n")
	require.NoError(t, err)
	_, err = insertText(t.Context(), f.leader, Options{Token: "1"}, "CSV", "100,1,other\n")
	require.NoError(t, err)
	requests := make([]*commitRequest, 4)
	for index := range requests {
		requests[index] = prepareRequest(t.Context(), f, Options{Token: fmt.Sprint(index)}, fmt.Sprintf("%d,1,a", index))
	}
	f.leader.saveBatch(requests)
	for index, expected := range []string{"duplicate", "refused", "saved", "saved"} {
		if actual := requests[index].String(); actual != expected {
			t.Errorf("insert %d: %s, expected %s", index, actual, expected)
		}
	}
	if diff := cmp.Diff([][]uint64{{0}, {100}, {2, 3}}, f.readNumbers(1)); diff != "" {
		t.Errorf("IDs of each part (-expected +actual):\n%s", diff)
	}
}

func TestLargeInsertSpillsAndMerges(t *testing.T) {
	const batchCount, batchRows = 3 * maxMergeWidth, 20_000
	f := newFixture(t, 1<<20)
	f.follower.spillBytes = 128 << 10
	ids := make([]uint64, batchCount*batchRows)
	for index := range ids {
		ids[index] = uint64(index)
	}
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	runInsert := func(end func(*Insert)) {
		insert, err := f.follower.Begin(t.Context(), testTable, Options{Deduplicate: true})
		require.NoError(t, err)
		for batch := range slices.Chunk(ids, batchRows) {
			days := make([]uint8, len(batch))
			for row, id := range batch {
				days[row] = uint8(id % 2)
			}
			require.NoError(t, insert.Append(&format.Batch{
				Fields: []column.Field{{Name: "id", Type: column.UInt64}, {Name: "day", Type: column.UInt8}},
				Block:  &column.Block{RowCount: len(batch), Vectors: []column.Vector{column.NewFixed(batch...), column.NewFixed(days...)}},
			}))
			if reservedBytes := f.follower.bulkLane.memory.getUsed(); reservedBytes > 1<<20 {
				t.Fatalf("the insert holds %d bytes after a batch", reservedBytes)
			}
		}
		end(insert)
	}
	runInsert((*Insert).Abort)
	runInsert(func(insert *Insert) {
		_, err := insert.Commit(t.Context())
		require.NoError(t, err)
	})
	parts := f.readNumbers(1)
	if len(parts) != 2 {
		t.Fatalf("%d parts, expected one for each of 2 partitions", len(parts))
	}
	for day, values := range parts {
		for row := range len(ids) / 2 {
			if len(values) != len(ids)/2 || values[row] != uint64(2*row+day) {
				t.Fatalf("partition %d has %d rows, and row %d is wrong", day, len(values), row)
			}
		}
	}
}

// A divided batch is released when Append returns, so its vectors can have other values by the commit.
func TestDividedBatchLeavesNoReferenceToItsVectors(t *testing.T) {
	const batchCount, batchRows = 3, 21_000
	f := newFixture(t, 1<<20)
	f.follower.spillBytes = 128 << 10
	insert, err := f.follower.Begin(t.Context(), testTable, Options{})
	require.NoError(t, err)
	var expected []uint64
	for range batchCount {
		ids := make([]uint64, batchRows)
		for row := range ids {
			ids[row] = uint64(len(expected) + row)
		}
		expected = append(expected, ids...)
		require.NoError(t, insert.Append(&format.Batch{
			Fields: []column.Field{{Name: "id", Type: column.UInt64}, {Name: "day", Type: column.UInt8}},
			Block:  &column.Block{RowCount: batchRows, Vectors: []column.Vector{column.NewFixed(ids...), column.NewFixed(make([]uint8, batchRows)...)}},
		}))
		clear(ids)
	}
	_, err = insert.Commit(t.Context())
	require.NoError(t, err)
	if parts := f.readNumbers(1); len(parts) != 1 || !slices.Equal(parts[0], expected) {
		t.Errorf("%d parts, expected one with the IDs up to %d", len(parts), len(expected))
	}
}

func TestForwardFailures(t *testing.T) {
	refuse := func(func() []shard.Outcome) []shard.Outcome {
		return []shard.Outcome{{Err: errcode.New(errcode.TableIsReadOnly, "no leader")}}
	}
	for name, c := range map[string]struct {
		prepare          func(f *fixture, unfreeze <-chan struct{})
		expected         string
		expectedRowCount int
	}{
		"leader refuses": {func(f *fixture, _ <-chan struct{}) { f.leaderClient.intercept = refuse }, "refused", 0},
		"leader is down": {func(f *fixture, _ <-chan struct{}) { f.cluster.Servers["s1r1"].Close() }, "saved", 1},
		"leader is down and no other is elected": {func(f *fixture, _ <-chan struct{}) {
			f.cluster.Servers["s1r1"].Close()
			f.followerClient.intercept = refuse
		}, "refused", 0},
		"leader has another table version": {func(f *fixture, _ <-chan struct{}) {
			table := *testTable
			table.Version++
			f.leaderTable = &table
		}, "saved", 1},
		"leader freezes before it saves": {func(f *fixture, unfreeze <-chan struct{}) {
			f.leaderClient.intercept = func(save func() []shard.Outcome) []shard.Outcome { <-unfreeze; return save() }
		}, "saved", 1},
		"leader freezes after it saves": {func(f *fixture, unfreeze <-chan struct{}) {
			f.leaderClient.intercept = func(save func() []shard.Outcome) []shard.Outcome { defer func() { <-unfreeze }(); return save() }
		}, "saved", 1},
		"leader freezes and no other is elected": {func(f *fixture, unfreeze <-chan struct{}) {
			f.leaderClient.intercept = func(func() []shard.Outcome) []shard.Outcome { <-unfreeze; return refuse(nil) }
			f.followerClient.intercept = refuse
		}, "unknown", 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, unfreeze := newFixture(t, 0), make(chan struct{})
			defer close(unfreeze)
			c.prepare(f, unfreeze)
			result, err := insertText(t.Context(), f.follower, Options{}, "CSV", "1,1,a\n")
			if actual := (outcome{isDuplicate: result.Duplicate, err: err}).String(); actual != c.expected {
				t.Errorf("%s (%v), expected %s", actual, err, c.expected)
			}
			if rowCount := len(slices.Concat(f.readNumbers(1)...)); rowCount != c.expectedRowCount {
				t.Errorf("%d rows, expected %d", rowCount, c.expectedRowCount)
			}
		})
	}
}

func TestForwardFindsRowsOfLocalAttempt(t *testing.T) {
	forwarded := forwardResult{outcome: outcome{isDuplicate: true}, isAnswered: true}
	for _, c := range []struct {
		local    outcome
		expected string
	}{
		{outcome{}, "saved"},
		{outcome{err: errcode.New(errcode.UnknownStatusOfInsert, "no answer")}, "saved"},
		{outcome{err: errcode.New(errcode.TableIsReadOnly, "no leader")}, "duplicate"},
		{outcome{isDuplicate: true}, "duplicate"},
	} {
		if actual := reconcileAttempts(forwarded, c.local).String(); actual != c.expected {
			t.Errorf("local attempt %s: outcome %s, expected %s", c.local, actual, c.expected)
		}
	}
}

func TestPartsAreInlineOnlyAfterFinalization(t *testing.T) {
	for version, expectedText := range map[clusterformat.Version]string{clusterformat.Version3: "4", clusterformat.Version4: "5"} {
		service := &Service{config: Config{FormatVersion: func() clusterformat.Version { return version }}}
		request := &commitRequest{Request: insertid.Request{Table: &schema.Table{Columns: testTable.Columns[:1]}}}
		for id := range uint64(minInlinePartCount) {
			block := &column.Block{RowCount: 1, Vectors: []column.Vector{column.NewFixed(id)}}
			request.partitions = append(request.partitions, &partitionRows{id: fmt.Sprint(id), blocks: []*column.Block{block}})
		}
		parts, release, err := service.buildParts(t.Context(), []*commitRequest{request}, []shard.Selection{{}})
		require.NoError(t, err)
		var description strings.Builder
		require.NoError(t, part.Describe(&description, bytes.NewReader(parts[0].Data), int64(len(parts[0].Data))))
		if release(); strings.Fields(description.String())[2] != expectedText {
			t.Errorf("cluster format version %d, expected part format version %s:\n%s", version, expectedText, &description)
		}
	}
}
