package manifest

import "slices"

// maxGapSeconds is the most that an outage adds to an InsertClock, in an entry without ClockSeconds.
const maxGapSeconds = 10

// InsertClock measures the age of an insert by the inserts after it, and by the time in which the group could take one.
type InsertClock struct {
	_       struct{} `cbor:",toarray"`
	Seconds uint64
	Count   uint64
}

// Window limits how long an insert without a token makes an equal one a duplicate. A zero field is no limit.
type Window struct {
	Seconds uint64 `cbor:"1,keyasint,omitempty"`
	Count   uint64 `cbor:"2,keyasint,omitempty"`
}

// includes reports whether an insert that was logged at writtenAt is still within the window at now.
func (w Window) includes(writtenAt, now InsertClock) bool {
	return (w.Seconds == 0 || now.Seconds-min(writtenAt.Seconds, now.Seconds) <= w.Seconds) &&
		(w.Count == 0 || now.Count-min(writtenAt.Count, now.Count) < w.Count)
}

// BlockOrigin says where the rows of a write came from. Salvage leaves it zero.
type BlockOrigin struct {
	// WindowSeconds and WindowCount are the Window of a client's insert.
	WindowSeconds uint64 `cbor:"20,keyasint,omitempty"`
	WindowCount   uint64 `cbor:"21,keyasint,omitempty"`
	IsReloaded    bool   `cbor:"22,keyasint,omitempty"` // See Block.
	ExtendsFence  bool   `cbor:"29,keyasint,omitempty"` // See Block.
	// IsUncounted keeps reloaded rows out of InsertClock.Count, which has counted their insert before. Older entries lack it.
	IsUncounted bool `cbor:"41,keyasint,omitempty"`
	// HasUnknownAge marks reloaded rows whose first record, and so their window, a forced restore can have lost.
	HasUnknownAge bool `cbor:"42,keyasint,omitempty"`
	// ExpiredVersion is that of the Block.
	ExpiredVersion uint64 `cbor:"43,keyasint,omitempty"`
	// SourceIndex is that of the Block.
	SourceIndex uint64 `cbor:"61,keyasint,omitempty"`
}

// GetOrigin returns the origin of the rows that are written for b.
func (b Block) GetOrigin() BlockOrigin {
	return BlockOrigin{
		WindowSeconds: b.Window.Seconds, WindowCount: b.Window.Count, IsReloaded: b.IsReloaded, ExtendsFence: b.ExtendsFence,
		IsUncounted:   b.IsReloaded || b.OriginRule == RefuseOtherOrigin || b.OriginRule == KeepBothOrigins,
		HasUnknownAge: b.IsReloaded && b.OriginRule == RefuseUnknownRetry, ExpiredVersion: b.ExpiredVersion, SourceIndex: b.SourceIndex,
	}
}

func (o BlockOrigin) getWindow() Window {
	return Window{Seconds: o.WindowSeconds, Count: o.WindowCount}
}

// findDroppedClock returns when a client last wrote rows of the insert of write that were then removed. It is zero without
// such a record among indexed, which keeps each until its window has ended.
func (m *Manifest) findDroppedClock(write BlockWrite, indexed []BlockWrite) (clock InsertClock) {
	for _, other := range indexed {
		if write.isSameInsert(other.BlockIdentity) && m.isRemovedAttempt(other) && other.Clock.Count >= clock.Count {
			clock = other.Clock
		}
	}
	return clock
}

// mayRepeatReloadedRows reports whether block can be within the window of rows among live that are only known to be older than their load.
func (m *Manifest) mayRepeatReloadedRows(block Block, indexed, live []BlockWrite, now InsertClock) bool {
	return block.Window != Window{} && slices.ContainsFunc(live, func(write BlockWrite) bool {
		hasUnknownAge := write.HasUnknownAge || write.IsReloaded && block.Window.includes(InsertClock{Seconds: m.RecordLossSeconds, Count: m.RecordLossCount}, now)
		if !hasUnknownAge || !block.matchesWrite(write) || m.findDroppedClock(write, indexed) != (InsertClock{}) {
			return false
		}
		loadIndex := slices.IndexFunc(indexed, func(other BlockWrite) bool { return other.Position == write.Position })
		return loadIndex < 0 || block.Window.includes(indexed[loadIndex].Clock, now)
	})
}

// IsFenceInWindow reports whether an insert from before the last fence can be within window, at InsertClock.Seconds nowSeconds.
// A fence is an entry after which the same input can have other block IDs: a new FenceVersion, or the first with ClockSeconds.
func (m *Manifest) IsFenceInWindow(window Window, nowSeconds uint64) bool {
	return !m.HasEntryClock || m.FenceSeconds != 0 && window.includes(InsertClock{Seconds: m.FenceSeconds, Count: m.FenceCount}, m.getClock(nowSeconds))
}

func (m *Manifest) getClock(nowSeconds uint64) InsertClock {
	return InsertClock{Seconds: max(nowSeconds, m.InsertClock.Seconds), Count: m.InsertClock.Count}
}

func (m *Manifest) advanceInsertClock(entry *Entry) {
	m.InsertClock = m.getClock(entry.ClockSeconds)
	isFence := entry.ClockSeconds != 0 && (!m.HasEntryClock || entry.Change != nil && entry.Change.FenceVersion > m.FenceVersion)
	m.HasEntryClock = m.HasEntryClock || isFence
	// A salvage can return the rows that a forced restore has lost, or that only an earlier leader has logged.
	if isFence && (len(m.Partitions) > 0 || m.ForcedIn != 0 || len(m.Epochs) > 1 && m.Version > 0) {
		m.FenceSeconds, m.FenceCount = m.InsertClock.Seconds, m.InsertClock.Count
	}
	if entry.Insert == nil || entry.version1 != nil { // The records of version 1 have no clock, so their windows begin at 0.
		return
	}
	if entry.ClockSeconds == 0 {
		m.InsertClock.Seconds += uint64(min(max(entry.UnixTime-m.InsertedAt, 0), maxGapSeconds+entry.Insert.AvailableSeconds))
	}
	for _, block := range entry.Insert.Blocks {
		if !block.IsUncounted {
			m.InsertClock.Count++
		}
	}
	for _, block := range entry.Insert.Blocks {
		if block.ExtendsFence {
			m.FenceSeconds, m.FenceCount = m.InsertClock.Seconds, m.InsertClock.Count
		}
		if block.WindowSeconds != 0 {
			m.WindowSeconds, m.WindowStartSeconds = block.WindowSeconds, m.InsertClock.Seconds
		}
	}
	m.InsertedAt = entry.UnixTime
}
