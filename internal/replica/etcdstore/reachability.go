package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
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
	// firstProbeTick is when a check begins to measure its pending read in round trips, at most one for each tick.
	firstProbeTick = 5
	// delayedReadProbes is the number of probes that must overtake a read to show that the member delays it.
	delayedReadProbes = 3
	// maxReachabilityTicks ends a check without a conclusion. It outlasts two of etcd's own request timeouts.
	maxReachabilityTicks = 200
	// maxHedgeDelay bounds the time for which a check asks only the member in use. During a registry loss every group checks.
	maxHedgeDelay = time.Second
)

// ErrUnreachable means that every member refuses reads or connections, sends no byte, or answers probes but no read.
var ErrUnreachable = errors.New("etcd is unreachable")

// CheckReachability returns nil once a member has served a linearizable read, or ErrUnreachable. Any other error is
// inconclusive: a slow member, or a slow node, is no outage.
func (s *Store) CheckReachability(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	refusedTickLimit, silentTickLimit := maxRefusedTicks, maxSilentTicks
	s.mutex.Lock()
	memberInUse, hedgeDelay := s.member, min(max(reachabilityTickInterval, latencyFactor*s.latency), maxHedgeDelay)
	s.mutex.Unlock()
	if s.isUnreachable.Load() {
		refusedTickLimit, silentTickLimit, hedgeDelay = 0, maxSilentTicksInOutage, 0
	}
	results := make(chan error, len(s.members))
	for member := range s.members {
		go func() {
			if member != memberInUse && !s.waitForHedge(ctx, member, memberInUse, hedgeDelay) {
				results <- ctx.Err()
				return
			}
			results <- s.checkMember(ctx, member, refusedTickLimit, silentTickLimit)
		}()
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

// CountDelayedReads returns how many reads of CheckReachability a member has delayed while it answered probes.
func (s *Store) CountDelayedReads() uint64 { return s.delayedReadCount.Load() }

func (s *Store) checkMember(ctx context.Context, member, refusedTickLimit, silentTickLimit int) error {
	key := GetClusterPrefix(s.cluster)
	pending, previousBytes := s.startLinearizableRead(ctx, member, key), s.meter.GetReceivedBytes(s.addresses[member])
	firstRefusalTick, lastByteTick := maxReachabilityTicks, 0
	// A read that only waits behind those of other shards needs no probe. The answer to one must still precede silentTickLimit.
	nextProbeTick := max(firstProbeTick, min(int(s.getQueueDelay()/reachabilityTickInterval), silentTickLimit/2))
	var pendingProbe <-chan error
	for tick, probeCount := 0, 0; tick < maxReachabilityTicks; {
		select {
		case err := <-pendingProbe:
			// A slow link or node delays the probes too, so only a stalled member lets this many overtake a read.
			if pendingProbe = nil; errors.Is(rpctypes.Error(err), rpctypes.ErrEmptyKey) {
				if probeCount++; probeCount == delayedReadProbes {
					s.delayedReadCount.Add(1)
					// One late probe proves the stall. One for each tick, from every node, would keep an overloaded etcd from recovering.
					nextProbeTick = tick + silentTickLimit - firstProbeTick - delayedReadProbes
				}
			}
			if probeCount > delayedReadProbes {
				return ErrUnreachable
			}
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
				pending = s.startLinearizableRead(ctx, member, key)
			}
			if pendingProbe == nil && tick >= nextProbeTick {
				pendingProbe = s.startLinearizableRead(ctx, member, "") // etcd rejects an empty key before it uses Raft or its disk.
			}
		}
	}
	return fmt.Errorf("etcd at %s: %w", s.addresses[member], context.DeadlineExceeded)
}

func (s *Store) startLinearizableRead(ctx context.Context, member int, key string) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := etcdserverpb.NewKVClient(singleAttemptConnection{s.connections[member]}).
			Range(clientv3.WithRequireLeader(ctx), &etcdserverpb.RangeRequest{Key: []byte(key)}, grpc.WaitForReady(false))
		result <- err
	}()
	return result
}

// HasSpaceAlarm reports whether etcd is known to refuse writes because of its NOSPACE alarm.
func (s *Store) HasSpaceAlarm(ctx context.Context) bool {
	status, err := s.readStatus(ctx, maxAttempt)
	return err == nil && strings.Contains(strings.Join(status.GetErrors(), " "), etcdserverpb.AlarmType_NOSPACE.String())
}

// ReadGuard makes one attempt, with the longest timeout, at a linearizable read of the claim and the head of group.
func (s *Store) ReadGuard(ctx context.Context, group manifest.GroupID) (registry.Guard, error) {
	// The empty guard holds only if both keys are absent. Otherwise the result has their values.
	result, err := s.Execute(ctx, group, &registry.Transaction{Purpose: registry.PurposeRead}, maxAttempt)
	return result.Actual, err
}

// SetMissedDDLCheck sets the function that reports whether etcd can record DDL which this node's catalog lacks.
func (s *Store) SetMissedDDLCheck(check func(context.Context) bool) { s.missedDDLCheck.Store(&check) }

// IsGroupInvalid reports whether the registry of group is known to be missing, damaged, behind journaled, or restored.
// Absent keys do not count as missing if the node can have missed the drop of their table.
// It reads the lineage last, because that needs writes after a wipe, which etcd can refuse.
func (s *Store) IsGroupInvalid(ctx context.Context, group manifest.GroupID, journaled manifest.Position) bool {
	for attempt := range s.members {
		s.reads.Inc()
		result, err := s.readGroup(ctx, group, attempt)
		if err != nil {
			continue
		}
		image := registry.ReadImage(result)
		if errors.Is(image.Problem, registry.ErrMissing) {
			check := s.missedDDLCheck.Load()
			return check == nil || !(*check)(ctx)
		}
		if image.Problem != nil || journaled.Compare(image.Head.Last.Position) > 0 {
			return true
		}
		if result.HeadStamp.Lineage, err = s.ReadLineage(ctx); err == nil {
			return !registry.ReadImage(result).IsUntouched
		}
	}
	return false
}
