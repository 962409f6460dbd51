package simulation

import (
	"fmt"
	"math"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
)

const partitionCount = 4

// Rows reach the last partition only by moving there on a retry.
var partitions = [partitionCount]string{"1", "2", "3", "4"}

// getPartitionIndex numbers the pending partitions after the others.
func getPartitionIndex(id string) int { return int(id[len(id)-1]-'1') + (len(id)-1)*partitionCount }

// firstByteCount is the number of distinct first bytes of block IDs. One release or sweep covers one of them.
const firstByteCount = 2

func makeBlockID(number uint16) schema.BlockID {
	return schema.BlockID{0: byte(number % firstByteCount), 1: byte(number >> 8), 2: byte(number), 8: 1}
}

const neverExpires = time.Duration(math.MaxInt64)

// insert is one client insert, which can be attempted many times.
type insert struct {
	number     uint16 // The block ID.
	content    uint8  // Differs if the token is reused for other values.
	window     manifest.Window
	partitions []string // One for each of its row sets.
	// shift moves every row set to a later partition, as a default of now() does on a retry.
	shift     int
	expiresAt time.Duration // Since startTime.

	routingNumber uint16 // The routing ID.
	namedShard    int    // Unless it is 0, the attempt has no routing ID, and goes to this shard.
	// isVersion1 says that the first attempts name the home, and that the later ones are routed.
	isVersion1 bool
	// hasAlias gives the attempt the block ID that it has after a change of columns, and makes number its alias.
	hasAlias bool
}

func (i *insert) getPartition(rowSet int) string {
	return partitions[getPartitionIndex(i.partitions[rowSet])+i.shift]
}

func (i *insert) getBlock() manifest.Block {
	block, partitionIDs := manifest.Block{ID: makeBlockID(i.number), Window: i.window}, make([]string, len(i.partitions))
	for rowSet := range partitionIDs {
		partitionIDs[rowSet] = i.getPartition(rowSet)
	}
	if i.namedShard == 0 {
		block.RoutingID = makeBlockID(i.routingNumber)
	}
	block.ContentHash[0], block.PartitionCount = i.content, uint32(len(partitionIDs))
	if i.hasAlias {
		block.ID, block.ContentHash, block.HasAlias = makeBlockID(i.number|1<<14), schema.ContentHash(block.ID), true
	}
	if block.IsRouted() || !i.isVersion1 {
		block.PartitionSetHash = manifest.HashPartitionSet(partitionIDs)
	}
	return block
}

func (i *insert) getKey(generation uint32, rowSet int) rowKey {
	return rowKey{number: i.number, content: i.content, rowSet: uint8(rowSet), generation: generation}
}

// rowKey names one row set of a client insert, whichever attempt wrote it to whichever partition. Equal inserts
// that are further apart than their window differ in generation. One that was handed off gets its generation from each
// shard that stores it, so its key has the time of its handoff instead.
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
	handoff   manifest.Handoff
	partition string
	attemptID uint64
	rowCount  uint64

	// The other fields are known only to the oracle.
	version             uint64 // The table version of the client's reservation.
	isLogged, isRefused bool
	isResolved          bool // An owner has answered for it, so that its pending copies can be removed.
	isIndexed           bool
	indexedAt           manifest.InsertClock // The latest at which a replica has read its block ID from a file.
}

func (s *share) String() string {
	return fmt.Sprintf("%s in partition %s at version %d", s.key, s.partition, s.version)
}

func (s *share) observeIndexing(clock manifest.InsertClock) {
	s.isIndexed = true
	s.indexedAt.Seconds, s.indexedAt.Count = max(s.indexedAt.Seconds, clock.Seconds), max(s.indexedAt.Count, clock.Count)
}

// insertRecord is a share within a file.
type insertRecord struct {
	*share
	block        *manifest.Block
	tableVersion uint64
	isPending    bool
}

func describePart(records []insertRecord) manifest.NewPart {
	part := manifest.NewPart{Partition: records[0].partition, SizeBytes: 1000}
	if records[0].isPending {
		part.Partition = manifest.GetPendingPartition(part.Partition)
	}
	for _, record := range records {
		part.RowCount, part.AttemptIDSum = part.RowCount+record.rowCount, part.AttemptIDSum+record.attemptID
	}
	return part
}

func (f namedFile) readInserts() *replay.File {
	file := &replay.File{Name: f.name, Partition: f.records[0].partition}
	for _, record := range f.records {
		file.Inserts = append(file.Inserts, replay.Insert{Block: *record.block, RowCount: record.rowCount, TableVersion: record.tableVersion})
	}
	return file
}
