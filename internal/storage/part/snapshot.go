package part

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// Partition is the active parts of one partition. It is immutable.
type Partition struct {
	ID    string
	Files []*File
	// DetachedCount is the number of leading Files that are detached. It is 0 without ReadOptions.IncludeDetached.
	DetachedCount int
	// DeriveBounds, if not nil, can find a range that contains the values of a column, none of them NULL.
	// It is wider than their extremes.
	DeriveBounds func(partitionID string, id schema.ColumnID) (minimum, maximum column.Vector, found bool)

	rangesByColumn sync.Map // schema.ColumnID to *partitionRanges.
	// loadMutex makes the queries that reach a restarted node together read each footer once.
	loadMutex     sync.Mutex
	isPreloaded   atomic.Bool
	latestVersion atomic.Uint64 // 0 until GetLatestVersion has succeeded.
}

// NewPartition returns a partition that keeps files without a copy.
func NewPartition(id string, files []*File) *Partition { return &Partition{ID: id, Files: files} }

// GetKeyBounds returns one range that covers all files, without reading any. It is unknown unless DeriveBounds finds it.
func (p *Partition) GetKeyBounds(id schema.ColumnID) (Ranges, error) {
	if p.DeriveBounds != nil {
		if minimum, maximum, found := p.DeriveBounds(p.ID, id); found {
			return Ranges{Flags: []RangeFlags{HasValue | HasBounds}, Minimum: minimum, Maximum: maximum}, nil
		}
	}
	return newUnknownRanges(1), nil
}

// GetRanges returns one range of the type t that covers all files. It is cached. A file that cannot be read makes the range
// unknown, so that the error is reported by the query that needs the file.
func (p *Partition) GetRanges(id schema.ColumnID, t *column.Type) Ranges {
	return p.loadRanges(id, t).union
}

// GetFileRanges is GetRanges with one range for each of Files. Those of strings are unknown, because their size has no small bound.
func (p *Partition) GetFileRanges(id schema.ColumnID, t *column.Type) Ranges {
	if ranges := p.loadRanges(id, t).files; ranges.Flags != nil {
		return ranges
	}
	return newUnknownRanges(len(p.Files))
}

type partitionRanges struct {
	union, files Ranges
	columnType   *column.Type
}

func (p *Partition) loadRanges(id schema.ColumnID, t *column.Type) *partitionRanges {
	if cached, ok := p.rangesByColumn.Load(id); ok && cached.(*partitionRanges).columnType.Equal(t) {
		return cached.(*partitionRanges)
	}
	p.loadMutex.Lock()
	defer p.loadMutex.Unlock()
	if cached, ok := p.rangesByColumn.Load(id); ok && cached.(*partitionRanges).columnType.Equal(t) {
		return cached.(*partitionRanges)
	}
	var all rangeList
	for index, file := range p.Files {
		if file.appendSegmentRanges(&all, id, t) != nil {
			return &partitionRanges{union: newUnknownRanges(1)}
		}
		all.uniteFrom(index)
	}
	ranges := &partitionRanges{union: all.computeUnion(), columnType: t}
	if _, isString := all.Minimum.(*column.Strings); !isString {
		ranges.files = all.Ranges
	}
	p.rangesByColumn.Store(id, ranges)
	return ranges
}

// GetLatestVersion returns the highest Summary.TableVersion of the files. It is cached. A file that cannot be read makes it
// the largest number, so that the error is reported by the query that needs the file.
func (p *Partition) GetLatestVersion() uint64 {
	version := p.latestVersion.Load()
	if version != 0 {
		return version
	}
	for _, file := range p.Files {
		summary, err := file.Summary()
		if err != nil {
			return math.MaxUint64
		}
		version = max(version, summary.TableVersion)
	}
	p.latestVersion.Store(version)
	return version
}

// PreloadFooters caches the footers of the files while the cache is less than half full. A second call does
// nothing. A file that cannot be read is left to the query that needs it.
func (p *Partition) PreloadFooters(ctx context.Context) {
	if p.isPreloaded.Swap(true) {
		return
	}
	for _, file := range p.Files {
		if ctx.Err() != nil || file.cache.isHalfFull() {
			return
		}
		_, _ = file.loadFooter()
	}
}

