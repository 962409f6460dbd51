package native

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"time"

	"github.com/ClickHouse/ch-go/proto"

	"lodestone.example/lodestone.git/internal/foundation/clientconn"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/version"
	"lodestone.example/lodestone.git/internal/node/engine"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/ingest"
)

const (
	handshakeTimeout = 10 * time.Second
	idleTimeout      = time.Hour
	// readTimeout bounds one read within a statement. A client holds a batch open while it collects the rows.
	readTimeout  = 5 * time.Minute
	writeTimeout = 5 * time.Minute
	// drainTimeout bounds the time for which input is discarded before the connection closes after an error.
	drainTimeout    = 5 * time.Second
	readBufferBytes = 32 << 10
	// maxRetainedOutputBytes is the largest output buffer that an idle connection keeps.
	maxRetainedOutputBytes = 64 << 10
)

// protocolError marks a failure after which the position in the input is unknown, so the connection must close.
type protocolError struct{ error }

func (e protocolError) Unwrap() error { return e.error }

// connection is one client. Its methods run on one goroutine, except for the one that startPeek starts.
type connection struct {
	server   *Server
	ctx      context.Context // The parent of the contexts of its statements.
	socket   net.Conn
	input    socketReader
	packets  packetReader
	output   proto.Buffer
	revision int
	session  engine.Session
	password string // Checked again for each statement, because a reload can change or remove the account.
	history  ingest.Connection
	// writeErr is the failure of a write, which can have ended inside a packet. The client would read any further packet as values.
	writeErr error
	// peekResult is not nil while a goroutine that waits for the next packet owns packets.
	peekResult chan peekResult
	// isClickHouseGo is set if the client name has that driver, whose batches batchList checks.
	isClickHouseGo bool
}

type peekResult struct {
	packetType byte
	err        error
}

// socketReader reads the socket, through the admission of the current insert if there is one.
type socketReader struct {
	socket  net.Conn
	source  io.Reader
	timeout time.Duration // For each read. 0 leaves the deadline unchanged.
}

func (r *socketReader) Read(buffer []byte) (int, error) {
	if r.timeout > 0 {
		_ = r.socket.SetReadDeadline(time.Now().Add(r.timeout)) // On a closed socket the read fails too.
	}
	return r.source.Read(buffer)
}

func newConnection(server *Server, socket net.Conn) *connection {
	c := &connection{server: server, socket: socket, input: socketReader{socket: socket, source: socket}}
	c.ctx = clientconn.NewContext(server.running, socket)
	c.packets.reader = bufio.NewReaderSize(&c.input, readBufferBytes)
	return c
}

func (c *connection) serve() {
	if err := c.runHandshake(); err != nil {
		c.closeWithError(err)
		return
	}
	for {
		packetType, err := c.waitForPacket()
		if err != nil {
			return
		}
		switch packetType {
		case clientPing:
			proto.ServerCodePong.Encode(&c.output)
		case clientCancel: // The statement ended first.
		case clientQuery:
			finishRequest := clientconn.BeginRequest(c.ctx)
			err = c.runQuery()
			finishRequest()
		default:
			err = protocolError{errcode.New(errcode.UnexpectedPacketFromClient, "packet type %d is not expected between statements", packetType)}
		}
		if _, ok := errors.AsType[protocolError](err); ok {
			c.closeWithError(err)
			return
		}
		if err != nil {
			c.appendException(err)
		}
		if c.flush() != nil {
			return
		}
		if cap(c.output.Buf) > maxRetainedOutputBytes {
			c.output.Buf = nil
		}
	}
}

