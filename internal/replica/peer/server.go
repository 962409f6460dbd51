package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lodestone.example/lodestone.git/internal/foundation/clientconn"
	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

const (
	// serverHandshakeTimeout bounds how long an unauthenticated connection is kept.
	serverHandshakeTimeout = 10 * time.Second
	// cancellationCheckInterval is how often a running handler's connection is checked for a close. Short
	// calls end before the first check, so they need no second goroutine to watch the socket.
	// The interval grows to a tenth of the call's age, so that a permanent stream rarely wakes an idle node.
	cancellationCheckInterval    = 50 * time.Millisecond
	maxCancellationCheckInterval = 2 * time.Second
	acceptRetryInterval          = 50 * time.Millisecond
	// refusalLogInterval limits the log, because a refused replica connects 20 times a second.
	refusalLogInterval = 5 * time.Second
)

// ServerConfig configures a Server.
type ServerConfig struct {
	Topology *topology.Topology
	NodeName string
	TLS      *tls.Config  // nil for plain TCP.
	Logger   *slog.Logger // nil for slog.Default.
	// HandshakeLimit bounds the connections that have not finished their handshake. 0 means no limit.
	HandshakeLimit int
	// UnreadInputBytes, if not 0, replaces defaultUnreadInputBytes as the limit of the unreadInputBudget.
	UnreadInputBytes int64
}

// Server runs the handlers of one node.
type Server struct {
	versionFloor
	config                     ServerConfig
	ctx                        context.Context
	cancel                     context.CancelFunc
	handshakes                 *clientconn.Limiter
	handlers                   sync.Map // Method name to handler.
	connections                sync.Map // Each *connection that has finished its handshake, to the context.CancelFunc that closes it.
	refusalLogLimiter          *rate.Limiter
	connectionCount, callCount atomic.Uint64
	inputBudget                unreadInputBudget

	mutex      sync.Mutex // Orders goroutines.Go before goroutines.Wait.
	goroutines sync.WaitGroup
}

// handler serves one method.
type handler struct {
	serveStream func(context.Context, *Stream) error
	// serveCall decodes request, which it must not retain, and returns the response. It is nil for a StreamMethod.
	serveCall func(ctx context.Context, request []byte) (response any, err error)
}

// NewServer returns a server without handlers or listeners.
func NewServer(config ServerConfig) *Server {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	config.TLS = enableResumption(config.TLS)
	ctx, cancel := context.WithCancel(context.Background())
	handshakes := clientconn.NewLimiter(cmp.Or(config.HandshakeLimit, math.MaxInt), config.Logger.With("port", "peer"))
	return &Server{config: config, ctx: ctx, cancel: cancel, handshakes: handshakes,
		inputBudget:       unreadInputBudget{limitBytes: cmp.Or(config.UnreadInputBytes, defaultUnreadInputBytes), sessions: map[*multiplexer]struct{}{}},
		refusalLogLimiter: rate.NewLimiter(rate.Every(refusalLogInterval), 1)}
}

func (s *Server) registerHandler(methodName string, h handler) {
	if len(methodName) > maxMethodNameBytes {
		panic(fmt.Sprintf("peer method name %q is longer than %d bytes", methodName, maxMethodNameBytes))
	}
	if _, isDuplicate := s.handlers.LoadOrStore(methodName, h); isDuplicate {
		panic(fmt.Sprintf("peer method %q is registered twice", methodName))
	}
}

// GetLoad returns the numbers of connections and calls that the server has received, including those of its own node.
func (s *Server) GetLoad() (connectionCount, callCount uint64) {
	return s.connectionCount.Load(), s.callCount.Load()
}

// Serve accepts connections from a TCP listener in the background. Close closes the listener.
func (s *Server) Serve(listener net.Listener) {
	isStarted := s.startGoroutine(func() {
		// Accept ends before listener.Close has released the port, so Close waits for both.
		s.goroutines.Go(func() {
			<-s.ctx.Done()
			_ = listener.Close()
		})
		for {
			accepted, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err != nil {
				s.config.Logger.Warn("accept peer connection", "error", err)
				time.Sleep(acceptRetryInterval)
				continue
			}
			s.serveTransport(newSocketTransport(accepted, s.config.Topology.GetShardCount(), s.config.TLS, tls.Server), accepted.RemoteAddr().String())
		}
	})
	if !isStarted {
		_ = listener.Close()
	}
}

// Close closes the listeners and connections, cancels the running handlers and waits for them.
func (s *Server) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.goroutines.Wait()
}

func (s *Server) startGoroutine(run func()) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.goroutines.Go(run)
	return true
}

// serveTransport serves the calls of one connection in the background. The server never closes an idle
// connection, so a client cannot send a request into a close that is in transit.
func (s *Server) serveTransport(transport sessionTransport, remoteAddress string) {
	s.connectionCount.Add(1)
	handshakeSlot := s.handshakes.AdmitConnection(transport)
	isStarted := s.startGoroutine(func() {
		ctx, cancel := context.WithCancel(s.ctx)
		defer cancel()
		defer transport.Close()
		context.AfterFunc(ctx, func() { _ = transport.Close() })
		c := newConnection(transport)
		timer := time.AfterFunc(serverHandshakeTimeout, cancel)
		err := s.acceptHello(c, remoteAddress)
		timer.Stop()
		handshakeSlot.Release()
		if err != nil {
			s.config.Logger.Debug("refused peer connection", "address", remoteAddress, "error", err)
			return
		}
		defer s.trackSender(c, cancel)()
		if c.isSession {
			s.serveSession(ctx, cancel, c, remoteAddress)
		} else {
			s.serveStreams(ctx, cancel, c, remoteAddress)
		}
	})
	if !isStarted {
		_ = transport.Close()
	}
}

