package manifest

import "slices"

// The materialized views of a table keep the rows that it drops or expires, and it removes no insert before they have stored its rows.
// So in the source of a view, the record of a removed insert proves that the views have counted it. See schema.Rollup.

// CountedWindow is how long the index of a source keeps those records.
var CountedWindow = Window{Seconds: 30 * 24 * 60 * 60}

// Views describes the views that read a table. It is zero if there is none.
type Views struct {
	// FirstVersion is the lowest table version whose inserts a view covers. It is 1 with POPULATE.
	FirstVersion uint64 `cbor:"1,keyasint,omitempty"`
	// ArchiveVersion is the highest boundary of an archive, which can be pending. No view has stored an insert from that version on.
	ArchiveVersion uint64 `cbor:"2,keyasint,omitempty"`
}

// ViewHistory says for which inserts the index of a history knows whether the views have counted them.
type ViewHistory struct {
	Views
	// StartIndex is the entry from which on the views cover the inserts.
	StartIndex uint64 `cbor:"10,keyasint,omitempty"`
	// UnknownBelow is the ArchiveVersion at the last loss of entries, rows or records. An archive can have an insert with a lower
	// table version although the index has no record of its removal.
	UnknownBelow uint64 `cbor:"11,keyasint,omitempty"`
	// ArchiveIndex is the entry that has logged ArchiveVersion, and UnknownIndex the one that has logged UnknownBelow.
	ArchiveIndex uint64 `cbor:"12,keyasint,omitempty"`
	UnknownIndex uint64 `cbor:"13,keyasint,omitempty"`
	// ForgottenVersion, if not 0, is the table version up to which the index can lack the records of dropped rows. See EpochStart.
	ForgottenVersion uint64 `cbor:"14,keyasint,omitempty"`
}

// applyViewChange runs before the other effects of change.
func (m *Manifest) applyViewChange(change *Change) {
	switch history := &m.Views; {
	case change.Views == Views{}:
		*history = ViewHistory{}
		return
	case change.Views.FirstVersion == 1, history.StartIndex == 0 && m.NeedsInspection():
		history.StartIndex = 1
	case history.StartIndex == 0:
		history.StartIndex = m.Index()
	}
	if change.Views.ArchiveVersion != m.Views.ArchiveVersion {
		m.Views.ArchiveIndex = m.Index()
	}
	// An archive waits until every replica has logged its version, so only a forced restore can miss one.
	if m.Views.Views = change.Views; m.IsUncertain && max(m.ForcedIn, m.RebuiltIn) != 0 && change.Views.ArchiveVersion > m.Version {
		m.recordViewDoubt()
	}
}

func (m *Manifest) recordViewDoubt() {
	m.Views.UnknownBelow, m.Views.UnknownIndex = max(m.Views.UnknownBelow, m.Views.ArchiveVersion), m.Views.ArchiveIndex
}

// ListCountedPartitions returns the partitions from which a drop or the TTL has removed rows of write that the views keep, and those
// from which a void can have removed rows, so that nothing tells whether they do.
func (m *Manifest) ListCountedPartitions(write BlockWrite) (counted, voided []string) {
	if write.IsCounted && m.Views.StartIndex != 0 {
		return slices.Clone(write.Partitions), nil
	}
	if m.Views.StartIndex == 0 || write.Position.Index < m.Views.StartIndex || !m.Contains(write.Position) || write.isOlderThan(m.RebuiltIn) {
		return nil, nil
	}
	for _, id := range write.Partitions {
		switch tombstone, isFound := m.FindTombstone(id, write.Position.Index); {
		case !isFound || IsQueuePartition(id) || tombstone.Voided && write.GetRange(id).Min > m.Views.UnknownIndex:
		case tombstone.Voided || !tombstone.IsExpired && write.GetRange(id).Min < m.VoidedAt: // The tombstone of a drop replaces that of a void.
			voided = append(voided, id)
		default:
			counted = append(counted, id)
		}
	}
	return counted, voided
}

// MayHaveForgottenRows reports whether the views can keep removed inserts that the index would know at now, had the history not been
// derived from part files or a checkpoint, or table restored from a backup of such a history. window is that of an insert without a token, or zero.
func (m *Manifest) MayHaveForgottenRows(table *Table, now InsertClock, window Window) bool {
	// The clock of a restored table starts at 0. Its count includes the restored parts, so that ends no window.
	if table.RestoredLoss != nil && m.Views.StartIndex != 0 && CountedWindow.Includes(InsertClock{}, now) && window.Includes(InsertClock{Count: now.Count}, now) {
		return true
	}
	loss := InsertClock{Seconds: m.RecordLossSeconds, Count: m.RecordLossCount}
	return m.hasLostIndex() && m.Views.UnknownBelow != 0 && CountedWindow.Includes(loss, now) && (window == Window{} || window.Includes(loss, now))
}

// hasLostIndex reports whether the history is from part files or a checkpoint, or has logged the end of its RESTORE only after a forced
// restore. That can have given up the entries with the records of the backup.
func (m *Manifest) hasLostIndex() bool {
	return m.RebuiltIn != 0 || m.Views.ForgottenVersion != 0 || m.ForcedIn != 0 && m.IndexedAt > m.GetForcedIndex()
}

// ListForgottenPartitions returns the partitions that have had no rows since a drop by name, which the views have survived, and which
// precedes the loss of the index. A history from part files pauses its streams, so StreamPause.Version is at least its first table version.
func (m *Manifest) ListForgottenPartitions(table *Table) (ids []string) {
	if table.RestoredLoss != nil {
		ids = slices.Clone(table.RestoredLoss.PartitionIDs)
	}
	if m.hasLostIndex() {
		ids = append(ids, table.RestoredDrops...)
	}
	for _, operation := range table.ListOperationsAfter(m.Views.FirstVersion) {
		switch {
		case operation.Kind != DropPartition:
		case operation.Version > max(m.StreamPause.Version, m.Views.ForgottenVersion):
			ids = slices.DeleteFunc(ids, operation.AffectsRows)
		case operation.Partition != "":
			ids = append(ids, operation.Partition)
		}
	}
	return slices.DeleteFunc(ids, func(id string) bool { return m.Partitions[id] != nil && len(m.Partitions[id].Parts) > 0 })
}
