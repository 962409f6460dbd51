package manifest

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	// targetChunkBytes ends a chunk. With the largest section it stays far below etcd's request limit.
	targetChunkBytes = 96 << 10
	// boundaryDivisor ends a chunk after one in so many names, chosen by hash. Boundaries therefore
	// stay where they are when other partitions change, and unchanged chunks keep their bytes.
	boundaryDivisor = 16
	partsPerSection = 4096
	epochsPerChunk  = 4096
)

// chunk is one self-contained piece of a checkpoint.
type chunk struct {
	Summary         *Summary           `cbor:"1,keyasint,omitempty"`
	Epochs          []Position         `cbor:"2,keyasint,omitempty"`
	Definition      []byte             `cbor:"3,keyasint,omitempty"`
	Partitions      []partitionSection `cbor:"4,keyasint,omitempty"`
	Streams         []streamSection    `cbor:"5,keyasint,omitempty"`
	UnadoptedRanges []Range            `cbor:"6,keyasint,omitempty"`
	PartialBatches  []PartialBatch     `cbor:"7,keyasint,omitempty"`
}

// partitionSection holds up to partsPerSection parts. Only a partition's first section has tombstones.
type partitionSection struct {
	ID              string      `cbor:"1,keyasint"`
	PackedParts     []byte      `cbor:"2,keyasint,omitempty"`
	Tombstones      []Tombstone `cbor:"3,keyasint,omitempty"`
	DetachedThrough uint64      `cbor:"4,keyasint,omitempty"`
	MergesStopped   bool        `cbor:"5,keyasint,omitempty"`
	// ExpiredTombstones holds the indexes of those Tombstones that have IsExpired.
	ExpiredTombstones []uint `cbor:"6,keyasint,omitempty"`
}

// chunkWriter groups partition sections into chunks.
type chunkWriter struct {
	chunks    [][]byte
	current   chunk
	sizeBytes int
}

func (w *chunkWriter) finishItem(name string, sizeBytes int) {
	w.sizeBytes += len(name) + sizeBytes
	if w.sizeBytes >= targetChunkBytes || xxh3.HashString(name)%boundaryDivisor == 0 {
		w.flush()
	}
}

func (w *chunkWriter) flush() {
	if w.current.Partitions != nil || w.current.Streams != nil || w.current.PartialBatches != nil {
		w.chunks = append(w.chunks, EncodeValue(w.current))
	}
	w.current, w.sizeBytes = chunk{}, 0
}

// Encode returns the manifest as chunks. Equal manifests give equal chunks.
func (m *Manifest) Encode() [][]byte {
	writer := chunkWriter{chunks: [][]byte{EncodeValue(chunk{Summary: &m.Summary})}}
	for epochs := range slices.Chunk(m.Epochs, epochsPerChunk) {
		writer.chunks = append(writer.chunks, EncodeValue(chunk{Epochs: epochs}))
	}
	if m.Definition != nil {
		writer.chunks = append(writer.chunks, EncodeValue(chunk{Definition: m.Definition}))
	}
	for _, partition := range m.ListPartitions() {
		for start := 0; start == 0 || start < len(partition.Parts); start += partsPerSection {
			section := partitionSection{
				ID: partition.ID, DetachedThrough: partition.DetachedThrough,
				MergesStopped: partition.MergesStopped, PackedParts: packParts(partition.Parts[start:min(start+partsPerSection, len(partition.Parts))]),
			}
			if start == 0 {
				section.Tombstones = partition.Tombstones
			}
			for index, tombstone := range section.Tombstones {
				if tombstone.IsExpired {
					section.ExpiredTombstones = append(section.ExpiredTombstones, uint(index))
				}
			}
			writer.current.Partitions = append(writer.current.Partitions, section)
			writer.finishItem(partition.ID, len(section.PackedParts)+16*len(section.Tombstones))
		}
	}
	writer.flush()
	writer.addStreams(m)
	return writer.chunks
}

// CheckChunk verifies the checksum and the format of one result of Encode.
func CheckChunk(data []byte) error { return DecodeValue(data, &chunk{}) }

