package replication

import (
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// entryLog is the suffix of the log that the journal holds. It includes every unapplied entry.
type entryLog struct {
	base    manifest.Head // Of the entries before the first one held.
	entries []*manifest.Entry
}

func (l *entryLog) getLastIndex() uint64 { return l.base.Position.Index + uint64(len(l.entries)) }

// getHead returns the head at index, which is in [base, last].
func (l *entryLog) getHead(index uint64) manifest.Head {
	if index == l.base.Position.Index {
		return l.base
	}
	return l.entries[index-l.base.Position.Index-1].Head()
}

func (l *entryLog) getLast() manifest.Head { return l.getHead(l.getLastIndex()) }

// getAfter returns the entries after index, which is in [base, last].
func (l *entryLog) getAfter(index uint64) []*manifest.Entry {
	return l.entries[index-l.base.Position.Index:]
}

// cutAfter removes the entries after index. Slices returned earlier keep their content.
func (l *entryLog) cutAfter(index uint64) {
	l.entries = slices.Clip(l.entries[:index-l.base.Position.Index])
}

// trim removes the entries up to index, except for the newest retainedBytes of them.
func (l *entryLog) trim(index uint64, retainedBytes int) {
	count := int(index - l.base.Position.Index)
	for count > 0 && len(l.entries[count-1].Bytes()) <= retainedBytes {
		count--
		retainedBytes -= len(l.entries[count].Bytes())
	}
	if count > 0 {
		l.base, l.entries = l.entries[count-1].Head(), slices.Clone(l.entries[count:])
	}
}

// contains reports whether the replica's history, trimmed or not, has the entry at position.
func (g *Group) contains(position manifest.Position) bool {
	if position.Index <= g.manifest.Index() {
		return g.manifest.Contains(position)
	}
	return position.Index <= g.log.getLastIndex() && g.log.getHead(position.Index).Position == position
}

// findNewEntries returns those of entries, which follow previous, that the history lacks. It reports
// false if they do not connect to the history, or contradict an applied entry.
func (g *Group) findNewEntries(previous manifest.Position, entries []*manifest.Entry) ([]*manifest.Entry, bool) {
	if !g.contains(previous) {
		return nil, false
	}
	for len(entries) > 0 && g.contains(entries[0].Position) {
		previous, entries = entries[0].Position, entries[1:]
	}
	if len(entries) == 0 {
		return nil, true
	}
	return entries, previous.Index >= g.manifest.Index() && entries[0].Follows(g.log.getHead(previous.Index))
}

// appendEntries journals entries, which connect to the log after the applied position, in place of any
// tail that they contradict.
func (g *Group) appendEntries(entries []*manifest.Entry) {
	if len(entries) == 0 {
		return
	}
	previousIndex := entries[0].Position.Index - 1
	g.cutLog(previousIndex)
	g.log.entries = append(g.log.entries, entries...)
	g.journal.markEntriesAfter(previousIndex)
}

// cutLog removes the unapplied entries after index, and salvages their inserts.
func (g *Group) cutLog(index uint64) {
	tail := g.log.getAfter(index)
	if len(tail) == 0 {
		return
	}
	g.logEvent("cutting %d entries after index %d that the adopted history lacks", len(tail), index)
	for _, entry := range tail {
		if entry.Insert != nil {
			g.inventory.SalvageInsert(entry)
		}
	}
	g.log.cutAfter(index)
	g.inventory.InvalidateStaged()
}
