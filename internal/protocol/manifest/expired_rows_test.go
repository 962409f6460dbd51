package manifest_test

import (
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func TestChangeRepeatsOnlyDropsOfSharedRows(t *testing.T) {
	applyEntry := func(state *manifest.Manifest, epoch manifest.Epoch, entry manifest.Entry) {
		entry.ClockSeconds = 1
		entry.AssignPosition(state.Head, epoch)
		state.Apply(&entry)
	}
	insert := manifest.Entry{Insert: &manifest.Insert{Parts: []manifest.NewPart{{Partition: "a", RowCount: 1}}}}
	secondVersion := manifest.Entry{Change: &manifest.Change{PreviousVersion: 1, Version: 2}}
	// The inserts have the indexes from 2.
	createHistory := func(insertEpochs ...manifest.Epoch) *manifest.Manifest {
		state := manifest.New()
		applyEntry(state, 1, manifest.Entry{Change: &manifest.Change{Version: 1}})
		for _, epoch := range insertEpochs {
			applyEntry(state, epoch, insert)
		}
		return state
	}
	lost := createHistory(1, 1, 1, 1)
	applyEntry(lost, 1, manifest.Entry{Drop: []manifest.Range{{Partition: "a", Min: 3, Max: 4}}})
	applyEntry(lost, 1, secondVersion)
	table := &manifest.Table{Version: 3, ExpiredRows: lost.GetExpiredRows()}
	for name, test := range map[string]struct {
		adopted         *manifest.Manifest
		lastEntry       manifest.Entry
		expectedIndexes []uint64 // The Min of each remaining part.
	}{
		"same inserts":         {createHistory(1, 1, 1, 1), manifest.Entry{}, []uint64{2, 5}},
		"fewer inserts":        {createHistory(1, 1), manifest.Entry{}, []uint64{2}},
		"other branch":         {createHistory(1, 1, 2), manifest.Entry{}, []uint64{2, 4}},
		"merged with earlier":  {createHistory(1, 1, 1, 1), manifest.Entry{Merge: &manifest.Range{Partition: "a", Min: 2, Max: 3}}, []uint64{2, 5}},
		"merged with later":    {createHistory(1, 1, 1, 1), manifest.Entry{Merge: &manifest.Range{Partition: "a", Min: 4, Max: 5}}, []uint64{2, 4}},
		"version has been met": {createHistory(1, 1, 1, 1), secondVersion, []uint64{2, 3, 4, 5}},
	} {
		applyEntry(test.adopted, 2, test.lastEntry)
		applyEntry(test.adopted, 2, manifest.Entry{Change: test.adopted.PlanChange(table, true)})
		var indexes []uint64
		for _, part := range test.adopted.Partitions["a"].Parts {
			indexes = append(indexes, part.Min)
		}
		if !slices.Equal(indexes, test.expectedIndexes) {
			t.Errorf("%s: the parts begin at %v, expected %v", name, indexes, test.expectedIndexes)
		}
	}
}

func TestReloadExcludesOnlyRowsThatHadExpired(t *testing.T) {
	epochs := []manifest.Position{{Epoch: 1, Index: 1}}
	atLoad := &manifest.ExpiredRows{Epochs: epochs, Ranges: []manifest.Range{{Partition: "a", Min: 2, Max: 3}}}
	later := &manifest.ExpiredRows{Epochs: epochs, Previous: atLoad, Ranges: []manifest.Range{{Partition: "a", Min: 2, Max: 9}, {Partition: "b", Min: 2, Max: 3}}}
	remaining := later.ExcludeRows(map[string]uint64{"a": atLoad.FindMaxIndex("a"), "b": atLoad.FindMaxIndex("b")})
	for rows, isExpected := range map[manifest.Range]bool{
		{Partition: "a", Min: 3, Max: 3}: false, {Partition: "a", Min: 3, Max: 9}: false,
		{Partition: "a", Min: 4, Max: 9}: true, {Partition: "b", Min: 2, Max: 3}: true,
	} {
		if remaining.Contains(rows, 1) != isExpected {
			t.Errorf("Contains(%+v) is %t, expected %t", rows, !isExpected, isExpected)
		}
	}
}
