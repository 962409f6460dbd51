package inventory

import (
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/manifest/manifesttest"
)

func TestFileNamesAreStable(t *testing.T) {
	file := File{Partition: "2027-1", Min: 3, Max: 40, Level: 2, RowCount: 500, AttemptIDSum: 0xabc, Epoch: 0x1f}
	if parsed, isValid := ParseFileName("2027-1_3_40_2.500_abc_1f.part"); !isValid || parsed != file {
		t.Errorf("parsed %+v, expected %+v", parsed, file)
	}
	file.DeleteVersion = 12
	if parsed, isValid := ParseFileName("2027-1_3_40_2.500_abc_1f-12.part"); !isValid || parsed != file {
		t.Errorf("parsed %+v, expected %+v", parsed, file)
	}
	staged := StagedFile{Ticket: manifest.Ticket{Epoch: 0x1f, Sequence: 17}, Partition: "all", RowCount: 500, AttemptIDSum: 0xabc, BlockID: schema.BlockID{1, 15: 2}}
	if parsed, isValid := ParseStagedFileName("all_1f_17.500_abc.0100000000000000_0000000000000002.staged"); !isValid || parsed != staged {
		t.Errorf("parsed %+v, expected %+v", parsed, staged)
	}
}

func FuzzParseNames(f *testing.F) {
	for _, name := range []string{"all_3_4_1.20_ff_1f.part", "a-1_3_4_1.20_ff_1f-7.part", "all_3_4_1.20_ff_1f-0.part", "all_1f_17.500_abc.0100000000000000_0000000000000002.staged", "../a_1_1_0.1_1_1.part", "a_2_1_0.1_1_1.part", "a_01_1_4294967296.1_1_1.part"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		manifesttest.LimitAllocation(t, len(name), func() {
			file, isPart := ParseFileName(name)
			if isPart && (file.FileName() != name || !manifest.IsValidPartitionID(file.Partition) || file.Min == 0 || file.Min > file.Max) {
				t.Fatalf("%q parses as %+v", name, file)
			}
			if staged, isStaged := ParseStagedFileName(name); isStaged && (isPart || staged.FileName() != name || !manifest.IsValidPartitionID(staged.Partition)) {
				t.Fatalf("%q parses as %+v", name, staged)
			}
		})
	})
}