func (c *connection) runHandshake() error {
	if err := c.socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	hello, err := c.packets.readHello()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.server.accepting, handshakeTimeout)
	defer cancel()
	user, err := c.server.config.Authenticator.Authenticate(ctx, c.socket.RemoteAddr().String(), hello.user, hello.password)
	if err != nil {
		return err
	}
	if hello.database != "" {
		if err := c.server.config.Engine.CheckDatabase(ctx, hello.database); errcode.Is(err, errcode.UnknownDatabase) {
			return err
		}
	}
	c.revision, c.password = hello.revision, hello.password
	c.isClickHouseGo = strings.Contains(hello.clientName, "clickhouse-go/")
	c.session = engine.Session{User: user, Database: hello.database, Settings: settings.Default(), ClientAddress: c.socket.RemoteAddr().String()}
	(&proto.ServerHello{
		Name: "Lodestone", DisplayName: c.server.config.NodeName, Timezone: "UTC", Revision: version.ProtocolRevision,
		Major: version.ClickHouseMajor, Minor: version.ClickHouseMinor, Patch: version.ClickHousePatch,
	}).EncodeAware(&c.output, c.revision)
	if err := c.flush(); err != nil {
		return err
	}
	if c.revision >= revisionAddendum {
		// ch-go sends the addendum only with its first packet, which can be much later.
		_ = c.socket.SetReadDeadline(time.Now().Add(idleTimeout))
		defer context.AfterFunc(c.server.accepting, func() { _ = c.socket.Close() })()
		c.packets.skipStrings(1) // Quota key.
	}
	return c.packets.getError()
}

// waitForPacket returns the type of the next packet between statements. A shutdown ends the wait.
func (c *connection) waitForPacket() (byte, error) {
	if c.peekResult == nil {
		c.startPeek(func(error) {})
	}
	_ = c.socket.SetReadDeadline(time.Now().Add(idleTimeout)) // On a closed socket the read fails too.
	select {
	case result := <-c.peekResult:
		c.peekResult, c.input.timeout = nil, readTimeout
		return result.packetType, result.err
	case <-c.server.accepting.Done():
		return 0, c.server.accepting.Err()
	}
}

// startPeek reads the type of the next packet on another goroutine. It calls cancel if the client cancels
// its statement or goes away.
func (c *connection) startPeek(cancel context.CancelCauseFunc) {
	results := make(chan peekResult, 1)
	c.peekResult, c.input.timeout = results, 0
	_ = c.socket.SetReadDeadline(time.Time{})
	go func() {
		packetType, err := c.packets.reader.ReadByte()
		if err != nil { // The client can still be reading, and would take EndOfStream for the end of a complete result.
			cancel(clientconn.ErrDisconnected)
		} else if packetType == clientCancel {
			cancel(errCancelled)
		}
		results <- peekResult{packetType, err}
	}()
}

func (c *connection) appendException(err error) {
	code := errcode.Get(err)
	if errcode.IsInternal(err) {
		c.server.config.Logger.Warn("statement failed", "client", c.socket.RemoteAddr(), "error", err)
	}
	proto.ServerCodeException.Encode(&c.output)
	(&proto.Exception{Code: proto.Error(code), Name: "DB::Exception", Message: err.Error()}).EncodeAware(&c.output, c.revision)
}

// closeWithError sends err and discards input. A client that is still sending would otherwise see a reset
// connection instead of the error.
func (c *connection) closeWithError(err error) {
	c.appendException(err)
	if c.flush() != nil {
		return
	}
	if socket, ok := c.socket.(interface{ CloseWrite() error }); ok && socket.CloseWrite() == nil {
		_ = c.socket.SetReadDeadline(time.Now().Add(drainTimeout))
		_, _ = io.Copy(io.Discard, c.socket)
	}
}

func (c *connection) flush() error {
	if len(c.output.Buf) == 0 || c.writeErr != nil {
		return c.writeErr
	}
	_ = c.socket.SetWriteDeadline(time.Now().Add(writeTimeout)) // On a closed socket the write fails too.
	_, err := c.socket.Write(c.output.Buf)
	c.output.Reset()
	if err != nil {
		c.writeErr = protocolError{errcode.New(errcode.NetworkError, "write to the client: %w", err)}
	}
	return c.writeErr
}
