package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// A reachability check counts ticks and reads no clock, so a node that is paused or overloaded concludes later, and never sooner.
const (
	reachabilityTickInterval = 100 * time.Millisecond
	// maxRefusedTicks outlasts an election and the backoff of a reconnection.
	maxRefusedTicks = 20
	maxSilentTicks  = 50
	// maxSilentTicksInOutage replaces maxSilentTicks once an outage is known. One refusal suffices then.
	maxSilentTicksInOutage = 10
	// maxReachabilityTicks ends a check without a conclusion. It outlasts two of etcd's own request timeouts.
	maxReachabilityTicks = 200
)

// ErrUnreachable means that every member refuses reads or connections, or sends no byte.
var ErrUnreachable = errors.New("etcd is unreachable")

// CheckReachability returns nil once a member has served a linearizable read, or ErrUnreachable. Any other error is
// inconclusive: a slow member, or a slow node, is no outage.
func (s *Store) CheckReachability(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	refusedTickLimit, silentTickLimit := maxRefusedTicks, maxSilentTicks
	if s.isUnreachable.Load() {
		refusedTickLimit, silentTickLimit = 0, maxSilentTicksInOutage
	}
	results := make(chan error, len(s.members))
	for member := range s.members {
		go func() { results <- s.checkMember(ctx, member, refusedTickLimit, silentTickLimit) }()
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

func (s *Store) checkMember(ctx context.Context, member, refusedTickLimit, silentTickLimit int) error {
	pending, previousBytes := s.startLinearizableRead(ctx, member), s.meter.GetReceivedBytes(s.addresses[member])
	firstRefusalTick, lastByteTick := maxReachabilityTicks, 0
	for tick := 0; tick < maxReachabilityTicks; {
		select {
		case err := <-pending:
			if err == nil || ctx.Err() != nil {
				return ctx.Err()
			}
			if pending, firstRefusalTick = nil, min(firstRefusalTick, tick); tick-firstRefusalTick >= refusedTickLimit {
				return ErrUnreachable
			}
		case <-time.After(reachabilityTickInterval):
			tick++
			if receivedBytes := s.meter.GetReceivedBytes(s.addresses[member]); receivedBytes != previousBytes {
				previousBytes, lastByteTick = receivedBytes, tick
			}
			if tick-lastByteTick >= silentTickLimit {
				return ErrUnreachable
			}
			if pending == nil {
				pending = s.startLinearizableRead(ctx, member)
			}
		}
	}
	return fmt.Errorf("etcd at %s: %w", s.addresses[member], context.DeadlineExceeded)
}

func (s *Store) startLinearizableRead(ctx context.Context, member int) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := etcdserverpb.NewKVClient(singleAttemptConnection{s.connections[member]}).
			Range(clientv3.WithRequireLeader(ctx), &etcdserverpb.RangeRequest{Key: []byte(GetClusterPrefix(s.cluster))}, grpc.WaitForReady(false))
		result <- err
	}()
	return result
}

// IsGroupInvalid reports whether the registry of group is known to be missing, damaged, behind journaled, or restored.
// It reads the lineage last, because that needs writes after a wipe, which etcd can refuse.
func (s *Store) IsGroupInvalid(ctx context.Context, group manifest.GroupID, journaled manifest.Position) bool {
	for attempt := range s.members {
		s.reads.Inc()
		result, err := s.readGroup(ctx, group, attempt)
		if err != nil {
			continue
		}
		if image := registry.ReadImage(result); image.Problem != nil || journaled.Compare(image.Head.Last.Position) > 0 {
			return true
		}
		if result.HeadStamp.Lineage, err = s.ReadLineage(ctx); err == nil {
			return !registry.ReadImage(result).IsUntouched
		}
	}
	return false
}
