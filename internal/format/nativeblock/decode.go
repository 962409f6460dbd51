package nativeblock

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"lodestone.example/lodestone.git/internal/format/readerror"
	"lodestone.example/lodestone.git/internal/format/vectorpool"
	"lodestone.example/lodestone.git/internal/foundation/column"
)

// The limits of a decoded block.
const (
	// MaxBlockBytes limits the size of the values, counting a dictionary value once for each use.
	MaxBlockBytes  = 1 << 30
	MaxColumnCount = 10_000
	// MaxNameBytes limits the name of a column and of a type.
	MaxNameBytes = 1 << 20
	// TypeExpansionFactor estimates the memory of a parsed type and its empty vector for each byte of its name.
	TypeExpansionFactor = 16
)

// Memory may grow ahead of the input by growthBytes, or by growthFactor times the values that have arrived. So a
// declared count allocates little by itself, and a large column is still allocated once.
const (
	growthBytes  = 1 << 20
	growthFactor = 8
)

var errBlockTooLarge = fmt.Errorf("the block exceeds the limit of %d bytes: send smaller blocks", MaxBlockBytes)

// Source is buffered input. *bufio.Reader and *compress.Reader implement it.
type Source interface {
	io.Reader
	// Peek is called with 1 to fill the buffer, and with the result of Buffered.
	Peek(count int) ([]byte, error)
	Buffered() int
	Discard(count int) (int, error)
}

// decoder reads from the buffer of its source without a copy.
type decoder struct {
	source         Source
	unread         []byte // The end of the source's buffer.
	remainingBytes uint64 // Of MaxBlockBytes.
	arrivedBytes   int    // Of the finished columns.
	onReserve      func(sizeBytes int) error
	scratch        []byte
	failedRow      int // After an error in a column: the index of the first value that was not decoded.
}

// Decode reads one block and no byte after it. It returns io.EOF if source ends before the block. The
// vectors come from vectorpool, and the caller may return them there. A LowCardinality string is a
// *column.Dictionary.
func Decode(source Source, options Options) ([]column.Field, *column.Block, error) {
	d := decoder{source: source, remainingBytes: MaxBlockBytes, onReserve: options.Reserve}
	if _, err := source.Peek(1); err == io.EOF { //nolint:errorlint // io.EOF is never wrapped.
		return nil, nil, err
	} else if err != nil {
		return nil, nil, readerror.Wrap(err, "Native block")
	}
	d.unread, _ = source.Peek(source.Buffered()) // Buffered bytes are available.
	fields, block, err := d.decodeBlock(options)
	if err == nil {
		err = d.discardConsumed()
	}
	if err != nil {
		return nil, nil, readerror.Wrap(err, "Native block")
	}
	return fields, block, nil
}

func (d *decoder) discardConsumed() error {
	_, err := d.source.Discard(d.source.Buffered() - len(d.unread))
	d.unread = nil
	return err
}

// refill is called when unread is empty.
func (d *decoder) refill() error {
	err := d.discardConsumed()
	if err == nil {
		_, err = d.source.Peek(1)
	}
	if err == nil {
		d.unread, err = d.source.Peek(d.source.Buffered())
	}
	return convertEOF(err)
}

func convertEOF(err error) error {
	if err == io.EOF || err == io.ErrUnexpectedEOF { //nolint:errorlint // A wrapped one already has a description.
		return readerror.ErrTruncated
	}
	return err
}

// ReadByte implements io.ByteReader.
func (d *decoder) ReadByte() (byte, error) {
	if len(d.unread) == 0 {
		if err := d.refill(); err != nil {
			return 0, err
		}
	}
	value := d.unread[0]
	d.unread = d.unread[1:]
	return value, nil
}

// readFull fills destination and returns the count of bytes read.
func (d *decoder) readFull(destination []byte) (int, error) {
	length := copy(destination, d.unread)
	if d.unread = d.unread[length:]; length == len(destination) {
		return length, nil
	}
	if err := d.discardConsumed(); err != nil {
		return length, err
	}
	remainingLength, err := io.ReadFull(d.source, destination[length:])
	if err == nil {
		d.unread, err = d.source.Peek(d.source.Buffered())
	}
	return length + remainingLength, convertEOF(err)
}

// reserve counts count values of width bytes against the size limit.
func (d *decoder) reserve(count uint64, width int) error {
	if count > d.remainingBytes/uint64(width) {
		return errBlockTooLarge
	}
	d.remainingBytes -= count * uint64(width)
	if d.onReserve != nil {
		return d.onReserve(int(count) * width)
	}
	return nil
}

// getGrowthBytes returns the most that may be allocated for a vector of which sizeBytes have arrived.
func (d *decoder) getGrowthBytes(sizeBytes int) int {
	return max(growthBytes, growthFactor*(d.arrivedBytes+sizeBytes))
}

