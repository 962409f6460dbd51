// Package etcdclock lets a coordinator prove to a node that it does not run on an old image of its memory.
//
// The revert of a virtual machine to such an image loses writes, but keeps etcd's Raft term, revision and keys consistent.
// It cannot hide the time since the image was taken: the coordinator's wall clock is either still behind that of the node,
// or it has jumped. A pause of the coordinator or a wrong clock looks the same, so a failed proof is no sign of damage.
package etcdclock

import (
	"context"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const (
	// Tolerance is the largest jump of the coordinator's clock, and the largest difference from a node's, that a proof allows.
	Tolerance        = 5 * time.Second
	samplingInterval = 500 * time.Millisecond
	// timeHeader holds the coordinator's Unix time in milliseconds. It is absent if the clock has jumped in the present Raft term.
	timeHeader = "lodestone-continuous-time"
)

// Monitor detects the jumps of a coordinator's wall clock. It is safe for concurrent use.
type Monitor struct {
	getTime func() time.Time

	mutex     sync.Mutex
	sampledAt time.Time // Without a monotonic reading, which a revert rewinds.
	hasJumped bool      // Since the last Status response.
	jumpTerm  uint64    // The Raft term of the first Status response after the last jump, or 0.
}

// StartMonitor samples getTime until ctx ends.
func StartMonitor(ctx context.Context, getTime func() time.Time) *Monitor {
	m := &Monitor{getTime: getTime, sampledAt: getTime().Round(0)}
	go func() {
		for wait.Sleep(ctx, samplingInterval) {
			m.mutex.Lock()
			m.sampleClock()
			m.mutex.Unlock()
		}
	}()
	return m
}

// sampleClock runs under the mutex.
func (m *Monitor) sampleClock() {
	now := m.getTime().Round(0)
	m.hasJumped, m.sampledAt = m.hasJumped || now.Sub(m.sampledAt) > Tolerance, now
}

// getContinuousTime returns the time, and whether the clock has not jumped in raftTerm, the present one.
func (m *Monitor) getContinuousTime(raftTerm uint64) (now time.Time, isContinuous bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sampleClock(); m.hasJumped {
		m.hasJumped, m.jumpTerm = false, raftTerm
	}
	return m.sampledAt, raftTerm > m.jumpTerm
}

// InterceptUnary adds the proof to the header of each Status response.
func (m *Monitor) InterceptUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	response, err := handler(ctx, request)
	if status, isStatus := response.(*etcdserverpb.StatusResponse); isStatus && err == nil {
		if now, isContinuous := m.getContinuousTime(status.GetRaftTerm()); isContinuous {
			err = grpc.SetHeader(ctx, metadata.Pairs(timeHeader, strconv.FormatInt(now.UnixMilli(), 10)))
		}
	}
	return response, err
}

// HasProof reports whether header, that of a Status call from sentAt to receivedAt, excludes a revert in the response's Raft term.
func HasProof(header metadata.MD, sentAt, receivedAt time.Time) bool {
	values := header.Get(timeHeader)
	if len(values) != 1 {
		return false
	}
	milliseconds, err := strconv.ParseInt(values[0], 10, 64)
	reported := time.UnixMilli(milliseconds)
	return err == nil && sentAt.Sub(reported) <= Tolerance && reported.Sub(receivedAt) <= Tolerance
}
