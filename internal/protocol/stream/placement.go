// Package stream holds the rules of streams: named sequences of offsets, each of which a table stores once, whatever the
// boundaries of the batches that bring them. It performs no I/O.
//
// The catalog assigns each offset to one shard for ever (placement.go). That shard consumes it at most once, in the entry
// that has its rows (verdict.go), so offsets and rows commit and fork together. A handover moves only offsets that no shard
// has consumed (operations.go). A history that cannot tell which offsets it had consumed pauses (recovery.go).
package stream

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	// Unbounded is the end of an open segment. No batch ends there.
	Unbounded uint64 = math.MaxUint64
	// MaxNameBytes bounds the name of a stream.
	MaxNameBytes = 255
)

// CheckName refuses a name that cannot be stored or shown.
func CheckName(name string) error {
	if name == "" || len(name) > MaxNameBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return errcode.New(errcode.BadArguments, "the stream name %.300q must be 1 to %d bytes of UTF-8 without control characters", name, MaxNameBytes)
	}
	return nil
}

// CheckRange refuses offsets that no batch can have.
func CheckRange(offsets schema.StreamRange) error {
	if err := CheckName(offsets.Name); err != nil {
		return err
	}
	if offsets.IsEmpty() || offsets.To == Unbounded {
		return errcode.New(errcode.BadArguments, "%s are invalid: the end is exclusive, and must be above the first offset and below %d", offsets, Unbounded)
	}
	return nil
}

// MakeBlockID returns the block ID of a batch. It is stored, so it must never change.
func MakeBlockID(offsets schema.StreamRange) schema.BlockID {
	key := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64([]byte("stream:"), offsets.From), offsets.To)
	return xxh3.Hash128(append(key, offsets.Name...)).Bytes()
}

// selectHome returns the shard in which a stream begins. It must never change. Names that differ only in a
// number at their end take the shards in turn, so the partitions of a topic spread evenly.
func selectHome(name string, shardCount int) int {
	prefix := strings.TrimRight(name, "0123456789")
	number, err := strconv.ParseUint(name[len(prefix):], 10, 32)
	if err != nil {
		prefix, number = name, 0
	}
	return int((xxh3.HashString(prefix)>>1+number)%uint64(shardCount)) + 1
}

// Placement has the rules of a schema.StreamPlacement.
type Placement schema.StreamPlacement

// GetPlacement returns the placement of any stream. One that the catalog does not name is in its home shard.
func GetPlacement(catalog schema.StreamCatalog, name string) Placement {
	if placement, isNamed := catalog.Placements[name]; isNamed {
		return Placement(placement)
	}
	return Placement{Segments: []schema.StreamSegment{{Shard: selectHome(name, catalog.HomeShardCount)}}}
}

// FindShard returns the shard that decides about a batch of table that begins at offset.
func FindShard(table *schema.Table, name string, offset uint64) int {
	placement := GetPlacement(table.GetStreamCatalog(), name)
	return placement.Segments[placement.findSegment(offset)].Shard
}

// findSegment returns the index of the segment that has offset.
func (p Placement) findSegment(offset uint64) int {
	return sort.Search(len(p.Segments), func(index int) bool { return p.Segments[index].From > offset }) - 1
}

func (p Placement) getSegmentRange(index int) schema.OffsetRange {
	if index+1 == len(p.Segments) {
		return schema.OffsetRange{From: p.Segments[index].From, To: Unbounded}
	}
	return schema.OffsetRange{From: p.Segments[index].From, To: p.Segments[index+1].From}
}

// GetOpenSegment returns the last segment.
func (p Placement) GetOpenSegment() schema.StreamSegment { return p.Segments[len(p.Segments)-1] }

// IsReleased reports whether a handover has begun, and has not ended.
func (p Placement) IsReleased() bool { return p.ReleaseVersion != 0 }

// ListShards returns the shards that have a segment, sorted.
func (p Placement) ListShards() (shards []int) {
	for _, segment := range p.Segments {
		shards = append(shards, segment.Shard)
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// getAssignedOffsets returns the segments of shard.
func (p Placement) getAssignedOffsets(shard int) (assigned schema.OffsetSet) {
	for index, segment := range p.Segments {
		if segment.Shard == shard {
			assigned = append(assigned, p.getSegmentRange(index))
		}
	}
	return assigned
}

// getWritableRange returns the offsets of a segment that its shard, which has consumed, may commit. A released segment
// ends with the consumed offsets, so their end is fixed once the shard has logged the release.
func (p Placement) getWritableRange(index int, consumed schema.OffsetSet) schema.OffsetRange {
	writable := p.getSegmentRange(index)
	if p.IsReleased() && writable.To == Unbounded {
		writable.To = max(writable.From, consumed.GetEnd())
	}
	return writable
}

// listUnskipped returns the offsets of those batches that SKIP STREAM has not given up.
func (p Placement) listUnskipped(batches []manifest.PartialBatch) (ranges []schema.OffsetRange) {
	for _, batch := range batches {
		if batch.To > p.SkippedTo {
			ranges = append(ranges, batch.OffsetRange)
		}
	}
	return ranges
}

// assignOffsets returns the segments in which shard has offsets.
func (p Placement) assignOffsets(offsets schema.OffsetRange, shard int) []schema.StreamSegment {
	precedingCount := sort.Search(len(p.Segments), func(index int) bool { return p.Segments[index].From >= offsets.From })
	segments := append(slices.Clip(p.Segments[:precedingCount]), schema.StreamSegment{From: offsets.From, Shard: shard})
	if offsets.To != Unbounded {
		next := p.findSegment(offsets.To)
		segments = append(append(segments, schema.StreamSegment{From: offsets.To, Shard: p.Segments[next].Shard}), p.Segments[next+1:]...)
	}
	return slices.CompactFunc(segments, func(a, b schema.StreamSegment) bool { return a.Shard == b.Shard })
}
