package manifest

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"
)

// FormatVersion is the version in which values are written. Every earlier one can be read.
const FormatVersion = 2

const (
	valueMagic    = 'L'
	headerBytes   = 2
	checksumBytes = 8
)

var (
	// ErrCorrupt marks a stored value that fails its checksum or has an invalid structure.
	ErrCorrupt = errors.New("corrupt value")
	// ErrUnknownVersion marks an intact value with a version, field or kind that this release does not know.
	// Its reader must stop. The value must not be skipped or replaced.
	ErrUnknownVersion = errors.New("unknown format version")

	encodeMode = mustSucceed(cbor.CoreDetEncOptions().EncMode())
	decodeMode = mustSucceed(cbor.DecOptions{
		MaxArrayElements: 1 << 24, MaxMapPairs: 1 << 24, ExtraReturnErrors: cbor.ExtraDecErrorUnknownField,
	}.DecMode())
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

// CheckValue verifies the checksum and the version of a stored value.
func CheckValue(data []byte) error {
	end := len(data) - checksumBytes
	if end < headerBytes || data[0] != valueMagic || binary.LittleEndian.Uint64(data[end:]) != xxh3.Hash(data[:end]) {
		return fmt.Errorf("%w: checksum mismatch in %d bytes", ErrCorrupt, len(data))
	}
	if version := data[1]; version == 0 || version > FormatVersion {
		return fmt.Errorf("%w %d, expected at most %d", ErrUnknownVersion, version, FormatVersion)
	}
	return nil
}

// DecodeValue is the inverse of EncodeValue. value does not refer to data afterwards.
func DecodeValue(data []byte, value any) error {
	if err := CheckValue(data); err != nil {
		return err
	}
	version, body := data[1], data[headerBytes:len(data)-checksumBytes]
	if err := decodeBody(version, body, value); err != nil {
		return fmt.Errorf("%w: an intact %T of version %d has another layout: %w", ErrUnknownVersion, value, version, err)
	}
	return nil
}
