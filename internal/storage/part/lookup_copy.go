package part

import (
	"bytes"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// copyMetadataBytes bounds the dictionaries and the sparse index of the file of a LookupCopy.
const copyMetadataBytes = 128 << 10

// HashFiles identifies a list of files of one Cache. Unlike their handles, it keeps no removed file in memory.
func HashFiles(files []*File) xxh3.Uint128 {
	return xxh3.Hash128(column.NewFixed(column.MapSlice(files, (*File).GetSerialNumber)...).Bytes())
}

// LookupCopy is the cache entry for some columns of many small files, merged into one file in memory. It is safe for concurrent use.
type LookupCopy struct {
	// ReadCount is for the caller's decision to call Build.
	ReadCount atomic.Int64

	key      cacheKey
	identity copyIdentity
	file     atomic.Pointer[File]
}

// copyIdentity determines the rows of a copy. The definition of the table has its deletes and its defaults.
type copyIdentity struct {
	table          *schema.Table
	files, columns xxh3.Uint128
}

// FindLookupCopy returns the entry for the columns ids of files. It is cached like the metadata of the first of them.
func FindLookupCopy(table *schema.Table, files []*File, ids []schema.ColumnID) *LookupCopy {
	columns := column.NewFixed(column.MapSlice(ids, func(id schema.ColumnID) uint64 { return uint64(id) })...)
	identity := copyIdentity{table, HashFiles(files), xxh3.Hash128(columns.Bytes())}
	key := cacheKey{files[0], int64(identity.files.Lo ^ identity.columns.Lo ^ table.Version), copyEntry}
	const entryBytes = 128
	create := func() (*LookupCopy, int, error) { return &LookupCopy{key: key, identity: identity}, entryBytes, nil }
	cached, _ := loadCached(key, create) // It cannot fail.
	if cached.identity != identity {
		removeCached(key)
		cached, _, _ = create()
	}
	return cached
}

// GetFile returns nil until Build has succeeded. A Reader of the table reads the result, whose sort key is a prefix of the table's.
func (c *LookupCopy) GetFile() *File { return c.file.Load() }

// Build sets the file. rows has the columns ids of the files without their deleted rows, and is not empty.
func (c *LookupCopy) Build(ids []schema.ColumnID, rows *column.Block) error {
	source := c.identity.table
	table := &schema.Table{UUID: source.UUID, Version: source.Version}
	for _, id := range ids {
		definition := source.FindColumnByID(id)
		table.Columns = append(table.Columns, schema.Column{ID: id, Name: definition.Name, Type: definition.Type})
	}
	for _, id := range source.SortKey {
		if table.FindColumnByID(id) == nil {
			break
		}
		table.SortKey = append(table.SortKey, id)
	}
	inserts := []Insert{{RowCount: uint64(rows.RowCount), AttemptIDSum: 1}}
	data, err := BuildForLookups(nil, Identity{Table: table, PartitionID: "copy", Inserts: inserts}, rows)
	if err != nil {
		return err
	}
	// With a cache of its own, nothing refers to the file once this entry is evicted.
	metadataBytes := min(copyMetadataBytes, 4*len(data))
	file := NewCache(nil, CacheOptions{MaximumMemoryBytes: int64(metadataBytes)}).NewFile("a copy of "+c.key.file.path, uint64(rows.RowCount))
	data = bytes.Clone(data) // Without its spare capacity.
	if err := file.preloadBytes(data); err != nil {
		return err
	}
	c.file.Store(file)
	growCached(c.key, c, cap(data)+metadataBytes+file.content.Load().firstSegment.measureMemory())
	return nil
}
