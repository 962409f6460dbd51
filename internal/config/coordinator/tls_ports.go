package coordinator

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"log/slog"
	"math"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	gateway "go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/encoding/protojson"

	"lodestone.example/lodestone.git/internal/foundation/clientconn"
)

const (
	// A TLS handshake can buffer about 300 KiB before the client is known. These bound the unfinished ones of a port.
	maxPeerHandshakeCount   = 128
	maxClientHandshakeCount = 1024
	handshakeTimeout        = 10 * time.Second
	requestReadTimeout      = 5 * time.Minute // That of etcd's own servers.
)

// handshakeListener is a TLS listener that closes the oldest unfinished handshake when there are too many.
type handshakeListener struct {
	net.Listener
	config  *tls.Config
	limiter *clientconn.Limiter
}

func (l handshakeListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	connection, slot := tls.Server(socket, l.config), l.limiter.AdmitConnection(socket)
	go func() {
		defer slot.Release()
		ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
		defer cancel()
		_ = connection.HandshakeContext(ctx) // The HTTP server gets the same result.
	}()
	return connection, nil
}

// openListener binds address, with TLS if info is not empty. It prefers protocols to HTTP.
func openListener(address string, info transport.TLSInfo, protocols []string, limiter *clientconn.Limiter, options ...transport.ListenerOption) (net.Listener, error) {
	listener, err := transport.NewListenerWithOpts(address, "http", options...)
	if err != nil || info.Empty() {
		return listener, err
	}
	config, err := info.ServerConfig()
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	config.NextProtos = append(protocols, config.NextProtos...)
	return handshakeListener{Listener: listener, config: config, limiter: limiter}, nil
}

// startHTTPServer serves until listener is closed.
func startHTTPServer(server *http.Server, listener net.Listener) {
	server.ErrorLog = log.New(io.Discard, "", 0)
	go func() { _ = server.Serve(listener) }()
}

// startEtcd is startWithMemberID without the peer port. With TLS it serves etcd's handlers on its own client listener until etcd
// stops, because that of etcd admits any number of connections without a certificate. Without TLS, the port is on loopback.
func startEtcd(ctx context.Context, settings *embed.Config, expectedID uint64, logger *slog.Logger) (*embed.Etcd, error) {
	withoutPorts := *settings
	if withoutPorts.ListenPeerUrls = nil; settings.ClientTLSInfo.Empty() {
		return startWithMemberID(&withoutPorts, expectedID)
	}
	clients, err := openListener(settings.ListenClientUrls[0].Host, settings.ClientTLSInfo, []string{grpcOnlyProtocol}, clientconn.NewLimiter(maxClientHandshakeCount, logger))
	if err != nil {
		return nil, err
	}
	withoutPorts.ListenClientUrls = nil
	server, err := startWithMemberID(&withoutPorts, expectedID)
	if err != nil {
		return nil, errors.Join(err, clients.Close())
	}
	clientServer := &http.Server{ReadHeaderTimeout: requestReadTimeout, HTTP2: &http.HTTP2Config{MaxConcurrentStreams: math.MaxInt32}}
	services := v3rpc.Server(server.Server, nil, nil, settings.GRPCAdditionalServerOptions...)
	startGRPCServer(services, clientServer, clients.Addr())
	go func() {
		<-server.Server.StopNotify()
		_, _ = clients.Close(), clientServer.Close()
		services.Stop()
	}()
	if clientServer.Handler, err = buildClientHandler(ctx, server, services, settings); err != nil {
		server.Close()
		return nil, err
	}
	go func() {
		select {
		case <-server.Server.ReadyNotify():
			startHTTPServer(clientServer, clients)
		case <-server.Server.StopNotify():
		}
	}()
	return server, nil
}

// buildClientHandler returns etcd's gRPC services, their JSON gateway and the monitoring paths.
func buildClientHandler(ctx context.Context, server *embed.Etcd, services *grpc.Server, settings *embed.Config) (http.Handler, error) {
	config, err := settings.ClientTLSInfo.ClientConfig()
	if err != nil {
		return nil, err
	}
	connection, err := grpc.NewClient(settings.ListenClientUrls[0].Host, grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	if err != nil {
		return nil, err
	}
	gatewayRoutes := runtime.NewServeMux(runtime.WithMarshalerOption(runtime.MIMEWildcard, &runtime.JSONPb{
		MarshalOptions: protojson.MarshalOptions{UseProtoNames: true}, UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
	}))
	for _, register := range []func(context.Context, *runtime.ServeMux, *grpc.ClientConn) error{
		gateway.RegisterKVHandler, gateway.RegisterWatchHandler, gateway.RegisterLeaseHandler,
		gateway.RegisterClusterHandler, gateway.RegisterMaintenanceHandler, gateway.RegisterAuthHandler,
	} {
		err = errors.Join(err, register(ctx, gatewayRoutes, connection))
	}
	routes := http.NewServeMux()
	routes.Handle("/v3/", gatewayRoutes)
	etcdhttp.HandleVersion(routes, server.Server)
	etcdhttp.HandleMetrics(routes)
	etcdhttp.HandleHealth(server.GetLogger(), routes, server.Server)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.Header.Get("Content-Type"), "application/grpc") {
			services.ServeHTTP(writer, request)
		} else {
			routes.ServeHTTP(writer, request)
		}
	}), err
}
