package replica

import (
	"context"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// maximumConfirmationDelay is how long a confirmation waits for the previous one, which can be addressed to a leader that has stalled.
const maximumConfirmationDelay = 20 * time.Millisecond

// readConfirmer lets concurrent reads share one request to the leader, which costs six messages. A read takes only the reply to a
// request that was sent after its call, so the position includes every insert that was acknowledged before it.
type readConfirmer struct {
	mutex sync.Mutex
	// unsent, if not nil, takes further reads. latest is the one that was created last, or nil.
	unsent, latest *confirmation
}

type confirmation struct {
	done  chan struct{} // It is closed when the other fields are set.
	reply replication.Reply
	err   error
}

// confirm returns the result of a call of submit that begins after this call. All callers pass equivalent functions.
func (r *readConfirmer) confirm(ctx context.Context, submit func(context.Context) (replication.Reply, error)) (replication.Reply, error) {
	r.mutex.Lock()
	if r.unsent == nil {
		previous, created := r.latest, &confirmation{done: make(chan struct{})}
		r.unsent, r.latest = created, created
		cores.Go(func() { r.send(created, previous, submit) })
	}
	joined := r.unsent
	r.mutex.Unlock()
	select {
	case <-joined.done:
		return joined.reply, joined.err
	case <-ctx.Done():
		return replication.Reply{}, ctx.Err()
	}
}

// send does not depend on the context of any one read, whose cancellation must not fail the others.
func (r *readConfirmer) send(c, previous *confirmation, submit func(context.Context) (replication.Reply, error)) {
	if previous != nil {
		select {
		case <-previous.done:
		case <-time.After(maximumConfirmationDelay):
		}
	}
	r.mutex.Lock()
	r.unsent = nil
	r.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), confirmTimeout)
	defer cancel()
	c.reply, c.err = submit(ctx)
	close(c.done)
}
