package peer

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
)

// A window is how many bytes one side of a stream may send beyond those that the other has read.
// The receiver renews it when half has been read.
const (
	steadyWindowBytes = 4 << 20
	// queryWindowBytes is the first window of QueryClass. It grows with the bytes that have been read, because a
	// coordinator can leave the results of hundreds of shards unread.
	queryWindowBytes = 256 << 10
	// insertWindowBytes is the first window of a caller in InsertClass, so up to 10 MiB need no round trip and no frameWindow.
	insertWindowBytes = 12 << 20
	// reducedWindowBytes replaces insertWindowBytes, also for open streams, while the server exceeds its unreadInputBudget.
	reducedWindowBytes = 64 << 10

	defaultUnreadInputBytes = 128 << 20
)

// getFirstWindowBytes returns the window with which the caller, or else the handler, of a stream starts to send.
func (c Class) getFirstWindowBytes(isCaller bool) int64 {
	switch {
	case c == QueryClass:
		return queryWindowBytes
	case c == InsertClass && isCaller:
		return insertWindowBytes
	}
	return steadyWindowBytes
}

func encodeOffset(offset int64) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(offset)) }

// unreadInputBudget bounds what a server holds for handlers of InsertClass that do not read, such as those that wait for a slow disk.
// Above limitBytes it reduces the first window of all callers, until half has been read. A handler that reads renews its own
// window, so it never waits for the others.
type unreadInputBudget struct {
	limitBytes  int64
	unreadBytes atomic.Int64
	isExceeded  atomic.Bool

	mutex    sync.Mutex // Guards sessions, and orders the announcements.
	sessions map[*multiplexer]struct{}
}

func (b *unreadInputBudget) addBytes(deltaBytes int64) {
	unreadBytes := b.unreadBytes.Add(deltaBytes)
	if unreadBytes > b.limitBytes && b.isExceeded.CompareAndSwap(false, true) || unreadBytes <= b.limitBytes/2 && b.isExceeded.CompareAndSwap(true, false) {
		go func() { // The caller holds the mutex of a stream.
			b.mutex.Lock()
			defer b.mutex.Unlock()
			for session := range b.sessions {
				b.announceWindowLocked(session)
			}
		}()
	}
}

// trackSession announces each change of the first window to the caller of session, until stop is called.
func (b *unreadInputBudget) trackSession(session *multiplexer) (stop func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.sessions[session] = struct{}{}
	b.announceWindowLocked(session)
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		delete(b.sessions, session)
	}
}

func (b *unreadInputBudget) announceWindowLocked(session *multiplexer) {
	windowBytes := int64(insertWindowBytes)
	if b.isExceeded.Load() {
		windowBytes = reducedWindowBytes
	}
	if session.callerWindowBytes.Load() != windowBytes {
		session.sendFrame(frameWindow, 0, encodeOffset(windowBytes))
		session.setCallerWindow(windowBytes)
	}
}
