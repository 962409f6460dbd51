// Package native implements the server side of ClickHouse's TCP protocol, at revision 54460.
//
// After the handshake, the client sends a Query packet and an empty Data packet. The server answers a
// SELECT with a header block, data blocks and EndOfStream. It answers an INSERT with a header block,
// reads blocks until an empty one, and sends EndOfStream once they are saved as one atomic insert.
// An Exception packet replaces EndOfStream. The connection stays usable after it, unless the input
// could not be decoded.
package native

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"runtime/debug"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/config/auth"
	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/node/engine"
	"lodestone.example/lodestone.git/internal/node/server/relay"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/statements/ingest"
)

const acceptRetryDelay = 100 * time.Millisecond

// Config configures a Server.
type Config struct {
	NodeName      string
	Engine        *engine.Engine
	Ingest        *ingest.Service
	Relay         *relay.Relay
	Authenticator *auth.Authenticator
	Logger        *slog.Logger
	// Without PeerClient and PeerServer, the server shares no batch with other nodes.
	PeerClient    *peer.Client
	PeerServer    *peer.Server
	Topology      *topology.Topology
	FormatVersion clusterformat.Source
}

// Server serves the native protocol.
type Server struct {
	config Config
	// accepting ends when Shutdown starts, and closes the listeners and the idle connections.
	accepting     context.Context
	stopAccepting context.CancelFunc
	// running ends when Shutdown stops waiting, and cancels the statements.
	running     context.Context
	stopRunning context.CancelFunc

	mutex       sync.Mutex // Orders the start of a connection with the start of Shutdown.
	connections sync.WaitGroup

	unconfirmedBatches batchList
	sharedBatches      batchList // Those that sharedBatchMethod has recorded.
}

// New returns a server without a listener.
func New(config Config) *Server {
	s := &Server{config: config}
	s.running, s.stopRunning = context.WithCancel(context.Background())
	s.accepting, s.stopAccepting = context.WithCancel(s.running)
	if config.PeerServer != nil {
		sharedBatchMethod.Handle(config.PeerServer, s.handleSharedBatch)
	}
	return s
}

// Serve accepts connections until Shutdown, and then returns nil. For TLS, pass a listener of crypto/tls.
func (s *Server) Serve(listener net.Listener) error {
	defer context.AfterFunc(s.accepting, func() { _ = listener.Close() })()
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			s.startConnection(socket)
		case s.accepting.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // Such as the limit of open files.
			s.config.Logger.Warn("cannot accept a native connection", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) startConnection(socket net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.accepting.Err() != nil {
		_ = socket.Close()
		return
	}
	s.connections.Go(func() {
		defer socket.Close()
		defer context.AfterFunc(s.running, func() { _ = socket.Close() })()
		defer func() {
			if value := recover(); value != nil {
				s.config.Logger.Error("panic in a native connection", "client", socket.RemoteAddr(), "panic", value, "stack", string(debug.Stack()))
			}
		}()
		newConnection(s, socket).serve()
	})
}

// Shutdown closes the listener and waits for the statements in progress. When ctx ends, it cancels them.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mutex.Lock()
	s.stopAccepting()
	s.mutex.Unlock()
	defer s.stopRunning()
	defer context.AfterFunc(ctx, s.stopRunning)()
	s.connections.Wait()
	return ctx.Err()
}
