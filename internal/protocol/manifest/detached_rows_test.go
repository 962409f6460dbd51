package manifest_test

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func TestDetachedRowsNameOnlyDetachedPartsOfTheirBranch(t *testing.T) {
	state := manifest.New()
	state.Version, state.Epochs = 10, []manifest.Position{{Epoch: 1, Index: 1}, {Epoch: 3, Index: 6}}
	partition := state.EnsurePartition("p")
	partition.Parts = []manifest.Part{{Min: 1, Max: 2}, {Min: 6, Max: 6}, {Min: 7, Max: 7}, {Min: 9, Max: 9}}
	partition.Tombstones, partition.DetachedThrough = []manifest.Tombstone{{Min: 4, Max: 5}}, 8
	drop, attach := manifest.DropPartition, manifest.AttachPartition
	for name, test := range map[string]struct {
		index      uint64
		epoch      manifest.Epoch
		operations []manifest.Operation // From version 10, which the record includes.
		expected   manifest.Visibility
	}{
		"source of a detached part": {2, 1, nil, manifest.Detached},
		"in a tombstone":            {4, 1, []manifest.Operation{drop}, manifest.Dropped},
		"on another branch":         {6, 1, nil, manifest.Visible},
		"inserted later":            {9, 3, nil, manifest.Visible},
		"earlier attach":            {7, 3, []manifest.Operation{attach}, manifest.Detached},
		"drops while detached":      {7, 3, []manifest.Operation{drop, drop}, manifest.Detached},
		"attach after a drop":       {7, 3, []manifest.Operation{drop, attach}, manifest.Visible},
		"drop after an attach":      {7, 3, []manifest.Operation{drop, attach, drop}, manifest.Dropped},
	} {
		table := &manifest.Table{DetachedRows: state.GetDetachedRows()}
		for offset, kind := range test.operations {
			table.Operations = append(table.Operations, manifest.PartitionOperation{Version: 10 + uint64(offset), Kind: kind, Partition: "p"})
		}
		if actual := table.GetPartVisibility(manifest.Range{Partition: "p", Min: test.index, Max: test.index}, test.epoch, 1); actual != test.expected {
			t.Errorf("%s: visibility %d, expected %d", name, actual, test.expected)
		}
	}
}

// Every part is detached, but a record has only the oldest 4,000 ranges.
func TestDetachedRangeBeyondLimitIsUnproven(t *testing.T) {
	const maxRangeCount = 4000
	state := manifest.New()
	state.Version, state.Epochs = 10, []manifest.Position{{Epoch: 1, Index: 1}}
	for index := uint64(1); index <= maxRangeCount+1; index++ {
		partition := state.EnsurePartition(fmt.Sprint(index))
		partition.Parts, partition.DetachedThrough = []manifest.Part{{Min: index, Max: index}}, index
	}
	table := &manifest.Table{Version: 10, OperationsAfter: 10, DetachedRows: state.GetDetachedRows()}
	for index, expected := range map[uint64]manifest.Doubt{1: manifest.NoDoubt, maxRangeCount: manifest.NoDoubt, maxRangeCount + 1: manifest.PrecedeOperations} {
		rows := manifest.Range{Partition: fmt.Sprint(index), Min: index, Max: index}
		if actual := table.FindPartDoubt(rows, 1, 1); actual != expected || actual == manifest.NoDoubt && table.GetPartVisibility(rows, 1, 1) != manifest.Detached {
			t.Errorf("part %d: doubt %q, expected %q, and detached rows without one", index, actual, expected)
		}
	}
}
