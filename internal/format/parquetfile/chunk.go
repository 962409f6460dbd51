package parquetfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/snappy"
	"github.com/parquet-go/parquet-go/format"

	"lodestone.example/lodestone.git/internal/format/compress"
	"lodestone.example/lodestone.git/internal/foundation/column"
)

// chunk is one leaf column of a row group.
type chunk struct {
	node   *node
	budget *budget
	// The levels have an element for each value, NULL and empty list. They are nil if they are all zero.
	repetitions, definitions []uint8
	definedCount             int
	// values holds the dictionary, and then the values of the pages that do not use it.
	values          column.Vector
	width           int // Of a physical value, or 0 for a byte array.
	dictionaryCount int
	codes           []uint32 // For each defined value, its index in values. Nil without a dictionary.
}

const (
	int96Bytes    = 12
	bytesPerLevel = 2 + 4 + 1 // Both levels, a code and a NULL mark.
	// maxFixedLengthBytes limits the values of FIXED_LEN_BYTE_ARRAY.
	maxFixedLengthBytes = 1 << 16
)

func newChunk(n *node, budget *budget) (*chunk, error) {
	c := &chunk{node: n, budget: budget, values: column.NewStrings()}
	switch physicalType := n.element.Type.V; physicalType {
	case format.Boolean:
		c.values, c.width = column.NewFixed[uint8](), 1
	case format.Int32, format.Float:
		c.values, c.width = column.NewFixed[int32](), 4
	case format.Int64, format.Double:
		c.values, c.width = column.NewFixed[int64](), 8
	case format.Int96:
		c.width = int96Bytes
	case format.FixedLenByteArray:
		if c.width = int(n.element.TypeLength.V); c.width <= 0 || c.width > maxFixedLengthBytes {
			return nil, fmt.Errorf("the fixed length is %d, expected 1 to %d", c.width, maxFixedLengthBytes)
		}
	case format.ByteArray:
	default:
		return nil, fmt.Errorf("unknown physical type %d", physicalType)
	}
	return c, nil
}

// openCursor returns the cursor of the leaf n, which the first call creates.
func (r *groupReader) openCursor(n *node) (cursor *chunkCursor, err error) {
	if cursor = &r.cursors[n.leafIndex]; cursor.page != nil {
		return cursor, nil
	}
	start := r.group.Columns[n.leafIndex].getStartOffset()
	if start < 0 || start > int64(len(r.data)) {
		return nil, fmt.Errorf("the pages start at %d, outside the file", start)
	}
	cursor.data, cursor.remainingCount = r.data[start:], r.group.Columns[n.leafIndex].MetaData.NumValues
	cursor.page, err = newChunk(n, &r.budget)
	return cursor, err
}

// decodeNextPage appends a page to cursor.page.
func (r *groupReader) decodeNextPage(cursor *chunkCursor) error {
	var header format.PageHeader
	rest, err := decodeThrift(cursor.data, &header)
	if err != nil {
		return fmt.Errorf("decode a page header: %w", err)
	}
	// Chunks can overlap, so the bytes that are read count too.
	if err := r.budget.reserve(int64(len(cursor.data)-len(rest)), 16); err != nil {
		return err
	}
	var page []byte
	if page, cursor.data, err = cutBytes(rest, int(header.CompressedPageSize)); err != nil {
		return err
	}
	if header.CRC != 0 && uint32(header.CRC) != crc32.ChecksumIEEE(page) {
		return errors.New("the checksum of a page does not match")
	}
	cursor.levelCount, err = r.decodePage(cursor.page, &header, page, r.group.Columns[cursor.page.node.leafIndex].MetaData.Codec)
	cursor.remainingCount -= int64(cursor.levelCount)
	return err
}

func cutBytes(data []byte, length int) (value, rest []byte, err error) {
	if length < 0 || length > len(data) {
		return nil, nil, errMalformed
	}
	return data[:length], data[length:], nil
}

func cutLengthPrefixed(data []byte) (value, rest []byte, err error) {
	if len(data) < 4 {
		return nil, nil, errMalformed
	}
	return cutBytes(data[4:], int(binary.LittleEndian.Uint32(data)))
}

