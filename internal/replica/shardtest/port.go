package shardtest

import (
	"net"
	"sync"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

// reservedPort keeps a replica's port while the replica is stopped, so that no other test is given that port. It
// closes the connections that arrive meanwhile.
type reservedPort struct {
	listener net.Listener
	mutex    sync.Mutex
	current  *reservedListener
}

type reservedListener struct {
	net.Listener
	connections chan net.Conn
	closed      chan struct{}
	close       func()
}

func reservePort(t testing.TB) *reservedPort {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	g := &reservedPort{listener: listener}
	g.listen().close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			g.mutex.Lock()
			current := g.current
			g.mutex.Unlock()
			select {
			case current.connections <- connection:
			case <-current.closed:
				_ = connection.Close()
			}
		}
	}()
	return g
}

func (g *reservedPort) listen() *reservedListener {
	closed := make(chan struct{})
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.current = &reservedListener{Listener: g.listener, connections: make(chan net.Conn), closed: closed, close: sync.OnceFunc(func() { close(closed) })}
	return g.current
}

func (l *reservedListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *reservedListener) Close() error {
	l.close()
	return nil
}