// ReadOptions says which snapshot a query accepts.
type ReadOptions struct {
	AllowStale                bool   // Accept local data whose freshness the leader has not confirmed.
	AllowStaleWithoutRegistry bool   // Accept it only while a valid registry cannot be reached.
	WaitForLeader             bool   // Wait for an election, instead of leaving the read to another replica.
	IncludeDetached           bool   // Also return the parts of detached partitions.
	SelectsRejected           bool   // Return the rejected inserts of the insert queue, in place of the rows of the table.
	MinimumVersion            uint64 // Lowest acceptable schema.Table.Version.
	RequiresSalvagedRows      bool   // Refuse a confirmed snapshot while salvage has rows of the shard, pending or held, or another shard can have its rows too.
	RequiresRebuiltRows       bool   // Refuse it only while those can be all rows that --from-parts has found.
	// LastDropVersion, if not 0, is that of the plan. A stale snapshot then shows the drops that the replica has not logged.
	LastDropVersion uint64
	// AllowsMissingCopy includes a replacement of which the replica has no new rows.
	AllowsMissingCopy bool
	// MaximumIndex, if not 0, omits each file with rows of a later log entry. A merged file can also have earlier rows,
	// so the caller must check Snapshot.RowDigest.
	MaximumIndex uint64
	// CheckIndex, if not nil, can refuse a snapshot with the files up to index. The state of the replica does not change between its last
	// call and the snapshot.
	CheckIndex func(index uint64) error
	// SelectPartitions, if not nil, lets the snapshot of a table with many partitions omit those that the caller would not read. Its
	// RowDigest then means nothing. keys has a definition of the table, and partitions without files. The result has the
	// ascending indexes of those that the caller needs for their key bounds. After an error, it gets all.
	SelectPartitions func(keys *Snapshot) ([]int, error)
}

// Snapshot is the active parts of one table on one replica. Its files exist until Release is called.
type Snapshot struct {
	Table         *schema.Table
	Partitions    []*Partition
	Stale         bool
	Release       func()
	ReportCorrupt func(*File, error)
	// MayLackRows says that the snapshot is current, but that a forced restore has given up rows which salvage can still return.
	MayLackRows bool
	// ReportFailedDefault is the field of Reader. It can be nil.
	ReportFailedDefault func(FailedRow)
	// KeyBounds, if not nil, is shared by snapshots whose Partitions have the same IDs and bounds.
	KeyBounds *KeyBoundsCache
	// Index is the log index up to which the snapshot has files. RowDigest is equal for snapshots of a shard that have the same
	// inserts, however their replicas have merged them.
	Index, RowDigest uint64
	// ReleasePartition, if not nil, releases the files of Partitions[index] before the others. It is idempotent.
	ReleasePartition func(index int)
	// Deletes has the rows that the files still store, and that a reader must omit.
	Deletes *Deletes
	// SelectInserts, if not nil, restricts the snapshot to some inserts. It returns a flag for each insert of a file, nil for
	// all, or an empty list for none.
	SelectInserts func(*File) ([]bool, error)
	// WaitUntilDurable, if not nil, returns once no crash can make a later snapshot of this replica older.
	// A query calls it before its first output, so that the fsync overlaps the scan.
	WaitUntilDurable func(context.Context) error
}

// RestrictInserts makes SelectInserts omit those inserts too that selectInserts omits.
func (s *Snapshot) RestrictInserts(selectInserts func(*File) ([]bool, error)) {
	selectEarlier := s.SelectInserts
	if s.SelectInserts = selectInserts; selectEarlier == nil {
		return
	}
	s.SelectInserts = func(file *File) ([]bool, error) {
		earlier, earlierError := selectEarlier(file)
		later, err := selectInserts(file)
		if err := cmp.Or(earlierError, err); err != nil || earlier == nil {
			return later, err
		}
		if later == nil || len(earlier) == 0 {
			return earlier, nil
		}
		both := slices.Clone(later)
		for index := range both {
			both[index] = both[index] && earlier[index]
		}
		return both, nil
	}
}

// KeyBoundsCache holds the results of Snapshot.GetKeyBounds. The zero value is empty.
type KeyBoundsCache struct {
	rangesByColumn sync.Map // schema.ColumnID to Ranges.
}

// GetKeyBounds returns the result of Partition.GetKeyBounds for each of Partitions, so that one pass can prune them all.
func (s *Snapshot) GetKeyBounds(id schema.ColumnID) (Ranges, error) {
	cache := cmp.Or(s.KeyBounds, &KeyBoundsCache{})
	if cached, isCached := cache.rangesByColumn.Load(id); isCached {
		return cached.(Ranges), nil
	}
	var list rangeList
	for _, partition := range s.Partitions {
		bounds, err := partition.GetKeyBounds(id)
		if err != nil {
			return Ranges{}, err
		} else if bounds.Minimum == nil {
			list.appendWithoutBounds(bounds.Flags[0])
			continue
		}
		list.appendFlags(bounds.Flags[0], s.Table.FindColumnByID(id).Type)
		list.Minimum.AppendRange(bounds.Minimum, 0, 1)
		list.Maximum.AppendRange(bounds.Maximum, 0, 1)
	}
	cache.rangesByColumn.Store(id, list.Ranges)
	return list.Ranges, nil
}
