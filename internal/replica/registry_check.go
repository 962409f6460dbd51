package replica

import (
	"context"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	// registryCheckTimeout is the time after which etcd counts as unreachable for a read.
	registryCheckTimeout = 2 * time.Second
	// registryCheckLifetime is how long reads reuse a finished check, which bounds their load on etcd.
	registryCheckLifetime = time.Second
)

// registryCheck is one read of a group's registry. Its other fields are valid once done is closed.
type registryCheck struct {
	done    chan struct{}
	endTime time.Time
	isValid bool
}

func (c *registryCheck) isExpired() bool {
	select {
	case <-c.done:
		return time.Since(c.endTime) >= registryCheckLifetime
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

// isRegistryUnusable reports whether the registry is missing, damaged, behind this replica's journal, or unreachable.
// Concurrent callers share one request. The result is false if ctx ends first.
func (g *group) isRegistryUnusable(ctx context.Context) bool {
	check := g.startRegistryCheck()
	select {
	case <-check.done:
		return !check.isValid && g.tasks.ctx.Err() == nil
	case <-ctx.Done():
	case <-g.tasks.ctx.Done():
	}
	return false
}

func (g *group) startRegistryCheck() *registryCheck {
	checker := &g.registryChecker
	checker.mutex.Lock()
	defer checker.mutex.Unlock()
	if checker.latest != nil && !checker.latest.isExpired() {
		return checker.latest
	}
	check := &registryCheck{done: make(chan struct{})}
	checker.latest = check
	g.tasks.start(func(ctx context.Context) {
		defer close(check.done)
		// The registry is read last, or the appends of a working leader would make it look stale.
		var journaled manifest.Position
		g.runLocked(func() { journaled = g.machine.GetVoteReport().Last })
		ctx, cancel := context.WithTimeout(ctx, registryCheckTimeout)
		defer cancel()
		image, err := g.host.registry.ReadImage(ctx, g.id)
		check.isValid = err == nil && image.Problem == nil && journaled.Compare(image.Head.Last.Position) <= 0
		check.endTime = time.Now()
	})
	return check
}
