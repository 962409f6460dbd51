package manifest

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
