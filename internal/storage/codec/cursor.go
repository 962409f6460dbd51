package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed is wrapped by every error about encoded data.
var ErrMalformed = errors.New("malformed data")

// Cursor reads encoded data. After the first failure every read returns a zero value, so a caller checks Err
// once after a group of reads.
type Cursor struct {
	data []byte
	err  error
}

// NewCursor returns a cursor at the start of data.
func NewCursor(data []byte) Cursor { return Cursor{data: data} }

// Err returns the first failure.
func (c *Cursor) Err() error { return c.err }

// Len returns the count of unread bytes.
func (c *Cursor) Len() int { return len(c.data) }

// Fail records a failure unless there is one already.
func (c *Cursor) Fail(format string, arguments ...any) {
	if c.err == nil {
		c.data, c.err = nil, fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
}

// Finish returns the first failure. Unread bytes are a failure.
func (c *Cursor) Finish() error {
	if len(c.data) > 0 {
		c.Fail("%d trailing bytes", len(c.data))
	}
	return c.err
}

// ReadBytes returns the next count bytes without a copy.
func (c *Cursor) ReadBytes(count int) []byte {
	if uint(count) > uint(len(c.data)) {
		c.Fail("%d bytes expected, %d remain", count, len(c.data))
		return nil
	}
	result := c.data[:count:count]
	c.data = c.data[count:]
	return result
}

// ReadUint8 reads one byte.
func (c *Cursor) ReadUint8() uint8 {
	if data := c.ReadBytes(1); len(data) > 0 {
		return data[0]
	}
	return 0
}

// ReadUvarint reads a variable-length integer.
func (c *Cursor) ReadUvarint() uint64 {
	value, length := binary.Uvarint(c.data)
	if length <= 0 {
		c.Fail("invalid varint")
		return 0
	}
	c.data = c.data[length:]
	return value
}

// ReadCount reads a variable-length integer that must not exceed limit.
func (c *Cursor) ReadCount(limit int) int {
	value := c.ReadUvarint()
	if value > uint64(max(limit, 0)) {
		c.Fail("count %d exceeds limit %d", value, limit)
		return 0
	}
	return int(value)
}

// ReadPrefixed reads what AppendPrefixed wrote, without a copy.
func (c *Cursor) ReadPrefixed() []byte { return c.ReadBytes(c.ReadCount(len(c.data))) }

// AppendCount appends count as a variable-length integer.
func AppendCount(buffer []byte, count int) []byte { return binary.AppendUvarint(buffer, uint64(count)) }

// AppendPrefixed appends the length of data and data.
func AppendPrefixed[T string | []byte](buffer []byte, data T) []byte {
	return append(AppendCount(buffer, len(data)), data...)
}
