// Package parttest builds and reads parts for tests and benchmarks.
package parttest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// NewTable returns a table whose column i has types[i] and the ID i+1.
func NewTable(types []*column.Type, sortKey ...schema.ColumnID) *schema.Table {
	table := &schema.Table{
		UUID: "8d2f1c1e-52b7-4c0a-9d35-6f1f0c7e4a10", Database: "test", Name: "rows", Version: 1, SortKey: sortKey,
		NextColumnID: schema.ColumnID(len(types) + 1),
	}
	for index, columnType := range types {
		table.Columns = append(table.Columns, schema.Column{ID: schema.ColumnID(index + 1), Name: fmt.Sprintf("c%d", index+1), Type: columnType})
	}
	return table
}

// NewEventsTable returns ads.events.
func NewEventsTable() *schema.Table {
	fields := append(slices.Clone(workload.EventFields), column.Field{Name: "event_date", Type: column.Date})
	types := make([]*column.Type, len(fields))
	for index, field := range fields {
		types[index] = field.Type
	}
	table := NewTable(types, workload.AdvertiserID+1, workload.CampaignID+1, workload.EventTime+1)
	table.UUID, table.Database, table.Name = "3b0c7a55-1e9d-4f62-8a47-c2d9e5b61f03", "ads", "events"
	for index, field := range fields {
		table.Columns[index].Name = field.Name
	}
	return table
}

// GenerateEvents returns batch number of a stream of 50,000 rows a second, in the columns of NewEventsTable.
func GenerateEvents(number, rowCount int) *column.Block {
	duration := time.Duration(rowCount) * time.Second / 50_000
	start := time.Date(2027, 3, 2, 1, 0, 0, 0, time.UTC).Add(time.Duration(number) * duration)
	block := workload.NewGenerator(1).Generate(workload.Batch{Number: uint64(number), RowCount: rowCount, StartTime: start, Duration: duration})
	block.Vectors = append(block.Vectors, column.Repeat(column.NewFixed(uint16(start.Unix()/86400)), 0, rowCount))
	return block
}

// GenerateBlock returns random rows of table.
func GenerateBlock(random *rand.Rand, table *schema.Table, rowCount int) *column.Block {
	block := &column.Block{RowCount: rowCount}
	for _, definition := range table.Columns {
		block.Vectors = append(block.Vectors, vectortest.Generate(random, definition.Type, rowCount))
	}
	return block
}

// NewIdentity returns an identity with one insert for each of rowCounts. Their digests count from firstDigest.
func NewIdentity(table *schema.Table, firstDigest uint64, rowCounts ...int) part.Identity {
	identity := part.Identity{Table: table, Shard: 1, PartitionID: "20270302", Partition: "20270302"}
	for index, rowCount := range rowCounts {
		insert := part.Insert{RowCount: uint64(rowCount), AttemptIDSum: firstDigest + uint64(index), PartitionCount: uint32(index) + 1}
		copy(insert.BlockID[:], fmt.Sprintf("block %d", insert.AttemptIDSum))
		copy(insert.ContentHash[:], fmt.Sprintf("hash %d", insert.AttemptIDSum))
		identity.Inserts = append(identity.Inserts, insert)
	}
	return identity
}

// SortBlock returns block in the stable order of the table's sort key, by comparison.
func SortBlock(table *schema.Table, block *column.Block) *column.Block {
	var keys []sortkey.Column
	for _, id := range table.SortKey {
		index := slices.IndexFunc(table.Columns, func(c schema.Column) bool { return c.ID == id })
		keys = append(keys, sortkey.Column{Vector: block.Vectors[index], Type: table.Columns[index].Type})
	}
	rows := column.FillSequence(nil, block.RowCount)
	slices.SortFunc(rows, func(i, j uint32) int {
		if order := sortkey.CompareRows(keys, int(i), keys, int(j)); order != 0 {
			return order
		}
		return int(i) - int(j)
	})
	return block.Gather(rows)
}

