package manifest

import (
	"cmp"
	"math"
	"slices"
)

// maxGapSeconds is the most that an outage adds to an InsertClock.
const maxGapSeconds = 10

// InsertClock measures the age of an insert by the inserts after it. It stands still during an outage.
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

func (m *Manifest) advanceInsertClock(entry *Entry) {
	m.InsertClock.Seconds += uint64(min(max(entry.UnixTime-m.InsertedAt, 0), maxGapSeconds+entry.Insert.AvailableSeconds))
	m.InsertClock.Count += uint64(len(entry.Insert.Blocks))
	m.InsertedAt = entry.UnixTime
}

// Handoff replaces the Window of an insert that was pending, because no InsertClock has measured its age.
type Handoff struct {
	AcceptedAt    int64  `cbor:"1,keyasint"` // Unix seconds.
	WindowSeconds uint32 `cbor:"2,keyasint"`
}

// HandOff returns the Handoff of an insert with the window that is accepted at unixTime.
func (w Window) HandOff(unixTime int64) Handoff {
	return Handoff{AcceptedAt: unixTime, WindowSeconds: uint32(min(w.Seconds, math.MaxUint32))}
}

func (h Handoff) includes(unixTime int64) bool {
	return max(unixTime-h.AcceptedAt, h.AcceptedAt-unixTime) <= int64(h.WindowSeconds)
}

// chooseGeneration returns the newest generation of writes that is within the window of block, or else an unused one.
func (m *Manifest) chooseGeneration(block Block, writes []BlockWrite) (generation uint32) {
	if block.Window == (Window{}) && block.Handoff == (Handoff{}) {
		return block.Generation
	}
	var repeated []uint32
	var expired uint32 // The windows of earlier generations have ended too, even if a record from a part file restarts one.
	for _, write := range writes {
		if block.Handoff != (Handoff{}) && write.Handoff == block.Handoff {
			return write.Generation
		}
		if m.isWithinWindow(block, &write) {
			repeated = append(repeated, write.Generation)
		} else if block.Handoff == (Handoff{}) && write.Handoff == (Handoff{}) {
			expired = max(expired, write.Generation)
		}
		generation = max(generation, write.Generation+1)
	}
	if repeated != nil && slices.Max(repeated) >= expired {
		return slices.Max(repeated)
	}
	return generation
}

func (m *Manifest) isWithinWindow(block Block, write *BlockWrite) bool {
	if write.Handoff != (Handoff{}) {
		return write.Handoff.includes(cmp.Or(block.Handoff.AcceptedAt, max(m.InsertedAt, write.UnixTime, write.Handoff.AcceptedAt)))
	}
	if handoff := block.Handoff; handoff != (Handoff{}) {
		if handoff.includes(write.UnixTime) || handoff.AcceptedAt < write.UnixTime {
			return handoff.includes(write.UnixTime)
		}
		block.Window.Seconds = uint64(handoff.WindowSeconds) // An outage can lie between the two.
	}
	return write.Position.Index > m.Index() || block.Window.includes(write.Clock, m.InsertClock)
}
