package httpapi

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/httpwire"
)

const (
	// maxHeaderLineCount matters because a short header takes ten times its size in memory.
	maxHeaderLineCount = 200
	// unreservedHeaderBytes of a request's line and headers are bounded only by the connection limit.
	unreservedHeaderBytes = 32 << 10
	// refusalTimeout bounds the response to refused headers, and the wait for the client to read it.
	refusalTimeout = time.Second
)

// headerListener limits the headers of requests, which net/http parses before any login.
type headerListener struct {
	net.Listener
	memory     *semaphore.Weighted // For the bytes above unreservedHeaderBytes.
	limitBytes int64
}

func (l *headerListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &headerConnection{Conn: connection, listener: l}, nil
}

// headerConnection counts what is read while net/http waits for the headers of a request.
type headerConnection struct {
	net.Conn
	listener                 *headerListener
	isReadingHeaders         bool
	lineCount                int
	sizeBytes, reservedBytes int64
	refusal                  error
}

// updateHeaderState implements http.Server.ConnState.
func updateHeaderState(connection net.Conn, state http.ConnState) {
	c := connection.(*headerConnection)
	if state == http.StateActive {
		c.isReadingHeaders = false
		return
	}
	c.listener.memory.Release(c.reservedBytes)
	if c.reservedBytes = 0; state != http.StateClosed {
		c.isReadingHeaders, c.lineCount, c.sizeBytes = true, 0, 0
	}
}

// Read checks the limits first, because only a further read shows that the previous one held no part of a body.
func (c *headerConnection) Read(buffer []byte) (int, error) {
	if !c.isReadingHeaders {
		return c.Conn.Read(buffer)
	}
	switch extraBytes := c.sizeBytes - unreservedHeaderBytes - c.reservedBytes; {
	case c.refusal != nil:
		return 0, c.refusal
	case c.lineCount > maxHeaderLineCount:
		return 0, c.refuseRequest(errcode.New(errcode.BadArguments, "the request has more than %d header lines", maxHeaderLineCount))
	case extraBytes <= 0:
	case c.listener.memory.TryAcquire(extraBytes):
		c.reservedBytes += extraBytes
	default:
		return 0, c.refuseRequest(errcode.New(errcode.TooManySimultaneousQueries,
			"the requests with over %d bytes of URL and headers have reached their shared limit of %d bytes", unreservedHeaderBytes, c.listener.limitBytes))
	}
	count, err := c.Conn.Read(buffer)
	if recordError, ok := errors.AsType[tls.RecordHeaderError](err); ok && recordError.Conn != nil {
		writeRefusal(recordError.Conn, errcode.New(errcode.BadArguments, "this port serves HTTPS, and the request has no TLS"))
		c.refusal = &net.OpError{Op: "read", Err: err}
	}
	c.sizeBytes, c.lineCount = c.sizeBytes+int64(count), c.lineCount+bytes.Count(buffer[:count], []byte{'\n'})
	return count, err
}

// refuseRequest returns an error after which net/http closes the connection.
func (c *headerConnection) refuseRequest(err error) error {
	writeRefusal(c.Conn, err)
	c.refusal = &net.OpError{Op: "read", Err: err}
	return c.refusal
}

// writeRefusal also discards input, because a client that is still sending would see only a reset connection.
func writeRefusal(connection net.Conn, err error) {
	status, body := errcode.GetHTTPStatus(err), httpwire.FormatError(err)
	headers := fmt.Sprintf("Connection: close\r\nContent-Length: %d\r\n%s: %d\r\n", len(body), httpwire.HeaderExceptionCode, errcode.Get(err))
	if errcode.IsRetryable(err) {
		headers += "Retry-After: " + retryAfterSeconds + "\r\n"
	}
	_ = connection.SetDeadline(time.Now().Add(refusalTimeout)) // Any failure here means that the client has gone.
	_, _ = fmt.Fprintf(connection, "HTTP/1.1 %d %s\r\n%s\r\n%s", status, http.StatusText(status), headers, body)
	_ = closeWrite(connection)
	_, _ = io.Copy(io.Discard, connection)
}

func closeWrite(connection net.Conn) error {
	return connection.(interface{ CloseWrite() error }).CloseWrite()
}

// CloseWrite lets net/http deliver a response before it closes a connection with unread input.
func (c *headerConnection) CloseWrite() error { return closeWrite(c.Conn) }

// NetConn lets clientconn.NewContext find the socket.
func (c *headerConnection) NetConn() net.Conn { return c.Conn }
