package coordinator

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"
)

const (
	stallProbeInterval = 500 * time.Millisecond
	// stallFailureCount consecutive probes must fail. One can fail because the process was paused, or the leader has changed.
	stallFailureCount = 2
	stallMessage      = "it knows a leader, but its linearizable reads time out"
)

// stallProbeTimeout is a variable so that tests can shorten it.
var stallProbeTimeout = 5 * time.Second

// stallDetector adds stallMessage to the errors in etcd's Status response. A member whose Raft loop blocks
// in fsync otherwise keeps reporting its last leader, and no error.
type stallDetector struct{ failureCount atomic.Int64 }

// runProbes confirms linearizable reads on server until ctx ends. A probe does not access the database, so it is safe after a stop.
func (d *stallDetector) runProbes(ctx context.Context, server *etcdserver.EtcdServer) {
	ticker := time.NewTicker(stallProbeInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		leaderID := server.Leader()
		probeContext, cancel := context.WithTimeout(ctx, stallProbeTimeout)
		_, err := server.MemberList(probeContext, &etcdserverpb.MemberListRequest{Linearizable: true})
		if err != nil && probeContext.Err() != nil && leaderID != 0 && leaderID == server.Leader() {
			d.failureCount.Add(1)
		} else {
			d.failureCount.Store(0)
		}
		cancel()
	}
}

func (d *stallDetector) interceptUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	response, err := handler(ctx, request)
	if status, isStatus := response.(*etcdserverpb.StatusResponse); isStatus && err == nil && d.failureCount.Load() >= stallFailureCount {
		status.Errors = append(status.Errors, stallMessage)
	}
	return response, err
}
