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
	formatVersion = 4
	checksumBytes = 8
	trailerBytes  = 4 + len(magic) // The size of the footer block, and the magic.
	oddMultiplier = 0x9e3779b97f4a7c15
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
	reader      io.ReaderAt
	path        string
	content     []byte // All bytes of reader, or nil.
	skipsRanges bool   // The footer and the segments need no ranges or keys.
}

// errStructureNeedsCleaning is EUCLEAN, which only Linux defines. XFS and ext4 report corruption with it and with EBADMSG.
const errStructureNeedsCleaning = syscall.Errno(117)

// IsMediaError reports whether the disk or the file system cannot supply the bytes of a file.
func IsMediaError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errStructureNeedsCleaning)
}

// classifyError reports missing and unreadable bytes as corruption, because the remedy is the same.
func classifyError(path string, err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, fs.ErrNotExist) || IsMediaError(err) {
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

// viewBytes is readBytes for a result that is only read. It needs no copy if the source is in memory.
func (s source) viewBytes(location extent) ([]byte, error) {
	if location.getEnd() <= int64(len(s.content)) {
		return s.content[location.offset:location.getEnd()], nil
	}
	return s.readBytes(nil, location)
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

// viewBlock is readBlock without a salt, for a result that is only read. It needs no copy if the source is in memory.
func (s source) viewBlock(buffer *[]byte, location extent) (payload []byte, err error) {
	if location.getEnd() <= int64(len(s.content)) {
		return s.checkBlock(s.content[location.offset:location.getEnd()], location.offset, 0)
	}
	*buffer, err = s.readBlock(*buffer, location, 0)
	return *buffer, err
}