// decodePage returns the count of levels in a data page.
func (r *groupReader) decodePage(c *chunk, header *format.PageHeader, page []byte, codec format.CompressionCodec) (count int, err error) {
	sizeBytes := int(header.UncompressedPageSize)
	var levelData [2][]byte // Repetitions and definitions.
	if v2 := header.DataPageHeaderV2.V; header.Type == format.DataPageV2 {
		for index, length := range [2]int32{v2.RepetitionLevelsByteLength, v2.DefinitionLevelsByteLength} {
			if levelData[index], page, err = cutBytes(page, int(length)); err != nil {
				return 0, err
			}
			sizeBytes -= int(length)
		}
		if v2.IsCompressed.Valid && !v2.IsCompressed.V || len(page) == 0 {
			codec = format.Uncompressed
		}
	}
	if page, err = r.decompressPage(page, sizeBytes, codec); err != nil {
		return 0, fmt.Errorf("decompress a page: %w", err)
	}
	switch v1, v2 := header.DataPageHeader.V, header.DataPageHeaderV2.V; header.Type {
	case format.DictionaryPage:
		if c.codes != nil || c.definedCount > 0 {
			return 0, errors.New("the dictionary page is not the first page")
		}
		c.dictionaryCount, c.codes = int(header.DictionaryPageHeader.V.NumValues), []uint32{}
		return 0, c.decodeValues(page, format.Plain, c.dictionaryCount)
	case format.DataPage:
		encodings := [2]format.Encoding{v1.RepetitionLevelEncoding, v1.DefinitionLevelEncoding}
		for index, maxLevel := range [2]uint8{c.node.levels.repetition, c.node.levels.definition} {
			if maxLevel == 0 {
				continue
			}
			if encodings[index] != format.RLE {
				return 0, fmt.Errorf("the level encoding %s is not supported", encodings[index])
			}
			if levelData[index], page, err = cutLengthPrefixed(page); err != nil {
				return 0, err
			}
		}
		return int(v1.NumValues), c.decodeDataPage(levelData, page, v1.Encoding, int(v1.NumValues))
	case format.DataPageV2:
		return int(v2.NumValues), c.decodeDataPage(levelData, page, v2.Encoding, int(v2.NumValues))
	default:
		return 0, nil
	}
}

// decompressPage returns bytes that are valid until the next call.
func (r *groupReader) decompressPage(page []byte, sizeBytes int, codec format.CompressionCodec) ([]byte, error) {
	if codec == format.Uncompressed {
		return page, nil
	}
	if sizeBytes < 0 {
		return nil, errMalformed
	}
	// Besides the growth of the buffer, a quarter of each page counts, which bounds the time spent on padding.
	if err := r.budget.reserve(int64(max(sizeBytes-cap(r.scratch), 0)+sizeBytes/4), 1); err != nil {
		return nil, err
	}
	r.scratch = slices.Grow(r.scratch[:0], sizeBytes)
	output := r.scratch[:sizeBytes:sizeBytes]
	switch codec {
	case format.Snappy:
		if length, err := snappy.DecodedLen(page); err != nil || length != sizeBytes {
			return nil, errMalformed
		}
		return snappy.Decode(output, page)
	case format.Zstd:
		return output, compress.DecompressBlock(output, page, compress.ZSTD)
	case format.Lz4Raw:
		return output, compress.DecompressBlock(output, page, compress.LZ4)
	case format.Gzip, format.Brotli:
		encoding := map[format.CompressionCodec]string{format.Gzip: "gzip", format.Brotli: "br"}[codec]
		reader, err := compress.NewReservingContentReader(encoding, bytes.NewReader(page), 0, r.budget.reserveWindow)
		if err != nil {
			return nil, err
		}
		defer reader.Close()
		_, err = io.ReadFull(reader, output)
		return output, err
	default:
		return nil, fmt.Errorf("the codec %s is not supported", codec)
	}
}

func (c *chunk) decodeDataPage(levelData [2][]byte, data []byte, encoding format.Encoding, count int) (err error) {
	if err := c.budget.reserve(int64(count), bytesPerLevel); err != nil {
		return err
	}
	maxLevels := c.node.levels
	if c.repetitions, err = appendLevels(c.repetitions, levelData[0], count, maxLevels.repetition); err != nil {
		return err
	}
	if c.definitions, err = appendLevels(c.definitions, levelData[1], count, maxLevels.definition); err != nil {
		return err
	}
	if maxLevels.definition > 0 {
		count = bytes.Count(c.definitions[len(c.definitions)-count:], []byte{maxLevels.definition})
	}
	if c.definedCount += count; count == 0 {
		return nil
	}
	if encoding == format.PlainDictionary || encoding == format.RLEDictionary { //nolint:staticcheck // Files still use the deprecated name.
		if len(data) == 0 {
			return errMalformed
		}
		c.codes, err = appendHybrid(c.codes, data[1:], count, int(data[0]), uint64(c.dictionaryCount))
		return err
	}
	firstCode := c.values.Len()
	for offset := 0; c.codes != nil && offset < count; offset++ {
		c.codes = append(c.codes, uint32(firstCode+offset))
	}
	return c.decodeValues(data, encoding, count)
}

func appendLevels(levels []uint8, data []byte, count int, maxLevel uint8) ([]uint8, error) {
	if maxLevel == 0 {
		return nil, nil
	}
	return appendHybrid(levels, data, count, bits.Len8(maxLevel), uint64(maxLevel)+1)
}
