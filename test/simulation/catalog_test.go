package simulation

import (
	"errors"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

var errCatalogUnavailable = errors.New("the catalog is unavailable")

// catalog is the cluster's catalog. Without profile.hasVoters, its voters are outside the simulation. It then loses
// nothing, but can be unavailable, and each node's copy of it lags.
type catalog struct {
	committed *catalogVersion                    // The newest, on the branch with the highest generation.
	versions  map[consensus.Head]*catalogVersion // All that were proposed.
	loss      catalogLoss
	downUntil time.Duration
	topology  *topology.Topology
	witness   registryServer
}

func (n *node) canReachCatalog() bool { return n.now >= max(n.catalog.downUntil, n.catalogDownUntil) }

// commitCatalogChange tries once to commit the result of plan, unless that is nil.
func (n *node) commitCatalogChange(plan func(*catalogVersion) *catalogVersion) {
	if n.profile.hasVoters {
		n.newCatalogTask().commit(plan)
	} else if next := plan(n.catalog.committed); next != nil && n.canReachCatalog() {
		n.createProposal(next, 0, nil)
		n.observeCommitted(next)
		n.startAddedGroups()
		n.notifyNodes()
	}
}

func (n *node) notifyNodes() {
	for _, other := range n.listNodes() {
		if !n.hasFaults || n.chance(0.7) {
			other.fetchCatalog(n)
		}
	}
}

func (n *node) fetchCatalog(source *node) {
	fetched := n.catalog.committed
	if n.profile.hasVoters {
		fetched = source.disk.catalog
	}
	if n.canReachCatalog() && fetched != nil && fetched != n.disk.catalog && (!n.profile.hasVoters || source.isRunning()) {
		n.postStep(catalogStep, n.process, n.getLatency(), func() { n.installCatalog(fetched) })
	}
}

// followCatalog runs at each tick.
func (n *node) followCatalog() {
	if n.firstConfirmed == nil && !n.isConfirming {
		n.isConfirming = true
		n.confirmTable(func(*manifest.Table, error) { n.isConfirming = false })
	}
	if n.chance(0.2) {
		n.fetchCatalog(n.pickNode())
	}
	if n.profile.hasVoters && !n.isMaintaining && !n.isIdle && (n.chance(maintenanceChance) || !n.isAcceptorVerified && n.chance(0.3)) {
		n.isMaintaining = true
		n.newCatalogTask().maintain(func() { n.isMaintaining = false })
	}
}

// confirmTable passes finish a table that has every statement committed before the call.
func (n *node) confirmTable(finish func(*manifest.Table, error)) {
	respond := func(hasDivergence bool, err error) {
		if err != nil {
			finish(nil, err)
			return
		}
		if n.firstConfirmed == nil {
			n.firstConfirmed = n.disk.catalog
			n.applyCatalog()
		}
		table := *n.disk.catalog.tables[n.shard-1]
		table.IsTTLSuspended = table.IsTTLSuspended || hasDivergence
		finish(&table, nil)
	}
	if n.profile.hasVoters {
		n.newCatalogTask().confirm(maxAttemptCount, respond)
		return
	}
	committed, isAvailable := n.catalog.committed, n.canReachCatalog()
	n.postStep(confirmationStep, n.process, n.getLatency(), func() {
		if !isAvailable {
			respond(false, errCatalogUnavailable)
			return
		}
		n.installCatalog(committed)
		respond(false, nil)
	})
}

// installCatalog replaces the node's copy by version, which is committed, if that descends from it.
func (n *node) installCatalog(version *catalogVersion) {
	if version == n.disk.catalog || !version.history.Contains(n.getHistory().GetHead()) {
		return
	}
	n.disk.catalog = version
	n.applyCatalog()
	if !version.isCommitted {
		n.observeCommitted(version)
		n.notifyNodes()
	}
}

// restoreCatalog is the catalog's part of a restore.
func (n *node) restoreCatalog(assumedLost manifest.ReplicaSet, abandonsDDL bool) {
	if !n.profile.hasVoters {
		return
	}
	t := n.newCatalogTask()
	t.options.IsRestore = true
	for replica, lost := range n.nodes {
		if assumedLost.Has(replica) {
			t.options.AssumedLost = append(t.options.AssumedLost, lost.getFullName())
		}
	}
	if abandonsDDL {
		t.abandonDDL(2 * maxAttemptCount)
	} else {
		t.maintain(func() {})
	}
}

// applyCatalog gives the machine the table of the node's copy.
func (n *node) applyCatalog() {
	if n.disk.catalog != nil {
		n.machine.SetTable(n.disk.catalog.tables[n.shard-1])
	}
	if n.firstConfirmed != nil && n.firstConfirmed.state.FindTableByUUID(tableUUID).IsGroupNew(n.shard) {
		n.oracle.observeNewGroup(n)
		n.machine.MarkNew()
	}
}

// watchGroups waits for each group to log the catalog's DDL, and records its start, as the node of a statement does.
func (w *world) watchGroups() {
	w.schedule(w.randomDuration(2*tickInterval), w.watchGroups)
	for _, g := range w.groups {
		g.decideAfterDelay()
		g.recordLoss()
		if table := w.catalog.committed.tables[g.shard-1]; table.IsStarted && g.oracle.completedVersion >= table.Version {
			continue
		}
		for _, n := range g.nodes {
			if n.process != nil && n.machine.GetStatus().IsLeader {
				n.submit(&replication.Request{Read: &replication.Read{IsVersionOnly: true}}, g.handleLoggedVersion)
			}
		}
	}
}

func (g *group) handleLoggedVersion(reply replication.Reply) {
	if reply.Outcome != replication.Done || reply.Version == 0 {
		return
	}
	g.oracle.completedVersion = max(g.oracle.completedVersion, reply.Version)
	if !g.catalog.committed.tables[g.shard-1].IsStarted && g.mayStart() {
		g.pickNode().commitCatalogChange(func(v *catalogVersion) *catalogVersion { return v.planStart(g.shard) })
	}
}
