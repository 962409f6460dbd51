package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const (
	// An outage is outageRefusalCount refusals in sequence, which outlast an election and the backoff of a reconnection.
	// They are counted and not timed, so a node that is paused or overloaded concludes later, and never sooner.
	outageRefusalCount = 20
	refusalInterval    = 100 * time.Millisecond
	// reachabilityTimeout ends a check without a conclusion.
	reachabilityTimeout = 2 * time.Second
)

// ErrUnreachable means that every member refuses reads, because it has no leader or no connection to it can be made.
var ErrUnreachable = errors.New("etcd is unreachable")

// CheckReachability returns nil once a member has served a linearizable read, or ErrUnreachable. Any other error is
// inconclusive: a slow member, or a slow node, is no outage. A member that stays silent begins to refuse when gRPC has
// given up both its connection and a new one.
func (s *Store) CheckReachability(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(s.members))
	for member := range s.members {
		go func() { results <- s.checkMember(ctx, member) }()
	}
	for range s.members {
		err = <-results
		if !errors.Is(err, ErrUnreachable) {
			break
		}
	}
	s.isUnreachable.Store(errors.Is(err, ErrUnreachable))
	return err
}

func (s *Store) checkMember(ctx context.Context, member int) error {
	client := etcdserverpb.NewKVClient(singleAttemptConnection{s.connections[member]})
	for refusalCount := 1; ; refusalCount++ {
		callContext, cancel := s.meter.WithIdleTimeout(clientv3.WithRequireLeader(ctx), s.addresses[member], reachabilityTimeout)
		_, err := client.Range(callContext, &etcdserverpb.RangeRequest{Key: []byte(GetClusterPrefix(s.cluster))}, grpc.WaitForReady(false))
		timeoutError := context.Cause(callContext)
		cancel()
		switch {
		case err == nil:
			return nil
		case timeoutError != nil:
			return fmt.Errorf("etcd at %s: %w", s.addresses[member], timeoutError)
		case refusalCount == outageRefusalCount || s.isUnreachable.Load():
			return ErrUnreachable
		case !wait.Sleep(ctx, refusalInterval):
			return ctx.Err()
		}
	}
}
