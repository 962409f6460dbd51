package clientconn

import (
	"container/list"
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Limiter bounds the open connections of several listeners, so that they cannot use up the file descriptors or the
// memory of the process. Above the limit it closes a connection without a running request, if necessary the new one.
type Limiter struct {
	limit    int
	logger   *slog.Logger
	warnings rate.Sometimes

	mutex     sync.Mutex
	openCount int
	// The queues hold *Slot, oldest first. The longer one loses a connection, so connections that send nothing cannot
	// displace a client's pool, and a leaking pool cannot displace a client that has just connected.
	unused, idle list.List
}

// NewLimiter returns a limiter for limit connections.
func NewLimiter(limit int, logger *slog.Logger) *Limiter {
	return &Limiter{limit: limit, logger: logger, warnings: rate.Sometimes{Interval: time.Minute}}
}

// Slot is one connection of a Limiter, whose mutex guards it.
type Slot struct {
	limiter    *Limiter
	connection io.Closer
	queue      *list.List // Nil while a request runs.
	element    *list.Element
	isReleased bool
}

// AdmitConnection counts connection until the slot is released.
func (l *Limiter) AdmitConnection(connection io.Closer) *Slot {
	slot := &Slot{limiter: l, connection: connection}
	if evicted := l.addSlot(slot); evicted != nil {
		_ = evicted.connection.Close() // Its server sees the error of its next read.
		l.warnings.Do(func() {
			l.logger.Warn("the connection limit is reached, so idle and new connections are closed", "limit", l.limit)
		})
	}
	return slot
}

func (l *Limiter) addSlot(slot *Slot) (evicted *Slot) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.openCount >= l.limit {
		queue := &l.unused
		if l.idle.Len() > queue.Len() {
			queue = &l.idle
		}
		if queue.Len() == 0 {
			slot.isReleased = true
			return slot
		}
		evicted = queue.Front().Value.(*Slot)
		evicted.releaseLocked()
	}
	l.openCount++
	slot.moveLocked(&l.unused)
	return evicted
}

// Release ends the count of the connection. It is idempotent.
func (s *Slot) Release() {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.releaseLocked()
}

func (s *Slot) releaseLocked() {
	if !s.isReleased {
		s.moveLocked(nil)
		s.isReleased = true
		s.limiter.openCount--
	}
}

func (s *Slot) moveToQueue(queue *list.List) {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	if !s.isReleased {
		s.moveLocked(queue)
	}
}

func (s *Slot) moveLocked(queue *list.List) {
	if s.queue != nil {
		s.queue.Remove(s.element)
	}
	s.queue, s.element = queue, nil
	if queue != nil {
		s.element = queue.PushBack(s)
	}
}

type slotKey struct{}

// BeginRequest keeps the Limiter from closing the connection of ctx until finish is called.
func BeginRequest(ctx context.Context) (finish func()) {
	slot, isLimited := ctx.Value(slotKey{}).(*Slot)
	if !isLimited {
		return func() {}
	}
	slot.moveToQueue(nil)
	return func() { slot.moveToQueue(&slot.limiter.idle) }
}

// LimitListener admits each connection of listener to l.
func (l *Limiter) LimitListener(listener *net.TCPListener) net.Listener {
	return limitedListener{TCPListener: listener, limiter: l}
}

type limitedListener struct {
	*net.TCPListener
	limiter *Limiter
}

func (l limitedListener) Accept() (net.Conn, error) {
	connection, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return &limitedConnection{TCPConn: connection, slot: l.limiter.AdmitConnection(connection)}, nil
}

type limitedConnection struct {
	*net.TCPConn
	slot *Slot
}

func (c *limitedConnection) Close() error {
	defer c.slot.Release()
	return c.TCPConn.Close()
}
