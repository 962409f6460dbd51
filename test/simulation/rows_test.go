package simulation

import (
	"fmt"
	"math"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/stream"
)

const partitionCount = 4

// Rows reach the last partition only by moving there on a retry.
var partitions = [partitionCount]string{"1", "2", "3", "4"}

func getPartitionIndex(id string) int {
	if len(id) > 1 {
		return slices.Index(storedPartitions[:], id)
	}
	return int(id[0] - '1')
}

const neverExpires = time.Duration(math.MaxInt64)

// insert is one client insert, which can be attempted many times.
type insert struct {
	number uint16 // Unique in its shard.
	// isRouted says that it names no shard. nonce then makes its token, or its content if it has a window, select that one.
	isRouted   bool
	nonce      int
	content    uint8 // Differs if the token is reused for other values.
	window     manifest.Window
	partitions []string // One for each of its row sets.
	// shift moves every row set to a later partition, as a default of now() does on a retry.
	shift     int
	expiresAt time.Duration // Since startTime.
	stream    schema.StreamRange
	// followsStart is that of manifest.Block.
	followsStart bool
	// origin is set in a queued or rejected copy of it, whose partitions have prefix.
	origin *insert
	prefix string
}

func (i *insert) getPartition(rowSet int) string {
	return i.prefix + partitions[getPartitionIndex(i.partitions[rowSet])+i.shift]
}

func (i *insert) getBlock() manifest.Block {
	if i.origin != nil {
		return i.getQueuedBlock()
	}
	block, partitionIDs := manifest.Block{Window: i.window}, make([]string, len(i.partitions))
	for rowSet := range partitionIDs {
		partitionIDs[rowSet] = i.getPartition(rowSet)
	}
	name := fmt.Sprint(i.number, "-", i.nonce)
	block.ID, block.ContentHash = identity.MakeTokenID(name), schema.ContentHash{1, i.content}
	if i.window != (manifest.Window{}) {
		block.ContentHash = schema.ContentHash(manifest.HashBytes([]byte(name)))
		block.ID = schema.MakeContentID(block.ContentHash)
	}
	if block.Stream = i.stream; !i.stream.IsZero() {
		block.ID, block.FollowsStart = stream.MakeBlockID(i.stream), i.followsStart
	}
	block.PartitionCount = uint32(len(partitionIDs))
	block.PartitionSetHash = manifest.HashPartitionSet(partitionIDs)
	return block
}

func (i *insert) getKey(generation uint32, rowSet int) rowKey {
	return rowKey{number: i.number, content: i.content, rowSet: uint8(rowSet), generation: generation}
}

// rowKey names one row set of a client insert, whichever attempt wrote it to whichever partition. Equal inserts
// that are further apart than their window differ in generation.
type rowKey struct {
	generation      uint32
	number          uint16
	content, rowSet uint8
}

func (k rowKey) String() string {
	return fmt.Sprintf("block %d (row set %d, content %d, generation %d)", k.number, k.rowSet, k.content, k.generation)
}

// share is one row set as one attempt of a client wrote it. A replay logs the same share again.
type share struct {
	key       rowKey
	insert    *insert
	block     manifest.Block
	partition string
	attemptID uint64
	rowCount  uint64

	// The other fields are known only to the oracle.
	version             uint64         // The table version of the client's reservation.
	ticketEpoch         manifest.Epoch // The epoch of the client's reservation.
	isLogged, isRefused bool
	builtAt             time.Duration
	isSettled           bool                 // Its home has taken the queued share, or it is kept as rejected.
	isApproved          bool                 // An operator has replayed it.
	mayHaveDeletedRow   bool                 // An operator has replayed it without the condition of a DELETE.
	indexedAt           manifest.InsertClock // The latest at which a replica has read its block ID from a file.
}

func (s *share) String() string {
	return fmt.Sprintf("%s in partition %s at version %d", s.key, s.partition, s.version)
}

func (s *share) observeIndexing(clock manifest.InsertClock) {
	s.indexedAt.Seconds, s.indexedAt.Count = max(s.indexedAt.Seconds, clock.Seconds), max(s.indexedAt.Count, clock.Count)
}

// insertRecord is a share within a file.
type insertRecord struct {
	*share
	tableVersion uint64
	// footerVersion is that of the merge that wrote the file, or 0. isErased says that the file lacks the row of the person.
	footerVersion uint64
	isErased      bool
	// localDeleteVersion is that of part.Summary.
	localDeleteVersion uint64
}

func describePart(records []insertRecord) manifest.NewPart {
	part := manifest.NewPart{Partition: records[0].partition, SizeBytes: 1000}
	for _, record := range records {
		part.RowCount, part.AttemptIDSum = part.RowCount+record.rowCount, part.AttemptIDSum+record.attemptID
	}
	return part
}

func (f namedFile) readInserts() *replay.File {
	file := &replay.File{Name: f.name, Partition: f.records[0].partition}
	if named, isPart := inventory.ParseFileName(f.name); isPart {
		file.Epoch, file.MaxIndex = named.Epoch, named.Max
	}
	for _, record := range f.records {
		file.Inserts = append(file.Inserts, replay.Insert{Block: record.block, RowCount: record.rowCount, TableVersion: record.tableVersion})
	}
	return file
}
