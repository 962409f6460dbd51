package manifest

// A home of a token that has given up rows can call one of them absent, so that another home stores it. A later forced restore must not
// return those rows unasked. The catalog therefore records a position after each such loss, before the shard answers a lookup.

// HasLoss reports whether an operator's flag can have given up rows of the history.
func (m *Manifest) HasLoss() bool { return max(m.ForcedIn, m.RebuiltIn) != 0 || m.VoidedAt != 0 }

// HasUnrecordedLoss reports whether table has grown, and its LossPosition is not after the last loss of the history.
func (m *Manifest) HasUnrecordedLoss(table *Table) bool {
	recorded := table.LossPosition
	return table.HasGrown && m.HasLoss() && (!m.Contains(recorded) || recorded.Epoch < max(m.ForcedIn, m.RebuiltIn) || recorded.Index < m.VoidedAt)
}

// LacksRecordedLoss reports whether the history, which a forced restore has adopted, can have rows that an earlier one had given up.
func (m *Manifest) LacksRecordedLoss(table *Table) bool {
	return table.LossPosition != Position{} && (!m.Contains(table.LossPosition) || table.LossPosition.Epoch < m.RebuiltIn)
}
