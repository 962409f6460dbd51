package replication

import (
	"errors"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// taskRetryDelay paces the attempts of a task that has failed.
const taskRetryDelay = 200 * time.Millisecond

// task is slow work that the caller does for the Group, one attempt at a time.
type task struct {
	isRunning bool
	retryAt   time.Duration
	lastError error
}

// start reports whether an attempt may begin now, and records that it has.
func (t *task) start(now time.Duration) bool {
	if t.isRunning || now < t.retryAt {
		return false
	}
	t.isRunning = true
	return true
}

func (t *task) finish(now time.Duration, err error) {
	t.isRunning, t.lastError = false, err
	if err != nil {
		t.retryAt = now + taskRetryDelay
	}
}

// tableState is how far a leader has logged the catalog's DDL.
type tableState struct {
	confirmation task
	isConfirmed  bool // Group.table is at least as new as the catalog was at some time in this epoch.
	// lastIndex is that of the last entry proposed for the table.
	lastIndex uint64
	unproven  []inventory.UnprovenPart // See Group.ListUnproven.
}

// SetTable gives the replica the table of its node's copy of the catalog.
func (g *Group) SetTable(table *manifest.Table) {
	if g.table != nil && table.GetGenerationID() != g.table.GetGenerationID() {
		g.table = nil
		if g.leadership != nil {
			g.leadership.table.isConfirmed = false
		}
	}
	if g.table == nil || table.Version > g.table.Version || table.Version == g.table.Version && table.IsStarted {
		g.table = table
	}
}

// IsStarted reports whether the node's catalog records that the group has logged a definition.
func (g *Group) IsStarted() bool { return g.table != nil && g.table.IsStarted }

// MarkNew states that this process has confirmed a catalog in which the group is not started. No earlier process can
// then have acknowledged an insert, so the replica has forgotten none.
func (g *Group) MarkNew() {
	if !g.isVerified && !g.inventory.HasFiles() && g.log.getLastIndex() == 0 {
		g.isVerified, g.state.Recovering, g.journal.isDirty = true, false, true
		g.journal.needsSync = true // Otherwise a crash would leave what looks like an empty disk.
		g.following = nil          // The next append shows whether the history has admitted another disk.
		g.election.notBefore = min(g.election.notBefore, g.clock.Elapsed+time.Duration(g.getRank(g.config.Replica))*2*rankDelay)
	}
}

// HandleTableConfirmed ends Actions.ConfirmTable.
func (g *Group) HandleTableConfirmed(epoch manifest.Epoch, table *manifest.Table, err error) {
	l := g.leadership
	if l == nil || l.epoch != epoch {
		return
	}
	if err == nil && g.table != nil && table.GetGenerationID() != g.table.GetGenerationID() {
		err = errors.New("the generation of the catalog changed during its confirmation")
	}
	l.table.confirmation.finish(g.clock.Elapsed, err)
	if err == nil {
		l.table.isConfirmed = true
		g.SetTable(table)
	}
	// A node with an abandoned catalog can never confirm it, but the next replica may.
	for offset := 1; offset < replicaCount && l.handover == nil && errors.Is(err, manifest.ErrCatalogDiverged); offset++ {
		if successor := (g.config.Replica + offset) % replicaCount; g.getActive().Has(successor) {
			l.handover = &handover{reason: err.Error(), successor: successor, deadline: g.clock.Elapsed + handoverTimeout}
		}
	}
}

func (g *Group) isChangeInFlight() bool { return g.leadership.table.lastIndex > g.manifest.Index() }

// logTable proposes the DDL that the history lacks. A history that may have lost entries takes it only from a
// confirmed catalog, and gets no new row before that. A drop is therefore never logged after a row that is newer.
func (g *Group) logTable() {
	l := g.leadership
	if !l.isServing() || l.handover != nil || g.isRegistryUnreachable() || g.isChangeInFlight() {
		return
	}
	if g.manifest.NeedsConfirmation(g.table) && !l.table.isConfirmed && l.table.confirmation.start(g.clock.Elapsed) {
		g.actions.ConfirmTable = l.epoch
	}
	if l.table.unproven = nil; g.table == nil {
		return
	}
	change := g.manifest.PlanChange(g.table, l.table.isConfirmed)
	if change == nil || g.manifest.NeedsInspection() && g.indexing.inspection == nil {
		return
	}
	change.RecordsFence = change.FenceVersion > g.manifest.FenceVersion && g.config.FormatVersion.Get() >= clusterformat.Version5
	entry := &manifest.Entry{Change: change}
	if g.manifest.NeedsInspection() {
		entry.Void, change.Detached = g.indexing.inspection.PlanCorrections(g.manifest, g.table)
	}
	if entry.Void == nil {
		if entry.Void, l.table.unproven = g.planUnproven(); l.table.unproven != nil {
			return
		}
	}
	if entry.Void != nil {
		entry.Change = nil
	} else {
		entry.Change = g.addStreamRecovery(change)
	}
	g.propose(entry, waiter{})
	l.table.lastIndex = l.proposals.tip.Position.Index
}

func (g *Group) refuseUncertain() Reply {
	const reason = "the shard may have missed DDL, and waits for the catalog"
	if parts := g.ListUnproven(); parts != nil {
		return refuse(errcode.TableIsReadOnly, "%s; `lodestone restore --dry-run` lists them, and `--keep-unproven` or `--omit-unproven` decides", summarizeUnproven(parts))
	}
	if l := g.leadership; l != nil && l.table.confirmation.lastError != nil {
		return refuseTransiently(errcode.TableIsReadOnly, "%s: %v", reason, l.table.confirmation.lastError)
	}
	return refuseTransiently(errcode.TableIsReadOnly, reason)
}

func (g *Group) proposeDrop(id uint64, drop *Drop) {
	switch {
	case g.manifest.IsUncertain:
		g.reply(id, g.refuseUncertain())
	case g.manifest.Version != drop.Version || g.isChangeInFlight():
		g.reply(id, Reply{Outcome: Outdated, Code: errcode.TableIsReadOnly, Message: "the table has changed"})
	default:
		g.proposeReplacement(&manifest.Entry{Drop: g.joinMergeSources(drop.Parts)}, waiter{id: id})
	}
}
