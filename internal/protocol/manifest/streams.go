package manifest

import (
	"cmp"
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// rangesPerSection keeps a chunk of a checkpoint small, however many gaps a stream has.
const rangesPerSection = 2048

// PauseCause says why a shard cannot tell which offsets a producer has to send.
type PauseCause uint8

// The causes. Their numbers are stored.
const (
	NotPaused        PauseCause = iota
	MissedRemoval               // A forced restore had missed a drop, a detach or a change of the TTL.
	RebuiltFromParts            // The offsets were read from part files, which have none of dropped rows.
	LostHandover                // --abandon-ddl can have given up a handover. Only the catalog records it.
)

// StreamPause closes the streams of a group to producers until a RESUME STREAMS after the table version Version.
type StreamPause struct {
	Cause   PauseCause `cbor:"1,keyasint"`
	Version uint64     `cbor:"2,keyasint"`
}

// streamSection holds up to rangesPerSection consumed ranges of one stream.
type streamSection struct {
	Name     string           `cbor:"1,keyasint"`
	Consumed schema.OffsetSet `cbor:"2,keyasint"`
	EndTag   uint32           `cbor:"3,keyasint,omitempty"`
}

// addConsumed records offsets of one stream, whose highest has tag.
func (m *Manifest) addConsumed(name string, tag uint32, offsets ...schema.OffsetRange) {
	if m.Consumed == nil {
		m.Consumed, m.EndTags = map[string]schema.OffsetSet{}, map[string]uint32{}
	}
	previous := m.Consumed[name]
	if m.Consumed[name] = previous.Add(offsets...); m.Consumed[name].GetEnd() == previous.GetEnd() {
		return
	}
	if m.EndTags[name] = tag; tag == 0 {
		delete(m.EndTags, name)
	}
}

func (m *Manifest) applyStreamChange(change *Change) {
	m.StreamPause = cmp.Or(change.StreamPause, m.StreamPause)
	for _, offsets := range change.Consumed {
		m.addConsumed(offsets.Name, offsets.Tag, offsets.OffsetRange)
	}
	for _, batch := range change.PartialBatches {
		m.setPartialBatch(batch, false)
	}
	if !m.NeedsInspection() || change.Version == 0 || m.Consumed == nil {
		return
	}
	m.HasAdoptedBatches = true
	for _, partition := range m.ListPartitions() {
		for _, tombstone := range partition.Tombstones {
			m.UnadoptedRanges = append(m.UnadoptedRanges, Range{Partition: partition.ID, Min: tombstone.Min, Max: tombstone.Max})
		}
	}
}

// HasConsumedWith reports whether write proves that the history has consumed the offsets of its batch with that batch.
func (m *Manifest) HasConsumedWith(write BlockWrite) bool {
	if m.HasIndexedHistory(write.Position) {
		return true
	}
	isAdopted := func(partition string) bool {
		rows := write.GetRange(partition)
		return !slices.ContainsFunc(m.UnadoptedRanges, func(unadopted Range) bool { return unadopted.Overlaps(partition, rows.Min, rows.Max) })
	}
	return m.HasAdoptedBatches && m.Contains(write.Position) && !write.isOlderThan(m.RebuiltIn) && slices.ContainsFunc(write.Partitions, isAdopted)
}

func (w *chunkWriter) addStreams(m *Manifest) {
	const maxRangeBytes = 21
	for _, name := range slices.Sorted(maps.Keys(m.Consumed)) {
		for ranges := range slices.Chunk(m.Consumed[name], rangesPerSection) {
			w.current.Streams = append(w.current.Streams, streamSection{Name: name, Consumed: ranges, EndTag: m.EndTags[name]})
			w.finishItem(name, maxRangeBytes*len(ranges))
		}
		for _, batch := range m.PartialBatches[name] {
			w.current.PartialBatches = append(w.current.PartialBatches, batch)
			if w.sizeBytes += batch.EstimateBytes(); w.sizeBytes >= targetChunkBytes {
				w.flush()
			}
		}
	}
	w.flush()
	for ranges := range slices.Chunk(m.UnadoptedRanges, rangesPerSection) {
		w.chunks = append(w.chunks, EncodeValue(chunk{UnadoptedRanges: ranges}))
	}
}

// RangeCause says why a shard does not write a batch of a stream.
type RangeCause uint8

// The causes.
const (
	OverlappingRange RangeCause = iota + 1 // Some of its offsets are consumed, or belong to the next segment.
	ConflictingRange                       // Like OverlappingRange, and the batch with the same offsets had other values.
	SupersededRange                        // It is from a file, and other batches have brought all its offsets.
	MisplacedRange                         // Its first offset belongs to another shard.
	ReleasedRange                          // Its offsets are being handed over.
	PausedRange
	UndecidedRange // An earlier batch of the reservation overlaps it, or the leader lacks the newest catalog or the voided batches. A retry decides it.
	TooManyStreams
	TooManyGaps
	PartialRange // It begins within a PartialBatch, and has other boundaries, values or partitions.
	// PrematureRange: it has Block.FollowsStart, and its stream has no offsets. The offsets before it would be no gap.
	PrematureRange
)

// RangeRefusal is the verdict RefusedRange.
type RangeRefusal struct {
	Cause RangeCause `cbor:"1,keyasint,omitempty"`
	// Gap is the first run of unconsumed offsets from the start of an overlapping or conflicting batch. It is empty, and at
	// the end of the segment, if that has none. For PartialRange it is the partial batch.
	Gap   schema.OffsetRange `cbor:"2,keyasint,omitzero"`
	Pause PauseCause         `cbor:"3,keyasint,omitempty"`
	// Lost, unless it is empty, contains those offsets of an overlapping batch, before Gap, whose batches lack voided rows.
	Lost schema.OffsetRange `cbor:"4,keyasint,omitzero"`
}

// IsFinal reports whether the refusal states that offsets are consumed, so that no attempt of the batch can be logged any more.
func (r RangeRefusal) IsFinal() bool {
	return r.Cause == OverlappingRange || r.Cause == ConflictingRange || r.Cause == SupersededRange || r.Cause == PartialRange
}
