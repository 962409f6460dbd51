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

// Includes reports whether an insert that was logged at writtenAt is still within the window at now.
func (w Window) Includes(writtenAt, now InsertClock) bool {
	return (w.Seconds == 0 || now.Seconds-min(writtenAt.Seconds, now.Seconds) <= w.Seconds) &&
		(w.Count == 0 || now.Count-min(writtenAt.Count, now.Count) < w.Count)
}

// BlockOrigin says where the rows of a write came from.
type BlockOrigin struct {
	// WindowSeconds and WindowCount are the Window of a client's insert.
	WindowSeconds uint64 `cbor:"20,keyasint,omitempty"`
	WindowCount   uint64 `cbor:"21,keyasint,omitempty"`
	IsReloaded    bool   `cbor:"22,keyasint,omitempty"` // See Block.
	ExtendsFence  bool   `cbor:"29,keyasint,omitempty"` // See Block.
	// IsReplayed keeps rows out of InsertClock.Count, which counts the inserts of clients. Earlier releases set it only for some replays.
	IsReplayed bool `cbor:"41,keyasint,omitempty"`
	// HasUnknownAge marks reloaded rows whose first record, and so their window, a forced restore can have lost.
	HasUnknownAge bool `cbor:"42,keyasint,omitempty"`
	// ExpiredVersion has no effect. The loads of 76083bc stored it.
	ExpiredVersion uint64 `cbor:"43,keyasint,omitempty"`
	// SourceIndex is that of the Block.
	SourceIndex uint64 `cbor:"61,keyasint,omitempty"`
}

// GetOrigin returns the origin of the rows that are written for b.
func (b Block) GetOrigin() BlockOrigin {
	return BlockOrigin{
		WindowSeconds: b.Window.Seconds, WindowCount: b.Window.Count, IsReloaded: b.IsReloaded, ExtendsFence: b.ExtendsFence,
		IsReplayed:    b.IsReplayed || b.IsReloaded,
		HasUnknownAge: b.IsReloaded && b.OriginRule == RefuseUnknownRetry, SourceIndex: b.SourceIndex,
	}
}

// GetWindow returns the window of a client's insert, or zero.
func (o BlockOrigin) GetWindow() Window {
	return Window{Seconds: o.WindowSeconds, Count: o.WindowCount}
}

// MaxFenceCount bounds Summary.Fences.
const MaxFenceCount = 16

// Fence is an entry that has raised Summary.FenceVersion from PreviousVersion to Version, after InsertCount inserts.
type Fence struct {
	_                                     struct{} `cbor:",toarray"`
	PreviousVersion, Version, InsertCount uint64
}

// FindFenceCount returns the InsertClock.Count of the entry that has logged the fence of a table version, if the manifest has it.
func (m *Manifest) FindFenceCount(version uint64) (insertCount uint64, isKnown bool) {
	for _, fence := range m.Fences {
		if fence.PreviousVersion < version && version <= fence.Version {
			return fence.InsertCount, true
		}
	}
	return m.FenceCount, version == m.FenceVersion
}

// GetClock returns the InsertClock at the leader's nowSeconds.
func (m *Manifest) GetClock(nowSeconds uint64) InsertClock {
	return InsertClock{Seconds: max(nowSeconds, m.InsertClock.Seconds), Count: m.InsertClock.Count}
}

func (m *Manifest) advanceInsertClock(entry *Entry) {
	m.InsertClock = m.GetClock(entry.ClockSeconds)
	// A history from part files takes its clock from their records, after its first epoch start.
	if entry.EpochStart != nil && entry.EpochStart.LacksRecords || m.NeedsInspection() {
		m.RecordLossSeconds, m.RecordLossCount = m.InsertClock.Seconds, m.InsertClock.Count
	}
	isFence := entry.ClockSeconds != 0 && (!m.HasEntryClock || entry.Change != nil && entry.Change.FenceVersion > m.FenceVersion)
	m.HasEntryClock = m.HasEntryClock || isFence
	// A salvage can return the rows that a forced restore has lost, or that only an earlier leader has logged.
	if isFence && (len(m.Partitions) > 0 || m.ForcedIn != 0 || len(m.Epochs) > 1 && m.Version > 0) {
		m.FenceSeconds, m.FenceCount = m.InsertClock.Seconds, m.InsertClock.Count
		if change := entry.Change; change != nil && change.RecordsFence {
			kept := m.Fences[max(len(m.Fences)+1-MaxFenceCount, 0):]
			m.Fences = append(slices.Clip(kept), Fence{PreviousVersion: m.FenceVersion, Version: change.FenceVersion, InsertCount: m.InsertClock.Count})
		}
	}
	if entry.Insert == nil || entry.version1 != nil { // The records of version 1 have no clock, so their windows begin at 0.
		return
	}
	if entry.ClockSeconds == 0 {
		m.InsertClock.Seconds += uint64(min(max(entry.UnixTime-m.InsertedAt, 0), maxGapSeconds+entry.Insert.AvailableSeconds))
	}
	for _, block := range entry.Insert.Blocks {
		if !block.IsReplayed {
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
