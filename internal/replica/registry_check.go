package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
)

const (
	// registryCheckLifetime is how long after its start a check applies to new reads, which bounds their load on etcd.
	registryCheckLifetime = time.Second
	// damageLifetimePerShard lengthens that for a check that has found the registry unusable. After a wipe or a rollback
	// every shard gets that result, and their checks must leave etcd the capacity for the restore.
	damageLifetimePerShard = 10 * time.Millisecond
	// blockedJitterPerShard bounds the rate of the campaigns of all shards in the same way, while they wait for an operator.
	blockedJitterPerShard = 50 * time.Millisecond
)

// registryFault is a state of the registry that a slow node or link cannot imitate. A higher value is worse.
type registryFault uint8

const (
	noRegistryFault  registryFault = iota
	registryDelayed                // etcd itself delays reads, and can be too slow for an election.
	registryFull                   // etcd can confirm a leader, but not elect one.
	registryUnusable               // Missing, damaged, restored, behind this replica's journal, or unreachable.
)

// registryCheck is one read of a group's registry.
type registryCheck struct {
	startedAt time.Time
	journaled manifest.Position // At startedAt.
	done      chan struct{}     // Closed when the fields below are set.
	expiresAt time.Time
	fault     registryFault
}

// isExpired takes the end of the replica's journal. A restore advances that, and so ends the longer lifetime.
func (c *registryCheck) isExpired(journaled manifest.Position) bool {
	select {
	case <-c.done:
		return time.Now().After(c.expiresAt) || journaled != c.journaled && time.Since(c.startedAt) > registryCheckLifetime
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

// hasRegistryFault reports whether the registry is known to have minimumFault or a worse one. A timeout shows none.
// Concurrent callers share one check.
func (g *group) hasRegistryFault(ctx context.Context, minimumFault registryFault) bool {
	for calledAt := time.Now(); ; {
		check := g.startRegistryCheck()
		select {
		case <-check.done:
			// A slow check can describe an outage that had ended before this call.
			if hasFault := check.fault >= minimumFault; !hasFault || calledAt.Before(check.expiresAt) {
				return hasFault
			}
		case <-ctx.Done():
			return false
		case <-g.tasks.ctx.Done():
			return false
		}
	}
}

func (g *group) startRegistryCheck() *registryCheck {
	checker, journaled := &g.registryChecker, g.getJournaledPosition()
	checker.mutex.Lock()
	defer checker.mutex.Unlock()
	if checker.latest != nil && !checker.latest.isExpired(journaled) {
		return checker.latest
	}
	check := &registryCheck{startedAt: time.Now(), journaled: journaled, done: make(chan struct{})}
	checker.latest = check
	g.tasks.start(func(ctx context.Context) {
		defer close(check.done)
		lifetime := registryCheckLifetime
		if check.fault = g.findRegistryFault(ctx); check.fault == registryUnusable {
			lifetime = max(lifetime, time.Duration(g.host.config.Topology.GetShardCount())*damageLifetimePerShard)
		}
		check.expiresAt = check.startedAt.Add(lifetime)
	})
	return check
}

func (g *group) getJournaledPosition() (journaled manifest.Position) {
	g.readState(func() { journaled = g.machine.GetJournaledPosition() })
	return journaled
}

func (g *group) findRegistryFault(ctx context.Context) registryFault {
	store := g.host.registry
	delayedReadCount := store.CountDelayedReads()
	if err := store.CheckReachability(ctx); errors.Is(err, etcdstore.ErrUnreachable) {
		return registryUnusable
	} else if err != nil {
		return noRegistryFault
	}
	// The registry is read last, or the appends of a working leader would make it look stale.
	journaled := g.getJournaledPosition()
	switch {
	case store.IsGroupInvalid(ctx, g.id, journaled):
		return registryUnusable
	case store.HasSpaceAlarm(ctx):
		return registryFull
	case store.CountDelayedReads() > delayedReadCount:
		return registryDelayed
	}
	return noRegistryFault
}

// confirmPosition completes the confirmation of a reply with NeedsRegistryCheck.
func (g *group) confirmPosition(ctx context.Context, position manifest.Position) error {
	guard, err := g.host.registry.ReadGuard(ctx, g.id)
	if err != nil {
		return err
	}
	if !guard.ConfirmsPosition(position) {
		return fmt.Errorf("the registry does not confirm the leader's position %s", position)
	}
	return nil
}
