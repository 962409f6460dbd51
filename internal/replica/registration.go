package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/etcdclock"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/membership"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
)

// A node checks its registration once a second, or less often in a cluster of more than ten shards.
const (
	minRegistrationInterval      = time.Second
	registrationIntervalPerShard = 100 * time.Millisecond
	// confirmationPollInterval is short, because a process that freezes before its first registration counts as newer than its copy.
	confirmationPollInterval = 10 * time.Millisecond
)

// ErrSuperseded is wrapped by the fatal error of a process whose node has a newer one.
var ErrSuperseded = errors.New("a newer process of this node has started")

// StartRegistration keeps this process registered in etcd, which ends any earlier process of the node. The caller must have
// bound its ports, so that a start that fails ends nothing. Nothing waits for the registration.
// The node checks the lineage as often, which shows it a rollback of etcd even if its groups are idle.
//
// Only the catalog says which key belongs to a node. A replaced node and its successor must never use the same one, so no
// key is read or written before hasConfirmedMembers returns true.
func (h *Host) StartRegistration(hasConfirmedMembers func() bool) {
	h.tasks.start(h.runHistoryWrites)
	keys := h.registry.GetIncarnationKeys(h.config.Topology.ClusterID, h.node.Shard)
	interval := max(minRegistrationInterval, time.Duration(h.config.Topology.GetShardCount())*registrationIntervalPerShard)
	h.tasks.start(func(ctx context.Context) {
		for ; ctx.Err() == nil; wait.Sleep(ctx, interval/2+rand.N(interval)) {
			if _, err := h.registry.ReadLineage(ctx); err != nil {
				h.config.Logger.Debug("cannot check the lineage of etcd", "error", err)
			} else {
				h.links.lineageDeadline.Store(int64(time.Since(h.links.startedAt) + 2*interval))
			}
		}
	})
	h.tasks.start(func(ctx context.Context) {
		for !hasConfirmedMembers() {
			if !wait.Sleep(ctx, confirmationPollInterval) {
				return
			}
		}
		hasLoggedFormat := false
		for failureCount := 0; ctx.Err() == nil; wait.Sleep(ctx, interval/2+rand.N(interval)) {
			if err := h.checkRegistration(ctx, keys, failureCount, interval); err != nil {
				level := slog.LevelDebug
				if errors.Is(err, manifest.ErrUnknownVersion) && !hasLoggedFormat {
					level, hasLoggedFormat = slog.LevelError, true
				}
				h.config.Logger.Log(ctx, level, "cannot check the registration of this process", "error", err)
				failureCount++
			} else {
				failureCount = 0
				h.links.registrationDeadline.Store(int64(time.Since(h.links.startedAt) + 2*interval))
			}
		}
	})
}

// isRegistryMonitored returns the value of that field of replication.Clock.
func (l *links) isRegistryMonitored(now time.Time) bool {
	return int64(now.Sub(l.startedAt)) < min(l.lineageDeadline.Load(), l.registrationDeadline.Load())
}

func (l *links) listPeersWithoutRegistry() (peers manifest.ReplicaSet) {
	for replica := range l.lacksRegistry {
		if l.lacksRegistry[replica].Load() {
			peers = peers.With(replica)
		}
	}
	return peers
}

// IsIsolated reports whether the node has groups, and each is isolated as docs/protocol.md defines it. It takes no lock.
func (h *Host) IsIsolated() bool {
	groups, elapsed := *h.groups.Load(), time.Since(h.startedAt)
	for _, g := range groups {
		if elapsed <= time.Duration(g.isolationDeadline.Load()) {
			return false
		}
	}
	return len(groups) > 0
}

func (h *Host) checkRegistration(ctx context.Context, keys etcdstore.IncarnationKeys, attempt int, interval time.Duration) error {
	registrations, err := keys.ReadRegistrations(ctx, attempt)
	if err != nil {
		return err
	}
	members := h.config.Topology.GetMembers()
	name := membership.GetRegistrationName(members, h.node)
	registered := registrations[name]
	if slices.Contains(registered.Refused, h.process) {
		h.fail(fmt.Errorf("%w: this process of %s, on %s, exits; for a clone of the cluster, set clone_id and run `lodestone relocate --clone`; "+
			"to take over, stop the older processes first", ErrRefused, h.node.Name, h.config.DataDirectory))
		return nil
	}
	var incarnations [topology.ReplicaCount]etcdstore.Incarnation
	for replica, node := range members.Shards[h.node.Shard-1] {
		incarnations[replica] = registrations[membership.GetRegistrationName(members, node)].Incarnation
	}
	now, hasVersion5 := time.Now(), h.GetFormatVersion() >= clusterformat.Version5
	// A successor that has run for longer than two checks, or while this process was paused, has entries that this one lacks.
	wasPaused := !h.links.isRegistryMonitored(now.Add(-replication.IsolationTimeout))
	isNew := func(other etcdstore.Incarnation) bool {
		return hasVersion5 && !wasPaused && now.Sub(time.Unix(other.RegisteredAt, 0)).Abs() < 3*interval+etcdclock.Tolerance
	}
	var own etcdstore.Incarnation
	var mayRegister bool
	h.changeProcesses(func(table *processTable) {
		if hasVersion5 && table.own.RegisteredAt == 0 {
			table.own.RegisteredAt = now.Unix()
		}
		mayRegister = table.checkRegistrations(incarnations, isNew)
		own = table.own
	})
	if !mayRegister || h.hasFailed.Load() || registered.Process == own.Process && slices.Equal(registered.Supersedes, own.Supersedes) {
		return nil
	}
	return keys.ReplaceRegistration(ctx, name, registered, own)
}

// changeProcesses applies change, and passes its consequences to the peers and the groups.
func (h *Host) changeProcesses(change func(*processTable)) {
	h.links.mutex.Lock()
	change(&h.links.processes)
	hasChanged, isSuperseded := h.links.updateProcesses(), h.links.processes.isSuperseded(h.process)
	h.links.mutex.Unlock()
	if isSuperseded {
		h.fail(fmt.Errorf("%w: %s runs twice, so this process, on %s, exits; do not start it again while the other one runs",
			ErrSuperseded, h.node.Name, h.config.DataDirectory))
	}
	if hasChanged {
		h.tickGroups()
	}
}

// ListDuplicateNodes returns the names of the shard's nodes that have more than one running process.
func (h *Host) ListDuplicateNodes() (names []string) {
	h.links.mutex.Lock()
	defer h.links.mutex.Unlock()
	for replica, name := range h.names {
		if len(h.links.processes.listProcesses(replica)) > 1 {
			names = append(names, name)
		}
	}
	return names
}
