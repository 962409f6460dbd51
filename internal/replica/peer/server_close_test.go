package peer_test

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/replica/peer"
)

// slowClosingListener closes like a TCP listener: the first Close ends Accept before it releases the port, and later calls return at once.
type slowClosingListener struct {
	net.Listener
	closing                    chan struct{}
	isClosing, hasReleasedPort atomic.Bool
}

func (l *slowClosingListener) Accept() (net.Conn, error) {
	<-l.closing
	return nil, net.ErrClosed
}

func (l *slowClosingListener) Close() error {
	if l.isClosing.Swap(true) {
		return net.ErrClosed
	}
	close(l.closing)
	time.Sleep(time.Second)
	l.hasReleasedPort.Store(true)
	return nil
}

func TestServerCloseWaitsForReleaseOfPort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, listener := peer.NewServer(peer.ServerConfig{}), &slowClosingListener{closing: make(chan struct{})}
		server.Serve(listener)
		if server.Close(); !listener.hasReleasedPort.Load() {
			t.Error("Server.Close has returned before the listener has released its port")
			time.Sleep(time.Second) // synctest requires that every goroutine ends.
		}
	})
}
