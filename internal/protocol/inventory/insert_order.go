package inventory

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	// maxOrderedInserts bounds the memory of an InsertOrder, which keeps the newest records.
	maxOrderedInserts = 1 << 20
	// countTolerance exceeds the rounding error of a sum of maxOrderedInserts fractions.
	countTolerance = 1e-3
)

// InsertTiming is what an insert record says about its time. ReservedIndex and ClockSeconds are 0 if it lacks them.
type InsertTiming struct {
	ReservedIndex, ClockSeconds uint64
	PartitionCount              uint32
}

// getIndex returns a log index at or before the commit of the insert. With a ReservedIndex it also follows the reservation.
func (t InsertTiming) getIndex(file File) uint64 {
	return min(max(t.ReservedIndex+1, file.Min), file.Max)
}

// InsertOrder derives the age of each insert from the records of the part files. It counts only inserts that were
// committed after the reservation of that one, so no deduplication window ends early. A record without a ReservedIndex
// can be a replay, and is not counted.
type InsertOrder struct {
	records []orderedInsert
}

type orderedInsert struct {
	index, clockSeconds uint64
	insertCount         float64 // The records of one insert add up to 1.
}

// Add takes one insert record of file.
func (o *InsertOrder) Add(file File, timing InsertTiming) {
	record := orderedInsert{index: timing.getIndex(file), clockSeconds: timing.ClockSeconds}
	if timing.ReservedIndex != 0 {
		record.insertCount = 1 / float64(max(timing.PartitionCount, 1))
	}
	o.records = append(o.records, record)
	if len(o.records) == 2*maxOrderedInserts {
		o.keepNewestRecords()
	}
}

func (o *InsertOrder) keepNewestRecords() {
	slices.SortFunc(o.records, func(a, b orderedInsert) int { return cmp.Compare(b.index, a.index) })
	o.records = o.records[:min(len(o.records), maxOrderedInserts)]
}

// AccumulateCounts follows the last call of Add. It makes each record describe itself and all later ones.
func (o *InsertOrder) AccumulateCounts() {
	o.keepNewestRecords()
	for offset := 1; offset < len(o.records); offset++ {
		record, later := &o.records[offset], o.records[offset-1]
		record.insertCount, record.clockSeconds = record.insertCount+later.insertCount, cmp.Or(record.clockSeconds, later.clockSeconds)
	}
}

// ComputeClocks returns when each of timings, which are all records of file in their order, was written, given the clock now.
func (o *InsertOrder) ComputeClocks(file File, timings []InsertTiming, now manifest.InsertClock) []manifest.InsertClock {
	clocks := make([]manifest.InsertClock, len(timings))
	countAfterRecord, seconds := o.describeInsertsAfter(file.Max)
	for offset, timing := range slices.Backward(timings) {
		laterCount := countAfterRecord
		if timing.ReservedIndex != 0 {
			laterCount, _ = o.describeInsertsAfter(timing.getIndex(file))
			countAfterRecord++
		}
		seconds = cmp.Or(timing.ClockSeconds, seconds, now.Seconds)
		clocks[offset] = manifest.InsertClock{Seconds: min(seconds, now.Seconds), Count: now.Count - min(laterCount, now.Count)}
	}
	return clocks
}

// describeInsertsAfter returns the number of inserts after index, and the clock of the first that has one, or 0.
func (o *InsertOrder) describeInsertsAfter(index uint64) (insertCount, clockSeconds uint64) {
	recordCount := sort.Search(len(o.records), func(offset int) bool { return o.records[offset].index <= index })
	if recordCount == 0 {
		return 0, 0
	}
	first := o.records[recordCount-1]
	return uint64(math.Ceil(first.insertCount - countTolerance)), first.clockSeconds
}
