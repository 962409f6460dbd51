package part_test

import (
	"math/rand/v2"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

const inlineVersion = 5

// getFooter returns the payload of the footer block, which begins with the format version, and the offset of that.
func getFooter(data []byte) (payload []byte, offset int) {
	offset = findBlockStart(data, len(data)-12, 0)
	return data[offset : len(data)-20], offset
}

func isInline(data []byte) bool {
	footer, _ := getFooter(data)
	return footer[0] == inlineVersion
}

func newSmallGoldenPart() (part.Identity, *column.Block) {
	identity, block := newGoldenPart()
	return parttest.NewIdentity(identity.Table, 1, 3, 5), block.Slice(0, 8)
}

func TestInlinePartOfEveryType(t *testing.T) {
	types, inlineCount := vectortest.ListTypes(t), 0
	for seed := range 4 * len(types) {
		random := rand.New(rand.NewPCG(uint64(seed), 3))
		table := parttest.NewTable([]*column.Type{types[seed%len(types)], types[random.IntN(len(types))]}, []schema.ColumnID{1, 2}[:random.IntN(3)]...)
		rowCounts := []int{1 + random.IntN(6), random.IntN(6)}
		identity, block := parttest.NewIdentity(table, 5, rowCounts...), parttest.GenerateBlock(random, table, rowCounts[0]+rowCounts[1])
		data := parttest.BuildInline(t, identity, block.Slice(0, 1), block.Slice(1, block.RowCount))
		inlineCount += int(column.ToByte(isInline(data)))
		file := parttest.NewStore(part.CacheOptions{}).Write(t, data, uint64(block.RowCount))
		require.NoError(t, file.Verify(t.Context(), nil))

		block.Vectors = append(block.Vectors, parttest.ListInsertIndexes(identity.Inserts, 0))
		table = parttest.WithInsertColumn(table)
		sorted := parttest.SortBlock(table, block)
		parttest.CheckRows(t, table, file, sorted)
		checkIndexes(t, table, file, sorted, !isInline(data))
	}
	if inlineCount < 3*len(types) {
		t.Errorf("%d of %d parts are inline, expected at least three quarters", inlineCount, 4*len(types))
	}
}

func TestOnlyFewBytesAreInline(t *testing.T) {
	table := parttest.NewTable([]*column.Type{column.String})
	for name, c := range map[string]struct {
		valueBytes, rowCount int
		expectedIsInline     bool
	}{"short": {100, 10, true}, "long": {10_000, 1, false}, "repeated": {1000, 10, false}} {
		values := &column.Dictionary{Codes: make([]uint32, c.rowCount), Values: column.NewStrings(string(make([]byte, c.valueBytes)))}
		data := parttest.BuildInline(t, parttest.NewIdentity(table, 1, c.rowCount), &column.Block{RowCount: c.rowCount, Vectors: []column.Vector{values}})
		if isInline(data) != c.expectedIsInline {
			t.Errorf("%s values: inline is %t, expected %t", name, !c.expectedIsInline, c.expectedIsInline)
		}
	}
}

func TestGoldenInlinePart(t *testing.T) {
	identity, block := newSmallGoldenPart()
	checkGoldenData(t, "testdata/version5", parttest.BuildInline(t, identity, block), identity, block)
}

func TestEveryDamagedByteOfInlinePartIsDetected(t *testing.T) {
	identity, block := newSmallGoldenPart()
	checkEveryDamagedByte(t, identity.Table, parttest.SortBlock(identity.Table, block), parttest.BuildInline(t, identity, block))
}

func FuzzInlineFooter(f *testing.F) {
	identity, block := newSmallGoldenPart()
	original := parttest.BuildInline(f, identity, block)
	footer, offset := getFooter(original)
	f.Add(footer)
	f.Fuzz(func(t *testing.T, footer []byte) {
		checkErrorsAreClassified(t, identity.Table, appendFooter(original[:offset], footer))
	})
}
