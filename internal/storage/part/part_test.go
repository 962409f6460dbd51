package part_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/storage/codec"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the golden files")

func TestBuildAndReadEveryType(t *testing.T) {
	types := vectortest.ListTypes(t)
	for seed := range types {
		t.Run(types[seed].String(), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 2))
			table := parttest.NewTable(types, schema.ColumnID(seed+1), schema.ColumnID(1+random.IntN(len(types))))
			rowCounts := []int{random.IntN(10), random.IntN(20_000 >> (seed % 4 * 3))}
			identity, block := parttest.NewIdentity(table, 5, rowCounts...), parttest.GenerateBlock(random, table, rowCounts[0]+rowCounts[1])
			file := parttest.NewStore(part.CacheOptions{}).Build(t, identity, block)
			require.NoError(t, file.Verify(t.Context(), nil))

			block.Vectors = append(block.Vectors, parttest.ListInsertIndexes(identity.Inserts, 0))
			table = parttest.WithInsertColumn(table)
			sorted := parttest.SortBlock(table, block)
			parttest.CheckRows(t, table, file, sorted)
			checkIndexes(t, table, file, sorted, true)
		})
	}
}

// checkIndexes compares the ranges, the keys and a selection of each granule with the rows.
func checkIndexes(t *testing.T, table *schema.Table, file *part.File, sorted *column.Block, hasCodes bool) {
	reader, start := part.NewReader(table, nil), 0
	require.NoError(t, parttest.VisitGranules(file, func(segment *part.Segment, granule int) error {
		end := start + segment.GetRowCount(granule)
		keys, err := segment.GetKeys()
		require.NoError(t, err)
		for position, id := range table.SortKey {
			values := sorted.Vectors[id-1]
			vectortest.CheckEqual(t, "last key", keys[position].Slice(granule+1, granule+2), values.Slice(end-1, end))
			if granule == 0 {
				vectortest.CheckEqual(t, "first key", keys[position].Slice(0, 1), values.Slice(start, start+1))
			}
		}
		for index, definition := range table.Columns {
			values, rows := sorted.Vectors[index].Slice(start, end), []uint32{uint32(end-start) / 2, 0, uint32(end - start - 1)}
			ranges, err := segment.GetRanges(definition.ID, definition.Type)
			require.NoError(t, err)
			checkRange(t, definition.Type, ranges, granule, values)
			selected, err := reader.ReadRows(segment, granule, definition.ID, rows)
			require.NoError(t, err)
			vectortest.CheckEqual(t, "selected rows of "+definition.Type.String(), selected, values.Gather(rows))
		}
		for index := 0; index < len(table.Columns) && hasCodes; index++ {
			checkCodes(t, reader, segment, granule, table.Columns[index].ID, sorted.Vectors[index].Slice(start, end))
		}
		start = end
		return nil
	}))
	for index, definition := range table.Columns {
		ranges, err := file.GetRanges(definition.ID, definition.Type)
		require.NoError(t, err)
		checkRange(t, definition.Type, ranges, 0, sorted.Vectors[index])
	}
}

// checkCodes requires exactly the plain string columns to have shared values, and their codes to give expected.
func checkCodes(t *testing.T, reader *part.Reader, segment *part.Segment, granule int, id schema.ColumnID, expected column.Vector) {
	shared, err := reader.ReadSharedValues(segment, id)
	require.NoError(t, err)
	codes, literals, err := reader.ReadCodes(segment, granule, id)
	if _, isString := expected.(column.StringVector); isString != (shared != nil) || isString != (err == nil) {
		t.Fatalf("column %d of %T: shared values %v and error %v", id, expected, shared, err)
	}
	if shared == nil {
		return
	}
	actual, literalCount := column.NewStrings(), 0
	for _, code := range codes {
		if int(code) < shared.Len() {
			actual.Append(shared.Get(int(code)))
		} else {
			actual.Append(literals.Get(literalCount))
			literalCount++
		}
	}
	vectortest.CheckEqual(t, "codes", actual, expected)
	for detail, limit := range map[codec.StringDetail]int{codec.StringEmptiness: 1, codec.StringLength: math.MaxInt} {
		placeholders, err := reader.ReadDetail(segment, granule, id, nil, detail)
		require.NoError(t, err)
		for row := range actual.Len() {
			if length := len(placeholders.(column.StringVector).Get(row)); length != min(len(actual.Get(row)), limit) {
				t.Fatalf("column %d, row %d, detail %d: length %d for a string of %d bytes", id, row, detail, length, len(actual.Get(row)))
			}
		}
	}
}

