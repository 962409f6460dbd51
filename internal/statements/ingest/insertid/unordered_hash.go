package insertid

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

// unorderedHasher computes a ContentHash that does not depend on the order of the rows: the sum of the hashes of
// the rows. It is slower than ColumnSetHasher, and serves the result of a query, whose order changes with merges,
// replicas and threads. Block IDs derived from this hash are stored: a change to it makes old inserts look new.
type unorderedHasher struct {
	high, low    uint64
	digestSums   [sha256.Size / 8]uint64 // Of the words of each row's SHA-256.
	rowBytes     []byte
	skipsDigests bool
	// A user who chooses the rows can make two such sums equal, but cannot compute keyedSum, of the encrypted SHA-256 of each row.
	cipher    cipher.Block // Nil without a key.
	keyedSum  uint64
	rowDigest [sha256.Size]byte
}

func newUnorderedHasher(digestKey *[16]byte) *unorderedHasher {
	h := &unorderedHasher{}
	if digestKey != nil {
		h.cipher, _ = aes.NewCipher(digestKey[:]) // Only another key size fails.
	}
	return h
}

func (h *unorderedHasher) computeKeyedDigest(valueDigest schema.Digest) schema.Digest {
	if h.cipher == nil {
		return schema.Digest{}
	}
	var keyID schema.Digest
	code := ComputeDigest("", binary.LittleEndian.AppendUint64(valueDigest[:], h.keyedSum))
	h.cipher.Encrypt(keyID[:], keyID[:])
	h.cipher.Encrypt(code[:], code[:])
	return schema.MakeKeyedDigest(keyID, code)
}

// valueForm is the values of a column in one of its types. A value is hashed in the oldest that holds it, so MODIFY COLUMN changes no hash.
type valueForm struct {
	id            schema.ColumnID
	values        column.Vector
	hasOtherValue []uint8
}

func listValueForms(c *schema.Column, vector column.Vector) []valueForm {
	return column.MapSlice(c.ListHashedTypes(), func(hashed schema.Column) valueForm {
		values, hasOtherValue := cast.Narrow(vector, c.Type, hashed.Type)
		return valueForm{hashed.ID, values, hasOtherValue}
	})
}

// sortStates returns supplied, which is parallel to the table's columns, in the form in which it is hashed.
func (i *Input) sortStates(supplied []column.Vector) []column.Vector {
	if !i.HasUnorderedStates {
		return supplied
	}
	supplied = slices.Clone(supplied)
	for index, vector := range supplied {
		if t := i.Table.Columns[index].Type; vector != nil && t.State != nil {
			if sorted, err := aggregate.SortStates(vector, t); err == nil { // The insert refuses an invalid state.
				supplied[index] = sorted
			}
		}
	}
	return supplied
}

// addRows adds a batch. supplied is parallel to columns, and nil for those without values.
func (h *unorderedHasher) addRows(columns []schema.Column, supplied []column.Vector, rowCount int) {
	var suppliedForms [][]valueForm
	for index, vector := range supplied {
		if vector != nil {
			suppliedForms = append(suppliedForms, listValueForms(&columns[index], vector))
		}
	}
	for row := range rowCount {
		h.rowBytes = h.rowBytes[:0]
		for _, forms := range suppliedForms {
			for len(forms) > 1 && forms[0].hasOtherValue[row] != 0 {
				forms = forms[1:]
			}
			h.rowBytes = column.AppendSerialized(binary.AppendUvarint(h.rowBytes, uint64(forms[0].id)), forms[0].values, row)
		}
		hash := xxh3.Hash128(h.rowBytes)
		h.high, h.low = h.high+hash.Hi, h.low+hash.Lo
		if h.skipsDigests {
			continue
		}
		h.rowDigest = sha256.Sum256(h.rowBytes)
		digest := h.rowDigest[:]
		for index := range h.digestSums {
			h.digestSums[index] += binary.LittleEndian.Uint64(digest[8*index:])
		}
		if h.cipher != nil {
			h.cipher.Encrypt(digest, digest)
			h.keyedSum += binary.LittleEndian.Uint64(digest)
		}
	}
}

func (h *unorderedHasher) sum() schema.ContentHash {
	return xxh3.Uint128{Hi: h.high, Lo: h.low}.Bytes()
}
