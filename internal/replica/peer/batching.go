package peer

import (
	"net"
	"sync"
)

// batchBytes is the most data of a stream that one system call writes.
const batchBytes = 256 << 10

// batch has space for batchBytes of data with the frames that precede it, and the overhead of their records.
type batch [batchBytes + maxQueuedBytes + 2*writeBufferBytes]byte

var batchPool = sync.Pool{New: func() any { return new(batch) }}

// batchingSocket lies between TLS and TCP. crypto/tls makes one system call for each 16 KiB record in
// each direction, and batching them saves about 15% of the CPU time (journal/peer-transport.md). The buffers are
// borrowed only during a bulk transfer.
type batchingSocket struct {
	net.Conn

	input       *batch
	unreadInput []byte
	// isReceiving is set when the last read filled its buffer, so that more input is probably waiting.
	isReceiving bool

	// outputMutex is needed because TLS also writes alerts from the reading goroutine.
	outputMutex sync.Mutex
	output      []byte // nil outside of collectRecords.
}

func (s *batchingSocket) Read(buffer []byte) (count int, err error) {
	if s.input == nil {
		if !s.isReceiving {
			count, err = s.Conn.Read(buffer)
			s.isReceiving = count == len(buffer)
			return count, err
		}
		s.input = batchPool.Get().(*batch)
		count, err = s.Conn.Read(s.input[:])
		s.unreadInput, s.isReceiving = s.input[:count], count == len(s.input)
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
	s.output = append(s.output, record...)
	return len(record), nil
}

// collectRecords runs write, and returns the records that it produces, in buffer if they fit. It sends nothing.
func (s *batchingSocket) collectRecords(buffer *batch, write func() error) ([]byte, error) {
	s.outputMutex.Lock()
	s.output = buffer[:0]
	s.outputMutex.Unlock()
	err := write()
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	records := s.output
	s.output = nil
	return records, err
}
