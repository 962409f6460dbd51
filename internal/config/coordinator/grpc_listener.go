package coordinator

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
)

// The client port serves gRPC and JSON, so its requests pass through net/http, which needs three writes and several goroutines for
// each call. A client that sends only gRPC says so in its TLS handshake, and gets gRPC's own transport (journal/commit-latency.md).
const grpcOnlyProtocol = "lodestone-grpc"

// flowWindowBytes is the fixed HTTP/2 window in both directions. gRPC would otherwise estimate one, with a ping for each message.
const flowWindowBytes = 4 << 20

// keepAliveInterval is the least that gRPC allows a client.
const keepAliveInterval = 10 * time.Second

func getTransportOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.StaticStreamWindowSize(flowWindowBytes), grpc.StaticConnWindowSize(flowWindowBytes),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepAliveInterval / 2}),
	}
}

// grpcListener passes the connections that have negotiated grpcOnlyProtocol from an http.Server to a grpc.Server.
type grpcListener struct {
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

// startGRPCServer makes services take the connections of httpServer with grpcOnlyProtocol, until services is stopped.
func startGRPCServer(services *grpc.Server, httpServer *http.Server, address net.Addr) {
	listener := &grpcListener{address: address, connections: make(chan net.Conn), closed: make(chan struct{})}
	httpServer.Protocols = &http.Protocols{}
	httpServer.Protocols.SetHTTP1(true)
	httpServer.Protocols.SetHTTP2(true)
	httpServer.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){grpcOnlyProtocol: listener.serveConnection}
	go func() { _ = services.Serve(listener) }()
}

// serveConnection returns when gRPC has closed connection, because net/http closes it then.
func (l *grpcListener) serveConnection(_ *http.Server, connection *tls.Conn, _ http.Handler) {
	closed := make(chan struct{})
	select {
	case l.connections <- &observedConnection{Conn: connection, onClose: sync.OnceFunc(func() { close(closed) })}:
		<-closed
	case <-l.closed:
	}
}

func (l *grpcListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *grpcListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *grpcListener) Addr() net.Addr { return l.address }

type observedConnection struct {
	net.Conn
	onClose func()
}

func (c *observedConnection) Close() error {
	defer c.onClose()
	return c.Conn.Close()
}
