package native

import (
	"net"
	"os"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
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
