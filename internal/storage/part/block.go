package part

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

const (
	magic         = "LODEPART"
	formatVersion = 1
	checksumBytes = 8
	trailerBytes  = 4 + len(magic) // The size of the footer block, and the magic.
	// The inserts follow the leading magic as records of a fixed size, in blocks of insertsPerBlock.
	insertBytes     = 52
	insertsPerBlock = 1024
	oddMultiplier   = 0x9e3779b97f4a7c15
)

// extent locates a checksummed block. sizeBytes includes the checksum.
type extent struct {
	offset, sizeBytes int64
}

func (e extent) getEnd() int64 { return e.offset + e.sizeBytes }

// computeChecksum also covers the block's offset and a salt, so that an intact block at the wrong position or
// from another part fails. The salt is the part's digest for the blocks of a segment, and otherwise 0.
func computeChecksum(payload []byte, offset int64, salt uint64) uint64 {
	return xxh3.Hash(payload) ^ uint64(offset)*oddMultiplier ^ salt
}

// chainChecksum folds the checksum of one more block into the checksum of all preceding blocks.
func chainChecksum(chain, checksum uint64) uint64 { return (chain ^ checksum) * oddMultiplier }

// source is the bytes of one part.
type source struct {
	reader io.ReaderAt
	path   string
}

// classifyError reports missing and unreadable bytes as corruption, because the remedy is the same.
func classifyError(path string, err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, fs.ErrNotExist) ||
		errors.Is(err, syscall.EIO) {
		return NewCorruptionError(path, "%w", err)
	}
	return fmt.Errorf("part %s: %w", path, err)
}

// readBytes reads location into the capacity of buffer.
func (s source) readBytes(buffer []byte, location extent) ([]byte, error) {
	buffer = column.Resize(buffer, int(location.sizeBytes))
	if count, err := s.reader.ReadAt(buffer, location.offset); count < len(buffer) {
		if err == nil {
			err = io.ErrUnexpectedEOF
		}
		return nil, classifyError(s.path, fmt.Errorf("read %d bytes at offset %d: %w", len(buffer), location.offset, err))
	}
	return buffer, nil
}

// checkBlock returns the payload of block, which was read at offset.
func (s source) checkBlock(block []byte, offset int64, salt uint64) ([]byte, error) {
	if len(block) < checksumBytes {
		return nil, NewCorruptionError(s.path, "block at offset %d has only %d bytes", offset, len(block))
	}
	payload := block[:len(block)-checksumBytes]
	if actual, expected := computeChecksum(payload, offset, salt), getStoredChecksum(block); actual != expected {
		return nil, NewCorruptionError(s.path, "block at offset %d has checksum %016x, expected %016x", offset, actual, expected)
	}
	return payload, nil
}

func getStoredChecksum(block []byte) uint64 {
	return binary.LittleEndian.Uint64(block[len(block)-checksumBytes:])
}

// readBlock returns the checked payload at location, in the capacity of buffer.
func (s source) readBlock(buffer []byte, location extent, salt uint64) ([]byte, error) {
	block, err := s.readBytes(buffer, location)
	if err != nil {
		return nil, err
	}
	return s.checkBlock(block, location.offset, salt)
}

// measureInserts returns the size of the blocks that hold count inserts.
func measureInserts(count int64) int64 {
	return count*insertBytes + (count+insertsPerBlock-1)/insertsPerBlock*checksumBytes
}

// locateInserts returns the block that starts with insert first, of insertCount in total.
func locateInserts(first, insertCount int64) extent {
	return extent{int64(len(magic)) + measureInserts(first), measureInserts(min(insertCount-first, insertsPerBlock))}
}

func appendInsert(buffer []byte, insert Insert) []byte {
	buffer = append(append(buffer, insert.BlockID[:]...), insert.ContentHash[:]...)
	buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, insert.RowCount), insert.AttemptIDSum)
	return binary.LittleEndian.AppendUint32(buffer, insert.PartitionCount)
}

// scanInserts calls visit for each of the insertCount inserts, in order.
func (s source) scanInserts(insertCount uint64, visit func(Insert) error) error {
	var payload []byte
	for first := int64(0); first < int64(insertCount); first += insertsPerBlock {
		var err error
		if payload, err = s.readBlock(payload, locateInserts(first, int64(insertCount)), 0); err != nil {
			return err
		}
		for record := payload; len(record) > 0; record = record[insertBytes:] {
			err := visit(Insert{
				BlockID: [16]byte(record), ContentHash: [16]byte(record[16:]),
				RowCount: binary.LittleEndian.Uint64(record[32:]), AttemptIDSum: binary.LittleEndian.Uint64(record[40:]),
				PartitionCount: binary.LittleEndian.Uint32(record[48:]),
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}
