package inventory

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// UnprovenPart is an expected part that a forced restore publishes only on an operator's decision.
type UnprovenPart struct {
	MissingPart
	Doubt manifest.Doubt
	// NeedsSalvage says that another shard can have its tokens, whatever Doubt is. Only a replay looks there, so no Choice keeps the part.
	NeedsSalvage bool
}

// listUnproven returns the expected parts of state for which findDoubt returns a doubt, by partition and block number.
func listUnproven(state *manifest.Manifest, findDoubt func(MissingPart) manifest.Doubt) (unproven []UnprovenPart) {
	for _, partition := range state.ListPartitions() {
		for _, part := range partition.Parts {
			expected := MissingPart{Partition: partition.ID, Part: part}
			if doubt := findDoubt(expected); doubt != manifest.NoDoubt {
				unproven = append(unproven, UnprovenPart{MissingPart: expected, Doubt: doubt})
			}
		}
	}
	return unproven
}

// ListUnprovenAfterDDL returns the parts of state, the history of a journal, whose fate the DDL up to table does not determine.
// mayLackDrops says that a forced restore can have given up drops by the TTL.
func ListUnprovenAfterDDL(state *manifest.Manifest, table *manifest.Table, mayLackDrops bool) []UnprovenPart {
	isForeign, mayHaveExpired := state.HasForeignGeneration(table), mayLackDrops && state.Version < table.TTLReplacedAt
	mayBeInOtherHome := table.HasGrown && state.LacksRecordedLoss(table) && mayLackDrops
	if !isForeign && !mayHaveExpired && !mayBeInOtherHome {
		return nil
	}
	parts := listUnproven(state, func(part MissingPart) manifest.Doubt {
		switch isDetached := part.Max <= state.Partitions[part.Partition].DetachedThrough; {
		case isForeign && table.HasOperationOn(part.Partition):
			return manifest.HaveNoOrder
		case !isDetached && table.GetVisibility(part.Partition, state.Version) == manifest.Dropped:
			return manifest.NoDoubt
		case mayHaveExpired:
			return manifest.MayHaveExpired
		case mayBeInOtherHome && !manifest.IsQueuePartition(part.Partition):
			return manifest.MayBeInOtherHome
		}
		return manifest.NoDoubt
	})
	for index, part := range parts {
		parts[index].NeedsSalvage = mayBeInOtherHome && !manifest.IsQueuePartition(part.Partition)
	}
	return parts
}

// ListPartsOfAbandonedGrowth returns the parts of state if its shard was added by DDL that an operator has given up, and table adds it
// again. The former homes have taken its tokens meanwhile, so only salvage may return those rows.
func ListPartsOfAbandonedGrowth(state *manifest.Manifest, table *manifest.Table) (losses []Loss) {
	if !precedesStartOfShard(state, table) || state.NeedsInspection() {
		return nil
	}
	for _, part := range listUnproven(state, func(MissingPart) manifest.Doubt { return manifest.MayBeInOtherHome }) {
		losses = append(losses, Loss{MissingPart: part.MissingPart, LostRowCount: part.RowCount})
	}
	return losses
}

// precedesStartOfShard reports whether history has not logged the DDL with which table adds its shard. After a wrong clock, the versions
// of a generation that was given up can be above table.StartVersion, so only the logged definition tells.
func precedesStartOfShard(history *manifest.Manifest, table *manifest.Table) bool {
	if table.StartVersion == 0 || history.Version < table.StartVersion || !history.HasForeignGeneration(table) {
		return history.Version < table.StartVersion
	}
	var logged schema.Table
	return json.Unmarshal(history.Definition, &logged) != nil || // Salvage keeps the rows in either case.
		!slices.ContainsFunc(logged.Growths, func(growth schema.Growth) bool { return growth.Version == table.StartVersion })
}

// ListUnproven returns the parts of state, a history from part files, whose fate their records and table do not determine.
func (i *Inspection) ListUnproven(state *manifest.Manifest, table *manifest.Table) []UnprovenPart {
	doubts, needsSalvage := map[manifest.Range]manifest.Doubt{}, map[manifest.Range]bool{}
	for index, file := range i.Files {
		part := findExpectedRange(state, file.GetRange())
		doubts[part] = cmp.Or(doubts[part], table.FindPartDoubt(file.GetRange(), file.Epoch, i.Versions[index]), i.Doubts[part])
		mayPrecedeStart := i.Versions[index] < table.StartVersion || table.StartVersion != 0 && table.IsForeignVersion(i.Versions[index])
		if (table.HasGrown && state.LacksRecordedLoss(table) || mayPrecedeStart) && !manifest.IsQueuePartition(file.Partition) {
			doubts[part], needsSalvage[part] = cmp.Or(doubts[part], manifest.MayBeInOtherHome), true
		}
	}
	// A record in a merged part has only the block range of that part, so an overlap does not prove a single attempt.
	if len(i.hasUnknownAssignment) > 0 && i.CanKeyVary != nil && i.CanKeyVary(table.Definition) {
		for part := range i.hasUnknownAssignment {
			doubts[part] = cmp.Or(doubts[part], manifest.MayMixAttempts)
		}
	}
	parts := listUnproven(state, func(part MissingPart) manifest.Doubt { return doubts[part.GetRange()] })
	for index, part := range parts {
		parts[index].NeedsSalvage = needsSalvage[part.GetRange()]
	}
	return parts
}

