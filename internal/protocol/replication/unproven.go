package replication

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// UnprovenReason begins the refusals of a group that waits for an inventory.Choice.
const UnprovenReason = "nothing proves that all rows of the restored history belong in the table"

// DescribeUnproven is the error of a restore command that leaves some of parts undecided. parts is not empty.
func DescribeUnproven(parts []inventory.UnprovenPart) string {
	return summarizeUnproven(parts) + "; one command must decide about all of them, so nothing is decided: repeat the command with `--keep-unproven`, " +
		"and with `--table TABLE --omit-unproven PARTITION_ID,...` for the partitions that go to salvage instead"
}

func summarizeUnproven(parts []inventory.UnprovenPart) string {
	var rowCount uint64
	for _, part := range parts {
		rowCount += part.RowCount
	}
	return fmt.Sprintf("%s: %d rows in %d parts wait for a decision, and those of partition %s %s",
		UnprovenReason, rowCount, len(parts), parts[0].Partition, parts[0].Doubt)
}

// MayLackDrops reports whether a forced epoch can have begun since the history was last certain to have every drop by the TTL.
func (g *Group) MayLackDrops() bool {
	return g.manifest.IsUncertain && g.manifest.ForcedIn != 0 && !slices.ContainsFunc(g.log.entries, func(entry *manifest.Entry) bool {
		return entry.Position.Epoch >= g.manifest.ForcedIn && (entry.Insert != nil || entry.Change != nil && entry.Change.IsConfirmed)
	})
}

// ListUnproven returns the parts for whose decision this replica, if it leads, waits before it logs the missed DDL.
func (g *Group) ListUnproven() []inventory.UnprovenPart {
	if g.leadership == nil {
		return nil
	}
	return g.leadership.table.unproven
}

// FindUnrecordedLoss returns the manifest.Table.LossPosition that the catalog needs, if this replica leads. No unproven part is undecided then.
func (g *Group) FindUnrecordedLoss() (_ manifest.Position, isNeeded bool) {
	if g.leadership == nil || !g.leadership.isServing() || !g.manifest.IsAt(g.table) || g.manifest.IsUncertain {
		return manifest.Position{}, false
	}
	if !g.table.HasGrown && g.doStreamsNeedLossRecord() { // A move can follow the loss by months, and a replica that is only behind must still answer.
		return g.manifest.GetLossPosition(), true
	}
	return g.manifest.Head.Position, g.table.HasGrown && g.manifest.HasUnrecordedLoss(g.table)
}

func (g *Group) getChoice() inventory.Choice {
	if g.election.command == nil {
		return inventory.Choice{}
	}
	return g.election.command.Choice
}

// planUnproven returns the voids that the pending command asks for before the next change. If it leaves a part undecided, it returns all unproven parts instead.
func (g *Group) planUnproven() (voids []manifest.Void, unproven []inventory.UnprovenPart) {
	if losses := inventory.ListPartsOfAbandonedGrowth(g.manifest, g.table); losses != nil {
		g.logEvent("the shard is added again after --abandon-ddl, so its %d parts go to salvage", len(losses))
		return inventory.PlanVoid(losses), nil
	}
	var parts []inventory.UnprovenPart
	if g.manifest.NeedsInspection() {
		parts = g.indexing.inspection.ListUnproven(g.manifest, g.table)
	} else {
		parts = inventory.ListUnprovenAfterDDL(g.manifest, g.table, g.MayLackDrops())
	}
	omitted, isDecided := g.getChoice().Apply(parts)
	if !isDecided {
		return nil, parts
	}
	if parts != nil {
		g.logEvent("an operator keeps %d unproven parts, and omits %d", len(parts)-len(omitted), len(omitted))
	}
	return inventory.PlanVoid(omitted), nil
}
