// Package httpapi implements ClickHouse's HTTP interface.
//
// A statement arrives in the URL parameter query, in the body, or split between the two, and the data of
// an INSERT follows it. Data is decoded as it arrives. Output is buffered at first, so that most errors
// get their own status; an error after that becomes an exception trailer and closes the connection.
package httpapi

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"lodestone.example/lodestone.git/internal/config/auth"
	"lodestone.example/lodestone.git/internal/foundation/clientconn"
	"lodestone.example/lodestone.git/internal/node/engine"
	"lodestone.example/lodestone.git/internal/node/server/relay"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/ingest"
)

const (
	headerTimeout = 30 * time.Second
	// anonymousTimeout bounds the arrival of a body before a login, and of one that is not a statement's.
	anonymousTimeout = 10 * time.Second
	// idleTimeout is above the keep-alive time of the clients, so that they close first.
	idleTimeout = 2 * time.Minute
	// readTimeout and writeTimeout bound one read or write, not the whole transfer.
	readTimeout  = time.Minute
	writeTimeout = 5 * time.Minute
)

// Config configures a Server.
type Config struct {
	NodeName      string
	Engine        *engine.Engine
	Ingest        *ingest.Service
	Relay         *relay.Relay
	Authenticator *auth.Authenticator
	Admin         http.Handler // Serves every path other than / and /ping, and authenticates by itself. Optional.
	Logger        *slog.Logger
	// HeaderMemoryBytes and SessionMemoryBytes bound the unusually large headers of all requests, and values of all sessions.
	HeaderMemoryBytes, SessionMemoryBytes int64
}

// Server serves HTTP/1.1.
type Server struct {
	config   Config
	http     *http.Server
	sessions *sessionStore
	buffers  *bufferPool
	uploads  uploadList
	// unidentifiedInserts holds the query IDs for checkRepeatedInsert.
	unidentifiedInserts uploadList
}

type connectionKey struct{}

// connectionState outlasts the requests of one connection, which run one at a time.
type connectionState struct {
	history      ingest.Connection
	requestCount int // Including the running request.
}

func getConnectionState(ctx context.Context) *connectionState {
	return ctx.Value(connectionKey{}).(*connectionState)
}

// New returns a server without a listener.
func New(config Config) *Server {
	s := &Server{
		config: config, sessions: newSessionStore(config.SessionMemoryBytes), buffers: newBufferPool(config.Engine.GetQueryMemory().GetLimitBytes()),
	}
	var protocols http.Protocols
	protocols.SetHTTP1(true) // An ingest.Connection serves one request at a time.
	s.http = &http.Server{
		Handler:           http.HandlerFunc(s.routeRequest),
		Protocols:         &protocols,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    sql.MaximumLength,
		ErrorLog:          slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
		ConnState:         updateHeaderState,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(clientconn.NewContext(ctx, connection), connectionKey{}, &connectionState{})
		},
	}
	return s
}

// Serve accepts connections until Shutdown, and then returns nil. For TLS, pass a listener of crypto/tls.
func (s *Server) Serve(listener net.Listener) error {
	listener = &headerListener{listener, semaphore.NewWeighted(s.config.HeaderMemoryBytes), s.config.HeaderMemoryBytes}
	if err := s.http.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Shutdown closes the listener and waits for the requests in progress. When ctx ends, it cancels them.
func (s *Server) Shutdown(ctx context.Context) error {
	if err := s.http.Shutdown(ctx); err != nil {
		return errors.Join(err, s.http.Close())
	}
	return nil
}

func (s *Server) routeRequest(w http.ResponseWriter, r *http.Request) {
	// The handlers extend these timeouts after a login. On a closed connection, reads and writes fail too.
	controller := http.NewResponseController(w)
	if r.ContentLength != 0 {
		_ = controller.SetReadDeadline(time.Now().Add(anonymousTimeout))
	}
	_ = controller.SetWriteDeadline(time.Now().Add(2 * anonymousTimeout))
	getConnectionState(r.Context()).requestCount++
	isRead := r.Method == http.MethodGet || r.Method == http.MethodHead
	switch {
	case r.URL.Path == "/ping" || r.URL.Path == "/" && isRead && r.URL.RawQuery == "":
		_, _ = io.WriteString(w, "Ok.\n") // A failure means that the client has gone.
	case r.URL.Path != "/" && s.config.Admin != nil:
		s.config.Admin.ServeHTTP(w, r)
	case r.URL.Path != "/":
		http.NotFound(w, r)
	case isRead || r.Method == http.MethodPost:
		s.serveStatement(w, r)
	default:
		w.Header().Set("Allow", "GET, HEAD, POST")
		http.Error(w, "method "+r.Method+" is not allowed", http.StatusMethodNotAllowed)
	}
}
