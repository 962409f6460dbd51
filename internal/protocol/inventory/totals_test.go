package inventory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// testReplica applies entries to a manifest and an inventory.
type testReplica struct {
	state     *manifest.Manifest
	inventory *Inventory
	// isExhaustive examines every partition at each step, so that it takes no shortcut.
	isExhaustive bool
}

func (r *testReplica) apply(entry manifest.Entry) {
	entry.AssignPosition(r.state.Head, 1)
	if changed := r.state.Apply(&entry); entry.Insert == nil || r.isExhaustive {
		r.inventory.Invalidate(changed...)
	}
	if entry.Insert != nil {
		r.inventory.ApplyInsert(r.state, &entry)
	}
	r.inventory.InvalidateStaged()
}

func (r *testReplica) reconcile() {
	if r.isExhaustive {
		r.inventory.InvalidateAll(r.state)
	}
	r.inventory.Reconcile(r.state, Conditions{IsCaughtUp: true, FindBlockWrites: func(schema.BlockID) ([]manifest.BlockWrite, error) { return nil, nil }})
}

func (r *testReplica) describe() string {
	v := r.inventory
	text := fmt.Sprintln(v.GetTotals(), v.GetLargestFileCount(), v.ListFragmented(), v.ListStagedFiles(), v.ListMerges(), v.ListGaps(), v.TakeActions())
	for _, id := range v.ListPartitions() {
		served, _ := v.GetServed(id)
		text += fmt.Sprintln(served)
	}
	return text
}

func createInsert(sequence uint64, partitions ...string) (entry manifest.Entry, staged []StagedFile) {
	entry = manifest.Entry{Insert: &manifest.Insert{TicketSequence: sequence}, Expire: sequence}
	for _, id := range partitions {
		entry.Insert.Parts = append(entry.Insert.Parts, manifest.NewPart{Partition: id, RowCount: 1 + sequence%3, AttemptIDSum: sequence, SizeBytes: 900})
		staged = append(staged, StagedFile{Ticket: manifest.Ticket{Epoch: 1, Sequence: sequence}, Partition: id, RowCount: 1 + sequence%3, AttemptIDSum: sequence})
	}
	return entry, staged
}

func (r *testReplica) stage(files []StagedFile) {
	for _, staged := range files {
		r.inventory.AddStagedFile(staged)
	}
}

// runRandomStep stages, logs, merges or drops. Some files are staged late or never, and some are never logged.
func (r *testReplica) runRandomStep(random *rand.Rand, sequence uint64) {
	partitions := slices.DeleteFunc([]string{"a", "b", "c"}, func(string) bool { return random.IntN(3) == 0 })
	insert, staged := createInsert(sequence, partitions...)
	switch partition, choice := r.state.Partitions["a"], random.IntN(40); {
	case choice == 0:
		r.stage(staged)
	case choice == 1:
		r.apply(insert)
	case choice == 2:
		r.apply(insert)
		r.reconcile()
		r.stage(staged)
	case choice < 7:
		operation := manifest.PartitionOperation{Kind: manifest.Operation(1 + random.IntN(5)), Partition: []string{"", "a", "b"}[random.IntN(3)]}
		r.apply(manifest.Entry{Change: &manifest.Change{Operations: []manifest.PartitionOperation{operation}}})
	case choice < 10 && partition != nil && len(partition.Parts) > 2:
		r.apply(manifest.Entry{Merge: &manifest.Range{Partition: "a", Min: partition.Parts[1].Min, Max: partition.Parts[len(partition.Parts)-1].Max}})
	case choice < 13 && r.inventory.HasMerges():
		r.inventory.AddFile(r.inventory.ListMerges()[0].Target)
	default:
		r.stage(staged)
		r.apply(insert)
	}
}

func TestShortcutsEqualFullReconciliation(t *testing.T) {
	for seed := range uint64(300) {
		var descriptions [2][]string
		for index := range descriptions {
			r := &testReplica{state: manifest.New(), inventory: New(nil, nil), isExhaustive: index == 0}
			random := rand.New(rand.NewPCG(seed, 0))
			for sequence := range uint64(60) {
				r.runRandomStep(random, sequence+1)
				r.reconcile()
				descriptions[index] = append(descriptions[index], r.describe())
			}
		}
		if difference := cmp.Diff(descriptions[0], descriptions[1]); difference != "" {
			t.Fatalf("seed %d (-expected +actual):\n%s", seed, difference)
		}
	}
}

func TestUnmergedCountCoversAllPartitions(t *testing.T) {
	r := &testReplica{state: manifest.New(), inventory: New(nil, nil)}
	for sequence := range uint64(10) {
		insert, staged := createInsert(sequence+1, "a", "b", "c")
		r.stage(staged)
		if r.apply(insert); len(r.inventory.dirty) > 0 {
			t.Fatalf("an insert has invalidated the settled partitions %v", r.inventory.dirty)
		}
		r.reconcile()
	}
	expectTotals := func(expectedFileCount, expectedUnmergedCount int) {
		t.Helper()
		r.reconcile()
		if totals := r.inventory.GetTotals(); totals.FileCount != expectedFileCount || totals.UnmergedCount != expectedUnmergedCount {
			t.Fatalf("totals %+v, expected %d files and %d unmerged ones", totals, expectedFileCount, expectedUnmergedCount)
		}
	}
	expectTotals(30, 3*(10-settledPartCount))
	r.apply(manifest.Entry{Merge: &manifest.Range{Partition: "a", Min: 1, Max: 10}})
	expectTotals(30, 3*(10-settledPartCount))
	r.inventory.AddFile(r.inventory.ListMerges()[0].Target)
	expectTotals(21, 2*(10-settledPartCount))
	r.apply(manifest.Entry{Change: &manifest.Change{Operations: []manifest.PartitionOperation{
		{Kind: manifest.StopMerges, Partition: "b"}, {Kind: manifest.DetachPartition, Partition: "c"},
	}}})
	expectTotals(21, 0)
}
