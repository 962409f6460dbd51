package schema

import "slices"

// The ContentHash of an insert with a token has two halves: that of its values, and that of its input, or zeros.
// In records from before that split, both halves are from the hash of the values.
type contentHashHalf [len(ContentHash{}) / 2]byte

func (h ContentHash) splitHalves() (values, input contentHashHalf) {
	return contentHashHalf(h[:]), contentHashHalf(h[len(values):])
}

// JoinInputHash returns the first half of h, which is a hash of values, with the second half of inputHash.
func (h ContentHash) JoinInputHash(inputHash ContentHash) ContentHash {
	values, _ := h.splitHalves()
	_, input := inputHash.splitHalves()
	return ContentHash(slices.Concat(values[:], input[:]))
}

// RestoreHashes returns both operands of h = valueHash.JoinInputHash(inputHash), given complement = inputHash.JoinInputHash(valueHash).
func (h ContentHash) RestoreHashes(complement ContentHash) (valueHash, inputHash ContentHash) {
	return h.JoinInputHash(complement), complement.JoinInputHash(h)
}

// HasValuesOf reports whether both hashes are of the same values.
func (h ContentHash) HasValuesOf(other ContentHash) bool {
	return contentHashHalf(h[:]) == contentHashHalf(other[:])
}

// HasInputOf reports whether both hashes are of the same input, which other columns can read as other values.
func (h ContentHash) HasInputOf(other ContentHash) bool {
	_, input := h.splitHalves()
	_, otherInput := other.splitHalves()
	return input == otherInput && input != contentHashHalf{}
}
