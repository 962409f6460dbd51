package coordinator

import (
	"log/slog"
	"net/http"
	"sync/atomic"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"lodestone.example/lodestone.git/internal/foundation/clientconn"
)

// tokenHeader is in every response of the peer port, except those of 76083bc. It has the token with which the member founds or
// has founded its ensemble, and is otherwise empty.
const tokenHeader = "X-Lodestone-Founding-Token"

// peerServer holds the peer port for the life of the process, so that a second process cannot change the directory of a running one.
// It answers before etcd has started too, so that peers do not wait for a timeout.
type peerServer struct {
	server  *http.Server
	handler atomic.Pointer[http.HandlerFunc]
}

func startPeerServer(settings *embed.Config, logger *slog.Logger) (*peerServer, error) {
	listener, err := openListener(settings.ListenPeerUrls[0].Host, settings.PeerTLSInfo, nil, clientconn.NewLimiter(maxPeerHandshakeCount, logger),
		transport.WithTimeout(rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout))
	if err != nil {
		return nil, err
	}
	s := &peerServer{}
	s.serveUnavailable()
	s.server = &http.Server{ReadTimeout: requestReadTimeout, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		(*s.handler.Load())(writer, request)
	})}
	startHTTPServer(s.server, listener)
	return s, nil
}

func (s *peerServer) setHandler(token string, handler http.HandlerFunc) {
	s.handler.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(tokenHeader, token)
		handler(writer, request)
	})))
}

// serveUnavailable makes the member count as one that does not answer.
func (s *peerServer) serveUnavailable() {
	s.setHandler("", func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) })
}

// serveEmptyState says that the member has no log.
func (s *peerServer) serveEmptyState(token string) {
	routes := http.NewServeMux()
	routes.HandleFunc("/members", func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusNoContent) })
	s.setHandler(token, routes.ServeHTTP)
}
