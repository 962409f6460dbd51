package identity_test

import (
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/identity/window"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func applyAtSeconds(state *manifest.Manifest, clockSeconds uint64, entry manifest.Entry) []manifest.BlockWrite {
	entry.ClockSeconds = clockSeconds
	entry.AssignPosition(state.Head, max(state.Head.Position.Epoch, 1))
	state.Apply(&entry)
	return entry.GetBlockWrites(state.InsertClock)
}

func createTokenlessEntry(originID uint64) manifest.Entry {
	return manifest.Entry{Insert: &manifest.Insert{Parts: []manifest.NewPart{{Partition: "a"}}, Blocks: []manifest.InsertedBlock{{
		BlockIdentity: manifest.BlockIdentity{HasAlias: true, PartitionCount: 1, Keys: schema.InsertKeys{OriginID: originID}},
		BlockOrigin:   manifest.BlockOrigin{WindowSeconds: 30}, Parts: []int{0},
	}}}}
}

var truncateEntry = manifest.Entry{Change: &manifest.Change{Version: 1, Operations: []manifest.PartitionOperation{{Kind: manifest.DropPartition}}}}

func TestReloadedBlockWithoutRecordConflictsWithPossibleRetry(t *testing.T) {
	for name, test := range map[string]struct {
		sourceSeconds uint32
		laterSeconds  uint64
		hasRecord     bool
		expected      manifest.VerdictKind
	}{
		"within the window": {10, 40, false, manifest.ConflictBlock},
		"after the window":  {10, 41, false, manifest.NewBlock},
		"unknown age":       {0, 41, false, manifest.ConflictBlock},
		"recorded":          {0, 41, true, manifest.NewBlock},
	} {
		state, first := manifest.New(), createTokenlessEntry(1)
		dropped := applyAtSeconds(state, 10, first)
		applyAtSeconds(state, 11, truncateEntry)
		writes := applyAtSeconds(state, test.laterSeconds, createTokenlessEntry(2))
		if test.hasRecord {
			writes = append(writes, dropped...)
		}
		block := manifest.Block{
			BlockIdentity: first.Insert.Blocks[0].BlockIdentity, IsReloaded: true, OriginRule: manifest.KeepBothOrigins, SourceSeconds: test.sourceSeconds,
		}
		if verdict, _ := identity.Decide(state, block, writes); verdict.Kind != test.expected {
			t.Errorf("%s: verdict %+v, expected kind %d", name, verdict, test.expected)
		}
	}
}

// The index lacks the record of the dropped attempt.
func TestRetryAfterLoadWithLostRecordIsAmbiguous(t *testing.T) {
	for name, test := range map[string]struct {
		lacksRecords bool
		retrySeconds uint64
		expected     manifest.VerdictKind
	}{
		"lost":                    {true, 131, manifest.AmbiguousBlock},
		"a window after the loss": {true, 132, manifest.NewBlock},
		"swept":                   {false, 131, manifest.NewBlock},
	} {
		state, load := manifest.New(), createTokenlessEntry(1)
		applyAtSeconds(state, 100, createTokenlessEntry(1))
		applyAtSeconds(state, 101, truncateEntry)
		applyAtSeconds(state, 101, manifest.Entry{EpochStart: &manifest.EpochStart{LacksRecords: test.lacksRecords}})
		load.Insert.Blocks[0].BlockOrigin = manifest.Block{IsReloaded: true, OriginRule: manifest.RefuseOtherOrigin}.GetOrigin()
		writes := applyAtSeconds(state, 131, load)
		retry := manifest.Block{BlockIdentity: createTokenlessEntry(2).Insert.Blocks[0].BlockIdentity, Window: manifest.Window{Seconds: 30}}
		if verdict, _ := identity.DecideAt(state, test.retrySeconds, retry, writes, nil); verdict.Kind != test.expected {
			t.Errorf("%s: verdict %+v, expected kind %d", name, verdict, test.expected)
		}
	}
}

func TestLoadFindsRetryOfSecondGenerationWithoutOrigin(t *testing.T) {
	state, first, second, retry := manifest.New(), createTokenlessEntry(0), createTokenlessEntry(0), createTokenlessEntry(7)
	second.Insert.Blocks[0].Generation = 1
	writes := append(applyAtSeconds(state, 10, first), applyAtSeconds(state, 100, second)...)
	applyAtSeconds(state, 101, truncateEntry)
	retried := &retry.Insert.Blocks[0]
	verdict, _ := identity.Decide(state, manifest.Block{BlockIdentity: retried.BlockIdentity, Window: manifest.Window{Seconds: 30}}, writes)
	retried.Generation, retried.Keys.OriginID = verdict.Generation, verdict.OriginID
	writes = append(writes, applyAtSeconds(state, 102, retry)...)
	for insert, expected := range map[*manifest.Insert]manifest.VerdictKind{first.Insert: manifest.NewBlock, second.Insert: manifest.DuplicateBlock} {
		block := manifest.Block{BlockIdentity: insert.Blocks[0].BlockIdentity, IsReloaded: true, OriginRule: manifest.KeepBothOrigins}
		if verdict, _ := identity.Decide(state, block, writes); verdict.Kind != expected {
			t.Errorf("generation %d: verdict %+v, expected kind %d", block.Generation, verdict, expected)
		}
	}
}

