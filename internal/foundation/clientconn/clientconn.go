// Package clientconn limits the connections of a node, and tells a statement whether its client is still connected.
//
// A client that times out disconnects and repeats its statement on another node, so the first attempt must not take
// effect later. The cancellation of a context cannot ensure that: another goroutine delivers it, and a process that
// resumes after a pause can run the statement first. Check asks the kernel instead.
package clientconn

import (
	"context"
	"crypto/tls"
	"net"
	"syscall"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// ErrDisconnected is the error of Check.
var ErrDisconnected = errcode.New(errcode.QueryWasCancelled, "the client has closed its connection")

type socketKey struct{}

// NewContext returns a context for the statements of connection. A wrapper of a TCP connection must have the
// method NetConn, as tls.Conn does, or SyscallConn.
func NewContext(ctx context.Context, connection net.Conn) context.Context {
	switch c := connection.(type) {
	case *limitedConnection:
		return NewContext(context.WithValue(ctx, slotKey{}, c.slot), c.TCPConn)
	case syscall.Conn:
		if socket, err := c.SyscallConn(); err == nil {
			return context.WithValue(ctx, socketKey{}, socket)
		}
	case *tls.Conn:
		return NewContext(context.WithValue(ctx, tlsKey{}, true), c.NetConn())
	case interface{ NetConn() net.Conn }:
		return NewContext(ctx, c.NetConn())
	}
	return ctx
}

// Check returns ErrDisconnected if the kernel has received a FIN or RST on the connection of ctx, even behind unread
// data, or if the server has closed it. It returns nil if ctx has no connection. It neither reads nor blocks.
func Check(ctx context.Context) error {
	socket, hasSocket := ctx.Value(socketKey{}).(syscall.RawConn)
	if !hasSocket {
		return nil
	}
	var isClosed bool
	if err := socket.Control(func(descriptor uintptr) { isClosed = isClosedByPeer(int(descriptor)) }); err != nil || isClosed {
		return ErrDisconnected
	}
	return nil
}
