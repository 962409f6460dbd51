package identity_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func TestRefusalsMakeOnlyTheirOwnRetryAmbiguous(t *testing.T) {
	const windowSeconds, writtenSeconds = 10, 100
	blockID, statementID, otherID := schema.BlockID{1}, schema.BlockID{2}, schema.BlockID{3}
	for name, c := range map[string]struct {
		refusedID      schema.BlockID
		refusedSeconds []uint64
		otherIDCount   int
		nowSeconds     uint64
		expected       manifest.VerdictKind
	}{
		"within the window":          {statementID, []uint64{105}, 0, 110, manifest.DuplicateBlock},
		"statement":                  {statementID, []uint64{105, 115, 125}, 0, 135, manifest.AmbiguousBlock},
		"block":                      {blockID, []uint64{110}, 0, 111, manifest.AmbiguousBlock},
		"other statement":            {otherID, []uint64{105, 115}, 0, 116, manifest.NewBlock},
		"a window after the last":    {statementID, []uint64{105, 115}, 0, 126, manifest.NewBlock},
		"first after the window":     {statementID, []uint64{111}, 0, 112, manifest.NewBlock},
		"gap of more than a window":  {statementID, []uint64{105, 116}, 0, 117, manifest.NewBlock},
		"in the shared period":       {statementID, []uint64{105}, 2 * manifest.MaxRefusalPeriods, 115, manifest.AmbiguousBlock},
		"begun in the shared period": {statementID, []uint64{105, 115}, 2 * manifest.MaxRefusalPeriods, 125, manifest.AmbiguousBlock},
	} {
		state := manifest.New()
		applyEntry := func(entry *manifest.Entry) []manifest.BlockWrite {
			entry.AssignPosition(state.Head, 1)
			state.Apply(entry)
			return entry.GetBlockWrites(state.InsertClock)
		}
		applyRefusal := func(id schema.BlockID, seconds uint64) {
			applyEntry(&manifest.Entry{ClockSeconds: seconds, Refusal: &manifest.RefusalPeriod{ID: id, StartSeconds: seconds, EndSeconds: seconds + windowSeconds}})
		}
		writes := applyEntry(&manifest.Entry{ClockSeconds: writtenSeconds, Insert: &manifest.Insert{
			Parts: []manifest.NewPart{{Partition: "a"}}, Blocks: []manifest.InsertedBlock{{ID: blockID, Parts: []int{0}}},
		}})
		for index := range c.otherIDCount {
			applyRefusal(schema.BlockID{4, byte(index), byte(index >> 8)}, writtenSeconds)
		}
		for _, seconds := range c.refusedSeconds {
			applyRefusal(c.refusedID, seconds)
		}
		decoded, err := manifest.Decode(state.Encode())
		require.NoError(t, err)
		verdict, _ := identity.DecideAt(decoded, c.nowSeconds, manifest.Block{ID: blockID, StatementID: statementID, Window: manifest.Window{Seconds: windowSeconds}}, writes, nil)
		if verdict.Kind != c.expected || len(decoded.Refusals) > manifest.MaxRefusalPeriods+1 {
			t.Errorf("%s: verdict %+v with %d periods, expected kind %d", name, verdict, len(decoded.Refusals), c.expected)
		}
	}
}
