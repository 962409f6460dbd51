package etcdstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/connectivity"

	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// This file chooses the member for a call, and ends the calls that will get no response. A call's timeout alone does not:
// it starts again while the member answers the calls of other groups. journal/zone-failover.md has the measurements.

var (
	errLeaderChanged = errors.New("etcd has changed its leader during the request")
	errMemberSilent  = errors.New("the member is silent, and another one answers")
)

// memberState is what the store knows of one member.
type memberState struct {
	calls    map[*memberCall]struct{} // Those in flight.
	raftTerm uint64                   // The highest in its responses, or 0.
	// hasTimedOut says that a call or a probe has timed out when timeoutBytes had arrived from the member.
	hasTimedOut  bool
	timeoutBytes int64
}

type memberCall struct {
	isTransaction bool
	cancel        context.CancelCauseFunc
}

// trackCall returns a context for a call to member, and the function that ends the call.
func (s *Store) trackCall(ctx context.Context, member int, isTransaction bool) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	call, state := &memberCall{isTransaction: isTransaction, cancel: cancel}, &s.memberStates[member]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state.calls == nil {
		state.calls = map[*memberCall]struct{}{}
	}
	state.calls[call] = struct{}{}
	return ctx, func() {
		cancel(nil)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(state.calls, call)
	}
}

// recordResponse follows a linearizable call. revision is not compared with earlier ones, because a rollback lowers it.
func (s *Store) recordResponse(member int, raftTerm uint64, revision int64) {
	s.recordRaftTerm(member, raftTerm)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.revision = cmp.Or(revision, s.revision)
}

// recordRaftTerm ends the transactions that member can have forwarded to a former leader. etcd would leave them waiting for 7 s.
func (s *Store) recordRaftTerm(member int, raftTerm uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &s.memberStates[member]
	if state.raftTerm != 0 && raftTerm > state.raftTerm {
		for call := range state.calls {
			if call.isTransaction {
				call.cancel(errLeaderChanged)
			}
		}
	}
	state.raftTerm = max(state.raftTerm, raftTerm)
}

// cancelCallsIfSilent ends all calls to member if it has sent nothing since a timeout, not even the response to a probe.
// The caller knows that another member answers. A member that only waits for a slow quorum answers the probe.
func (s *Store) cancelCallsIfSilent(member int) {
	state := &s.memberStates[member]
	isSilent := func() bool { return len(state.calls) > 0 && s.isSilentSinceTimeout(member) }
	s.mutex.Lock()
	needsProbe, timeout := isSilent(), minTimeout+s.latency
	s.mutex.Unlock()
	if !needsProbe || !s.allowProbe(member) || s.probeMember(member, timeout) != memberSilent {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isSilent() {
		for call := range state.calls {
			call.cancel(errMemberSilent)
		}
	}
}

// callMember runs call on the member in use. Its timeout includes extraTime, and starts again while the
// member keeps sending, because the response can be large, or queued behind a large one. etcd ends a call that hangs.
func callMember[T any](ctx context.Context, s *Store, extraTime time.Duration, attempt int, call func(ctx context.Context, member int) (T, error)) (T, error) {
	member, timeout := s.chooseMember(ctx, extraTime, attempt)
	_, isTransaction := any(*new(T)).([]registry.Result)
	callContext, endCall := s.trackCall(ctx, member, isTransaction)
	defer endCall()
	callContext, cancel := s.meter.WithIdleTimeout(clientv3.WithRequireLeader(callContext), s.addresses[member], timeout)
	defer cancel()
	start := time.Now()
	response, err := call(callContext, member)
	if err != nil && callContext.Err() != nil {
		err = context.Cause(callContext)
	}
	// A member reports its status without a quorum or a working disk.
	if _, isStatus := any(response).(*etcdserverpb.StatusResponse); err == nil && !isStatus {
		s.isUnreachable.Store(false)
	}
	return response, s.recordAttempt(ctx, member, min(time.Since(start), timeout), err)
}

// SuspectMembers follows the loss of another replica, whose zone can have held the member in use. The next call
// probes first, even without a budget, because a campaign's read would wait over a second for a frozen member.
func (s *Store) SuspectMembers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.suspectedAt) > probeAfterIdle {
		s.suspectedAt, s.succeededAt = time.Now(), time.Time{}
		s.extraProbeCount.Store(int64(len(s.members)))
	}
}

// isMemberUnconfirmed includes a closed connection, because a call would wait for a new one until its timeout.
func (s *Store) isMemberUnconfirmed() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.succeededAt) > probeAfterIdle || s.connections[s.member].GetState() != connectivity.Ready
}

// skipUnresponsiveMembers moves on to the next member that answers at all. During an election every member fails
// in turn, and a retry would otherwise return to the dead or frozen leader with a longer timeout. Without a budget for
// its probe, a member is used unprobed, unless it has stayed silent since a timeout.
// The calls of all groups share one search.
func (s *Store) skipUnresponsiveMembers(ctx context.Context) {
	s.mutex.Lock()
	first, timeout := s.member, probeTimeout+s.latency
	s.mutex.Unlock()
	select {
	case <-s.searches.DoChan(strconv.Itoa(first), func() (any, error) { s.probeMembers(first, timeout, lateProbeTimeout); return nil, nil }):
	case <-ctx.Done():
	}
}

