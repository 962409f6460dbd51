package parquetfile

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/parquet-go/parquet-go/format"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// extractBits returns bitWidth bits of data, starting at bitOffset. Bits past the end of data are zero.
func extractBits(data []byte, bitOffset, bitWidth int) uint64 {
	mask, shift := uint64(1)<<bitWidth-1, bitOffset%8
	if data = data[bitOffset/8:]; len(data) >= 8 && bitWidth <= 56 {
		return binary.LittleEndian.Uint64(data) >> shift & mask
	}
	var padded [9]byte
	copy(padded[:], data)
	return (binary.LittleEndian.Uint64(padded[:])>>shift | uint64(padded[8])<<(64-shift)) & mask
}

// appendHybrid decodes count values of the RLE and bit-packing hybrid. Each must be below limit.
func appendHybrid[T uint8 | uint32](values []T, data []byte, count, bitWidth int, limit uint64) ([]T, error) {
	for count > 0 {
		header, headerLength := binary.Uvarint(data)
		if headerLength <= 0 || header>>32 != 0 || bitWidth > 32 {
			return nil, errMalformed
		}
		data = data[headerLength:]
		isPacked, runLength, stepBits := header&1 == 1, min(int(header/2), count), 0
		if isPacked {
			runLength, stepBits = min(int(header/2)*8, count), bitWidth
		}
		sizeBytes := (max(runLength*stepBits, bitWidth*int(column.ToByte(!isPacked))) + 7) / 8
		if sizeBytes > len(data) {
			return nil, errMalformed
		}
		values = slices.Grow(values, runLength)
		for index := range runLength {
			value := extractBits(data, index*stepBits, bitWidth)
			if value >= limit {
				return nil, fmt.Errorf("a level or a dictionary code is %d, expected less than %d", value, limit)
			}
			values = append(values, T(value))
		}
		data, count = data[sizeBytes:], count-runLength
	}
	return values, nil
}

// decodeDeltas decodes DELTA_BINARY_PACKED, which must hold count values.
func decodeDeltas(data []byte, count int) (values []int64, rest []byte, err error) {
	var header [3]int // Values in a block, miniblocks in a block, and all values.
	for index := range header {
		value, length := binary.Uvarint(data)
		if length <= 0 || value>>31 != 0 {
			return nil, nil, errMalformed
		}
		header[index], data = int(value), data[length:]
	}
	current, length := binary.Varint(data)
	if length <= 0 || header[2] != count || header[0] == 0 || header[1] == 0 || header[0]%(8*header[1]) != 0 {
		return nil, nil, errMalformed
	}
	values, data = append(make([]int64, 0, count), current), data[length:]
	for miniblockLength := header[0] / header[1]; len(values) < count; {
		minDelta, length := binary.Varint(data)
		if length <= 0 || header[1] > len(data)-length {
			return nil, nil, errMalformed
		}
		bitWidths := data[length:][:header[1]]
		data = data[length+header[1]:]
		for ; len(bitWidths) > 0 && len(values) < count; bitWidths = bitWidths[1:] {
			bitWidth, usedLength := int(bitWidths[0]), min(miniblockLength, count-len(values))
			if bitWidth > 64 || usedLength*bitWidth > 8*len(data) {
				return nil, nil, errMalformed
			}
			for index := range usedLength {
				current += minDelta + int64(extractBits(data, index*bitWidth, bitWidth))
				values = append(values, current)
			}
			data = data[min(miniblockLength/8*bitWidth, len(data)):]
		}
	}
	return values[:count], data, nil
}

