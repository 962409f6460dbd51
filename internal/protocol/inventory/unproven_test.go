package inventory_test

import (
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func listUnprovenNames(parts []inventory.UnprovenPart) (names []string) {
	for _, part := range parts {
		names = append(names, part.GetName(part.Partition))
	}
	return names
}

func TestVoidListsOnlyPartsThatShareLostBlockNumbers(t *testing.T) {
	state := manifest.New()
	merged := manifest.Part{Min: 1, Max: 3, Level: 1}
	state.EnsurePartition("a").Parts = []manifest.Part{merged}
	state.EnsurePartition("b").Parts = []manifest.Part{{Min: 1, Max: 1}, {Min: 2, Max: 2}, {Min: 4, Max: 4}}
	createLoss := func(partition string, part manifest.Part, survivors ...manifest.Part) inventory.Loss {
		return inventory.Loss{MissingPart: inventory.MissingPart{Partition: partition, Part: part}, Survivors: survivors}
	}
	first, second := manifest.Part{Min: 1, Max: 1}, manifest.Part{Min: 2, Max: 2}
	for name, test := range map[string]struct {
		losses        []inventory.Loss
		expectedNames []string
	}{
		"whole part":            {[]inventory.Loss{createLoss("a", merged)}, []string{"b_1_1_0", "b_2_2_0"}},
		"one source survives":   {[]inventory.Loss{createLoss("a", merged, first)}, []string{"b_2_2_0"}},
		"both partitions":       {[]inventory.Loss{createLoss("a", merged, first), createLoss("b", second)}, nil},
		"survivor is a sibling": {[]inventory.Loss{createLoss("a", merged, first, second), createLoss("b", second)}, []string{"a_1_3_1"}},
		"single partition":      {[]inventory.Loss{createLoss("b", manifest.Part{Min: 4, Max: 4})}, nil},
	} {
		if names := listUnprovenNames(inventory.ListPartialAfterVoid(state, test.losses)); !slices.Equal(names, test.expectedNames) {
			t.Errorf("%s: parts %q, expected %q", name, names, test.expectedNames)
		}
	}
}

// An insert was at block 2 of both partitions. Partition a was dropped or has expired, and a retry or a backup has written it again at block 6.
func TestVoidListsPartitionsOfRetryAfterDrop(t *testing.T) {
	state := manifest.New()
	retried := inventory.MissingPart{Partition: "a", Part: manifest.Part{Min: 6, Max: 6}}
	original := inventory.MissingPart{Partition: "b", Part: manifest.Part{Min: 2, Max: 2}}
	state.EnsurePartition("a").Parts, state.EnsurePartition("b").Parts = []manifest.Part{retried.Part}, []manifest.Part{original.Part}
	for _, isExpired := range []bool{false, true} {
		state.Partitions["a"].Tombstones = []manifest.Tombstone{{Min: 1, Max: 4, IsExpired: isExpired}}
		for lost, expectedName := range map[inventory.MissingPart]string{retried: "b_2_2_0", original: "a_6_6_0"} {
			if names := listUnprovenNames(inventory.ListPartialAfterVoid(state, []inventory.Loss{{MissingPart: lost}})); !slices.Equal(names, []string{expectedName}) {
				t.Errorf("loss in partition %s, isExpired %t: parts %q, expected %s", lost.Partition, isExpired, names, expectedName)
			}
		}
	}
}

func TestRebuildListsInsertsThatMayNotBeWhole(t *testing.T) {
	for name, test := range map[string]struct {
		indexes           []uint64 // Of the partitions a and b, as far as they exist.
		hasAssignmentHash bool
		canKeyVary        bool
		expected          manifest.Doubt
	}{
		"one attempt":                        {[]uint64{5, 5}, false, false, manifest.NoDoubt},
		"lost partition":                     {[]uint64{5}, true, false, manifest.MayBePartial},
		"two attempts":                       {[]uint64{5, 7}, true, false, manifest.NoDoubt},
		"two attempts of an earlier release": {[]uint64{5, 7}, false, false, manifest.MayMixAttempts},
		"overlap under a varying key":        {[]uint64{5, 5}, false, true, manifest.MayMixAttempts},
		"hash under a varying key":           {[]uint64{5, 7}, true, true, manifest.NoDoubt},
	} {
		inspection := &inventory.Inspection{Versions: make([]uint64, len(test.indexes)), CanKeyVary: func([]byte) bool { return test.canKeyVary }}
		var writes []manifest.BlockWrite
		for offset, index := range test.indexes {
			file := inventory.File{Partition: "ab"[offset : offset+1], Min: index, Max: index, RowCount: 1, Epoch: 1}
			inspection.Files = append(inspection.Files, file)
			writes = append(writes, manifest.BlockWrite{
				BlockIdentity: manifest.BlockIdentity{ContentHash: schema.ContentHash{1}, PartitionCount: 2, HasAssignmentHash: test.hasAssignmentHash},
				Position:      file.Position(), Partitions: []string{file.Partition}, IndexedIn: 9,
			})
		}
		state := inventory.Rebuild(inspection.Files, 9)
		inspection.AddRecords(state, writes)
		parts := inspection.ListUnproven(state, &manifest.Table{})
		isExpected := !slices.ContainsFunc(parts, func(part inventory.UnprovenPart) bool { return part.Doubt != test.expected })
		if !isExpected || test.expected != manifest.NoDoubt && len(parts) != len(test.indexes) {
			t.Errorf("%s: parts %+v, expected the doubt %q for all", name, parts, test.expected)
		}
	}
}

func TestRebuildDoesNotListInsertWithRandomIDUnderVaryingKey(t *testing.T) {
	file := inventory.File{Partition: "a", Min: 5, Max: 5, RowCount: 1, Epoch: 1}
	other := file
	other.Partition = "b"
	inspection := &inventory.Inspection{Files: []inventory.File{file, other}, Versions: make([]uint64, 2), CanKeyVary: func([]byte) bool { return true }}
	state := inventory.Rebuild(inspection.Files, 9)
	inspection.AddRecords(state, []manifest.BlockWrite{
		{BlockIdentity: manifest.BlockIdentity{PartitionCount: 2}, Position: file.Position(), Partitions: []string{"a", "b"}, IndexedIn: 9},
	})
	if parts := inspection.ListUnproven(state, &manifest.Table{}); parts != nil {
		t.Errorf("parts %+v, expected none", parts)
	}
}
