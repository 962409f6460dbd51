package merge_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

// divisor selects the rows whose first column is a multiple of it.
type divisor uint32

func (divisor) ListColumns() []schema.ColumnID { return []schema.ColumnID{1} }

func (divisor) ListRangeTypes() []*column.Type { return []*column.Type{column.UInt32} }

func (divisor) SelectRanges(_ []part.Ranges, count int) []bool {
	return slices.Repeat([]bool{true}, count)
}

func (d divisor) SelectRows(_ context.Context, rows *column.Block) (selected []uint32, _ error) {
	for row, value := range column.GetValues[uint32](rows.Vectors[0]) {
		if value%uint32(d) == 0 {
			selected = append(selected, uint32(row))
		}
	}
	return selected, nil
}

// createDeleteOptions returns the options of a merge after one delete for each of divisors, at the versions from 1.
func (f *fixture) createDeleteOptions(divisors []divisor) merge.Options {
	table := *f.table
	table.Version = uint64(len(divisors))
	return merge.Options{Table: &table, Deletes: &part.Deletes{Version: table.Version, List: func(_ context.Context, _ *part.File, appliedVersion uint64) (deletes []part.Delete, _ error) {
		for version := appliedVersion; version < table.Version; version++ {
			d := part.Delete{EndVersion: version + 1, Condition: divisors[version]}
			if (version+uint64(len(f.files)))%2 == 1 { // A borrowed condition must remove the same rows.
				d.Condition, d.Borrow = nil, func(_ context.Context, use func(part.RowCondition, *part.Reader) error) error {
					return use(divisors[version], part.NewReader(&table, nil))
				}
			}
			deletes = append(deletes, d)
		}
		return deletes, nil
	}}}
}

// The divisor 1 leaves parts without rows, which later merges take as sources.
func TestAnyMergeScheduleAppliesEachDeleteToEarlierInserts(t *testing.T) {
	types := vectortest.ListTypes(t)
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 7))
			random.Shuffle(len(types), func(i, j int) { types[i], types[j] = types[j], types[i] })
			f := newFixture(t, parttest.NewTable(append([]*column.Type{column.UInt32, column.String}, types[:3]...), []schema.ColumnID{3, 1}[:random.IntN(3)]...))
			f.table.Version = 0
			divisors := []divisor{1 << random.IntN(12), 3, 1 + divisor(random.IntN(5))}
			for range 1 + random.IntN(6) {
				first, second := 1+random.IntN(20_000>>random.IntN(14)), 1+random.IntN(20_000>>random.IntN(14))
				f.allowsInline, f.insertVersions = random.IntN(2) == 0, [2]uint64{random.Uint64N(2), random.Uint64N(4)}
				f.addPart(parttest.GenerateBlock(random, f.table, first+second), first, second)
			}
			files := f.files
			for deleteCount := 0; deleteCount < len(divisors) || len(files) > 1; {
				deleteCount = min(deleteCount+random.IntN(2), len(divisors))
				start := random.IntN(len(files))
				end := start + 1 + random.IntN(len(files)-start)
				files = slices.Replace(files, start, end, f.mergeFiles(files[start:end], f.createDeleteOptions(divisors[:deleteCount])))
			}
			var keptRows []uint32
			insertIndexes := column.GetValues[uint32](f.rows.Vectors[len(f.rows.Vectors)-1])
			for row, value := range column.GetValues[uint32](f.rows.Vectors[0]) {
				if !slices.ContainsFunc(divisors[f.inserts[insertIndexes[row]].TableVersion:], func(d divisor) bool { return value%uint32(d) == 0 }) {
					keptRows = append(keptRows, uint32(row))
				}
			}
			f.checkPart(files[0], f.rows.Gather(keptRows), f.inserts)
			summary, err := files[0].Summary()
			require.NoError(t, err)
			if summary.RowCount != uint64(f.rows.RowCount) || summary.GetStoredRowCount() != uint64(len(keptRows)) {
				t.Errorf("the part has %+v, expected %d inserted and %d stored rows", summary, f.rows.RowCount, len(keptRows))
			}
		})
	}
}
