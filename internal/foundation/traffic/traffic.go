// Package traffic counts the bytes that arrive from each address, so that a timeout can tell a slow peer from a dead one.
package traffic

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// minProgressBytes exceeds the pings and error replies of a peer that does no work.
const minProgressBytes = 2 << 10

// Meter counts the bytes of the connections that it has dialed. It is safe for concurrent use.
type Meter struct {
	counters sync.Map // Address to *atomic.Int64.
}

type contextKey struct{}

// NewContext returns a context that carries meter.
func NewContext(ctx context.Context, meter *Meter) context.Context {
	return context.WithValue(ctx, contextKey{}, meter)
}

// FromContext returns the meter of ctx, or one that sees no traffic.
func FromContext(ctx context.Context) *Meter {
	if meter, found := ctx.Value(contextKey{}).(*Meter); found {
		return meter
	}
	return &Meter{}
}

func (m *Meter) getCounter(address string) *atomic.Int64 {
	counter, _ := m.counters.LoadOrStore(address, &atomic.Int64{})
	return counter.(*atomic.Int64)
}

// GetReceivedBytes returns the count of bytes that have arrived from address.
func (m *Meter) GetReceivedBytes(address string) int64 { return m.getCounter(address).Load() }

// Dial opens a TCP connection.
func (m *Meter) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return countedConnection{connection, m.getCounter(address)}, nil
}

type countedConnection struct {
	net.Conn
	receivedBytes *atomic.Int64
}

func (c countedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.receivedBytes.Add(int64(count))
	return count, err
}

// WithIdleTimeout returns a context that ends, with the cause context.DeadlineExceeded, after the first period of
// timeout in which address has sent almost nothing.
func (m *Meter) WithIdleTimeout(ctx context.Context, address string, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	counter := m.getCounter(address)
	previousBytes := counter.Load()
	var checkProgress func()
	checkProgress = func() {
		receivedBytes := counter.Load()
		if ctx.Err() != nil || receivedBytes-previousBytes < minProgressBytes {
			cancel(context.DeadlineExceeded)
			return
		}
		previousBytes = receivedBytes
		time.AfterFunc(timeout, checkProgress)
	}
	timer := time.AfterFunc(timeout, checkProgress)
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}
