package query

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/google/uuid"

	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// leaseMethod registers a lease for the duration of the stream. The replica acknowledges it with an empty message, and
// the caller renews it with empty messages.
var leaseMethod = peer.NewStreamMethod[leaseRequest]("query.lease").WithClass(peer.QueryClass)

type leaseRequest struct{ ID string }

// lease makes a replica retain the snapshot of the first fragment with its id, and run later fragments on it. It takes no
// scan slot. Correctness does not depend on it: a replica that has lost it is checked against fragment.ExpectedState.
// Another lease retains the buckets of a holder.
type lease struct {
	id      string
	release context.CancelFunc
}

// getID returns the empty string if l is nil.
func (l *lease) getID() string {
	if l == nil {
		return ""
	}
	return l.id
}

// acquireLease returns a lease on nodeName that lasts until its release or the end of the statement. ctx bounds only the call.
func (x *execution) acquireLease(ctx context.Context, nodeName string) (*lease, error) {
	leaseContext, release := context.WithCancel(x.leaseContext)
	acquired := &lease{id: uuid.NewString(), release: release}
	if nodeName == x.node.Name {
		context.AfterFunc(leaseContext, x.leases.register(acquired.id))
		return acquired, nil
	}
	// A release finishes the stream instead of cancelling it, so that the connection returns to the pool.
	streamContext, cancelStream := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancelStream)()
	stream, err := leaseMethod.Open(streamContext, x.config.PeerClient, nodeName, &leaseRequest{ID: acquired.id})
	if err == nil {
		if err = stream.Receive(&struct{}{}); err != nil {
			_ = stream.Close()
		}
	}
	if err != nil {
		cancelStream()
		release()
		return nil, err
	}
	timeout := x.timing.leaseTimeout
	go func() {
		defer cancelStream()
		defer stream.Close()
		for wait.Sleep(leaseContext, timeout/4) {
			if stream.Send(struct{}{}) != nil || stream.Flush() != nil {
				return
			}
		}
		defer time.AfterFunc(timeout, cancelStream).Stop()
		_ = stream.Finish() // A broken connection also ends the lease.
	}()
	return acquired, nil
}

func (e *Executor) serveLease(ctx context.Context, request *leaseRequest, stream *peer.Stream) error {
	defer e.leases.register(request.ID)()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer stream.InterruptOnCancel(ctx)()
	err := errors.Join(stream.Send(struct{}{}), stream.Flush())
	expiry := time.AfterFunc(e.timing.leaseTimeout, cancel)
	defer expiry.Stop()
	for err == nil {
		err = stream.Receive(&struct{}{})
		expiry.Reset(e.timing.leaseTimeout)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// leaseTable holds the leases on this node's snapshots. It is safe for concurrent use.
type leaseTable struct {
	mutex   sync.Mutex // Guards entries and their fields.
	entries map[string]*leaseEntry
}

type leaseEntry struct {
	snapshot       *part.Snapshot    // Nil until a fragment has opened it.
	buckets        *operator.Buckets // Nil until retainStates has written them.
	referenceCount int               // One for the lease, and one for each running fragment.
}

// register adds the lease id, and returns the function that removes it.
func (l *leaseTable) register(id string) (unregister func()) {
	entry := &leaseEntry{referenceCount: 1}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries[id] = entry
	return func() {
		l.mutex.Lock()
		delete(l.entries, id)
		l.mutex.Unlock()
		if entry.buckets != nil {
			entry.buckets.Release()
		}
		l.releaseEntry(entry)
	}
}

func (l *leaseTable) releaseEntry(entry *leaseEntry) {
	l.mutex.Lock()
	entry.referenceCount--
	isUnused := entry.referenceCount == 0
	l.mutex.Unlock()
	if isUnused && entry.snapshot != nil && entry.snapshot.Release != nil {
		entry.snapshot.Release()
	}
}

// acquireSnapshot returns a reference to the snapshot of the lease id. A lease without one first takes ownership of
// opened, which can be nil. If there is no such lease, or both exist, it returns opened.
func (l *leaseTable) acquireSnapshot(id string, opened *part.Snapshot) *part.Snapshot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry := l.entries[id]
	if entry == nil || (entry.snapshot == nil) == (opened == nil) {
		return opened
	}
	if opened != nil {
		entry.snapshot = opened
	}
	entry.referenceCount++
	reference := *entry.snapshot
	reference.Release, reference.ReleasePartition = func() { l.releaseEntry(entry) }, nil
	return &reference
}

// storeBuckets passes the ownership of buckets to the lease id, and returns false if that has ended.
func (l *leaseTable) storeBuckets(id string, buckets *operator.Buckets) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry := l.entries[id]
	if entry != nil {
		entry.buckets = buckets
	}
	return entry != nil
}

// findBuckets returns nil if the lease id has ended.
func (l *leaseTable) findBuckets(id string) *operator.Buckets {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if entry := l.entries[id]; entry != nil {
		return entry.buckets
	}
	return nil
}
