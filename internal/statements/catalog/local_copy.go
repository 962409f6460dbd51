package catalog

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/catalog/migration"
)

// maximumCachedEntryBytes bounds the durable entries that a copy keeps in memory, so that notifications and polls read no file.
const maximumCachedEntryBytes = 1 << 20

// localCopy is this node's committed history, and the state that it produces. It is immutable once it is installed.
//
// An entry can hold whole table definitions, and the history is never compacted. A copy therefore has only the header of each entry.
// files.readEntries returns the rest.
type localCopy struct {
	history consensus.History // Of headers.
	// endOffsets has, for each entry of history, the size of logFile up to its end.
	endOffsets []int64
	// lastEntries has the stored forms of a suffix of history, which includes every entry that is not durable.
	lastEntries [][]byte
	state       *ddl.State
	// legacy is the catalog of format 1, from which state stems while history is empty.
	legacy   migration.Copy
	replaced chan struct{} // Closed when a newer copy is installed.
}

func newEmptyCopy() *localCopy {
	return &localCopy{state: ddl.NewState(), replaced: make(chan struct{})}
}

func (l *localCopy) getPosition() consensus.Position {
	return consensus.Position{Head: l.history.GetHead(), LegacyVersion: l.legacy.Version}
}

// getLogSize returns the bytes that the first entryCount entries take in logFile.
func (l *localCopy) getLogSize(entryCount int) int64 {
	if entryCount == 0 {
		return 0
	}
	return l.endOffsets[entryCount-1]
}

// countReleasedEntries returns the number of entries before lastEntries.
func (l *localCopy) countReleasedEntries() int { return len(l.history) - len(l.lastEntries) }

// releaseDurableEntries reduces lastEntries to maximumCachedEntryBytes, as far as they are among the first durableCount entries.
func (l *localCopy) releaseDurableEntries(durableCount int) {
	releasedCount := l.countReleasedEntries()
	for releasedCount < durableCount && l.getLogSize(len(l.history))-l.getLogSize(releasedCount) > maximumCachedEntryBytes {
		releasedCount++
	}
	l.lastEntries = slices.Clone(l.lastEntries[releasedCount-l.countReleasedEntries():])
}

// extend returns the copy after entries, which can begin with some that l has. It fails unless the result descends from l.
func (l *localCopy) extend(entries []*consensus.Entry) (*localCopy, error) {
	next := &localCopy{history: l.history, endOffsets: l.endOffsets, lastEntries: slices.Clip(l.lastEntries), replaced: make(chan struct{})}
	var changes []*ddl.Change
	for _, entry := range entries {
		if l.history.Contains(entry.Head) {
			continue
		}
		if head := next.history.GetHead(); entry.Parent != head {
			return nil, fmt.Errorf("%w: entry %s does not follow %s", consensus.ErrDiverged, entry.Head, head)
		}
		change, err := ddl.DecodeChange(entry.Change)
		if err != nil {
			return nil, fmt.Errorf("decode catalog entry %s: %w", entry.Head, err)
		}
		next.endOffsets = append(next.endOffsets, next.getLogSize(len(next.history))+int64(lengthBytes+len(entry.Data)))
		next.history, next.lastEntries, changes = append(next.history, entry.GetHeader()), append(next.lastEntries, entry.Data), append(changes, change)
	}
	switch {
	case changes == nil:
		return l, nil
	case next.history.Excludes(l.getPosition()):
		return nil, fmt.Errorf("%w: it was migrated without version %d of format 1", consensus.ErrDiverged, l.legacy.Version)
	case len(l.history) == 0:
		next.state = ddl.NewState().Apply(changes...)
	default:
		next.state = l.state.Apply(changes...)
	}
	return next, nil
}
