package peer

import (
	"io"
	"os"
	"slices"
	"sync"
)

// pipeCapacityBytes is how much a pipe buffers before its writer blocks, like a socket buffer.
const pipeCapacityBytes = 256 << 10

// pipe is one direction of an in-memory transport. Unlike io.Pipe it buffers small writes, so that a
// handler can report an error while its caller is still writing.
type pipe struct {
	mutex                   sync.Mutex
	changed                 sync.Cond
	buffered                byteQueue
	borrowed                []byte // The unread rest of a large write. It follows buffered.
	isClosed, isInterrupted bool
	isDiscarding            bool // The reader is done, so writes succeed without an effect.
}

func (p *pipe) readBytes(buffer []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.buffered.sizeBytes == 0 && len(p.borrowed) == 0 {
		if p.isClosed {
			return 0, io.ErrClosedPipe
		}
		if p.isInterrupted {
			return 0, os.ErrDeadlineExceeded
		}
		p.changed.Wait()
	}
	if p.buffered.sizeBytes > 0 {
		return p.buffered.readBytes(buffer), nil
	}
	count := copy(buffer, p.borrowed)
	if p.borrowed = p.borrowed[count:]; len(p.borrowed) == 0 {
		p.changed.Broadcast()
	}
	return count, nil
}

func (p *pipe) writeBytes(data []byte) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isDiscarding {
		return nil
	}
	if len(data) < writeBufferBytes && p.buffered.sizeBytes < pipeCapacityBytes {
		p.buffered.appendBytes(data)
	} else {
		p.borrowed = data
	}
	p.changed.Broadcast()
	for len(p.borrowed) > 0 && !p.isClosed {
		p.changed.Wait()
	}
	p.borrowed = nil
	if p.isClosed && !p.isDiscarding {
		return io.ErrClosedPipe
	}
	return nil
}

func (p *pipe) discardWrites() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isDiscarding, p.borrowed = true, nil
	p.buffered.discardBytes()
	p.changed.Broadcast()
}

// tryBuffer reports false, and writes nothing, if the pipe is full or closed.
func (p *pipe) tryBuffer(head, tail []byte) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || p.buffered.sizeBytes >= pipeCapacityBytes {
		return false
	}
	p.buffered.appendBytes(head)
	p.buffered.appendBytes(tail)
	p.changed.Broadcast()
	return true
}

func (p *pipe) markClosed() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	p.changed.Broadcast()
}

// pipeTransport is one end of a connection from a node to itself.
type pipeTransport struct {
	input, output *pipe
	onClose       func() // If not nil, each Close calls it.
}

func newPipeTransports() (clientEnd, serverEnd pipeTransport) {
	pipes := new([2]pipe)
	requests, responses := &pipes[0], &pipes[1]
	requests.changed.L, responses.changed.L = &requests.mutex, &responses.mutex
	return pipeTransport{input: responses, output: requests}, pipeTransport{input: requests, output: responses}
}

func (t pipeTransport) Read(buffer []byte) (int, error) { return t.input.readBytes(buffer) }

func (t pipeTransport) Close() error {
	t.input.markClosed()
	t.output.markClosed()
	if t.onClose != nil {
		t.onClose()
	}
	return nil
}

func (t pipeTransport) writePair(head, tail []byte) error {
	if err := t.output.writeBytes(head); err != nil || len(tail) == 0 {
		return err
	}
	return t.output.writeBytes(tail)
}

func (t pipeTransport) startWrite(head, tail []byte) (finish func() error, err error) {
	if t.output.tryBuffer(head, tail) {
		return nil, nil
	}
	rest := slices.Concat(head, tail)
	return func() error { return t.output.writeBytes(rest) }, nil
}

func (t pipeTransport) setReadInterrupted(isInterrupted bool) {
	t.input.mutex.Lock()
	defer t.input.mutex.Unlock()
	t.input.isInterrupted = isInterrupted
	t.input.changed.Broadcast()
}

func (pipeTransport) expectInput(int) {}

func (pipeTransport) limitRetransmission() {}

func (t pipeTransport) isClosed() bool {
	t.input.mutex.Lock()
	defer t.input.mutex.Unlock()
	return t.input.isClosed
}
