package insertid

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"slices"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// streamHasher hashes bytes twice: with XXH3 for block IDs and content hashes, and with SHA-256 for the digests that confirm them.
type streamHasher struct {
	fast   *xxh3.Hasher
	secure hash.Hash
}

func newStreamHasher() *streamHasher { return &streamHasher{fast: xxh3.New(), secure: sha256.New()} }

// Write never fails.
func (h *streamHasher) Write(data []byte) (int, error) {
	_, _ = h.fast.Write(data)
	return h.secure.Write(data)
}

func appendStreamDigest(summary []byte, stream *streamHasher) []byte {
	if stream == nil {
		return append(summary, make([]byte, sha256.Size)...)
	}
	return stream.secure.Sum(summary)
}

// ComputeDigest returns the digest of summary under a token, which can be empty. Digests are stored, so it must never change.
func ComputeDigest(token string, summary []byte) schema.Digest {
	sum := sha256.Sum256(append(fmt.Appendf(nil, "%d:%s", len(token), token), summary...))
	return schema.Digest(sum[:])
}

// CombineHashes is part of stored block IDs, so it must never change.
func CombineHashes(first, second schema.ContentHash) schema.ContentHash {
	return xxh3.Hash128(slices.Concat(first[:], second[:])).Bytes()
}

// AppendStringKey appends 16 bytes that identify value: its length and bytes if they fit, and otherwise a marker and its hash.
func AppendStringKey(keys, value []byte) []byte {
	var key schema.Digest
	key[0] = byte(min(len(value), len(key)))
	if len(value) >= len(key) {
		sum := sha256.Sum256(value)
		value = sum[:]
	}
	copy(key[1:], value)
	return append(keys, key[:]...)
}

// digestStrings writes the key of each row to stream. It hashes each value of a dictionary once.
func (h *ColumnSetHasher) digestStrings(stream hash.Hash, vector column.StringVector) {
	const keyBytes, flushBytes = len(schema.Digest{}), 16 << 10
	dictionary, isDictionary := vector.(*column.Dictionary)
	h.valueKeys = h.valueKeys[:0]
	for row := 0; isDictionary && row < dictionary.Values.Len(); row++ {
		h.valueKeys = AppendStringKey(h.valueKeys, dictionary.Values.Get(row))
	}
	rowCount := vector.Len()
	for row := range rowCount {
		if isDictionary {
			h.rowKeys = append(h.rowKeys, h.valueKeys[int(dictionary.Codes[row])*keyBytes:][:keyBytes]...)
		} else {
			h.rowKeys = AppendStringKey(h.rowKeys, vector.Get(row))
		}
		if len(h.rowKeys) >= flushBytes || row == rowCount-1 {
			stream.Write(h.rowKeys)
			h.rowKeys = h.rowKeys[:0]
		}
	}
}

// summarizeDigests covers the same values as sum(0), but never rounds them.
func (h *valueHasher) summarizeDigests() []byte {
	if h.unordered != nil {
		return column.NewFixed(h.unordered.digestSums[:]...).Bytes()
	}
	return h.supplied.SummarizeDigests(func(id schema.ColumnID) bool { return h.isCountedWithout(id, h.roundedIDs) })
}