// probeMembers passes over a member that is behind, as after a pause: it answers probes for seconds before it can answer a call.
//
// The next member is probed after timeout, but a probe lasts lateTimeout longer. On a busy node all answers are late, and
// a member that has given one is preferable to the next, which can be frozen.
func (s *Store) probeMembers(first int, timeout, lateTimeout time.Duration) {
	search := memberSearch{answers: make(chan probeAnswer, len(s.members)), chosen: -1}
	unprobed := -1
	for offset := 0; offset < len(s.members) && !search.isCurrent; offset++ {
		member := (first + offset) % len(s.members)
		if !s.allowProbe(member) {
			unprobed = member
			break
		}
		search.pendingCount++
		go func() { search.answers <- probeAnswer{member, s.probeMember(member, timeout+lateTimeout)} }()
		if search.waitForAnswer(member, timeout) == memberSilent {
			s.mutex.Lock()
			s.recordTimeout(member)
			s.mutex.Unlock()
		}
	}
	if search.chosen < 0 {
		search.waitForAnswer(-1, lateTimeout)
	}
	chosen := search.chosen
	if chosen < 0 {
		if unprobed >= 0 {
			s.replaceMember(first, s.skipSilentMembers(unprobed))
		}
		return
	}
	s.replaceMember(first, chosen)
	for other := range s.members {
		if other != chosen {
			go s.cancelCallsIfSilent(other)
		}
	}
}

// skipSilentMembers returns the first member from start that has not stayed silent since a timeout, or else start.
func (s *Store) skipSilentMembers(start int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for offset := range s.members {
		if member := (start + offset) % len(s.members); !s.isSilentSinceTimeout(member) {
			return member
		}
	}
	return start
}

// isSilentSinceTimeout needs s.mutex.
func (s *Store) isSilentSinceTimeout(member int) bool {
	state := &s.memberStates[member]
	return state.hasTimedOut && state.timeoutBytes == s.meter.GetReceivedBytes(s.addresses[member])
}

// memberSearch collects the answers of overlapping probes.
type memberSearch struct {
	answers      chan probeAnswer
	pendingCount int
	chosen       int // The member with the best answer so far, or -1.
	isCurrent    bool
}

type probeAnswer struct {
	member int
	result probeResult
}

// waitForAnswer returns the result of awaited, which can be -1. It returns memberSilent after timeout, or if no probe is pending.
// The answer of any current member ends the wait too.
func (m *memberSearch) waitForAnswer(awaited int, timeout time.Duration) probeResult {
	for expiry := time.After(timeout); m.pendingCount > 0; m.pendingCount-- {
		select {
		case answer := <-m.answers:
			if m.isCurrent = answer.result == memberCurrent; m.isCurrent || answer.result == memberBehind && m.chosen < 0 {
				m.chosen = answer.member
			}
			if m.isCurrent || answer.member == awaited {
				m.pendingCount--
				return answer.result
			}
		case <-expiry:
			return memberSilent
		}
	}
	return memberSilent
}

type probeResult uint8

const (
	memberSilent probeResult = iota
	memberBehind             // It lacks a revision that a call had returned before the probe.
	memberCurrent
)

// probeMember sends member a read that it answers from its own state.
func (s *Store) probeMember(member int, timeout time.Duration) probeResult {
	s.mutex.Lock()
	knownRevision := s.revision
	s.mutex.Unlock()
	ctx, cancel := context.WithTimeout(s.client.Ctx(), timeout)
	defer cancel()
	response, err := s.members[member].Get(ctx, GetClusterPrefix(s.cluster), clientv3.WithSerializable())
	if err != nil {
		return memberSilent
	}
	if s.recordRaftTerm(member, response.Header.GetRaftTerm()); response.Header.GetRevision() < knownRevision {
		return memberBehind
	}
	return memberCurrent
}

// replaceMember has no effect if another request has already left previous.
func (s *Store) replaceMember(previous, member int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.member == previous {
		s.member = member
	}
}

func (s *Store) chooseMember(ctx context.Context, extraTime time.Duration, attempt int) (member int, timeout time.Duration) {
	if attempt > 0 || s.isMemberUnconfirmed() {
		s.skipUnresponsiveMembers(ctx)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	timeout = max(minTimeout, latencyFactor*s.latency) + extraTime
	return s.member, min(timeout+timeout*time.Duration(min(attempt, maxAttempt))/2, maxTimeout)
}

// recordTimeout needs s.mutex.
func (s *Store) recordTimeout(member int) {
	s.memberStates[member].hasTimedOut, s.memberStates[member].timeoutBytes = true, s.meter.GetReceivedBytes(s.addresses[member])
}

// recordAttempt updates the latency or leaves the member that has failed. It returns err with its context.
func (s *Store) recordAttempt(ctx context.Context, member int, latency time.Duration, err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if latency >= minTimeout {
		s.delayedAt = time.Now()
	}
	if err == nil {
		s.latency, s.measuredAt = s.latency+(latency-s.latency)/8, time.Now()
		if member == s.member {
			s.succeededAt = time.Now()
		}
		return nil
	}
	if errors.Is(err, context.DeadlineExceeded) {
		s.recordTimeout(member)
	}
	if s.member == member && !errors.Is(ctx.Err(), context.Canceled) && !errors.Is(err, errLeaderChanged) {
		s.member, s.succeededAt = (member+1)%len(s.members), time.Time{}
	}
	if errors.Is(err, rpctypes.ErrNoSpace) {
		return fmt.Errorf("etcd has raised its NOSPACE alarm: compact and defragment it, then disarm the alarm: %w", err)
	}
	return fmt.Errorf("etcd at %s: %w", s.client.Endpoints()[member], err)
}
