// Package projection caches the aggregate states of projections on the disk of one node.
//
// The cache adds no replication state. The inserts of a partition have one order on every replica, which merges keep, and
// their row counts and attempt IDs add up. Two sums therefore identify a prefix of the partition, however it is divided into
// parts. A span holds the states of the rows between two prefixes, and a chain is the spans of a partition from its start.
// A reader uses the spans that end at a prefix of its own snapshot, and aggregates the other rows itself. So a drop, a fork or a
// restore needs no notification: it changes the sums, and the spans no longer match. So does a delete; see position.
//
// The files of a span are part files. Each can be deleted while the node is stopped.
package projection

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// Config holds the dependencies of a Store.
type Config struct {
	FS        vfs.FS
	Directory string
	PartCache *part.Cache
	Logger    *slog.Logger
	// ListTables returns the definitions of the tables that have a replica on this node.
	ListTables   func() []*schema.Table
	OpenSnapshot func(ctx context.Context, tableUUID string, options part.ReadOptions) (*part.Snapshot, error)
	// ApplyDiskReserve makes writes fail before they use the space that inserts need.
	ApplyDiskReserve func(vfs.File) vfs.File
	// FileBytes is the memory of the states at which they are written to a file. A build needs about four times as much.
	FileBytes int
}

// Store is the cached states of one node. It is safe for concurrent use.
type Store struct {
	config Config
	// buildSlot is held while the caches or their chains are changed.
	buildSlot   chan struct{}
	wasDemanded bool // At the start of the present round. buildSlot guards it.
	// uncoveredFileCount is the sum over the reads since the start of the last round. demand gets an element when it reaches demandFileCount.
	uncoveredFileCount atomic.Int64
	demand             chan struct{}
	unremovedPaths     sync.Map // See removeFile.

	mutex  sync.Mutex        // Guards caches, their chains and failures, and the reference counts of spans.
	caches map[string]*cache // By plan.Projection.ID.
}

// cache is the states of one projection.
type cache struct {
	projection *plan.Projection
	directory  string
	chains     map[string]*chain // By partition ID.
	failure    string            // Of the last round of builds, or empty.
	// schedules is by partition ID. buildSlot guards it.
	schedules       map[string]*schedule
	readerCount     atomic.Int64 // The open Reads.
	lastStateBounds atomic.Pointer[stateBounds]
}

// NewStore returns a store that is empty until Run or Materialize has loaded its files.
func NewStore(config Config) *Store {
	return &Store{config: config, buildSlot: make(chan struct{}, 1), demand: make(chan struct{}, 1), caches: map[string]*cache{}}
}

// updateCaches loads a cache for each projection of the catalog, deletes all others, and returns the former. It needs buildSlot.
func (s *Store) updateCaches() (caches []*cache, err error) {
	tables := s.config.ListTables()
	findTable := func(uuid string) *schema.Table {
		if index := slices.IndexFunc(tables, func(table *schema.Table) bool { return table.UUID == uuid }); index >= 0 {
			return tables[index]
		}
		return nil
	}
	for _, table := range tables {
		for _, projection := range append(plan.ListProjections(table), plan.ListViewProjections(table, findTable)...) {
			c, loadError := s.openCache(projection)
			if err = errors.Join(err, loadError); c != nil && !slices.Contains(caches, c) {
				caches = append(caches, c)
			}
		}
	}
	if err != nil {
		return caches, err
	}
	names, err := s.config.FS.List(s.config.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return caches, nil
	}
	for _, name := range names {
		if !slices.ContainsFunc(caches, func(c *cache) bool { return s.config.FS.PathBase(c.directory) == name }) {
			err = errors.Join(err, s.removeCache(s.config.FS.PathJoin(s.config.Directory, name)))
		}
	}
	return caches, err
}

func (s *Store) openCache(projection *plan.Projection) (*cache, error) {
	if c := s.caches[projection.ID]; c != nil {
		return c, nil
	}
	c := &cache{projection: projection, schedules: map[string]*schedule{}}
	c.directory = s.config.FS.PathJoin(s.config.Directory, projection.Source.Table.UUID+"."+projection.ID)
	err := s.config.FS.MkdirAll(c.directory, durable.DirectoryMode)
	if err == nil {
		c.chains, err = s.loadChains(c.directory)
	}
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.caches[projection.ID] = c
	return c, nil
}

// removeCache deletes directory, or leaves that to a later call while a query reads its files.
func (s *Store) removeCache(directory string) error {
	for id, c := range s.caches {
		if c.directory != directory {
			continue
		}
		for _, partitionID := range s.listPartitions(c) {
			s.replaceChain(c, partitionID, nil)
		}
		if c.readerCount.Load() > 0 {
			return nil
		}
		s.mutex.Lock()
		delete(s.caches, id)
		s.mutex.Unlock()
		plan.ForgetProjections(c.projection.Source.Table.UUID)
	}
	return s.config.FS.RemoveAll(directory)
}
