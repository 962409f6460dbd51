package manifest

import (
	"cmp"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// A home of a token that has given up rows can call one of them absent, so that another home stores it. A later forced restore must not
// return those rows unasked. The catalog therefore records a position after each such loss, before the shard answers a lookup.
// It does the same before a stream leaves the shard: see stream.Shard.NeedsLossRecord.

// HasLoss reports whether an operator's flag can have given up rows of the history.
func (m *Manifest) HasLoss() bool { return max(m.ForcedIn, m.RebuiltIn) != 0 || m.VoidedAt != 0 }

// HasUnrecordedLoss reports whether the history has a loss that table.LossPosition does not follow.
func (m *Manifest) HasUnrecordedLoss(table *Table) bool {
	recorded := table.LossPosition
	return m.HasLoss() && (!m.Contains(recorded) || recorded.Epoch < max(m.ForcedIn, m.RebuiltIn) || recorded.Index < m.VoidedAt)
}

// LacksRecordedLoss reports whether the history, which a forced restore has adopted, can have rows that an earlier one had given up.
func (m *Manifest) LacksRecordedLoss(table *Table) bool {
	return table.LossPosition != Position{} && (!m.Contains(table.LossPosition) || table.LossPosition.Epoch < m.RebuiltIn)
}

// GetForcedIndex returns the index of the last epoch start that has assumed a replica lost, or 0. A replica with less Progress has not rejoined.
func (m *Manifest) GetForcedIndex() uint64 {
	if index := slices.IndexFunc(m.Epochs, func(start Position) bool { return start.Epoch == m.ForcedIn }); index >= 0 {
		return m.Epochs[index].Index
	}
	return 0
}

// GetLossIndex returns the index of the last forced epoch start or void, or 0.
func (m *Manifest) GetLossIndex() uint64 { return max(m.GetForcedIndex(), m.VoidedAt) }

// GetLossPosition returns the position of the last void, or of the start of the last forced or rebuilt epoch. The history must have a loss.
func (m *Manifest) GetLossPosition() Position {
	index := m.VoidedAt
	if lossEpoch := max(m.ForcedIn, m.RebuiltIn); lossEpoch != 0 {
		index = max(index, m.Epochs[len(m.Epochs)-m.CountEpochsAfter(lossEpoch-1)].Index)
	}
	return Position{Epoch: m.GetEpoch(index), Index: index}
}

// IsEpochAfterLoss reports whether the history has a loss, and has begun epoch with or after the last one. It then has every saved insert of epoch.
func (m *Manifest) IsEpochAfterLoss(epoch Epoch) bool {
	index, isFound := slices.BinarySearchFunc(m.Epochs, epoch, func(start Position, epoch Epoch) int { return cmp.Compare(start.Epoch, epoch) })
	return m.HasLoss() && isFound && epoch >= max(m.ForcedIn, m.RebuiltIn) && m.Epochs[index].Index > m.VoidedAt
}

// ListRejoinedReplicas returns the replicas that have, according to progress, journaled the last forced epoch start and the last void.
// Both need --assume-lost for a replica that is down. A void under a running leader starts no epoch.
func (m *Manifest) ListRejoinedReplicas(progress [topology.ReplicaCount]Progress) (rejoined ReplicaSet) {
	lossIndex := m.GetLossIndex()
	for replica := range progress {
		if progress[replica].Journaled >= lossIndex {
			rejoined = rejoined.With(replica)
		}
	}
	return rejoined
}

// FollowsLoss reports whether position is that of the last loss of the history, or a later one of the same history.
func (m *Manifest) FollowsLoss(position Position) bool {
	return position.Index >= m.GetLossIndex() && position.Epoch >= max(m.ForcedIn, m.RebuiltIn) && !m.Excludes(position)
}

// SalvageProgress is what a leader knows about the files from before the last loss. A later leader needs it for a replica that is down.
// A replica in neither set has not applied that loss, so it can have any such file.
type SalvageProgress struct {
	Position Position   `cbor:"1,keyasint"`           // What the leader had applied.
	Finished ReplicaSet `cbor:"2,keyasint,omitempty"` // They have no such file that the other replicas lack.
	Pending  ReplicaSet `cbor:"3,keyasint,omitempty"` // They have reported such a file.
}

// GetSalvageProgress returns the logged SalvageProgress, or zero if it precedes the last loss.
func (m *Manifest) GetSalvageProgress() SalvageProgress {
	if !m.FollowsLoss(m.Salvage.Position) {
		return SalvageProgress{}
	}
	return m.Salvage
}
