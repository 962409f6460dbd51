package insertid

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"
	"unsafe"

	"github.com/minio/highwayhash"
	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/simd"
	"lodestone.example/lodestone.git/internal/protocol/identity"
)

// streamHasher hashes bytes twice: with XXH3 for block IDs and content hashes, and with a hash whose collisions a user cannot
// construct for the digests that confirm them.
type streamHasher struct {
	fast   *xxh3.Hasher
	secure hash.Hash // Nil if no digest is needed.
}

func newStreamHasher(secure hash.Hash) *streamHasher {
	return &streamHasher{fast: xxh3.New(), secure: secure}
}

// DeriveDigestSeed returns the schema.InsertKeys.DigestSeed of a token that has no record. All nodes derive the same one, so that
// concurrent attempts are comparable.
func DeriveDigestSeed(clusterKey *[16]byte, token string) uint64 {
	digest := ComputeDigest(token, clusterKey[:])
	return max(binary.LittleEndian.Uint64(digest[:]), 1)
}

func (s *Input) getDigestSeed() uint64 {
	if s.GetDigestSeed == nil {
		return 0
	}
	return s.GetDigestSeed()
}

// newSecureHash returns SHA-256, or with a seed HighwayHash, which is 8 times as fast (journal/token-digests.md). Both have 32 bytes.
func (s *Input) newSecureHash() hash.Hash {
	if s.Kind == identity.Stream { // Its content hash only reports a conflict, and decides nothing.
		return nil
	}
	seed := s.getDigestSeed()
	if seed == 0 {
		return sha256.New()
	}
	if s.digestKey == nil {
		s.digestKey = new(sha256.Sum256(binary.LittleEndian.AppendUint64(nil, seed)))
	}
	keyed, _ := highwayhash.New(s.digestKey[:]) // Only another key size fails.
	return keyed
}

// Write never fails.
func (h *streamHasher) Write(data []byte) (int, error) {
	if h.secure != nil {
		_, _ = h.secure.Write(data)
	}
	return h.fast.Write(data)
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

// stringKey identifies a value: its length and bytes if they fit, and otherwise a marker and its hash.
type stringKey [16]byte

func makeStringKey(value []byte) (key stringKey) {
	key[0] = byte(min(len(value), len(key)))
	if len(value) >= len(key) {
		sum := sha256.Sum256(value)
		value = sum[:]
	}
	copy(key[1:], value)
	return key
}

// AppendStringKey appends 16 bytes that identify value.
func AppendStringKey(keys, value []byte) []byte {
	key := makeStringKey(value)
	return append(keys, key[:]...)
}

// digestStrings writes the key of each row to stream. It hashes each value of a dictionary once.
func (h *ColumnSetHasher) digestStrings(stream hash.Hash, vector column.StringVector) {
	dictionary, isDictionary := vector.(*column.Dictionary)
	h.valueKeys = h.valueKeys[:0]
	for row := 0; isDictionary && row < dictionary.Values.Len(); row++ {
		h.valueKeys = append(h.valueKeys, makeStringKey(dictionary.Values.Get(row)))
	}
	for start, rowCount := 0, vector.Len(); start < rowCount; start += len(h.rowKeys) {
		keys := h.rowKeys[:min(len(h.rowKeys), rowCount-start)]
		if isDictionary {
			simd.Gather(keys, h.valueKeys, dictionary.Codes[start:][:len(keys)])
		} else {
			for offset := range keys {
				keys[offset] = makeStringKey(vector.Get(start + offset))
			}
		}
		stream.Write(unsafe.Slice(&keys[0][0], len(keys)*len(stringKey{})))
	}
}

// summarizeDigests covers the same values as sum(0), but never rounds them.
func (h *valueHasher) summarizeDigests() []byte {
	if h.unordered != nil {
		return column.NewFixed(h.unordered.digestSums[:]...).Bytes()
	}
	return h.supplied.SummarizeDigests(func(id schema.ColumnID) bool { return h.isCountedWithout(id, h.roundedIDs) })
}