// checkRange requires the flags to be exact, and bounds to be exact where they exist. Integers must have bounds.
func checkRange(t *testing.T, columnType *column.Type, ranges part.Ranges, index int, values column.Vector) {
	t.Helper()
	flags, expectedFlags := ranges.Flags[index], part.RangeFlags(0)
	lowestOrder, highestOrder := math.MaxInt, math.MinInt
	for row := range values.Len() {
		if nullable, ok := values.(*column.Nullable); ok && nullable.Nulls[row] != 0 {
			expectedFlags |= part.HasNull
		} else if expectedFlags |= part.HasValue; flags&part.HasBounds != 0 {
			lowestOrder = min(lowestOrder, sortkey.Compare(columnType, values, row, ranges.Minimum, index))
			highestOrder = max(highestOrder, sortkey.Compare(columnType, values, row, ranges.Maximum, index))
		}
	}
	if expectedFlags&part.HasValue != 0 && (flags&part.HasBounds != 0 || columnType.Kind.IsInteger()) {
		expectedFlags |= part.HasBounds
	}
	if flags != expectedFlags || flags&part.HasBounds != 0 && (lowestOrder != 0 || highestOrder != 0) {
		t.Fatalf("%s: flags %03b, expected %03b; the extremes compare with the bounds as %d and %d", columnType, flags, expectedFlags, lowestOrder, highestOrder)
	}
}

func TestSeveralSegments(t *testing.T) {
	const rowCount = part.MaximumSegmentRows + 5000
	table, random := parttest.NewTable([]*column.Type{column.Int32, column.String}, 1), rand.New(rand.NewPCG(1, 1))
	keys, names := column.NewFixed[int32](), column.NewStrings()
	for row := range int32(rowCount) {
		keys.Values = append(keys.Values, 1000-row)
		names.AppendString(fmt.Sprint("name ", random.IntN(1<<random.IntN(22))))
	}
	block := &column.Block{RowCount: rowCount, Vectors: []column.Vector{keys, names}}
	file := parttest.NewStore(part.CacheOptions{}).Build(t, parttest.NewIdentity(table, 1, rowCount), block)
	sorted := parttest.SortBlock(table, block)
	parttest.CheckRows(t, table, file, sorted)
	checkIndexes(t, table, file, sorted, true)
	ranges, err := file.GetSegmentRanges(1, column.Int32)
	require.NoError(t, err)
	vectortest.CheckEqual(t, "segment maxima", ranges.Maximum, column.NewFixed[int32](-4000, 1000))
}

func TestRepeatedLongStringGetsBoundedGranules(t *testing.T) {
	table := parttest.NewTable([]*column.Type{column.String})
	values := &column.Dictionary{Codes: make([]uint32, 100), Values: column.NewStrings(strings.Repeat("x", 300_000))}
	block := &column.Block{RowCount: 100, Vectors: []column.Vector{values}}
	file := parttest.NewStore(part.CacheOptions{}).Build(t, parttest.NewIdentity(table, 1, 100), block)
	parttest.CheckRows(t, table, file, block)
	if segment, err := file.LoadSegment(0); err != nil || segment.GetRowCount(0) != 3 {
		t.Errorf("segment %+v and error %v, expected granules of 3 rows", segment, err)
	}
}

func TestPartitionRanges(t *testing.T) {
	nullableInt := column.Int8.WithNullable(true)
	store, oldTable := parttest.NewStore(part.CacheOptions{}), parttest.NewTable([]*column.Type{nullableInt})
	newTable := parttest.NewTable([]*column.Type{nullableInt, column.UInt8})
	build := func(table *schema.Table, isNull uint8, value int8) *part.File {
		vectors := []column.Vector{&column.Nullable{Nulls: []uint8{isNull}, Values: column.NewFixed(value)}, column.NewFixed[uint8](1)}
		return store.Build(t, parttest.NewIdentity(table, 1, 1), &column.Block{RowCount: 1, Vectors: vectors[:len(table.Columns)]})
	}
	files := []*part.File{build(oldTable, 1, 100), build(newTable, 0, 7), build(newTable, 0, -3)}
	partition := part.NewPartition("all", files)
	checkRange(t, nullableInt, partition.GetRanges(1, nullableInt), 0, &column.Nullable{Nulls: []uint8{1, 0, 0}, Values: column.NewFixed[int8](0, 7, -3)})
	withMissingFile := part.NewPartition("all", append(files, store.Cache.NewFile("missing", 1)))
	for name, ranges := range map[string]part.Ranges{"added column": partition.GetRanges(2, column.UInt8), "missing file": withMissingFile.GetRanges(1, nullableInt)} {
		if ranges.Flags[0] != part.HasNull|part.HasValue {
			t.Errorf("%s: flags %03b, expected an unknown range", name, ranges.Flags[0])
		}
	}
}

