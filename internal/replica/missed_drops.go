package replica

import (
	"cmp"
	"encoding/json"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/growth"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// This file lets a stale snapshot show the drops and replacements that the catalog has committed, and the group could not log. Other
// shards have logged them, and one result must not have shards from before and after a drop (see growth.CheckRead).
//
// Every local row was logged before those drops, so each removes whole partitions of this replica, as its entry will.

// missedDrops is what the catalog has committed after the version of the log.
type missedDrops struct {
	drops        []manifest.PartitionOperation
	version      uint64 // The LastDropVersion that follows them.
	replacements schema.Replacements
}

// findMissedDrops returns nil unless the log lacks the drop at options.LastDropVersion, and this replica can show it. It runs under the mutex.
func (g *group) findMissedDrops(options part.ReadOptions) (*missedDrops, error) {
	state, committed, plannedDropVersion := g.machine.Manifest(), g.machine.GetTable(), options.LastDropVersion
	if err := growth.CheckStaleRead(state, committed); err != nil && plannedDropVersion != 0 { // No list of drops describes a loss.
		return nil, err
	}
	if g.table == nil || plannedDropVersion <= g.table.LastDropVersion || committed == nil || committed.Version < plannedDropVersion ||
		committed.GetGenerationID() != state.GenerationID || committed.OperationsAfter > state.Version {
		return nil, nil
	}
	var definition schema.Table
	if err := json.Unmarshal(committed.Definition, &definition); err != nil {
		return nil, err
	}
	missed := &missedDrops{version: definition.LastDropVersion, replacements: definition.Replacements}
	for _, operation := range committed.Operations {
		if operation.Kind != manifest.DropPartition || operation.Version <= state.Version {
			continue
		}
		if operation.SparedPartition != "" && !options.AllowsMissingCopy && !g.hasReadableCopy(operation.SparedPartition) {
			return nil, nil
		}
		missed.drops = append(missed.drops, operation)
	}
	return missed, nil
}

// hasReadableCopy reports whether a snapshot would have the rows of a replacement, which are one insert. Otherwise this replica is
// behind, or the shard had no rows in the source. It runs under the mutex.
func (g *group) hasReadableCopy(copyID string) bool {
	index, err := g.machine.GetReadableIndex()
	served, _ := g.machine.Inventory().GetServed(copyID)
	return err == nil && len(served) > 0 && served[len(served)-1].Max <= index
}

// applyMissedDrops returns versions without the dropped partitions, and with the copies that have replaced some. It runs under the mutex.
func (g *group) applyMissedDrops(missed *missedDrops, versions []*partstore.PartitionVersion, index uint64) []*partstore.PartitionVersion {
	for _, id := range g.machine.Inventory().ListPartitions() {
		if g.isHiddenCopy(id) && !missed.replacements.IsHidden(manifest.GetCopyVersion(id)) {
			if version := g.acquirePartition(g.machine.Manifest().Partitions[id], index, false); version != nil {
				versions = append(versions, version)
			}
		}
	}
	slices.SortFunc(versions, func(a, b *partstore.PartitionVersion) int { return cmp.Compare(a.Partition.ID, b.Partition.ID) })
	return slices.DeleteFunc(versions, func(version *partstore.PartitionVersion) bool {
		isDropped := slices.ContainsFunc(missed.drops, func(drop manifest.PartitionOperation) bool { return drop.AffectsRows(version.Partition.ID) })
		if isDropped {
			g.files.ReleasePartitions([]*partstore.PartitionVersion{version})
		}
		return isDropped
	})
}
