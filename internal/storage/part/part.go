// Package part reads and writes the immutable, sorted, self-describing part file.
//
// A part is a sequence of segments of up to MaximumSegmentRows rows, and a segment is a sequence of granules of
// up to MaximumGranuleRows rows. A block is one column of one granule. A segment stores its blocks column by
// column, followed by its index, so a writer holds one column of one segment in memory and a reader loads only
// the indexes that it uses. docs/storage-format.md has the byte layout.
//
// A query prunes from the top: Partition.GetRanges, File.GetRanges, File.GetSegmentRanges, then
// Segment.GetRanges and Segment.GetKeys. It reads the remaining granules with a Reader.
package part

import (
	"errors"
	"fmt"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/codec"
)

// The limits of granules and segments. The byte limits apply to the largest column before compression. They are
// targets: a row is never split, and a merge knows only the average row size of each source granule.
const (
	MaximumGranuleRows  = 8192
	MaximumSegmentRows  = 1 << 20
	MaximumGranuleBytes = 1 << 20
	MaximumSegmentBytes = 80 << 20
)

// InsertColumnID identifies the hidden UInt32 column that holds each row's index into the part's inserts.
const InsertColumnID schema.ColumnID = 0

var insertColumn = schema.Column{ID: InsertColumnID, Name: "_insert", Type: column.UInt32}

// Insert is one client insert's share of a partition.
type Insert struct {
	BlockID      schema.BlockID
	ContentHash  schema.ContentHash
	RowCount     uint64
	AttemptIDSum uint64 // Random, chosen for each attempt and partition.
	// PartitionCount is the number of partitions in which the client insert has rows. It tells whether a set of
	// files holds all of them.
	PartitionCount   uint32
	PartitionSetHash uint32 // Of those partitions. 0 in format version 1.
	Generation       uint32 // Tells apart equal inserts that are further apart than the deduplication window.
	HasAlias         bool   // ContentHash is a second block ID.
	// HasAssignmentHash says that PartitionSetHash covers which row is in which partition.
	HasAssignmentHash bool
	// TableVersion is the version at which the shard reserved the insert. A drop removes the rows exactly if its
	// version is higher. Format version 1 has only that of the whole part.
	TableVersion uint64
	// ClockSeconds is the deduplication clock of the shard at that reservation. It is 0 before format version 3, and after a replay.
	ClockSeconds uint64
	Keys         schema.InsertKeys
	// SourceVersion is the lowest TableVersion that a replay has replaced, or 0.
	SourceVersion uint64
	// IsCounted says that the materialized views of the table had the rows before a replay wrote them again.
	IsCounted bool
	// ReservedIndex is the last applied index at the reservation. It is 0 before format version 4, and after a replay.
	ReservedIndex uint64
	// Stream has the offsets of a batch of a stream. Such a record has no digests in Keys.
	Stream schema.StreamRange
}

// Identity says what a new part holds.
type Identity struct {
	Table       *schema.Table
	Shard       int
	PartitionID string
	Partition   string // Text of the partition value.
	Inserts     []Insert
}

// Summary is the content of a part's footer.
type Summary struct {
	TableUUID       string
	TableVersion    uint64
	Shard           int
	PartitionID     string
	Partition       string
	RowCount        uint64 // Of the inserts, of which the file lacks DeletedRowCount.
	DeletedRowCount uint64
	// LocalDeleteVersion, if not 0, is that of the last delete at which a replica removed rows from the part or its sources. Its peers can still have those.
	LocalDeleteVersion uint64
	InsertCount        uint64
	AttemptIDSum       uint64 // Wrapping sum of the inserts' attempt IDs. Equal on all replicas.
	SizeBytes          uint64
	// UncompressedBytes is the size of the values in memory.
	UncompressedBytes uint64
	Checksum          uint64 // Covers every byte of the file. Replicas that merged separately can differ.
}

// GetStoredRowCount returns the rows of the segments.
func (s Summary) GetStoredRowCount() uint64 { return s.RowCount - s.DeletedRowCount }

// Compression selects the encodings. It changes the bytes of a part, never its rows.
type Compression = codec.Compression

// The compression choices.
const (
	CompressionAuto = codec.CompressionAuto
	CompressionNone = codec.CompressionNone
	CompressionZstd = codec.CompressionZstd
)

var (
	// ErrCorrupt is wrapped by every checksum or structure failure, and by the error for a missing file.
	ErrCorrupt = errors.New("corrupt part")
	// ErrUnsupportedVersion reports an intact part in a format that this program does not know.
	ErrUnsupportedVersion = errors.New("unsupported part format version")
)

// CorruptionError is the form in which ErrCorrupt is reported.
type CorruptionError struct {
	Path  string // Empty if the part was not read through a File.
	Cause error
}

func (e *CorruptionError) Error() string {
	if e.Path == "" {
		return fmt.Sprintf("%v: %v", ErrCorrupt, e.Cause)
	}
	return fmt.Sprintf("%v %s: %v", ErrCorrupt, e.Path, e.Cause)
}

func (e *CorruptionError) Unwrap() []error { return []error{ErrCorrupt, e.Cause} }

// NewCorruptionError returns a *CorruptionError that carries an error code. It formats like fmt.Errorf.
func NewCorruptionError(path, format string, arguments ...any) error {
	return errcode.New(errcode.CorruptedData, "%w", &CorruptionError{Path: path, Cause: fmt.Errorf(format, arguments...)})
}