// AddRecords takes the records of one block ID, and marks the parts of each insert that nothing shows to be whole.
func (i *Inspection) AddRecords(state *manifest.Manifest, indexed []manifest.BlockWrite) {
	if i.Doubts == nil {
		i.Doubts, i.hasUnknownAssignment = map[manifest.Range]manifest.Doubt{}, map[manifest.Range]bool{}
	}
	writes := state.ListLiveWrites(indexed)
	for _, write := range writes {
		doubt := findInsertDoubt(write, writes)
		for _, id := range write.Partitions {
			if doubt != manifest.NoDoubt {
				part := findExpectedRange(state, write.GetRange(id))
				i.Doubts[part] = max(i.Doubts[part], doubt) // The same one in any order of the calls.
			} else if write.PartitionCount > 1 && !write.HasKnownAssignment() && write.ContentHash != (schema.ContentHash{}) { // A random ID has one attempt.
				i.hasUnknownAssignment[findExpectedRange(state, write.GetRange(id))] = true
			}
		}
	}
}

// findInsertDoubt judges the insert of write, which is one of writes. The records of one attempt share a block number.
func findInsertDoubt(write manifest.BlockWrite, writes []manifest.BlockWrite) manifest.Doubt {
	var partitions []string
	for _, other := range writes {
		if other.Generation != write.Generation && !other.Keys.HasOriginOf(write.Keys) {
			continue
		}
		if blocks := other.GetRange(""); !write.HasKnownAssignment() && !write.GetRange("").Overlaps("", blocks.Min, blocks.Max) {
			return manifest.MayMixAttempts
		}
		partitions = append(partitions, other.Partitions...)
	}
	if slices.Sort(partitions); len(slices.Compact(partitions)) < int(write.PartitionCount) {
		return manifest.MayBePartial
	}
	return manifest.NoDoubt
}

// ListPartialAfterVoid returns the parts of state that can have other partitions of the inserts that losses have lost. The
// part of a loss is listed if its survivors can have them for another loss.
func ListPartialAfterVoid(state *manifest.Manifest, losses []Loss) []UnprovenPart {
	var lost []manifest.Range
	survivors := map[manifest.Range][]manifest.Part{}
	for _, loss := range losses {
		survivors[loss.GetRange()] = loss.Survivors
		next := loss.Min
		for _, survivor := range append(slices.Clip(loss.Survivors), manifest.Part{Min: loss.Max + 1}) {
			if next < survivor.Min {
				lost = append(lost, manifest.Range{Partition: loss.Partition, Min: next, Max: survivor.Min - 1})
			}
			next = survivor.Max + 1
		}
	}
	isPartial := map[manifest.Range]bool{}
	for _, partition := range state.Partitions {
		for _, rows := range lost {
			if rows.Partition == partition.ID {
				continue
			}
			rows = findSiblingRange(state.Partitions[rows.Partition], partition, rows)
			start, end := partition.FindParts(rows.Min, rows.Max)
			for _, part := range partition.Parts[start:end] {
				blocks := MissingPart{Partition: partition.ID, Part: part}.GetRange()
				remaining, isLost := survivors[blocks]
				overlapsRows := func(survivor manifest.Part) bool { return survivor.Min <= rows.Max && rows.Min <= survivor.Max }
				isPartial[blocks] = isPartial[blocks] || !isLost || slices.ContainsFunc(remaining, overlapsRows)
			}
		}
	}
	return listUnproven(state, func(part MissingPart) manifest.Doubt {
		if isPartial[part.GetRange()] {
			return manifest.MayBePartial
		}
		return manifest.NoDoubt
	})
}

// findSiblingRange returns the block numbers at which target can have the inserts that source has at rows. The parts of one
// attempt share a block number. A retry or a backup writes a dropped, expired or voided partition again, at a later one.
func findSiblingRange(source, target *manifest.Partition, rows manifest.Range) manifest.Range {
	for _, tombstone := range source.Tombstones {
		rows.Min = min(rows.Min, tombstone.Min)
	}
	if slices.ContainsFunc(target.Tombstones, func(t manifest.Tombstone) bool { return t.Min <= rows.Max && rows.Min <= t.Max }) {
		rows.Max = math.MaxUint64
	}
	return rows
}

// Choice is an operator's decision about unproven parts.
type Choice struct {
	// OmittedPartitions holds the IDs of the partitions whose unproven parts are voided, which hands their files to salvage.
	OmittedPartitions []string
	KeepsOthers       bool
}

// Omits reports whether c hands part to salvage.
func (c Choice) Omits(part UnprovenPart) bool {
	return slices.Contains(c.OmittedPartitions, part.Partition) || c.KeepsOthers && part.NeedsSalvage
}

// Apply returns those of parts that c omits. isComplete says that it decides about all.
func (c Choice) Apply(parts []UnprovenPart) (omitted []Loss, isComplete bool) {
	for _, part := range parts {
		if c.Omits(part) {
			omitted = append(omitted, Loss{MissingPart: part.MissingPart, LostRowCount: part.RowCount})
		}
	}
	return omitted, c.KeepsOthers || len(omitted) == len(parts)
}