func TestBuildAppendsToBuffer(t *testing.T) {
	identity := parttest.NewIdentity(parttest.NewEventsTable(), 40, 100, 500)
	data, err := part.Build([]byte("prefix"), identity, parttest.GenerateEvents(0, 600))
	require.NoError(t, err)
	data, hasPrefix := bytes.CutPrefix(data, []byte("prefix"))
	summary, err := part.ReadSummary(data)
	require.NoError(t, err)
	expected := part.Summary{
		TableUUID: identity.Table.UUID, TableVersion: 1, Shard: 1, PartitionID: "20270302", Partition: "20270302", RowCount: 600,
		InsertCount: 2, AttemptIDSum: 81, SizeBytes: uint64(len(data)), UncompressedBytes: summary.UncompressedBytes, Checksum: summary.Checksum,
	}
	if verified, err := part.Verify(bytes.NewReader(data), int64(len(data))); !hasPrefix || err != nil || summary != expected || verified != expected {
		t.Errorf("prefix %t, summary %+v, verified %+v, error %v; expected %+v", hasPrefix, summary, verified, err, expected)
	}
	if len(data) > 600*60 {
		t.Errorf("a part of 600 rows has %d bytes, expected at most 60 for each row", len(data))
	}
}

func TestBuildFromSeveralBlocks(t *testing.T) {
	random, types := rand.New(rand.NewPCG(3, 4)), vectortest.ListTypes(t)
	for range 20 {
		random.Shuffle(len(types), func(i, j int) { types[i], types[j] = types[j], types[i] })
		table := parttest.NewTable(slices.Clone(types[:8]), 2, 1)
		var blocks []*column.Block
		expected := &column.Block{}
		for _, definition := range table.Columns {
			expected.Vectors = append(expected.Vectors, column.NewVector(definition.Type))
		}
		for range 3 {
			block := parttest.GenerateBlock(random, table, 1+random.IntN(500))
			blocks = append(blocks, block)
			expected.AppendRange(block, 0, block.RowCount)
		}
		data, err := part.Build(nil, parttest.NewIdentity(table, 1, expected.RowCount), blocks...)
		require.NoError(t, err)
		file := parttest.NewStore(part.CacheOptions{}).Write(t, data, uint64(expected.RowCount))
		parttest.CheckRows(t, table, file, parttest.SortBlock(table, expected))
	}
}

func TestBuildRejectsMismatchedInput(t *testing.T) {
	table := parttest.NewTable([]*column.Type{column.UInt32})
	for name, block := range map[string]*column.Block{
		"vector type":  {RowCount: 1, Vectors: []column.Vector{column.NewFixed[int32](1)}},
		"vector count": {RowCount: 1},
		"vector size":  {RowCount: 1, Vectors: []column.Vector{column.NewFixed[uint32](1, 2)}},
		"insert rows":  {RowCount: 2, Vectors: []column.Vector{column.NewFixed[uint32](1, 2)}},
	} {
		if _, err := part.Build(nil, parttest.NewIdentity(table, 1, 1), block); err == nil {
			t.Errorf("Build accepted a wrong %s", name)
		}
	}
}

func TestReaderRejectsChangedColumnType(t *testing.T) {
	block := &column.Block{RowCount: 1, Vectors: []column.Vector{column.NewFixed[uint32](1)}}
	file := parttest.NewStore(part.CacheOptions{}).Build(t, parttest.NewIdentity(parttest.NewTable([]*column.Type{column.UInt32}), 1, 1), block)
	table := parttest.NewTable([]*column.Type{column.Int32})
	if _, err := parttest.ReadColumn(part.NewReader(table, nil), file, table.Columns[0]); err == nil || errors.Is(err, part.ErrCorrupt) {
		t.Errorf("error %v, expected a type mismatch", err)
	}
}

