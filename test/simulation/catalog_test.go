package simulation

import (
	"errors"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var errCatalogUnavailable = errors.New("the catalog is unavailable")

// catalog is a catalog whose voters are outside the simulation. It loses nothing, but can be unavailable, and each
// node's copy of it lags.
type catalog struct {
	committed *catalogVersion
	downUntil time.Duration
}

func (n *node) canReachCatalog() bool { return n.now >= max(n.catalog.downUntil, n.catalogDownUntil) }

// commitCatalogChange commits the result of plan, unless that is nil or the catalog is unavailable.
func (n *node) commitCatalogChange(description string, plan func(*catalogVersion) *catalogVersion) {
	if !n.canReachCatalog() {
		return
	}
	next := plan(n.catalog.committed)
	if next == nil {
		return
	}
	n.world.log("catalog entry %d, table version %d: %s", next.index, next.version, description)
	n.catalog.committed = next
	for _, g := range n.groups {
		for _, other := range g.nodes {
			if !n.hasFaults || n.chance(0.7) {
				other.fetchCatalog()
			}
		}
	}
}

func (n *node) fetchCatalog() {
	if committed := n.catalog.committed; n.canReachCatalog() && committed != n.disk.catalog {
		n.postStep(catalogStep, n.process, n.getLatency(), func() { n.installCatalog(committed) })
	}
}

// followCatalog runs at each tick.
func (n *node) followCatalog() {
	if n.firstConfirmed == nil && !n.isConfirming {
		n.isConfirming = true
		n.confirmTable(func(*manifest.Table, error) { n.isConfirming = false })
	}
	if n.chance(0.2) {
		n.fetchCatalog()
	}
}

// confirmTable passes finish a table that has every statement committed before the call.
func (n *node) confirmTable(finish func(*manifest.Table, error)) {
	committed, isAvailable := n.catalog.committed, n.canReachCatalog()
	n.postStep(confirmationStep, n.process, n.getLatency(), func() {
		if !isAvailable {
			finish(nil, errCatalogUnavailable)
			return
		}
		n.installCatalog(committed)
		if n.firstConfirmed == nil {
			n.firstConfirmed = n.disk.catalog
			n.applyCatalog()
		}
		finish(n.disk.catalog.tables[n.shard-1], nil)
	})
}

func (n *node) installCatalog(version *catalogVersion) {
	if n.disk.catalog == nil || version.index > n.disk.catalog.index {
		n.disk.catalog = version
		n.applyCatalog()
	}
}

// applyCatalog gives the machine the table of the node's copy.
func (n *node) applyCatalog() {
	if n.disk.catalog != nil {
		n.machine.SetTable(n.disk.catalog.tables[n.shard-1])
	}
	if n.firstConfirmed != nil && !n.firstConfirmed.tables[n.shard-1].IsStarted {
		n.oracle.observeNewGroup(n)
		n.machine.MarkNew()
	}
}

// watchGroups waits for each group to log the catalog's DDL, and records its start, as the node of a statement does.
func (w *world) watchGroups() {
	w.schedule(w.randomDuration(2*tickInterval), w.watchGroups)
	for _, g := range w.groups {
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
	if !g.catalog.committed.tables[g.shard-1].IsStarted {
		g.pickNode().commitCatalogChange("a group has started", func(v *catalogVersion) *catalogVersion { return v.planStart(g.shard) })
	}
}