// Decode is the inverse of Encode.
func Decode(chunks [][]byte) (*Manifest, error) {
	m := New()
	for index, data := range chunks {
		var decoded chunk
		if err := DecodeValue(data, &decoded); err != nil {
			return nil, fmt.Errorf("decode manifest chunk %d: %w", index, err)
		}
		if (decoded.Summary != nil) != (index == 0) {
			return nil, fmt.Errorf("%w: manifest chunk %d is out of order", ErrCorrupt, index)
		}
		if index == 0 {
			m.Summary = *decoded.Summary
		}
		m.Epochs = append(m.Epochs, decoded.Epochs...)
		m.Definition = append(m.Definition, decoded.Definition...)
		m.UnadoptedRanges = append(m.UnadoptedRanges, decoded.UnadoptedRanges...)
		for _, section := range decoded.Streams {
			m.addConsumed(section.Name, section.EndTag, section.Consumed...)
		}
		for _, batch := range decoded.PartialBatches {
			m.setPartialBatch(batch, false)
		}
		for _, section := range decoded.Partitions {
			partition := m.EnsurePartition(section.ID)
			partition.DetachedThrough, partition.MergesStopped = section.DetachedThrough, section.MergesStopped
			for _, index := range section.ExpiredTombstones {
				if index >= uint(len(section.Tombstones)) {
					return nil, fmt.Errorf("%w: partition %q has no tombstone with index %d", ErrCorrupt, section.ID, index)
				}
				section.Tombstones[index].IsExpired = true
			}
			partition.Tombstones = append(partition.Tombstones, section.Tombstones...)
			var isValid bool
			if partition.Parts, isValid = unpackParts(partition.Parts, section.PackedParts); !isValid {
				return nil, fmt.Errorf("%w: part list of partition %q is truncated", ErrCorrupt, section.ID)
			}
		}
	}
	return m, nil
}

// Clone returns a copy that shares no memory with m.
func (m *Manifest) Clone() *Manifest { return mustSucceed(Decode(m.Encode())) }

// packParts encodes each part as six varints, relative to the previous part, and its attempt ID sum.
func packParts(parts []Part) []byte {
	data := make([]byte, 0, 20*len(parts))
	var previous Part
	for _, part := range parts {
		for _, value := range [...]uint64{part.Min - previous.Max, part.Max - part.Min, uint64(part.Level), part.RowCount, part.SizeBytes} {
			data = binary.AppendUvarint(data, value)
		}
		data = binary.AppendVarint(data, part.UnixTime-previous.UnixTime)
		data = binary.LittleEndian.AppendUint64(data, part.AttemptIDSum)
		previous = part
	}
	return data
}

func unpackParts(parts []Part, data []byte) ([]Part, bool) {
	var previous Part
	for len(data) > 0 {
		var values [5]uint64
		for index := range values {
			value, length := binary.Uvarint(data)
			if length <= 0 {
				return nil, false
			}
			values[index], data = value, data[length:]
		}
		timeDelta, length := binary.Varint(data)
		if length <= 0 || len(data) < length+8 {
			return nil, false
		}
		previous = Part{
			Min: previous.Max + values[0], Max: previous.Max + values[0] + values[1], Level: uint32(values[2]),
			RowCount: values[3], SizeBytes: values[4], UnixTime: previous.UnixTime + timeDelta,
			AttemptIDSum: binary.LittleEndian.Uint64(data[length:]),
		}
		parts, data = append(parts, previous), data[length+8:]
	}
	return parts, true
}

// GetDigest returns a hash of the definition, the expected parts, the tombstones and the consumed offsets. The attempt IDs of the
// parts stand for their inserts. Epochs and positions are left out, so a restore does not change it.
func (m *Manifest) GetDigest() Hash {
	content := Manifest{Summary: Summary{Version: m.Version, MergesStopped: m.MergesStopped}, Definition: m.Definition, Partitions: m.Partitions}
	content.Consumed, content.PartialBatches = m.Consumed, m.PartialBatches
	return HashBytes(slices.Concat(content.Encode()...))
}
