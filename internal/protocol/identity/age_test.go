package identity_test

import (
	"math"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func TestReplayDoesNotAdvanceCountWindow(t *testing.T) {
	for name, rule := range map[string]manifest.OriginRule{"salvage": manifest.IgnoreOrigin, "load": manifest.RefuseUnknownRetry} {
		state, first, replayed := manifest.New(), createTokenlessEntry(1), createTokenlessEntry(2)
		writes := applyAtSeconds(state, 10, first)
		replayed.Insert.Blocks[0].ID, replayed.Insert.Blocks[0].BlockOrigin = schema.BlockID{1}, manifest.Block{IsReplayed: true, OriginRule: rule}.GetOrigin()
		applyAtSeconds(state, 11, replayed)
		retry := manifest.Block{BlockIdentity: first.Insert.Blocks[0].BlockIdentity, Window: manifest.Window{Count: 1}}
		if verdict, _ := identity.Decide(state, retry, writes); verdict.Kind != manifest.DuplicateBlock {
			t.Errorf("%s: verdict %+v, expected a duplicate", name, verdict)
		}
	}
}

// The insert is logged at 1,000 s with a window of 600 s, so an epoch can leave 11 s unlogged. The later epochs start at 1,100 s.
func TestEqualInsertIsRefusedWhereItsAgeIsUncertain(t *testing.T) {
	const duplicate, ambiguous, stored = manifest.DuplicateBlock, manifest.AmbiguousBlock, manifest.NewBlock
	type verdictsBySeconds = map[uint64]manifest.VerdictKind
	window, failover, forcedRestore := manifest.Window{Seconds: 600}, manifest.EpochStart{}, manifest.EpochStart{LacksRecords: true}
	for name, test := range map[string]struct {
		epochStarts                   []manifest.EpochStart
		isReplayed, isFromFile        bool
		hasSource, hasAbsentPartition bool
		window                        manifest.Window
		expected                      verdictsBySeconds
	}{
		"one epoch": {window: window, expected: verdictsBySeconds{1600: duplicate, 1601: stored}},
		"two failovers": {
			epochStarts: []manifest.EpochStart{failover, failover}, window: window,
			expected: verdictsBySeconds{1578: duplicate, 1579: ambiguous, 1600: ambiguous, 1601: stored},
		},
		"many short epochs": {
			epochStarts: slices.Repeat([]manifest.EpochStart{failover}, 100), window: window, expected: verdictsBySeconds{1144: duplicate, 1145: ambiguous},
		},
		"failover and a longer window": {
			epochStarts: []manifest.EpochStart{failover}, window: manifest.Window{Seconds: 1200},
			expected: verdictsBySeconds{1579: duplicate, 1580: ambiguous, 2201: stored},
		},
		"failover and a count window": {epochStarts: []manifest.EpochStart{failover}, window: manifest.Window{Count: 1}, expected: verdictsBySeconds{9999: duplicate}},
		"forced restore":              {epochStarts: []manifest.EpochStart{forcedRestore}, window: window, expected: verdictsBySeconds{1100: ambiguous, 1601: stored}},
		"forced restore and a source": {
			epochStarts: []manifest.EpochStart{forcedRestore}, hasSource: true, window: window, expected: verdictsBySeconds{1700: ambiguous, 1701: stored},
		},
		"forced restore and an absent partition": {
			epochStarts: []manifest.EpochStart{forcedRestore}, hasAbsentPartition: true, window: window, expected: verdictsBySeconds{1700: ambiguous, 1701: stored},
		},
		"forced restore and an endless window": {
			epochStarts: []manifest.EpochStart{forcedRestore}, window: manifest.Window{Seconds: math.MaxUint32}, expected: verdictsBySeconds{1700: duplicate},
		},
		"replay":    {isReplayed: true, window: window, expected: verdictsBySeconds{1000: ambiguous, 1601: stored}},
		"part file": {isFromFile: true, window: window, expected: verdictsBySeconds{1000: ambiguous, 1601: stored}},
	} {
		state, entry := manifest.New(), createTokenlessEntry(1)
		written := &entry.Insert.Blocks[0]
		if written.WindowSeconds, written.IsReplayed = window.Seconds, test.isReplayed; test.hasAbsentPartition {
			written.PartitionCount++
		}
		writes := applyAtSeconds(state, 1000, entry)[:1]
		if test.isFromFile {
			writes[0].MinIndex = writes[0].Position.Index
		}
		for _, start := range test.epochStarts {
			applyAtSeconds(state, 1100, manifest.Entry{})
			epochStart := &manifest.Entry{EpochStart: &start}
			epochStart.AssignPosition(state.Head, state.Head.Position.Epoch+1)
			state.Apply(epochStart)
		}
		block := manifest.Block{BlockIdentity: written.BlockIdentity, Window: test.window}
		if test.hasSource {
			block.StatementID = schema.BlockID{1}
		}
		for nowSeconds, expected := range test.expected {
			if verdict, _ := identity.DecideAt(state, nowSeconds, block, writes, nil); verdict.Kind != expected {
				t.Errorf("%s: verdict %+v at %d s, expected kind %d", name, verdict, nowSeconds, expected)
			}
		}
	}
}

func TestTokenIsDuplicateWhateverItsAge(t *testing.T) {
	block := manifest.Block{ID: identity.MakeTokenID("a"), BlockIdentity: manifest.BlockIdentity{ContentHash: schema.ContentHash{1}, PartitionCount: 1}}
	state := manifest.New()
	writes := applyAtSeconds(state, 10, manifest.Entry{Insert: &manifest.Insert{Parts: []manifest.NewPart{{Partition: "a"}}, Blocks: []manifest.InsertedBlock{{
		ID: block.ID, BlockIdentity: block.BlockIdentity, Parts: []int{0}, BlockOrigin: manifest.BlockOrigin{IsReplayed: true},
	}}}})
	applyAtSeconds(state, 1e9, manifest.Entry{EpochStart: &manifest.EpochStart{LacksRecords: true}})
	if verdict, _ := identity.Decide(state, block, writes); identity.GetKind(block) != identity.Token || verdict.Kind != manifest.DuplicateBlock {
		t.Errorf("kind %d with verdict %+v, expected a token and a duplicate", identity.GetKind(block), verdict)
	}
}
