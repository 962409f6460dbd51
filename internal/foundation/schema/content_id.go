package schema

import "github.com/zeebo/xxh3"

// MakeContentID returns the block ID of an insert without a token. Block IDs are stored, so it must never change.
func MakeContentID(hash ContentHash) BlockID {
	return xxh3.HashString128("content:" + string(hash[:])).Bytes()
}
