package projection

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// division is one version of a partition, divided at the end of the spans that match it.
type division struct {
	source    *part.Partition
	spanCount int
	// ends is the result of listPositions after the deletes up to deleteVersion.
	ends          []position
	deleteVersion uint64
	// Each of these is nil if it would have no file.
	states, covered, uncovered *part.Partition
	shared                     sharedFile
}

// sharedFile is in both the covered and the uncovered files, because a merge has joined them. It is zero if there is none.
type sharedFile struct {
	file       *part.File
	start      position
	coveredEnd prefix
	// These have a flag for each insert.
	isCovered, isUncovered []bool
}

// divideInserts sets the flags, and reports whether an insert ends at coveredEnd.
func (f *sharedFile) divideInserts() bool {
	reached := f.start
	err := f.file.ScanInserts(func(insert part.Insert) error {
		isCovered := reached.rowCount < f.coveredEnd.rowCount
		if f.isCovered, f.isUncovered = append(f.isCovered, isCovered), append(f.isUncovered, !isCovered); isCovered {
			reached = reached.addInsert(insert)
		}
		return nil
	})
	return err == nil && reached.getPrefix() == f.coveredEnd // The scan of the file reports its damage.
}

// divide returns the division of source at the last span that ends at one of its prefixes.
func (c *chain) divide(stateTable *schema.Table, snapshot *part.Snapshot, source *part.Partition) *division {
	deleteVersion := snapshot.Table.Deletes.GetLastVersion()
	intactCount := slices.IndexFunc(c.spans, func(s *span) bool { return s.isCorrupt.Load() })
	if intactCount < 0 {
		intactCount = len(c.spans)
	}
	last := c.lastDivision.Load()
	if last == nil || last.deleteVersion != deleteVersion {
		last = &division{}
	}
	if last.source == source && last.spanCount <= intactCount {
		return last
	}
	d := &division{source: source, spanCount: intactCount, ends: listPositions(source.Files, snapshot.Deletes), deleteVersion: deleteVersion}
	for d.spanCount > 0 && !d.divideFiles(c.spans[d.spanCount-1].end, last) {
		d.spanCount--
	}
	// Most changes of a partition only add uncovered files. The other sides then keep the ranges that scans have cached in them.
	if d.covered != nil && last.covered != nil && slices.Equal(d.covered.Files, last.covered.Files) {
		d.covered = last.covered
	}
	if d.states = last.states; d.spanCount != last.spanCount {
		var stateFiles []*part.File
		for _, matching := range c.spans[:d.spanCount] {
			stateFiles = append(stateFiles, matching.listFilesWithRows()...)
		}
		d.states = newStatePartition(stateTable, source.ID, stateFiles)
	}
	if d.spanCount == 0 {
		d.uncovered = source
	}
	if d.isComplete() {
		c.lastDivision.Store(d)
	}
	return d
}

// isComplete reports whether every file of the source has a prefix.
func (d *division) isComplete() bool { return len(d.ends) > len(d.source.Files) }

// newStatePartition returns nil if there are no files. They are few, so their exact ranges serve as the first bounds of a scan.
func newStatePartition(table *schema.Table, id string, files []*part.File) *part.Partition {
	if len(files) == 0 {
		return nil
	}
	states := part.NewPartition(id, files)
	states.DeriveBounds = func(_ string, id schema.ColumnID) (minimum, maximum column.Vector, isFound bool) {
		ranges := states.GetRanges(id, table.FindColumnByID(id).Type)
		return ranges.Minimum, ranges.Maximum, ranges.Flags[0] == part.HasValue|part.HasBounds
	}
	return states
}

// divideFiles divides the source at end, if that is one of its prefixes. last is an earlier division of the same chain.
func (d *division) divideFiles(end prefix, last *division) bool {
	files, ends := d.source.Files, d.ends
	index := slices.IndexFunc(ends, func(p position) bool { return p.rowCount >= end.rowCount })
	if index < 0 {
		return false
	}
	if ends[index].getPrefix() == end {
		d.covered, d.uncovered = selectFiles(d.source, files[:index]), selectFiles(d.source, files[index:])
		return true
	}
	// A file does not say to which inserts its deleted rows belonged.
	if ends[index].deletedRowCount != ends[index-1].deletedRowCount {
		return false
	}
	shared := sharedFile{file: files[index-1], start: ends[index-1], coveredEnd: end}
	if shared.file == last.shared.file && shared.start == last.shared.start && end == last.shared.coveredEnd {
		shared = last.shared
	} else if !shared.divideInserts() {
		return false
	}
	d.shared = shared
	d.covered, d.uncovered = selectFiles(d.source, files[:index]), selectFiles(d.source, files[index-1:])
	return true
}

