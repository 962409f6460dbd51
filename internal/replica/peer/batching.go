package peer

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// batchBytes is the most data of a stream that one system call writes.
	batchBytes = 256 << 10
	// maxRecordBytes exceeds the size of a TLS record.
	maxRecordBytes = 17 << 10
)

// batch has space for batchBytes of data with the frames that precede it, and the overhead of their records.
type batch [batchBytes + maxQueuedBytes + 2*writeBufferBytes]byte

var batchPool = sync.Pool{New: func() any { return new(batch) }}

// batchingSocket lies between TLS and TCP. crypto/tls makes one system call for each 16 KiB record in
// each direction, and batching them saves about 15% of the CPU time (journal/peer-transport.md). A socket that waits holds no buffer.
type batchingSocket struct {
	net.Conn
	rawSocket syscall.RawConn

	// Only the reading goroutine uses these fields.
	input       *batch
	unreadInput []byte
	inputError  error
	readInput   func(descriptor uintptr) (isDone bool) // tryReadInput, which is allocated once.
	// expectedBytes is the plaintext that is certain to follow what TLS has returned. lowWaterBytes is the socket's SO_RCVLOWAT.
	expectedBytes, lowWaterBytes int

	// outputMutex is needed because TLS also writes alerts from the reading goroutine.
	outputMutex sync.Mutex
	output      []byte // nil outside of collectRecords.
}

func newBatchingSocket(socket net.Conn, rawSocket syscall.RawConn) *batchingSocket {
	created := &batchingSocket{Conn: socket, rawSocket: rawSocket, lowWaterBytes: 1}
	created.readInput = created.tryReadInput
	return created
}

func (s *batchingSocket) Read(buffer []byte) (int, error) {
	if s.input == nil {
		if err := s.rawSocket.Read(s.readInput); err != nil {
			return 0, err
		}
		if s.input == nil {
			return 0, s.inputError
		}
	}
	count := copy(buffer, s.unreadInput)
	if s.unreadInput = s.unreadInput[count:]; len(s.unreadInput) == 0 {
		batchPool.Put(s.input)
		s.input, s.unreadInput = nil, nil
	}
	return count, nil
}

// tryReadInput sets input or inputError, or reports that the socket is empty.
func (s *batchingSocket) tryReadInput(descriptor uintptr) (isDone bool) {
	input := batchPool.Get().(*batch)
	count, err := unix.Read(int(descriptor), input[:])
	for errors.Is(err, unix.EINTR) {
		count, err = unix.Read(int(descriptor), input[:])
	}
	if count > 0 {
		s.input, s.unreadInput = input, input[:count]
		return true
	}
	batchPool.Put(input)
	if errors.Is(err, unix.EAGAIN) {
		// The kernel then wakes this goroutine once for a frame, not for each packet. TLS reads only while it holds
		// less than a record, so at least lowWaterBytes will arrive.
		lowWaterBytes := max(s.expectedBytes-maxRecordBytes, 1)
		if lowWaterBytes != s.lowWaterBytes && unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, lowWaterBytes) == nil {
			s.lowWaterBytes = lowWaterBytes
		}
		if s.lowWaterBytes <= lowWaterBytes { // Otherwise the wait could last forever.
			return false
		}
	}
	if s.inputError = err; err == nil {
		s.inputError = io.EOF
	}
	return true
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

// collectRecords makes Write append to buffer, and send nothing, until takeRecords.
func (s *batchingSocket) collectRecords(buffer *batch) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	s.output = buffer[:0]
}

func (s *batchingSocket) takeRecords() []byte {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	records := s.output
	s.output = nil
	return records
}