// appendValues appends count values of width bytes to buffer.
func (d *decoder) appendValues(buffer []byte, count uint64, width int) ([]byte, error) {
	if err := d.reserve(count, width); err != nil {
		return buffer, err
	}
	for end := len(buffer) + int(count)*width; len(buffer) < end; {
		start := len(buffer)
		length := min(end-start, d.getGrowthBytes(start))
		buffer = column.Grow(buffer, length)[:start+length]
		if length, err := d.readFull(buffer[start:]); err != nil {
			return buffer[:start+length], err
		}
	}
	return buffer, nil
}

// readValues returns count values of width bytes, valid until the next read.
func (d *decoder) readValues(count uint64, width int) (values []byte, err error) {
	if count <= uint64(len(d.unread)/width) {
		values, d.unread = d.unread[:int(count)*width], d.unread[int(count)*width:]
		return values, d.reserve(count, width)
	}
	d.scratch, err = d.appendValues(d.scratch[:0], count, width)
	return d.scratch, err
}

func (d *decoder) readUint64() (uint64, error) {
	value, err := d.readValues(1, 8)
	if err != nil {
		return 0, err
	}
	return binary.LittleEndian.Uint64(value), nil
}

func (d *decoder) readCount(description string, maximum uint64) (uint64, error) {
	count, err := binary.ReadUvarint(d)
	if err == nil && count > maximum {
		err = fmt.Errorf("the %s is %d, above the limit of %d", description, count, maximum)
	}
	return count, err
}

func (d *decoder) readName() ([]byte, error) {
	length, err := d.readCount("length of a name", MaxNameBytes)
	if err != nil {
		return nil, err
	}
	return d.readValues(length, 1)
}

func (d *decoder) skipBlockInfo() error {
	fieldWidths := [...]int{1: 1, 2: 4}
	for range fieldWidths {
		number, err := d.readCount("block info field number", uint64(len(fieldWidths)-1))
		if err != nil || number == 0 {
			return err
		}
		if _, err := d.readValues(1, fieldWidths[number]); err != nil {
			return err
		}
	}
	return errors.New("the block info repeats a field")
}

func (d *decoder) decodeBlock(options Options) ([]column.Field, *column.Block, error) {
	if options.Revision > 0 {
		if err := d.skipBlockInfo(); err != nil {
			return nil, nil, err
		}
	}
	columnCount, err := d.readCount("column count", MaxColumnCount)
	if err != nil {
		return nil, nil, err
	}
	rowCount, err := d.readCount("row count", MaxBlockBytes)
	if err != nil {
		return nil, nil, err
	}
	fields := make([]column.Field, columnCount)
	block := &column.Block{RowCount: int(rowCount), Vectors: make([]column.Vector, columnCount)}
	for index := range fields {
		if fields[index], err = d.decodeField(options); err != nil {
			return nil, nil, fmt.Errorf("header of column %d %.64s: %w", index+1, fields[index].Name, err)
		}
		if block.Vectors[index], err = d.decodeColumn(fields[index].Type, rowCount); err != nil {
			return nil, nil, fmt.Errorf("row %d, column %.64s: %w", d.failedRow+1, fields[index].Name, err)
		}
		d.arrivedBytes += block.Vectors[index].SizeBytes()
	}
	return fields, block, nil
}

func (d *decoder) decodeField(options Options) (field column.Field, err error) {
	name, err := d.readName()
	if err != nil {
		return field, err
	}
	field.Name = string(name)
	if name, err = d.readName(); err != nil {
		return field, err
	}
	if err := d.reserve(uint64(len(name)), TypeExpansionFactor); err != nil {
		return field, err
	}
	if field.Type, err = ParseType(name); err != nil || options.Revision < revisionWithSerializationByte {
		return field, err
	}
	serialization, err := d.ReadByte()
	if serialization != 0 {
		err = errors.New("custom serialization is not supported")
	}
	return field, err
}

func (d *decoder) decodeColumn(t *column.Type, rowCount uint64) (column.Vector, error) {
	d.failedRow = 0
	if rowCount == 0 {
		return vectorpool.Get(t), nil
	}
	for range countDictionaries(t) {
		if version, err := d.readUint64(); err != nil {
			return nil, err
		} else if version != dictionaryVersion {
			return nil, fmt.Errorf("unknown LowCardinality version %d", version)
		}
	}
	return d.decodeVector(t, rowCount)
}

// typeCache maps type names to types, because every block repeats them.
var typeCache = struct {
	sync.RWMutex
	types map[string]*column.Type
}{types: map[string]*column.Type{}}

// ParseType is column.ParseType with a cache. An unknown type is bad data, so its error has no code.
func ParseType(name []byte) (*column.Type, error) {
	const maxCachedTypes, maxCachedNameBytes = 1024, 4096
	typeCache.RLock()
	t := typeCache.types[string(name)]
	typeCache.RUnlock()
	if t != nil {
		return t, nil
	}
	t, err := column.ParseType(string(name))
	if err != nil {
		return nil, fmt.Errorf("%.256s", err.Error())
	}
	if len(name) <= maxCachedNameBytes {
		typeCache.Lock()
		defer typeCache.Unlock()
		if len(typeCache.types) == maxCachedTypes {
			clear(typeCache.types)
		}
		typeCache.types[string(name)] = t
	}
	return t, nil
}
