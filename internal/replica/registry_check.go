package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
)

// registryCheckLifetime is how long after its start a check applies to new reads, which bounds their load on etcd.
const registryCheckLifetime = time.Second

// registryCheck is one read of a group's registry.
type registryCheck struct {
	expiresAt  time.Time
	done       chan struct{}
	isUnusable bool // Valid once done is closed.
}

func (c *registryCheck) isExpired() bool {
	select {
	case <-c.done:
		return time.Now().After(c.expiresAt)
	default:
		return false
	}
}

// registryChecker tells the reads of a group whether a valid registry can be reached. The state machine cannot
// say: a replica without a leader or a quorum may never have read the registry.
type registryChecker struct {
	mutex  sync.Mutex
	latest *registryCheck
}

// isRegistryUnusable reports whether the registry is known to be missing, damaged, restored, behind this replica's journal,
// or unreachable. A timeout shows none of that. Concurrent callers share one check.
func (g *group) isRegistryUnusable(ctx context.Context) bool {
	for calledAt := time.Now(); ; {
		check := g.startRegistryCheck()
		select {
		case <-check.done:
			// A slow check can describe an outage that had ended before this call.
			if !check.isUnusable || calledAt.Before(check.expiresAt) {
				return check.isUnusable
			}
		case <-ctx.Done():
			return false
		case <-g.tasks.ctx.Done():
			return false
		}
	}
}

func (g *group) startRegistryCheck() *registryCheck {
	checker := &g.registryChecker
	checker.mutex.Lock()
	defer checker.mutex.Unlock()
	if checker.latest != nil && !checker.latest.isExpired() {
		return checker.latest
	}
	check := &registryCheck{expiresAt: time.Now().Add(registryCheckLifetime), done: make(chan struct{})}
	checker.latest = check
	g.tasks.start(func(ctx context.Context) {
		defer close(check.done)
		if err := g.host.registry.CheckReachability(ctx); err != nil {
			check.isUnusable = errors.Is(err, etcdstore.ErrUnreachable)
			return
		}
		// The registry is read last, or the appends of a working leader would make it look stale.
		var journaled manifest.Position
		g.runLocked(func() { journaled = g.machine.GetVoteReport().Last })
		check.isUnusable = g.host.registry.IsGroupInvalid(ctx, g.id, journaled)
	})
	return check
}
