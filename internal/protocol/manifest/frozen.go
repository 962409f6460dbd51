package manifest

// HasIndexedHistory reports whether deduplication in this history has known every insert up to position.
func (m *Manifest) HasIndexedHistory(position Position) bool {
	return position.Epoch >= m.RebuiltIn && m.Contains(position)
}
