package inventory

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/manifest/manifesttest"
)

func TestIncrementalResultsEqualThoseOfNewInventory(t *testing.T) {
	state := manifesttest.ApplyEntries(manifesttest.CreateEntries())
	clear(state.Partitions)
	random, held := rand.New(rand.NewPCG(1, 2)), New(nil, nil)
	describe := func(v *Inventory) []any {
		v.Reconcile(state, Conditions{IsCaughtUp: true})
		totals, maxFileCount := v.GetTotals()
		return []any{totals, maxFileCount, append([]*Merge{}, v.ListMerges()...), fmt.Sprint(v.ListPartitions(), v.ListFragmented())}
	}
	maxMergeCount := 0
	for step := range 500 {
		// A partition gets up to 3 inserted files, and expects either those or their merge.
		expected := &manifest.Partition{ID: fmt.Sprint(random.IntN(30))}
		for _, file := range slices.Clone(held.GetServed(expected.ID)) {
			held.RemoveFile(file)
		}
		fileCount := random.Uint64N(4)
		for index := uint64(3); index < 3+fileCount; index++ {
			part := manifest.Part{Min: index, Max: index, RowCount: 1, AttemptIDSum: 1, SizeBytes: 10}
			expected.Parts = append(expected.Parts, part)
			held.AddFile(GetFile(state, expected.ID, part))
		}
		if fileCount > 1 && random.IntN(2) == 0 {
			expected.Parts = []manifest.Part{{Min: 3, Max: 2 + fileCount, Level: 1, RowCount: fileCount, AttemptIDSum: fileCount, SizeBytes: 10 * fileCount}}
		}
		state.Partitions[expected.ID] = expected
		held.Invalidate(expected.ID)
		if random.IntN(3) > 0 {
			continue
		}
		if actual, expected := describe(held), describe(New(held.ListFiles(), nil)); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("step %d: results %v, expected %v", step, actual, expected)
		}
		maxMergeCount = max(maxMergeCount, len(held.ListMergesAbove(20)))
	}
	if maxMergeCount < 2 {
		t.Errorf("at most %d merges above 20 bytes were pending, expected several", maxMergeCount)
	}
}

func TestOnlyExpiredTicketsInvalidateTheirPartitions(t *testing.T) {
	state := manifesttest.ApplyEntries(manifesttest.CreateEntries())
	epoch := state.Head.Position.Epoch
	early := StagedFile{Ticket: manifest.Ticket{Epoch: epoch, Sequence: 100}, Partition: "x", RowCount: 1, AttemptIDSum: 1}
	late := StagedFile{Ticket: manifest.Ticket{Epoch: epoch, Sequence: 200}, Partition: "y", RowCount: 1, AttemptIDSum: 2}
	held := New(nil, []StagedFile{early, late})
	conditions := Conditions{FindBlockWrites: func(schema.BlockID) ([]manifest.BlockWrite, error) { return nil, nil }}
	held.Reconcile(state, conditions)
	held.TakeChanged()
	state.TicketFloor = 101
	held.InvalidateExpired(state)
	held.Reconcile(state, conditions)
	if changed, removed := held.TakeChanged(), held.TakeActions().Remove; !slices.Equal(changed, []string{"x"}) || !slices.Equal(removed, []string{early.FileName()}) {
		t.Errorf("examined partitions %v and removed %v, expected only x and its file", changed, removed)
	}
}
