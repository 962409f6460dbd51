package native

import (
	"bufio"
	"bytes"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// interruptedSocket accepts only half of the first write.
type interruptedSocket struct {
	net.Conn
	written []byte
}

func (*interruptedSocket) SetWriteDeadline(time.Time) error { return nil }

func (s *interruptedSocket) Write(data []byte) (count int, err error) {
	if s.written == nil {
		data, err = data[:len(data)/2], os.ErrDeadlineExceeded
	}
	s.written = append(s.written, data...)
	return len(data), err
}

func TestNoPacketFollowsInterruptedWrite(t *testing.T) {
	socket := &interruptedSocket{}
	c := newConnection(New(Config{}), socket)
	c.output.PutRaw([]byte("data"))
	firstErr := c.flush()
	c.appendException(errcode.New(errcode.TimeoutExceeded, "max_execution_time"))
	if err := c.flush(); firstErr == nil || err == nil || string(socket.written) != "da" {
		t.Errorf("output %q and the errors %v and %v, expected only the interrupted packet and two errors", socket.written, firstErr, err)
	}
}

func TestWarningHasThreadID(t *testing.T) {
	c := &connection{}
	c.appendWarning("query", staleWarning)
	const prefixBytes = 2 // The packet type and an empty table name.
	fields, block, err := nativeblock.Decode(bufio.NewReader(bytes.NewReader(c.output.Buf[prefixBytes:])), nativeblock.Options{})
	require.NoError(t, err)
	index := slices.IndexFunc(fields, func(field column.Field) bool { return field.Name == "thread_id" })
	if column.GetValues[uint64](block.Vectors[index])[0] == 0 {
		t.Error("thread_id is 0, which clickhouse-driver treats as a missing column")
	}
}