// decodeValues appends count values to the values of the chunk.
func (c *chunk) decodeValues(data []byte, encoding format.Encoding, count int) (err error) {
	if err := c.budget.reserve(int64(count), c.width+4); err != nil {
		return err
	}
	physicalType := c.node.element.Type.V
	switch {
	case physicalType == format.Boolean && (encoding == format.Plain || encoding == format.RLE):
		return c.decodeBooleans(data, encoding, count)
	case encoding == format.Plain && c.width == 0:
		return c.decodePlainStrings(data, count)
	case (encoding == format.Plain || encoding == format.ByteStreamSplit) && c.width > 0 && physicalType != format.Boolean:
		if count*c.width > len(data) {
			return errMalformed
		}
		output := c.extendValues(count)
		if encoding == format.Plain {
			copy(output, data)
			return nil
		}
		for index := range output {
			output[index] = data[index%c.width*count+index/c.width]
		}
		return nil
	case encoding == format.DeltaBinaryPacked && (physicalType == format.Int32 || physicalType == format.Int64):
		values, _, err := decodeDeltas(data, count)
		if err != nil {
			return err
		}
		if narrow, ok := c.values.(*column.Fixed[int32]); ok {
			for _, value := range values {
				narrow.Values = append(narrow.Values, int32(value)) // The deltas wrap in 32 bits.
			}
		} else {
			c.values.AppendRange(column.NewFixed(values...), 0, count)
		}
		return nil
	case (encoding == format.DeltaLengthByteArray || encoding == format.DeltaByteArray) && physicalType >= format.ByteArray:
		return c.decodeDeltaStrings(data, count, encoding == format.DeltaByteArray)
	}
	return fmt.Errorf("the encoding %s is not supported for %s", encoding, physicalType)
}

// extendValues appends count values of a fixed width, and returns their bytes for the caller to fill.
func (c *chunk) extendValues(count int) []byte {
	if fixed, ok := c.values.(column.FixedWidth); ok {
		return fixed.Extend(count)
	}
	strings := c.values.(*column.Strings)
	start := len(strings.Data)
	strings.Data = append(strings.Data, make([]byte, count*c.width)...)
	for row := range count {
		strings.Offsets = append(strings.Offsets, uint32(start+(row+1)*c.width))
	}
	return strings.Data[start:]
}

func (c *chunk) decodeBooleans(data []byte, encoding format.Encoding, count int) (err error) {
	fixed := c.values.(*column.Fixed[uint8])
	if encoding == format.RLE {
		if data, _, err = cutLengthPrefixed(data); err == nil {
			fixed.Values, err = appendHybrid(fixed.Values, data, count, 1, 2)
		}
		return err
	}
	if count > 8*len(data) {
		return errMalformed
	}
	for index := range count {
		fixed.Values = append(fixed.Values, data[index/8]>>(index%8)&1)
	}
	return nil
}

func (c *chunk) decodePlainStrings(data []byte, count int) (err error) {
	if err := c.budget.reserve(int64(len(data)), 1); err != nil {
		return err
	}
	strings := c.values.(*column.Strings)
	strings.Data = slices.Grow(strings.Data, len(data))
	for range count {
		var value []byte
		if value, data, err = cutLengthPrefixed(data); err != nil {
			return err
		}
		strings.Append(value)
	}
	return nil
}

// decodeDeltaStrings decodes strings that, if hasPrefixes, each start with a prefix of the previous one.
func (c *chunk) decodeDeltaStrings(data []byte, count int, hasPrefixes bool) (err error) {
	if err := c.budget.reserve(int64(count), 16); err != nil {
		return err
	}
	prefixLengths := make([]int64, count)
	if hasPrefixes {
		if prefixLengths, data, err = decodeDeltas(data, count); err != nil {
			return err
		}
	}
	suffixLengths, data, err := decodeDeltas(data, count)
	if err != nil {
		return err
	}
	strings := c.values.(*column.Strings)
	var previous, prefix, suffix []byte
	for index, suffixLength := range suffixLengths {
		if prefix, _, err = cutBytes(previous, int(int32(prefixLengths[index]))); err != nil {
			return err
		}
		if suffix, data, err = cutBytes(data, int(int32(suffixLength))); err != nil || c.width > 0 && len(prefix)+len(suffix) != c.width {
			return errMalformed
		}
		if err := c.budget.reserve(int64(len(prefix)+len(suffix)), 1); err != nil {
			return err
		}
		strings.Data = append(strings.Data, prefix...)
		strings.Append(suffix)
		previous = strings.Get(strings.Len() - 1)
	}
	return nil
}
