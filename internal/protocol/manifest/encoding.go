package manifest

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"
)

// FormatVersion is the version of every value in the registry and the journal.
const FormatVersion = 1

const (
	valueMagic    = 'L'
	headerBytes   = 2
	checksumBytes = 8
)

var (
	// ErrCorrupt marks a stored value that fails its checksum or has an invalid structure.
	ErrCorrupt = errors.New("corrupt value")
	// ErrUnknownVersion marks an intact value that another release wrote.
	ErrUnknownVersion = errors.New("unknown format version")

	encodeMode = mustSucceed(cbor.CoreDetEncOptions().EncMode())
	decodeMode = mustSucceed(cbor.DecOptions{MaxArrayElements: 1 << 24, MaxMapPairs: 1 << 24}.DecMode())
)

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// EncodeValue returns the stored form of value: a magic byte, FormatVersion, deterministic CBOR, and
// the XXH3 checksum of those bytes.
func EncodeValue(value any) []byte {
	body := mustSucceed(encodeMode.Marshal(value))
	data := make([]byte, 0, headerBytes+len(body)+checksumBytes)
	data = append(append(data, valueMagic, FormatVersion), body...)
	return binary.LittleEndian.AppendUint64(data, xxh3.Hash(data))
}

// DecodeValue is the inverse of EncodeValue. value does not refer to data afterwards.
func DecodeValue(data []byte, value any) error {
	end := len(data) - checksumBytes
	if end < headerBytes || data[0] != valueMagic || binary.LittleEndian.Uint64(data[end:]) != xxh3.Hash(data[:end]) {
		return fmt.Errorf("%w: checksum mismatch in %d bytes", ErrCorrupt, len(data))
	}
	if data[1] != FormatVersion {
		return fmt.Errorf("%w %d, expected %d", ErrUnknownVersion, data[1], FormatVersion)
	}
	if err := decodeMode.Unmarshal(data[headerBytes:end], value); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
}