// serveStreams serves a connection from the pool of a client, which carries one stream at a time.
func (s *Server) serveStreams(ctx context.Context, cancel context.CancelFunc, c *connection, remoteAddress string) {
	connectTime := time.Now()
	var callStart atomic.Int64 // The time from connectTime to the start of the running call, or 0.
	var checkTimer atomic.Pointer[time.Timer]
	checkTimer.Store(time.AfterFunc(time.Hour, func() {
		if c.transport.(sessionTransport).isClosed() {
			cancel()
		} else if start := callStart.Load(); start != 0 {
			age := time.Since(connectTime) - time.Duration(start)
			checkTimer.Load().Reset(min(max(age/10, cancellationCheckInterval), maxCancellationCheckInterval))
		}
	}))
	defer checkTimer.Load().Stop()
	for {
		kind, err := c.readHeader()
		if err != nil {
			return
		}
		if kind != frameCall {
			continue // Input that the previous handler did not read.
		}
		callStart.Store(max(1, int64(time.Since(connectTime))))
		checkTimer.Load().Reset(cancellationCheckInterval)
		result, isUsable := s.serveStream(ctx, c, remoteAddress)
		callStart.Store(0)
		checkTimer.Load().Stop()
		if !isUsable || c.writeEnd(result) != nil {
			return
		}
	}
}

// openLocalStream returns the caller's end of a stream from the server's own node. It needs no handshake and no session.
func (s *Server) openLocalStream() (*connection, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return nil, errors.New("the peer server is closed")
	}
	ctx, cancel := context.WithCancel(context.Background()) // The close of either end cancels it.
	clientEnd, serverEnd := newPipeTransports()
	clientEnd.onClose, serverEnd.onClose = cancel, cancel
	opened, served := newConnection(clientEnd), newConnection(serverEnd)
	opened.version, served.version = maxProtocolVersion, maxProtocolVersion
	s.goroutines.Add(1)
	cores.Go(func() {
		defer s.goroutines.Done()
		defer cancel()
		defer context.AfterFunc(s.ctx, func() { _ = serverEnd.Close() })()
		s.serveSingleStream(ctx, served, s.config.NodeName, serverEnd.input.discardWrites)
	})
	return opened, nil
}

// serveSingleStream serves the one call of c, and closes it. It calls beforeEnd before the last write.
func (s *Server) serveSingleStream(ctx context.Context, c *connection, remoteAddress string, beforeEnd func()) {
	if kind, err := c.readHeader(); err == nil && kind == frameCall {
		if result, isUsable := s.serveStream(ctx, c, remoteAddress); isUsable {
			beforeEnd()
			_ = c.writeEnd(result) // After a failure, the caller sees the close.
			c.closeAndRecycle()
			return
		}
	}
	_ = c.transport.Close()
}

// serveStream runs the handler of the current call frame. If isUsable, the caller sends result, and otherwise it closes c.
func (s *Server) serveStream(ctx context.Context, c *connection, remoteAddress string) (result *failure, isUsable bool) {
	methodName, timeout, err := readCall(c)
	if err != nil || c.version < s.getMinVersion() {
		return nil, false
	}
	stream := &Stream{connection: c, nodeName: remoteAddress}
	result = s.runStreamHandler(ctx, methodName, timeout, stream)
	stream.isClosed.Store(true)
	// A goroutine that the handler left behind still uses the connection.
	if !stream.readMutex.TryLock() || !stream.writeMutex.TryLock() {
		return nil, false
	}
	stream.readMutex.Unlock()
	stream.writeMutex.Unlock()
	// When the server closes, the caller must see a transport failure and not the handler's cancellation.
	return result, ctx.Err() == nil && s.ctx.Err() == nil
}

func readCall(c *connection) (methodName string, timeout time.Duration, err error) {
	err = c.readPayload(maxControlBytes, func(payload []byte) error {
		methodName, timeout, err = parseCall(payload)
		return err
	})
	return methodName, timeout, err
}

// newCallContext returns the context of a handler. A timeout of 0 means none.
func newCallContext(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout > 0 {
		return context.WithTimeout(ctx, timeout)
	}
	return context.WithCancel(ctx)
}

func (s *Server) runStreamHandler(ctx context.Context, methodName string, timeout time.Duration, stream *Stream) *failure {
	ctx, cancel := newCallContext(ctx, timeout)
	defer cancel()
	if timeout > 0 {
		// A frozen caller does not close the connection, and the handler may be blocked on it.
		defer context.AfterFunc(ctx, func() { _ = stream.connection.transport.Close() })()
	}
	stream.ctx = ctx
	return s.runHandler(methodName, false, func(h handler) error { return h.serveStream(ctx, stream) })
}

// runHandler passes the handler of methodName to run, and converts its error or panic.
func (s *Server) runHandler(methodName string, isSession bool, run func(handler) error) (result *failure) {
	s.callCount.Add(1)
	registered, ok := s.handlers.Load(methodName)
	if !ok || isSession && registered.(handler).serveCall == nil {
		return &failure{Message: fmt.Sprintf("method %q has no handler", methodName), IsNotSent: true}
	}
	defer func() {
		if value := recover(); value != nil {
			s.config.Logger.Error("peer handler panicked", "method", methodName, "panic", value, "stack", string(debug.Stack()))
			result = &failure{Code: errcode.LogicalError, Message: fmt.Sprintf("method %s on node %s: %v", methodName, s.config.NodeName, value)}
		}
	}()
	if err := run(registered.(handler)); err != nil {
		return &failure{Code: errcode.Get(err), Message: err.Error(), IsPermanent: errcode.IsPermanent(err)}
	}
	return nil
}
