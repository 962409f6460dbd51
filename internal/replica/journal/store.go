// Package journal stores the journals of all groups of a node in one Pebble database: for each group its
// durable state, a snapshot of its manifest, the entries since then, and its block ID index.
//
// Writes are visible at once and become durable in order. One fsync covers the writes of all groups.
// docs/storage-format.md lists the keys.
package journal

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
)

const (
	minCacheBytes      = 32 << 20
	maxCompactionCount = 3
	memTableBytes      = 8 << 20
	// corruptMarker is the suffix of the file that makes the next Open rename the database.
	corruptMarker = ".is-corrupt"
)

// Config configures a Store.
type Config struct {
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// CacheBytes bounds the cache, from which Pebble takes its memory tables too. It is raised to minCacheBytes.
	CacheBytes int64
	// OnFatalError is called when a write or an fsync has failed, or when the database is found corrupt
	// while open. The process must then stop: the content of the files is unknown.
	OnFatalError func(error)
}

// Store is an open database. It is safe for concurrent use.
type Store struct {
	config              Config
	db                  *pebble.DB
	isNew               bool
	blockCache          *blockCache
	bufferedRecordCount atomic.Int64 // Of all BlockLoaders.
	// closeMutex keeps Close away from the reads of blockCache. It guards isClosed.
	closeMutex sync.RWMutex
	isClosed   bool
	// stalledAt is the time of Pebble's last report of a slow operation, or nil.
	stalledAt  atomic.Pointer[time.Time]
	writeStall atomic.Pointer[writeStall] // Nil unless Pebble is stopping all writes.

	// commitMutex makes batches reach the write-ahead log in the order of their numbers.
	commitMutex sync.Mutex
	// lastBatch is the number of the last batch, and syncedBatch that of one that is known to be durable.
	lastBatch, syncedBatch atomic.Uint64

	syncMutex  sync.Mutex
	syncRecord vfs.File // Guarded by syncMutex.

	mutex       sync.Mutex
	syncWaiters []func()
	syncNeeded  chan struct{}
	syncDone    chan struct{}
}

// Open opens or creates the database. A corrupt one is renamed and replaced by an empty one, so that
// its groups start as recovering.
func Open(config Config) (*Store, error) {
	config.CacheBytes, config.FS = max(config.CacheBytes, minCacheBytes), descriptorWaitingFS{config.FS}
	s := &Store{config: config, blockCache: newBlockCache(), syncNeeded: make(chan struct{}, 1), syncDone: make(chan struct{})}
	if err := s.checkCompatibility(); err != nil {
		return nil, fmt.Errorf("check the format of the journal in %s: %w", config.Directory, err)
	}
	markerPath, options := config.Directory+corruptMarker, s.getOptions()
	err := errors.New("it was found corrupt while open")
	if _, statError := config.FS.Stat(markerPath); statError != nil {
		if err = s.openChecked(options); err != nil && !isDamage(err) {
			return nil, fmt.Errorf("open the journal in %s: %w", config.Directory, err)
		}
	}
	if err != nil {
		corruptPath := fmt.Sprintf("%s.corrupt-%d", config.Directory, time.Now().UnixNano())
		config.Logger.Error("the journal is corrupt, and is replaced", "error", err, "moved_to", corruptPath)
		if err := ignoreNotExist(config.FS.Rename(config.Directory, corruptPath)); err != nil {
			return nil, fmt.Errorf("move the corrupt journal: %w", err)
		}
		options = s.getOptions()
		if s.db, err = pebble.Open(config.Directory, options); err != nil {
			return nil, fmt.Errorf("create the journal in %s: %w", config.Directory, err)
		}
		// A marker that returned after a power loss would discard the new database too.
		if err := errors.Join(ignoreNotExist(config.FS.Remove(markerPath)), durable.SyncParent(s.config.FS, s.config.Directory)); err != nil {
			return nil, errors.Join(err, s.db.Close())
		}
	}
	s.isNew = s.lastBatch.Load() == 0
	// The files of options.FS report a stalled disk.
	if s.syncRecord, err = options.FS.Create(s.getSyncRecordPath(), vfs.WriteCategoryUnspecified); err != nil {
		return nil, errors.Join(err, s.db.Close())
	}
	// Opening has flushed the write-ahead log. Without a later batch, the loss of that flush would leave no gap.
	if err := errors.Join(s.commitAndSync(s.db.NewBatch(), nil), durable.SyncDirectory(config.FS, config.Directory)); err != nil {
		return nil, errors.Join(err, s.syncRecord.Close(), s.db.Close())
	}
	go s.runSyncs()
	return s, nil
}

