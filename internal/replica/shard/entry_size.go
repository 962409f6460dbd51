package shard

// Upper bounds of the encoded size of an insert's log entry, which has to fit in one registry transaction.
const (
	maxInsertBytes = 1 << 20
	bytesPerBlock  = 160
	bytesPerPart   = 45 // Without the partition ID.
	bytesPerShare  = 3
)

// FitsEntry reports whether one InsertRequest can have that many blocks and parts. A share is the rows of one block in
// one part. nameBytes is the total length of the partition IDs of the parts, and of the stream names of the blocks.
func FitsEntry(blockCount, partCount, shareCount, nameBytes int) bool {
	return blockCount <= MaxBlockCount && partCount <= MaxPartCount &&
		blockCount*bytesPerBlock+partCount*bytesPerPart+shareCount*bytesPerShare+nameBytes <= maxInsertBytes
}
