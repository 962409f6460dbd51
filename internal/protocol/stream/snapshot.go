package stream

import (
	"cmp"
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Selector says which streams a Snapshot has.
type Selector struct {
	Names []string `cbor:"1,keyasint,omitempty"` // Nil means all.
}

// Snapshot is the state of the streams of one shard at one position.
type Snapshot struct {
	// Version and GenerationID are those of the table that the shard has logged.
	Version      uint64                      `cbor:"1,keyasint,omitempty"`
	GenerationID uint64                      `cbor:"2,keyasint,omitempty"`
	Consumed     map[string]schema.OffsetSet `cbor:"3,keyasint,omitempty"`
	Pause        manifest.PauseCause         `cbor:"4,keyasint,omitempty"`
	// SourceEndOffsets holds the last manifest.Block.SourceEndOffset of each stream, if the present leader has had one.
	SourceEndOffsets map[string]uint64 `cbor:"5,keyasint,omitempty"`
	EndTags          map[string]uint32 `cbor:"7,keyasint,omitempty"` // See manifest.Manifest.
	// PartialBatches holds the offsets of each manifest.PartialBatch that is not skipped, by stream.
	PartialBatches map[string][]schema.OffsetRange `cbor:"8,keyasint,omitempty"`
	// MayLackRows says that salvage is pending, or that a replica has not rejoined since a forced restore.
	MayLackRows bool `cbor:"6,keyasint,omitempty"`
	// HasVoid says that consumed offsets can lack their rows. Only a batch that is sent to the shard learns which.
	HasVoid bool `cbor:"20,keyasint,omitempty"`
	// NeedsLossRecord is the result of that method of Shard. No handover ends meanwhile.
	NeedsLossRecord bool `cbor:"21,keyasint,omitempty"`
}

// TakeSnapshot returns the applied state, or nil if the node's catalog is not the one that the shard follows.
func (s Shard) TakeSnapshot(selector Selector, sourceEndOffsets map[string]uint64) *Snapshot {
	if !s.knowsPlacement() {
		return nil
	}
	partial := map[string][]schema.OffsetRange{}
	for name, batches := range selectStreams(selector, s.State.PartialBatches) {
		partial[name] = GetPlacement(s.Table.Streams, name).listUnskipped(batches)
	}
	return &Snapshot{
		Version: s.State.Version, GenerationID: s.State.GenerationID, Pause: FindPause(s.State, s.Table),
		Consumed: selectStreams(selector, s.State.Consumed), EndTags: selectStreams(selector, s.State.EndTags),
		SourceEndOffsets: selectStreams(selector, sourceEndOffsets), PartialBatches: partial, HasVoid: s.State.VoidedAt != 0,
	}
}

func selectStreams[Value any](selector Selector, all map[string]Value) map[string]Value {
	if selector.Names == nil {
		return maps.Clone(all)
	}
	selected := map[string]Value{}
	for _, name := range selector.Names {
		if value, exists := all[name]; exists {
			selected[name] = value
		}
	}
	return selected
}

// View is what a consumer that serves one shard has to send.
type View struct {
	// PauseReason is empty unless the shard refuses all batches. It names the statement to run.
	PauseReason string

	catalog  schema.StreamCatalog
	shard    int
	snapshot *Snapshot
}

// NewView combines the snapshot of shard with the placements of table.
func NewView(table *schema.Table, shard int, snapshot *Snapshot) *View {
	return &View{PauseReason: DescribePause(snapshot.Pause, table), catalog: table.GetStreamCatalog(), shard: shard, snapshot: snapshot}
}

// ListNames returns the streams of which the shard has consumed offsets, sorted.
func (v *View) ListNames() []string { return slices.Sorted(maps.Keys(v.snapshot.Consumed)) }

// ListGaps returns the offsets of any stream, also a new one, that the shard would accept. A batch must lie inside one gap,
// and must be the whole gap if that IsPartialBatch.
func (v *View) ListGaps(name string) (gaps []schema.OffsetRange) {
	placement, consumed := GetPlacement(v.catalog, name), v.snapshot.Consumed[name]
	closed := consumed.Add(schema.OffsetRange{To: placement.SkippedTo})
	for index, segment := range placement.Segments {
		if segment.Shard == v.shard {
			gaps = append(gaps, listGaps(closed, v.snapshot.PartialBatches[name], placement.getWritableRange(index, consumed))...)
		}
	}
	return gaps
}

// IsPartialBatch reports whether gap has the offsets of a manifest.PartialBatch.
func (v *View) IsPartialBatch(name string, gap schema.OffsetRange) bool {
	return slices.Contains(v.snapshot.PartialBatches[name], gap)
}

// listGaps returns, sorted, the offsets of bounds that closed lacks, and each whole range of partial that overlaps bounds.
func listGaps(closed schema.OffsetSet, partial []schema.OffsetRange, bounds schema.OffsetRange) []schema.OffsetRange {
	gaps := closed.ListGaps(bounds)
	for _, batch := range partial {
		if batch.Overlaps(bounds) {
			gaps = append(gaps, batch)
		}
	}
	slices.SortFunc(gaps, compareStarts)
	return gaps
}

func compareStarts(a, b schema.OffsetRange) int { return cmp.Compare(a.From, b.From) }

// FindTag returns the lowest end of a batch at or after offset whose schema.StreamRange.Tag is known, with that tag, or two zeros.
func (v *View) FindTag(name string, offset uint64) (end uint64, tag uint32) {
	placement := GetPlacement(v.catalog, name)
	ends := []uint64{v.snapshot.Consumed[name].GetEnd(), placement.GetOpenSegment().From}
	slices.Sort(ends)
	for _, end := range ends {
		if tag := v.snapshot.getTag(placement, name, end); end >= offset && tag != 0 {
			return end, tag
		}
	}
	return 0, 0
}

// HasConsumedBefore reports whether the shard has consumed an offset of a stream below offset.
func (v *View) HasConsumedBefore(name string, offset uint64) bool {
	consumed := v.snapshot.Consumed[name]
	return len(consumed) > 0 && consumed[0].From < offset
}

func (s *Snapshot) getTag(placement Placement, name string, offset uint64) uint32 {
	switch offset {
	case s.Consumed[name].GetEnd():
		return s.EndTags[name]
	case placement.GetOpenSegment().From:
		return placement.StartTag
	}
	return 0
}

// Progress describes one stream across its shards.
type Progress struct {
	Placement
	// Closed holds the offsets that are consumed or skipped.
	Closed schema.OffsetSet
	// PartialBatches holds, sorted, the ranges within Closed that are gaps nonetheless. See manifest.PartialBatch.
	PartialBatches []schema.OffsetRange
	// Pause is that of a shard with a segment, if one is paused.
	Pause           manifest.PauseCause
	SourceEndOffset uint64 // 0 if it is unknown.
}

// GetProgress takes snapshots by shard, which must have those of Placement.ListShards.
func GetProgress(catalog schema.StreamCatalog, name string, snapshots map[int]*Snapshot) Progress {
	progress := Progress{Placement: GetPlacement(catalog, name)}
	progress.Closed = progress.Closed.Add(schema.OffsetRange{To: progress.SkippedTo})
	for _, snapshot := range snapshots {
		progress.Closed = progress.Closed.Add(snapshot.Consumed[name]...)
		progress.SourceEndOffset = max(progress.SourceEndOffset, snapshot.SourceEndOffsets[name])
		progress.PartialBatches = append(progress.PartialBatches, snapshot.PartialBatches[name]...)
	}
	slices.SortFunc(progress.PartialBatches, compareStarts)
	for _, shard := range progress.ListShards() {
		progress.Pause = max(progress.Pause, snapshots[shard].Pause)
	}
	return progress
}

// GetFirstOffset returns the lowest offset that is known to have been closed, or 0. A second segment proves that the first has had offsets.
// If a forced restore has given up all of them, and the handover has not recorded FirstOffset, they can begin at 0.
func (p Progress) GetFirstOffset() uint64 {
	if p.FirstOffset != nil && (len(p.Closed) == 0 || *p.FirstOffset < p.Closed[0].From) {
		return *p.FirstOffset
	}
	if len(p.Closed) == 0 || p.FirstOffset == nil && p.findSegment(p.Closed[0].From) > 0 {
		return 0
	}
	return p.Closed[0].From
}

// FindGap returns the first run of offsets from start that one batch can have: they are not closed, and in one segment.
// If start is within a partial batch, it returns all of that.
func (p Progress) FindGap(start uint64) schema.OffsetRange {
	gap := listGaps(p.Closed, p.PartialBatches, schema.OffsetRange{From: start, To: Unbounded})[0]
	return gap.Intersect(p.getSegmentRange(p.findSegment(gap.From)))
}

// GetNextGap returns where a producer resumes.
func (p Progress) GetNextGap() schema.OffsetRange { return p.FindGap(p.GetFirstOffset()) }

// ListGaps returns the unconsumed offsets between consumed ones, and the partial batches.
func (p Progress) ListGaps() []schema.OffsetRange {
	return listGaps(p.Closed, p.PartialBatches, schema.OffsetRange{From: p.GetFirstOffset(), To: p.Closed.GetEnd()})
}

// GetLag returns the number of offsets by which the source was last seen ahead.
func (p Progress) GetLag() uint64 {
	return p.SourceEndOffset - min(p.SourceEndOffset, p.Closed.GetEnd())
}

// ListNames returns the streams that catalog or one of snapshots has, sorted.
func ListNames(catalog schema.StreamCatalog, snapshots map[int]*Snapshot) []string {
	names := slices.Collect(maps.Keys(catalog.Placements))
	for _, snapshot := range snapshots {
		names = slices.AppendSeq(names, maps.Keys(snapshot.Consumed))
	}
	slices.Sort(names)
	return slices.Compact(names)
}
