package coordinator

import (
	"context"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

// requestGate ends the gRPC requests before etcd closes its database, because a handler that reads a closed one panics.
type requestGate struct {
	ctx    context.Context // Ends with closeAndWait.
	cancel context.CancelFunc
	mutex  sync.RWMutex // Each unary handler holds the read lock.
}

func newRequestGate() *requestGate {
	ctx, cancel := context.WithCancel(context.Background())
	return &requestGate{ctx: ctx, cancel: cancel}
}

func (g *requestGate) getServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(g.interceptUnary), grpc.ChainStreamInterceptor(g.interceptStream)}
}

func (g *requestGate) interceptUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if g.ctx.Err() != nil {
		return nil, rpctypes.ErrGRPCStopped
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(g.ctx, cancel)()
	response, err := handler(ctx, request)
	if err != nil && g.ctx.Err() != nil {
		return nil, rpctypes.ErrGRPCStopped
	}
	return response, err
}

// interceptStream refuses only new streams. An open snapshot stream has its own transaction, and a watch does not read the database.
func (g *requestGate) interceptStream(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if g.ctx.Err() != nil {
		return rpctypes.ErrGRPCStopped
	}
	return handler(server, stream)
}

// closeAndWait refuses new requests, cancels the running unary ones and waits for them.
func (g *requestGate) closeAndWait() {
	g.cancel()
	g.mutex.Lock()
	defer g.mutex.Unlock()
}