// Two equal inserts without an origin ID have the indexes 1 and 3, and each is dropped.
func TestReloadedInsertDoesNotTakeWindowOfEqualOne(t *testing.T) {
	for name, test := range map[string]struct {
		firstSeconds, retrySeconds uint64
		sourceIndexes              []uint64 // Of each load.
		isFirstSwept               bool
		expected                   manifest.VerdictKind
	}{
		"first insert":          {10, 101, []uint64{1}, false, manifest.AmbiguousBlock},
		"swept first insert":    {10, 101, []uint64{1}, true, manifest.AmbiguousBlock},
		"first insert twice":    {10, 101, []uint64{1, 5}, false, manifest.AmbiguousBlock},
		"second insert":         {10, 101, []uint64{3}, false, manifest.DuplicateBlock},
		"second insert twice":   {10, 101, []uint64{3, 5}, false, manifest.DuplicateBlock},
		"first of two attempts": {90, 101, []uint64{1}, false, manifest.DuplicateBlock},
		"after both windows":    {10, 131, []uint64{1}, false, manifest.NewBlock},
	} {
		state := manifest.New()
		writes := applyAtSeconds(state, test.firstSeconds, createTokenlessEntry(0))
		if test.isFirstSwept {
			writes = nil
		}
		for _, sourceIndex := range slices.Concat([]uint64{0}, test.sourceIndexes) {
			truncate := manifest.Change{PreviousVersion: state.Version, Version: state.Version + 1, Operations: truncateEntry.Change.Operations}
			applyAtSeconds(state, 100, manifest.Entry{Change: &truncate})
			entry := createTokenlessEntry(0)
			entry.Insert.Blocks[0].BlockOrigin = manifest.Block{IsReloaded: sourceIndex != 0, SourceIndex: sourceIndex}.GetOrigin()
			writes = append(writes, applyAtSeconds(state, 100, entry)...)
		}
		retry := manifest.Block{BlockIdentity: createTokenlessEntry(7).Insert.Blocks[0].BlockIdentity, Window: manifest.Window{Seconds: 30}}
		if verdict, _ := identity.DecideAt(state, test.retrySeconds, retry, writes, nil); verdict.Kind != test.expected {
			t.Errorf("%s: verdict %+v, expected kind %d", name, verdict, test.expected)
		}
		if name == "first insert" {
			withoutSecond := slices.DeleteFunc(writes, func(write manifest.BlockWrite) bool { return write.Position.Index == 3 })
			if verdict, _ := identity.DecideAt(state, test.retrySeconds, retry, withoutSecond, nil); verdict.Kind != manifest.NewBlock {
				t.Errorf("without the second insert: verdict %+v, expected a new block", verdict)
			}
		}
	}
}

func TestRenumberedBlockConflictsWithOtherAttempt(t *testing.T) {
	const firstAttemptID, otherAttemptID = 1 << 20, 2 << 20
	state, loaded := manifest.New(), createTokenlessEntry(0)
	writes := applyAtSeconds(state, 100, createTokenlessEntry(7))
	block := manifest.Block{BlockIdentity: loaded.Insert.Blocks[0].BlockIdentity, IsReloaded: true, OriginRule: manifest.KeepBothOrigins}
	block.Generation, block.PartitionSetHash = window.RenumberGeneration(0, firstAttemptID), 1
	loaded.Insert.Blocks[0].BlockIdentity, loaded.Insert.Blocks[0].BlockOrigin = block.BlockIdentity, block.GetOrigin()
	writes = append(writes, applyAtSeconds(state, 101, loaded)...)
	for name, test := range map[string]struct {
		attemptID                    uint64
		generation, partitionSetHash uint32
		partition                    string
		expected                     manifest.VerdictKind
	}{
		"same attempt":     {firstAttemptID, 0, 1, "a", manifest.DuplicateBlock},
		"other attempt":    {otherAttemptID, 0, 1, "a", manifest.ConflictBlock},
		"moved attempt":    {otherAttemptID, 0, 2, "b", manifest.ConflictBlock},
		"absent partition": {otherAttemptID, 0, 1, "b", manifest.NewBlock},
		"other generation": {otherAttemptID, 1, 1, "a", manifest.NewBlock},
	} {
		block.Generation = window.RenumberGeneration(test.generation, test.attemptID)
		block.PartitionSetHash, block.SourcePartition = test.partitionSetHash, test.partition
		if verdict, _ := identity.Decide(state, block, writes); verdict.Kind != test.expected {
			t.Errorf("%s: verdict %+v, expected kind %d", name, verdict, test.expected)
		}
	}
}

