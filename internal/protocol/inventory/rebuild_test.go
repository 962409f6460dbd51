package inventory

import (
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func TestCorrectionsVoidTheExpectedPartOfSources(t *testing.T) {
	merged := File{Partition: "p", Min: 1, Max: 2, Level: 1, RowCount: 2, Epoch: 1}
	sources := []File{{Partition: "p", Min: 1, Max: 1, RowCount: 1, Epoch: 1}, {Partition: "p", Min: 2, Max: 2, RowCount: 1, Epoch: 1}}
	state := Rebuild(append([]File{merged}, sources...), 5)
	for _, isRepeated := range []bool{false, true} {
		table := &manifest.Table{}
		if !isRepeated {
			table.Operations = []manifest.PartitionOperation{{Version: 2, Kind: manifest.DropPartition}}
		}
		inspection := Inspection{Files: sources, Versions: []uint64{1, 1}, Repeated: map[manifest.Range]bool{merged.GetRange(): isRepeated}}
		if voids, _ := inspection.PlanCorrections(state, table); len(voids) != 1 || voids[0].Range != merged.GetRange() {
			t.Errorf("isRepeated=%t: voids %+v, expected only %+v", isRepeated, voids, merged.GetRange())
		}
	}
}