// newGoldenPart returns rows that use every encoding. They depend on no random number generator.
func newGoldenPart() (part.Identity, *column.Block) {
	const rowCount = 300
	nameType := column.String.WithLowCardinality(true)
	table := parttest.NewTable([]*column.Type{
		column.DateTime, column.Date, column.UInt64, column.Int16, column.UInt64, column.UInt64, column.Int64, column.Float64,
		column.Float32, column.UUID, nameType.WithNullable(true), column.String, column.String, column.MapOf(nameType, column.Int8),
	}, 2, 1)
	table.UUID = "00000000-0000-4000-8000-000000000001" // Has its own symbol tables.
	block := &column.Block{RowCount: rowCount}
	for row := range uint64(rowCount) {
		hash := (row*row + 1) * 0x9e3779b97f4a7c15
		entries := &column.Tuple{Fields: []column.Vector{column.NewStrings("a", "b"), column.NewFixed(int8(row), -1)}}
		for index, value := range []column.Vector{
			column.NewFixed(uint32(1_800_000_000 - row*1001 + hash>>62)), column.NewFixed[uint16](20879), column.NewFixed(hash),
			column.NewFixed(int16(hash>>58) - 30), column.NewFixed(row / 100 * row / 100 << 50), column.NewFixed((hash>>62 + 1) * (hash>>62 + 7) * 0x1234567 % 1000003),
			column.NewFixed(int64(hash>>57) * 10_000), column.NewFixed(float64(hash>>54) / 100), column.NewFixed(float32(1) / float32(row)),
			column.NewFixed(column.Int128{Low: row, High: ^row}),
			&column.Nullable{Nulls: []uint8{uint8(row % 7 / 6)}, Values: column.NewStrings([]string{"red", "green", ""}[row%3])},
			column.NewStrings(fmt.Sprintf("https://example.org/%x", (row%250+1)*0x9e3779b97f4a7c15)),
			column.NewStrings(strings.Repeat(fmt.Sprint("line ", row, "\n"), 30)),
			&column.Array{Offsets: []uint32{0, uint32(row % 3)}, Elements: entries},
		} {
			if row == 0 {
				block.Vectors = append(block.Vectors, column.NewVector(table.Columns[index].Type))
			}
			block.Vectors[index].AppendRange(value, 0, 1)
		}
	}
	return parttest.NewIdentity(table, 1, 100, 200), block
}

func readGolden(t testing.TB, path string, current []byte) []byte {
	if *shouldUpdate && strings.Contains(path, "version5") {
		require.NoError(t, os.WriteFile(path, current, 0o600))
	}
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

// TestGoldenFile fails if the program can no longer read what an earlier version wrote. The writer may choose
// other encodings, and the other tests show that the reader understands those.
func TestGoldenFile(t *testing.T) {
	identity, block := newGoldenPart()
	for index := range identity.Inserts {
		identity.Inserts[index].TableVersion = identity.Table.Version
	}
	checkGoldenFile(t, "testdata/version1", identity, block)
	identity.Inserts[0].TableVersion, identity.Inserts[0].Generation, identity.Inserts[0].PartitionSetHash = 7, 8, 9
	checkGoldenFile(t, "testdata/version2", identity, block)
	identity.Inserts[0].ClockSeconds = 10
	checkGoldenFile(t, "testdata/version3", identity, block)
	identity.Inserts[0].Keys = schema.InsertKeys{ValueDigest: schema.Digest{11}, InputDigest: schema.Digest{12}, RequestID: schema.BlockID{13}, OriginID: 14}
	identity.Inserts[0].SourceVersion = 15
	checkGoldenFile(t, "testdata/version4", identity, block)
}

func TestInsertRecordKeepsDigestSeed(t *testing.T) {
	identity, block := newGoldenPart()
	identity.Inserts[0].Keys = schema.InsertKeys{ValueDigest: schema.Digest{11}, DigestSeed: 1<<63 + 12}
	data, err := part.Build(nil, identity, block)
	require.NoError(t, err)
	inserts, err := parttest.NewStore(part.CacheOptions{}).Write(t, data, 300).ListInserts()
	require.NoError(t, err)
	if actual, expected := inserts[0].Keys, identity.Inserts[0].Keys; actual != expected {
		t.Errorf("keys %v, expected %v", actual, expected)
	}
}

func checkGoldenFile(t *testing.T, pathPrefix string, identity part.Identity, block *column.Block) {
	current, err := part.Build(nil, identity, block)
	require.NoError(t, err)
	checkGoldenData(t, pathPrefix, current, identity, block)
}

// checkGoldenData takes what this program writes for block as current.
func checkGoldenData(t *testing.T, pathPrefix string, current []byte, identity part.Identity, block *column.Block) {
	data := readGolden(t, pathPrefix+".part", current)
	file, sorted := parttest.NewStore(part.CacheOptions{}).Write(t, data, uint64(block.RowCount)), parttest.SortBlock(identity.Table, block)
	parttest.CheckRows(t, identity.Table, file, sorted)
	checkIndexes(t, identity.Table, file, sorted, !isInline(data))
	if inserts, err := file.ListInserts(); err != nil || !slices.Equal(inserts, identity.Inserts) {
		t.Errorf("inserts %v and error %v, expected %v", inserts, err, identity.Inserts)
	}
	var description bytes.Buffer
	require.NoError(t, part.Describe(&description, bytes.NewReader(data), int64(len(data))))
	if expected := readGolden(t, pathPrefix+".txt", description.Bytes()); !bytes.Equal(description.Bytes(), expected) {
		t.Errorf("description:\n%s\nexpected:\n%s", &description, expected)
	}
}