func TestAbsentPartitionOfIncompleteInsertIsNotAmbiguous(t *testing.T) {
	for name, test := range map[string]struct {
		frozenPartition    string
		partitionCount     uint32
		expectedRangeCount int // The block ID and its alias each have a record.
	}{
		"absent partition":                   {"b", 2, 0},
		"present partition":                  {"a", 2, 2},
		"complete insert in other partition": {"b", 1, 2},
	} {
		state, entry := manifest.New(), createTokenlessEntry(0)
		entry.Insert.Blocks[0].PartitionCount = test.partitionCount
		writes := applyAtSeconds(state, 10, entry)
		block := manifest.Block{BlockIdentity: entry.Insert.Blocks[0].BlockIdentity}
		rows := window.ListAmbiguousRows(state, block, manifest.Range{Partition: test.frozenPartition, Min: 5, Max: 5}, 2, writes)
		if len(rows) != test.expectedRangeCount {
			t.Errorf("%s: ambiguous rows %v, expected %d ranges", name, rows, test.expectedRangeCount)
		}
	}
}

// LOSS-13. The first insert is logged at 10 s with a window of 30 s and dropped. An equal one is stored, and then the first is loaded.
func TestLoadBesideEqualInsertOfUncertainAgeIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		epochStart   manifest.EpochStart
		equalSeconds uint64
		isSwept      bool
		expected     manifest.VerdictKind
	}{
		"certain retry":        {manifest.EpochStart{}, 20, false, manifest.DuplicateBlock},
		"end of the window":    {manifest.EpochStart{}, 40, false, manifest.ConflictBlock},
		"swept record":         {manifest.EpochStart{}, 40, true, manifest.ConflictBlock},
		"after the window":     {manifest.EpochStart{}, 41, false, manifest.NewBlock},
		"after forced restore": {manifest.EpochStart{LacksRecords: true}, 20, false, manifest.ConflictBlock},
	} {
		for _, firstGeneration := range []uint32{0, 1} {
			state, first, equal := manifest.New(), createTokenlessEntry(1<<32|1), createTokenlessEntry(2<<32|2)
			first.Insert.Blocks[0].Generation = firstGeneration
			writes := applyAtSeconds(state, 10, first)
			applyAtSeconds(state, 11, truncateEntry)
			epochStart := &manifest.Entry{EpochStart: &test.epochStart}
			epochStart.AssignPosition(state.Head, state.Head.Position.Epoch+1)
			state.Apply(epochStart)

			stored := &equal.Insert.Blocks[0]
			verdict, _ := identity.DecideAt(state, test.equalSeconds, manifest.Block{BlockIdentity: stored.BlockIdentity, Window: manifest.Window{Seconds: 30}}, writes, nil)
			if verdict.Kind != manifest.NewBlock {
				t.Fatalf("%s: the equal insert has verdict %+v, expected a new block", name, verdict)
			}
			if stored.Generation, stored.Keys.OriginID = verdict.Generation, verdict.OriginID; test.isSwept {
				writes = nil
			}
			writes = append(writes, applyAtSeconds(state, test.equalSeconds, equal)...)
			block := manifest.Block{BlockIdentity: first.Insert.Blocks[0].BlockIdentity, IsReloaded: true, OriginRule: manifest.KeepBothOrigins, SourceSeconds: 10}
			if verdict, _ := identity.Decide(state, block, writes); verdict.Kind != test.expected {
				t.Errorf("%s, generation %d: the load has verdict %+v, expected kind %d", name, firstGeneration, verdict, test.expected)
			}

			// WRONG-910: both are dropped, the index has deleted their records, and one is loaded before the other.
			for loadedIndex, entries := range [][2]manifest.Entry{{first, equal}, {equal, first}} {
				state, loaded := manifest.New(), createTokenlessEntry(0)
				loaded.Insert.Blocks[0].BlockIdentity = entries[0].Insert.Blocks[0].BlockIdentity
				loaded.Insert.Blocks[0].BlockOrigin = manifest.BlockOrigin{IsReloaded: true, IsReplayed: true}
				writes := applyAtSeconds(state, 1000, loaded)
				block.BlockIdentity = entries[1].Insert.Blocks[0].BlockIdentity
				if verdict, _ := identity.Decide(state, block, writes); verdict.Kind != test.expected && test.expected != manifest.DuplicateBlock {
					t.Errorf("%s, generation %d: the load beside attempt %d has verdict %+v, expected kind %d", name, firstGeneration, loadedIndex, verdict, test.expected)
				}
			}
		}
	}
}
