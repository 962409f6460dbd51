package ingest

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// unorderedHasher computes a ContentHash that does not depend on the order of the rows: the sum of the hashes of
// the rows. It is slower than contentHasher, and serves the result of a query, whose order changes with merges,
// replicas and threads. Block IDs derived from this hash are stored: a change to it makes old inserts look new.
type unorderedHasher struct {
	high, low  uint64
	digestSums [sha256.Size / 8]uint64 // Of the words of each row's SHA-256.
	rowBytes   []byte
}

// addRows adds a batch. supplied is parallel to columns, and nil for those without values.
func (h *unorderedHasher) addRows(columns []schema.Column, supplied []column.Vector, rowCount int) {
	for row := range rowCount {
		h.rowBytes = h.rowBytes[:0]
		for index, vector := range supplied {
			if vector != nil {
				h.rowBytes = column.AppendSerialized(binary.AppendUvarint(h.rowBytes, uint64(columns[index].ID)), vector, row)
			}
		}
		hash := xxh3.Hash128(h.rowBytes)
		h.high, h.low = h.high+hash.Hi, h.low+hash.Lo
		digest := sha256.Sum256(h.rowBytes)
		for index := range h.digestSums {
			h.digestSums[index] += binary.LittleEndian.Uint64(digest[8*index:])
		}
	}
}

func (h *unorderedHasher) sum() schema.ContentHash {
	return xxh3.Uint128{Hi: h.high, Lo: h.low}.Bytes()
}
