package replica

import (
	"maps"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
)

const (
	// The first repair of a file starts at once. The delay of each later one doubles between these limits.
	minRepairDelay = 2 * time.Second
	maxRepairDelay = time.Minute
	// repairRecordLifetime is how long after its repair a file's next loss counts as a repeat.
	repairRecordLifetime = 5 * time.Minute
)

// repairBackoff delays the fetches of files that are lost repeatedly, as on a disk whose reads all fail.
type repairBackoff struct {
	records map[inventory.File]repairRecord
}

type repairRecord struct {
	retryAt   time.Time
	nextDelay time.Duration
}

func (b *repairBackoff) recordLoss(file inventory.File, now time.Time) {
	if b.records == nil {
		b.records = map[inventory.File]repairRecord{}
	}
	var delay time.Duration
	if record := b.records[file]; !record.isExpired(now) {
		delay = record.nextDelay
	}
	b.records[file] = repairRecord{retryAt: now.Add(delay), nextDelay: min(max(2*delay, minRepairDelay), maxRepairDelay)}
}

func (r repairRecord) isExpired(now time.Time) bool { return now.Sub(r.retryAt) > repairRecordLifetime }

// getDelay returns the time until the first of requestedRanges is due.
func (b *repairBackoff) getDelay(requestedRanges []inventory.RequestedRange, now time.Time) time.Duration {
	maps.DeleteFunc(b.records, func(_ inventory.File, record repairRecord) bool { return record.isExpired(now) })
	delay := maxRepairDelay
	for _, requested := range requestedRanges {
		var rangeDelay time.Duration
		for file, record := range b.records {
			if requested.Range.Overlaps(file.Partition, file.Min, file.Max) {
				rangeDelay = max(rangeDelay, record.retryAt.Sub(now))
			}
		}
		if delay = min(delay, rangeDelay); delay == 0 {
			break
		}
	}
	return delay
}
