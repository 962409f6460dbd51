// Package peer is the node-to-node RPC layer.
//
// The calls of one Class to one node share a session: a lasting, multiplexed connection, on which a cancellation
// is a frame. A slow node therefore receives no further handshakes, and concurrent frames share a write. Each
// stream has its own window, so a handler that does not read delays no other call.
//
// A Stream frames messages and raw bytes over a transport of its own. That is a sessionStream, an in-memory pipe
// for the client's own node, or a pooled connection: for LinkClass, and for an earlier release, whose sessions carry no streams.
//
// Messages are CBOR, so only exported fields travel, also to the client's own node.
package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// MaxMessageBytes bounds one encoded request, response or stream message. The raw bytes of a stream
// have no limit.
const MaxMessageBytes = 64 << 20

var (
	// ErrTransport is wrapped by every error that did not come from the handler: the connection failed
	// or the context ended. Unless ErrNotSent is wrapped too, the handler may have run.
	ErrTransport = errors.New("peer transport failure")
	// ErrNotSent is wrapped when the request certainly never reached the handler.
	ErrNotSent = errors.New("request not sent")
	// ErrUnknownMethod is wrapped, with ErrNotSent, when the node has no handler, as in the previous release.
	ErrUnknownMethod = errors.New("unknown method")
)

// transportError describes a call that ended without a result from the handler.
type transportError struct {
	nodeName  string
	cause     error
	isNotSent bool
}

func (e *transportError) Error() string { return fmt.Sprintf("node %s: %v", e.nodeName, e.cause) }

func (e *transportError) Unwrap() error { return e.cause }

func (e *transportError) Is(target error) bool {
	return target == ErrTransport || e.isNotSent && target == ErrNotSent
}

// newTransportError wraps cause, or the error of ctx if that has ended. The result never wraps io.EOF,
// which readers would treat as the regular end of a stream.
func newTransportError(ctx context.Context, nodeName string, cause error, isNotSent bool) error {
	code := errcode.NetworkError
	if ctx.Err() != nil {
		cause, code = ctx.Err(), errcode.Get(ctx.Err())
	} else if deadline, hasDeadline := ctx.Deadline(); hasDeadline && !time.Now().Before(deadline) {
		// The server closes the connection at the deadline, which can precede the timer of ctx.
		cause, code = context.DeadlineExceeded, errcode.Get(context.DeadlineExceeded)
	} else if errors.Is(cause, io.EOF) {
		cause = io.ErrUnexpectedEOF
	}
	return errcode.New(code, "%w", &transportError{nodeName: nodeName, cause: cause, isNotSent: isNotSent})
}

// Method is a call with one request and one response.
type Method[Request, Response any] struct{ name string }

// NewMethod declares a method. name must be unique among all methods.
func NewMethod[Request, Response any](name string) Method[Request, Response] {
	return Method[Request, Response]{name: name}
}

// Handle registers serve as the handler. Calls run concurrently. The errcode and the text of a returned error reach
// the caller, but its chain does not. A nil response arrives as a zero value.
func (m Method[Request, Response]) Handle(server *Server, serve func(context.Context, *Request) (*Response, error)) {
	server.registerHandler(m.name, handler{
		serveCall: func(ctx context.Context, encoded []byte) (any, error) {
			request := new(Request)
			if err := decoder.Unmarshal(encoded, request); err != nil {
				return nil, errcode.New(errcode.NetworkError, "receive %T: %w", request, err)
			}
			return serve(ctx, request)
		},
		serveStream: receiveRequest(func(ctx context.Context, request *Request, stream *Stream) error {
			response, err := serve(ctx, request)
			if err != nil {
				return err
			}
			return stream.Send(response)
		}),
	})
}

// Call runs the method on the named node, at most once. ctx bounds the whole call, and its deadline
// becomes the deadline of the handler.
func (m Method[Request, Response]) Call(ctx context.Context, client *Client, nodeName string, request *Request) (*Response, error) {
	return m.callInClass(ctx, client, ControlClass, nodeName, request)
}

func (m Method[Request, Response]) callInClass(ctx context.Context, client *Client, class Class, nodeName string, request *Request) (*Response, error) {
	response := new(Response)
	if err := client.callMethod(ctx, class, nodeName, m.name, request, response); err != nil {
		return nil, err
	}
	return response, nil
}

// CallWithFewestHandshakes is Call on the session of ControlClass or InsertClass, whichever exists. Otherwise it opens the one
// that the caller needs next.
func (m Method[Request, Response]) CallWithFewestHandshakes(ctx context.Context, client *Client, nodeName string, request *Request, precedesStream bool) (*Response, error) {
	return m.callInClass(ctx, client, client.selectClassWithFewestHandshakes(nodeName, precedesStream), nodeName, request)
}

// StreamMethod is a call in which both sides exchange messages and raw bytes after the request.
type StreamMethod[Request any] struct {
	name  string
	class Class
}

// NewStreamMethod declares a streaming method of InsertClass. name must be unique among all methods.
func NewStreamMethod[Request any](name string) StreamMethod[Request] {
	return StreamMethod[Request]{name: name, class: InsertClass}
}

// WithClass returns the method in another class.
func (m StreamMethod[Request]) WithClass(class Class) StreamMethod[Request] {
	m.class = class
	return m
}

// Handle registers serve as the handler. When it returns, its output is flushed and the caller's next read reports
// the returned error, or io.EOF for nil. The handler must not use the stream after it has returned.
func (m StreamMethod[Request]) Handle(server *Server, serve func(context.Context, *Request, *Stream) error) {
	server.registerHandler(m.name, handler{serveStream: receiveRequest(serve)})
}

func receiveRequest[Request any](serve func(context.Context, *Request, *Stream) error) func(context.Context, *Stream) error {
	return func(ctx context.Context, stream *Stream) error {
		request := new(Request)
		if err := stream.Receive(request); err != nil {
			return err
		}
		return serve(ctx, request, stream)
	}
}

// Open sends request to the named node without waiting for the handler. ctx bounds the lifetime of the
// stream on both sides. The caller must call Close on the stream.
func (m StreamMethod[Request]) Open(ctx context.Context, client *Client, nodeName string, request *Request) (*Stream, error) {
	stream, err := m.OpenBuffered(ctx, client, nodeName, request)
	if err != nil {
		return nil, err
	}
	if err := stream.Flush(); err != nil {
		_ = stream.Close()
		return nil, err
	}
	return stream, nil
}

// OpenBuffered is like Open, but the request leaves with the stream's first output, in one system call.
func (m StreamMethod[Request]) OpenBuffered(ctx context.Context, client *Client, nodeName string, request *Request) (*Stream, error) {
	return client.openStream(ctx, m.class, nodeName, m.name, request)
}
