package native

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
)

// blockAcknowledger writes the ProfileEvents packet of each block of an INSERT on its own goroutine. clickhouse-go reads
// those packets only after its last block, so a write on the goroutine that reads the blocks would deadlock.
// It owns statement.output from the first acknowledgeBlock until finishWrites.
type blockAcknowledger struct {
	statement    *statement
	pendingCount atomic.Int64
	wakeups      chan struct{} // Nil unless the goroutine runs.
	writer       sync.WaitGroup
}

func (a *blockAcknowledger) acknowledgeBlock() {
	if a.wakeups == nil {
		a.wakeups = make(chan struct{}, 1)
		a.writer.Go(a.writePackets)
	}
	a.pendingCount.Add(1)
	select {
	case a.wakeups <- struct{}{}:
	default:
	}
}

func (a *blockAcknowledger) writePackets() {
	s := a.statement
	for range a.wakeups {
		for count := a.pendingCount.Swap(0); count > 0; count-- {
			s.appendProfileEvents()
			if (count == 1 || len(s.output.Buf) >= flushBytes) && s.flush() != nil {
				return // Every later flush returns the error.
			}
		}
	}
}

// finishWrites waits until every packet is written. err is the result of the statement.
func (a *blockAcknowledger) finishWrites(err error) {
	if a.wakeups == nil {
		return
	}
	if _, endsConnection := errors.AsType[protocolError](err); endsConnection {
		// The client may read only after it has sent its remaining blocks. The copy ends when the socket closes.
		go func() { _, _ = io.Copy(io.Discard, a.statement.socket) }()
	}
	close(a.wakeups)
	a.writer.Wait()
	a.wakeups = nil
}
