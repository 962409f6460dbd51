package manifest

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

func TestRefusalsMakeOnlyTheirOwnRetryAmbiguous(t *testing.T) {
	const windowSeconds, writtenSeconds = 10, 100
	blockID, statementID, otherID := schema.BlockID{1}, schema.BlockID{2}, schema.BlockID{3}
	for name, c := range map[string]struct {
		refusedID      schema.BlockID
		refusedSeconds []uint64
		otherIDCount   int
		nowSeconds     uint64
		expected       VerdictKind
	}{
		"within the window":          {statementID, []uint64{105}, 0, 110, DuplicateBlock},
		"statement":                  {statementID, []uint64{105, 115, 125}, 0, 135, AmbiguousBlock},
		"block":                      {blockID, []uint64{110}, 0, 111, AmbiguousBlock},
		"other statement":            {otherID, []uint64{105, 115}, 0, 116, NewBlock},
		"a window after the last":    {statementID, []uint64{105, 115}, 0, 126, NewBlock},
		"first after the window":     {statementID, []uint64{111}, 0, 112, NewBlock},
		"gap of more than a window":  {statementID, []uint64{105, 116}, 0, 117, NewBlock},
		"in the shared period":       {statementID, []uint64{105}, 2 * maxRefusalPeriods, 115, AmbiguousBlock},
		"begun in the shared period": {statementID, []uint64{105, 115}, 2 * maxRefusalPeriods, 125, AmbiguousBlock},
	} {
		state := New()
		applyEntry := func(entry *Entry) []BlockWrite {
			entry.AssignPosition(state.Head, 1)
			state.Apply(entry)
			return entry.GetBlockWrites(state.InsertClock)
		}
		applyRefusal := func(id schema.BlockID, seconds uint64) {
			applyEntry(&Entry{ClockSeconds: seconds, Refusal: &RefusalPeriod{ID: id, StartSeconds: seconds, EndSeconds: seconds + windowSeconds}})
		}
		writes := applyEntry(&Entry{ClockSeconds: writtenSeconds, Insert: &Insert{
			Parts: []NewPart{{Partition: "a"}}, Blocks: []InsertedBlock{{ID: blockID, Parts: []int{0}}},
		}})
		for index := range c.otherIDCount {
			applyRefusal(schema.BlockID{4, byte(index), byte(index >> 8)}, writtenSeconds)
		}
		for _, seconds := range c.refusedSeconds {
			applyRefusal(c.refusedID, seconds)
		}
		decoded, err := Decode(state.Encode())
		require.NoError(t, err)
		verdict, _ := decoded.DeduplicateAt(c.nowSeconds, Block{ID: blockID, StatementID: statementID, Window: Window{Seconds: windowSeconds}}, writes, nil)
		if verdict.Kind != c.expected || len(decoded.Refusals) > maxRefusalPeriods+1 {
			t.Errorf("%s: verdict %+v with %d periods, expected kind %d", name, verdict, len(decoded.Refusals), c.expected)
		}
	}
}
