package journal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// appendBlockRecords encodes each record without its ID, which is in the key. A value is a sequence of records, each after
// its length, so that Pebble's concatenating merge adds one without a read.
func appendBlockRecords(value []byte, writes ...manifest.BlockWrite) []byte {
	for _, write := range writes {
		write.ID = schema.BlockID{}
		data := manifest.EncodeValue(write)
		value = append(binary.AppendUvarint(value, uint64(len(data))), data...)
	}
	return value
}

func (g *Group) addBlockWrites(batch *pebble.Batch, writes []manifest.BlockWrite) error {
	for _, write := range writes {
		if err := batch.Merge(g.getKey(blockKind, write.ID[:]...), appendBlockRecords(nil, write), nil); err != nil {
			return err
		}
	}
	return nil
}

// decodeBlockWrites returns each record once. A repeated transfer adds copies, which must not be passed on.
func decodeBlockWrites(id schema.BlockID, value []byte) ([]manifest.BlockWrite, error) {
	var writes []manifest.BlockWrite
	isDecoded := map[string]bool{}
	for len(value) > 0 {
		length, headerBytes := binary.Uvarint(value)
		if headerBytes <= 0 || length > uint64(len(value)-headerBytes) {
			return nil, fmt.Errorf("%w: the record of block ID %x is truncated", manifest.ErrCorrupt, id)
		}
		record := value[headerBytes:][:length]
		value = value[headerBytes:][length:]
		if isDecoded[string(record)] {
			continue
		}
		isDecoded[string(record)] = true
		write := manifest.BlockWrite{ID: id}
		if err := manifest.DecodeValue(record, &write); err != nil {
			return nil, fmt.Errorf("decode the record of block ID %x: %w", id, err)
		}
		writes = append(writes, write)
	}
	return writes, nil
}

// FindBlockWrites returns the records of id, with those of prepared writes. It reads the disk.
func (g *Group) FindBlockWrites(id schema.BlockID) ([]manifest.BlockWrite, error) {
	added := g.store.blockCache.getAdded(blockKey{g, id})
	value, err := g.readBlockValue(id)
	if err != nil {
		return nil, err
	}
	return decodeBlockWrites(id, appendBlockRecords(value, added...))
}

func (g *Group) readBlockValue(id schema.BlockID) ([]byte, error) {
	value, closer, err := g.store.db.Get(g.getKey(blockKind, id[:]...))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	value = bytes.Clone(value)
	return value, closer.Close()
}

// readBlockValueUnlessClosed is for a read that can outlive its caller.
func (g *Group) readBlockValueUnlessClosed(id schema.BlockID) ([]byte, error) {
	g.store.closeMutex.RLock()
	defer g.store.closeMutex.RUnlock()
	if g.store.isClosed {
		return nil, pebble.ErrClosed
	}
	return g.readBlockValue(id)
}

// ScanBlockWrites visits the records of each block ID that the index held when the call began.
func (g *Group) ScanBlockWrites(visit func(writes []manifest.BlockWrite) error) error {
	return g.scanBlockRange(g.getKey(blockKind), g.getEnd(blockKind), visit)
}

// ScanBlockPrefix is ScanBlockWrites for the block IDs that begin with firstByte.
func (g *Group) ScanBlockPrefix(firstByte byte, visit func(writes []manifest.BlockWrite) error) error {
	end := g.getEnd(blockKind)
	if firstByte < math.MaxUint8 {
		end = g.getKey(blockKind, firstByte+1)
	}
	return g.scanBlockRange(g.getKey(blockKind, firstByte), end, visit)
}

func (g *Group) scanBlockRange(start, end []byte, visit func(writes []manifest.BlockWrite) error) error {
	return scanRange(g.store.db, start, end, func(key, value []byte) error {
		var id schema.BlockID
		copy(id[:], key[prefixBytes:])
		writes, err := decodeBlockWrites(id, value)
		if err != nil || len(writes) == 0 {
			return err
		}
		return visit(writes)
	})
}

// DeleteBlock removes the ID of writes, unless a scan would now find other records. The caller excludes a concurrent Write.
// A cached value stays, so the records must count for nothing.
func (g *Group) DeleteBlock(writes []manifest.BlockWrite) error {
	g.blockMutex.Lock()
	defer g.blockMutex.Unlock()
	id := writes[0].ID
	value, err := g.readBlockValue(id)
	if err != nil {
		return err
	}
	stored, err := decodeBlockWrites(id, value)
	if err != nil || !bytes.Equal(appendBlockRecords(nil, stored...), appendBlockRecords(nil, writes...)) {
		return err
	}
	batch := g.store.db.NewBatch()
	_, err = g.store.commit(batch, batch.Delete(g.getKey(blockKind, id[:]...), nil))
	return err
}