// selectFiles returns a partition like source with files, or nil if there are none.
func selectFiles(source *part.Partition, files []*part.File) *part.Partition {
	switch len(files) {
	case 0:
		return nil
	case len(source.Files):
		return source
	}
	return &part.Partition{ID: source.ID, Files: files, DeriveBounds: source.DeriveBounds}
}

// Read is a snapshot of a table, divided by the states that a projection has cached.
type Read struct {
	// States has the rows of the projection's StateTable that stand for those of Covered. Uncovered has the other rows of the table.
	States, Covered, Uncovered *part.Snapshot
	// Release ends the use of States. The other two are valid as long as the snapshot of the table.
	Release func()
}

// OpenRead divides snapshot. It returns nil if this node has no cache for the projection.
func (s *Store) OpenRead(projectionID string, snapshot *part.Snapshot) *Read {
	s.mutex.Lock()
	c := s.caches[projectionID]
	if c != nil {
		c.readerCount.Add(1)
	}
	s.mutex.Unlock()
	if c == nil {
		return nil
	}
	spans, divisions := make([]*span, 0, len(snapshot.Partitions)), make([]*division, 0, len(snapshot.Partitions))
	for _, partition := range snapshot.Partitions {
		acquired := s.acquireChain(c, partition.ID)
		spans, divisions = append(spans, acquired.spans...), append(divisions, acquired.divide(c.projection.StateTable, snapshot, partition))
	}
	for _, acquired := range spans {
		acquired.readCount.Add(1)
	}
	read := &Read{
		States:    s.newStateSnapshot(c, spans),
		Covered:   selectRows(snapshot, divisions, func(d *division) (*part.Partition, []bool) { return d.covered, d.shared.isCovered }),
		Uncovered: selectRows(snapshot, divisions, func(d *division) (*part.Partition, []bool) { return d.uncovered, d.shared.isUncovered }),
		Release:   func() { s.releaseSpans(spans); c.readerCount.Add(-1) },
	}
	for _, d := range divisions {
		if d.states != nil {
			read.States.Partitions = append(read.States.Partitions, d.states)
		}
	}
	read.States.KeyBounds = c.shareStateBounds(read.States.Partitions)
	s.recordDemand(read.Uncovered)
	return read
}

// stateBounds is the cache of the bounds of some partitions of states.
type stateBounds struct {
	partitions []*part.Partition
	cache      part.KeyBoundsCache
}

func (c *cache) shareStateBounds(partitions []*part.Partition) *part.KeyBoundsCache {
	bounds := c.lastStateBounds.Load()
	if bounds == nil || !slices.Equal(bounds.partitions, partitions) {
		bounds = &stateBounds{partitions: partitions}
		c.lastStateBounds.Store(bounds)
	}
	return &bounds.cache
}

func (s *Store) recordDemand(uncovered *part.Snapshot) {
	fileCount := int64(0)
	for _, partition := range uncovered.Partitions {
		fileCount += int64(len(partition.Files))
	}
	// One read of a table whose states are still being built is no demand.
	fileCount = min(fileCount, demandFileCount/8)
	if total := s.uncoveredFileCount.Add(fileCount); total >= demandFileCount && total-fileCount < demandFileCount {
		select {
		case s.demand <- struct{}{}:
		default:
		}
	}
}

// newStateSnapshot returns a snapshot without partitions, for files of spans.
func (s *Store) newStateSnapshot(c *cache, spans []*span) *part.Snapshot {
	return &part.Snapshot{Table: c.projection.StateTable, ReportCorrupt: func(file *part.File, err error) {
		for _, damaged := range spans {
			if slices.Contains(damaged.files, file) && !damaged.isCorrupt.Swap(true) {
				s.config.Logger.Warn("the states of a projection are corrupt, and will be computed again", "error", err)
			}
		}
	}}
}

// selectRows returns a snapshot with one side of each division. getSide also returns the flags of that side for the shared file.
func selectRows(source *part.Snapshot, divisions []*division, getSide func(*division) (*part.Partition, []bool)) *part.Snapshot {
	result := &part.Snapshot{Table: source.Table, Stale: source.Stale, Deletes: source.Deletes, ReportCorrupt: source.ReportCorrupt, ReportFailedDefault: source.ReportFailedDefault}
	flagsByFile := map[*part.File][]bool{}
	for _, d := range divisions {
		if partition, flags := getSide(d); partition != nil {
			if result.Partitions = append(result.Partitions, partition); flags != nil {
				flagsByFile[d.shared.file] = flags
			}
		}
	}
	if result.SelectInserts = source.SelectInserts; len(result.Partitions) == len(source.Partitions) {
		result.KeyBounds = source.KeyBounds
	}
	if len(flagsByFile) > 0 {
		result.RestrictInserts(func(file *part.File) ([]bool, error) { return flagsByFile[file], nil })
	}
	return result
}