// Store is a directory of parts.
type Store struct {
	FS        vfs.FS
	Cache     *part.Cache
	directory string
	fileCount int
}

// NewStore returns a store in memory.
func NewStore(options part.CacheOptions) *Store {
	fs := vfs.NewMem()
	return &Store{FS: fs, Cache: part.NewCache(fs, options)}
}

// NewDiskStore returns a store in a temporary directory.
func NewDiskStore(t testing.TB) *Store {
	store := &Store{FS: vfs.Default, Cache: part.NewCache(vfs.Default, part.CacheOptions{}), directory: t.TempDir()}
	t.Cleanup(func() { require.NoError(t, store.Cache.Close()) })
	return store
}

// Write stores data as a new file.
func (s *Store) Write(t testing.TB, data []byte, rowCount uint64) *part.File {
	t.Helper()
	s.fileCount++
	path := s.FS.PathJoin(s.directory, fmt.Sprintf("%d.part", s.fileCount))
	file, err := s.FS.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(data)) // A file system in memory can modify its argument.
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return s.Cache.NewFile(path, rowCount)
}

// Build stores block as a new part.
func (s *Store) Build(t testing.TB, identity part.Identity, block *column.Block) *part.File {
	t.Helper()
	data, err := part.Build(nil, identity, block)
	require.NoError(t, err)
	return s.Write(t, data, uint64(block.RowCount))
}

// BuildInline returns a part that is inline if blocks are small enough.
func BuildInline(t testing.TB, identity part.Identity, blocks ...*column.Block) []byte {
	t.Helper()
	builder := part.AcquireBuilder()
	defer builder.Release()
	builder.AllowsInline = true
	data, err := builder.Build(nil, identity, part.CompressionAuto, blocks...)
	require.NoError(t, err)
	return data
}

// VisitGranules calls visit for each granule of file until it returns an error.
func VisitGranules(file *part.File, visit func(segment *part.Segment, granule int) error) error {
	segmentCount, err := file.GetSegmentCount()
	for index := 0; index < segmentCount && err == nil; index++ {
		var segment *part.Segment
		segment, err = file.LoadSegment(index)
		for granule := 0; err == nil && granule < segment.GranuleCount(); granule++ {
			err = visit(segment, granule)
		}
	}
	return err
}

// ReadColumn returns all rows of one column.
func ReadColumn(reader *part.Reader, file *part.File, definition schema.Column) (column.Vector, error) {
	result := column.NewVector(definition.Type)
	return result, VisitGranules(file, func(segment *part.Segment, granule int) error {
		vector, err := reader.Read(segment, granule, definition.ID)
		if err == nil {
			result.AppendRange(vector, 0, vector.Len())
		}
		return err
	})
}

// CheckRows fails the test unless file holds exactly the rows of expected, in order.
func CheckRows(t testing.TB, table *schema.Table, file *part.File, expected *column.Block) {
	t.Helper()
	reader := part.NewReader(table, nil)
	for index, definition := range table.Columns {
		actual, err := ReadColumn(reader, file, definition)
		require.NoError(t, err)
		vectortest.CheckEqual(t, fmt.Sprintf("column %s %s", definition.Name, definition.Type), actual, expected.Vectors[index])
	}
}

// WithInsertColumn returns table with the hidden insert column as its last column.
func WithInsertColumn(table *schema.Table) *schema.Table {
	result := *table
	result.Columns = append(slices.Clone(table.Columns), schema.Column{ID: part.InsertColumnID, Name: "insert", Type: column.UInt32})
	return &result
}

// ListInsertIndexes returns the hidden column of unsorted rows whose inserts are numbered from firstIndex.
func ListInsertIndexes(inserts []part.Insert, firstIndex int) column.Vector {
	indexes := column.NewFixed[uint32]()
	for index, insert := range inserts {
		indexes.Values = append(indexes.Values, slices.Repeat([]uint32{uint32(firstIndex + index)}, int(insert.RowCount))...)
	}
	return indexes
}