// In the sample history, partition a expects 3_4 and 5_5. In b, 4_4 is expected, 3 is dropped and 5 is voided.
func TestReconcile(t *testing.T) {
	entries := manifesttest.CreateEntries()
	state := manifesttest.ApplyEntries(entries)
	getInserted := func(index, partIndex int) File {
		return getInsertedFile(entries[index-1].Position, entries[index-1].Insert.Parts[partIndex])
	}
	merged, first, second := GetFile(state, "a", state.Partitions["a"].Parts[0]), getInserted(3, 0), getInserted(4, 0)
	otherRows, otherBranch := merged, merged
	otherRows.AttemptIDSum++
	otherBranch.Max = 8
	type counts struct{ served, missing, merges, removed, detached, salvaged int }
	for name, test := range map[string]struct {
		files    []File
		expected counts
	}{
		"the expected part":           {[]File{merged}, counts{served: 1}},
		"merged part and sources":     {[]File{first, second, merged}, counts{served: 1, removed: 2}},
		"only sources":                {[]File{first, second}, counts{served: 2, merges: 1}},
		"one source":                  {[]File{second}, counts{missing: 1}},
		"other rows of the same name": {[]File{otherRows}, counts{missing: 1, detached: 1}},
		"a part of another branch":    {[]File{otherBranch}, counts{missing: 1, salvaged: 1}},
		"a dropped part":              {[]File{merged, getInserted(3, 1)}, counts{served: 1, removed: 1}},
		"a voided part":               {[]File{merged, getInserted(5, 1)}, counts{served: 1, salvaged: 1}},
	} {
		held := New(append(test.files, getInserted(5, 0), getInserted(4, 1)), nil)
		held.InvalidateAll(state)
		held.Reconcile(state, Conditions{IsCaughtUp: true})
		served, _ := held.GetServed("a")
		actions := held.TakeActions()
		actual := counts{len(served) - 1, len(slices.Collect(held.IterateMissing)), len(held.ListMerges()), len(actions.Remove), len(actions.Quarantine), len(actions.Salvage)}
		if actual != test.expected {
			t.Errorf("%s: %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestLateStagedFileCompletesMergedPart(t *testing.T) {
	entries := manifesttest.CreateEntries()
	state, late := manifesttest.ApplyEntries(entries), entries[2].Insert.Parts[0]
	first, second := getInsertedFile(entries[2].Position, late), getInsertedFile(entries[3].Position, entries[3].Insert.Parts[0])
	logged := StagedFile{
		Ticket: manifest.Ticket{Epoch: first.Epoch, Sequence: entries[2].Insert.TicketSequence}, Partition: "a", RowCount: late.RowCount, AttemptIDSum: late.AttemptIDSum,
	}
	refused := logged
	refused.Ticket.Sequence++
	refused.AttemptIDSum++
	state.TicketFloor = refused.Ticket.Sequence + 1
	held := New([]File{second}, []StagedFile{refused, logged})
	conditions := Conditions{
		IsCaughtUp: true, FindBlockWrites: func(schema.BlockID) ([]manifest.BlockWrite, error) {
			return entries[2].GetBlockWrites(manifest.InsertClock{}), nil
		},
	}
	held.Reconcile(state, conditions)
	if served, _ := held.GetServed("a"); !slices.Equal(served, []File{first, second}) {
		t.Errorf("served files %+v, expected the sources of part a_3_4", served)
	}
	if removed := held.TakeActions().Remove; removed != nil {
		t.Errorf("removed files %v, expected none while the partition lacks a part", removed)
	}
	for _, missing := range slices.Collect(held.IterateMissing) {
		held.AddFile(GetFile(state, missing.Partition, missing.Part))
	}
	held.Reconcile(state, conditions)
	if removed := held.TakeActions().Remove; !slices.Equal(removed, []string{refused.FileName()}) {
		t.Errorf("removed files %v, expected only that of the other attempt", removed)
	}
}

// The name of a staged file has only its first block ID. Block 5 of partition b is voided, and the file can have its rows too.
func TestStagedFileOfRefusedReplayGoesToSalvageAfterLaterVoid(t *testing.T) {
	entries := manifesttest.CreateEntries()
	state := manifesttest.ApplyEntries(entries)
	refused := StagedFile{Ticket: manifest.Ticket{Epoch: state.Head.Position.Epoch, Sequence: 99}, Partition: "b", RowCount: 1}
	state.TicketFloor = refused.Ticket.Sequence + 1
	for name, test := range map[string]struct {
		firstBlockIndexes []uint64
		precedesVoid      bool
		expectedCount     int
	}{
		"first block logged before the void": {[]uint64{4}, false, 1},
		"first block logged after the void":  {[]uint64{state.VoidedAt + 1}, false, 0},
		"first block never logged":           {nil, false, 0},
		"staged before the void":             {nil, true, 1},
	} {
		held := New([]File{GetFile(state, "b", state.Partitions["b"].Parts[0])}, nil)
		if !test.precedesVoid {
			held.Reconcile(state, Conditions{IsCaughtUp: true})
		}
		held.AddStagedFile(refused)
		held.Reconcile(state, Conditions{IsCaughtUp: true, FindBlockWrites: func(schema.BlockID) (writes []manifest.BlockWrite, _ error) {
			for _, index := range test.firstBlockIndexes {
				writes = append(writes, manifest.BlockWrite{Position: manifest.Position{Epoch: state.GetEpoch(index), Index: index}, Partitions: []string{"b"}})
			}
			return writes, nil
		}})
		if actions := held.TakeActions(); len(actions.Unlogged) != test.expectedCount || len(actions.Remove) != 1-test.expectedCount {
			t.Errorf("%s: actions %+v, expected %d of 1 files for salvage", name, actions, test.expectedCount)
		}
	}
}

// A merge on an abandoned branch has joined block 4 of part a_3_4 with part a_5_5.
func TestOrphanStaysWhileItsRowsAreMissing(t *testing.T) {
	entries := manifesttest.CreateEntries()
	state := manifesttest.ApplyEntries(entries)
	parts, orphan := state.Partitions["a"].Parts, File{Partition: "a", Min: 4, Max: 5, Level: 1, RowCount: 20, Epoch: state.GetEpoch(5)}
	held := New([]File{orphan, GetFile(state, "a", parts[0])}, nil)
	held.Reconcile(state, Conditions{IsCaughtUp: true})
	if actions := held.TakeActions(); len(actions.Quarantine) > 0 || !slices.Equal(held.ListOrphans("a"), []File{orphan}) {
		t.Fatalf("actions %+v and orphans %+v, expected the file to stay", actions, held.ListOrphans("a"))
	}
	extraction, _ := NewExtraction(orphan, held.GetRequestedRange(state, MissingPart{Partition: "a", Part: parts[1]}))
	for _, entry := range entries[3:5] {
		part := entry.Insert.Parts[0]
		extraction.AddInsert(state, entry.GetBlockWrites(manifest.InsertClock{}), entry.Insert.Blocks[0].BlockIdentity, part.RowCount, part.AttemptIDSum)
	}
	target, isUseful := extraction.GetTarget()
	if expected := GetFile(state, "a", parts[1]); !isUseful || target != expected {
		t.Fatalf("extracted %+v, expected %+v", target, expected)
	}
	held.AddFile(target)
	held.Reconcile(state, Conditions{IsCaughtUp: true})
	if actions := held.TakeActions(); !slices.Equal(actions.Quarantine, []File{orphan}) {
		t.Fatalf("actions %+v, expected the file to be detached", actions)
	}
}

func TestDetachedPartsAreNotCounted(t *testing.T) {
	state := manifesttest.ApplyEntries(manifesttest.CreateEntries())
	partition := state.Partitions["a"]
	partition.DetachedThrough = 4
	held := New([]File{GetFile(state, "a", partition.Parts[0]), GetFile(state, "a", partition.Parts[1])}, nil)
	held.Reconcile(state, Conditions{IsCaughtUp: true})
	if count := held.CountMergeable(state, "a"); count != 1 {
		t.Fatalf("%d attached parts, expected 1", count)
	}
}

func TestRebuildCountsOverlappingFilesOnce(t *testing.T) {
	createFile := func(minBlock, maxBlock uint64, epoch manifest.Epoch) File {
		return File{Partition: "a", Min: minBlock, Max: maxBlock, RowCount: maxBlock - minBlock + 1, Epoch: epoch}
	}
	// Index 6 of epoch 1 is on a branch that epoch 2 abandoned.
	files := []File{createFile(1, 1, 1), createFile(2, 2, 1), createFile(1, 3, 1), createFile(1, 3, 1), createFile(4, 4, 1), createFile(6, 6, 1), createFile(6, 6, 2)}
	state := Rebuild(files, 3)
	if partCount, rowCount := state.CountParts(); partCount != 3 || rowCount != 5 || !state.Excludes(files[5].Position()) {
		t.Fatalf("%d parts with %d rows and epochs %v, expected 3 parts with 5 rows, without index 6 of epoch 1", partCount, rowCount, state.Epochs)
	}
}
