package peer

import (
	"net"
	"sync"
)

// batchBytes is the most that one system call moves beneath TLS.
const batchBytes = 256 << 10

var batchPool = sync.Pool{New: func() any { return new([batchBytes]byte) }}

// batchingSocket lies between TLS and TCP. crypto/tls makes one system call for each 16 KiB record in
// each direction, and batching them saves about 15% of the CPU time (journal/peer-transport.md). The buffers are
// borrowed only during a bulk transfer.
type batchingSocket struct {
	net.Conn

	input       *[batchBytes]byte
	unreadInput []byte
	// isReceiving is set when the last read filled its buffer, so that more input is probably waiting.
	isReceiving bool

	// outputMutex is needed because TLS also writes alerts from the reading goroutine.
	outputMutex sync.Mutex
	output      []byte // nil outside of batchWrites.
}

func (s *batchingSocket) Read(buffer []byte) (count int, err error) {
	if s.input == nil {
		if !s.isReceiving {
			count, err = s.Conn.Read(buffer)
			s.isReceiving = count == len(buffer)
			return count, err
		}
		s.input = batchPool.Get().(*[batchBytes]byte)
		count, err = s.Conn.Read(s.input[:])
		s.unreadInput, s.isReceiving = s.input[:count], count == batchBytes
	}
	count = copy(buffer, s.unreadInput)
	if s.unreadInput = s.unreadInput[count:]; len(s.unreadInput) == 0 {
		batchPool.Put(s.input)
		s.input, s.unreadInput = nil, nil
	}
	return count, err
}

func (s *batchingSocket) Write(record []byte) (int, error) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.output == nil {
		return s.Conn.Write(record)
	}
	if len(s.output)+len(record) > batchBytes {
		if _, err := s.Conn.Write(s.output); err != nil {
			return 0, err
		}
		s.output = s.output[:0]
	}
	s.output = append(s.output, record...)
	return len(record), nil
}

// batchWrites runs write, and sends the records that it produces in batches.
func (s *batchingSocket) batchWrites(write func() error) error {
	buffer := batchPool.Get().(*[batchBytes]byte)
	defer batchPool.Put(buffer)
	s.outputMutex.Lock()
	s.output = buffer[:0]
	s.outputMutex.Unlock()
	err := write()
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if err == nil {
		_, err = s.Conn.Write(s.output)
	}
	s.output = nil
	return err
}