// IsNew reports whether Open found no numbered batch of an earlier process: the database was absent, corrupt or of format 1.
func (s *Store) IsNew() bool { return s.isNew }

// openChecked opens the database and reads everything except the block ID index.
func (s *Store) openChecked(options *pebble.Options) error {
	db, err := pebble.Open(s.config.Directory, options)
	if err != nil {
		return err
	}
	lastBatch, err := readLastBatch(db)
	if err == nil {
		err = s.checkSyncRecord(lastBatch)
	}
	if err = errors.Join(err, scanRange(db, []byte{groupKind}, []byte{groupKind + 1}, func(_, _ []byte) error { return nil })); err != nil {
		return errors.Join(err, db.Close())
	}
	s.db = db
	s.lastBatch.Store(lastBatch)
	return nil
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (s *Store) getOptions() *pebble.Options {
	options := &pebble.Options{
		FS: orderedFS{s.config.FS, pebbleLogger{s}}, Logger: pebbleLogger{s}, Merger: merger,
		CacheSize: s.config.CacheBytes, MemTableSize: memTableBytes,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, maxCompactionCount },
		// This format can tell a torn end of the write-ahead log from damage before it.
		FormatMajorVersion: pebble.FormatWALSyncChunks,
		EventListener: &pebble.EventListener{
			DataCorruption:  func(info pebble.DataCorruptionInfo) { s.markCorrupt(info.Details) },
			BackgroundError: s.handleBackgroundError, DiskSlow: s.recordStall,
			WriteStallBegin: s.beginWriteStall, WriteStallEnd: s.finishWriteStall,
		},
	}
	options.WithFSDefaults()                                // Adds the checks that call DiskSlow.
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // Most lookups are for a new block ID. Lower levels inherit it.
	return options
}

// RequestSync calls notify, on the store's goroutine, once all writes so far are durable.
func (s *Store) RequestSync(notify func()) {
	s.mutex.Lock()
	s.syncWaiters = append(s.syncWaiters, notify)
	s.mutex.Unlock()
	select {
	case s.syncNeeded <- struct{}{}:
	default:
	}
}

func (s *Store) runSyncs() {
	defer close(s.syncDone)
	for range s.syncNeeded {
		s.mutex.Lock()
		waiters := s.syncWaiters
		s.syncWaiters = nil
		s.mutex.Unlock()
		if len(waiters) == 0 {
			continue
		}
		if err := s.syncBatches(); err != nil {
			s.config.OnFatalError(fmt.Errorf("fsync the journal: %w", err))
			return
		}
		for _, notify := range waiters {
			notify()
		}
	}
}

// Close makes all writes durable and closes the database. No other call may be running or follow.
func (s *Store) Close() error {
	s.closeMutex.Lock()
	s.isClosed = true
	s.closeMutex.Unlock()
	close(s.syncNeeded)
	<-s.syncDone
	return errors.Join(s.syncRecord.Close(), s.db.Close())
}

// scanRange visits the keys in [start, end). The arguments of visit are valid only during the call.
func scanRange(reader pebble.Reader, start, end []byte, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	return errors.Join(err, iterator.Close())
}
