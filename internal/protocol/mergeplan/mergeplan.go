// Package mergeplan chooses which parts to merge. It performs no I/O and reads no clock.
//
// The gain of a merge is its total size divided by its largest source: the factor by which it grows the parts
// that it rewrites. A row is rewritten about log(final size / insert size) / log(gain) times, so Select demands a
// high gain of new parts, which makes a flood of inserts merge once, in wide passes. The demand falls as parts
// age, more slowly for large ones, so that a slow or idle partition still settles. It also falls when a partition
// has too many parts. A run of many small parts ends, and is merged at once, when it fills one segment of the result.
// journal/merge-selection.md has the simulations.
package mergeplan

import (
	"cmp"
	"iter"
	"math"
	"time"
)

// Candidate is an active part that no running merge uses.
type Candidate struct {
	SizeBytes uint64
	RowCount  uint64
	Age       time.Duration // Since the part was inserted or merged.
}

// Policy holds the limits of Select. A zero field takes its default.
type Policy struct {
	MaximumSizeBytes uint64 // Largest sum of the sources' sizes. The default is 32 GiB.
	// TargetSizeBytes replaces MaximumSizeBytes for background merges, unless the partition is very large. It bounds
	// the free space and the time that one merge or fetch needs. The default is 4 GiB.
	TargetSizeBytes uint64
	MaximumWidth    int // Largest source count. The default is 100.
	// TargetPartCount is the candidate count at which Select accepts any merge that doubles its largest source.
	// The demand starts to fall at two thirds of it. The default is 300.
	TargetPartCount int
	// AgeScale is the age at which parts of 1 MiB need half the gain of new ones. It grows with the square root
	// of the size. The default is 30 seconds.
	AgeScale time.Duration
	// TablePressure is the table's count of unmerged parts, divided by the count above which its inserts slow down. The demand
	// starts to fall at two thirds of that, as it does with TargetPartCount.
	TablePressure float64
	// WorkerCount is how many small merges a replica runs at once. A partition can have that many pending, if those beyond
	// maximumPendingMerges fill a segment.
	WorkerCount int

	pendingCount int // Of small merges. Restrict sets it.
}

func (p Policy) applyDefaults() Policy {
	return Policy{
		MaximumSizeBytes: cmp.Or(p.MaximumSizeBytes, 32<<30), MaximumWidth: cmp.Or(p.MaximumWidth, 100),
		TargetSizeBytes: cmp.Or(p.TargetSizeBytes, 4<<30), TablePressure: p.TablePressure, WorkerCount: p.WorkerCount, pendingCount: p.pendingCount,
		TargetPartCount: cmp.Or(p.TargetPartCount, 300), AgeScale: cmp.Or(p.AgeScale, 30*time.Second),
	}
}

// SegmentRows is the most rows in one segment of a part.
const SegmentRows = 1 << 20

const (
	// A run of segmentPartCount parts with an effective width of segmentWidth ends at SegmentRows. Such a merge reads each block and
	// dictionary of its sources once, and costs a fifth less for each row than a wider one (journal/merge-selection.md).
	segmentPartCount, segmentWidth = 8, 4
	// Those limits spare large inserts a pass. Once a partition has 1/crowdedDivisor of Policy.TargetPartCount, half a segment of parts
	// with up to largeBatchRows suffices, because the batches of a long flood would collect between its segments until pressure merged those again.
	crowdedDivisor, largeBatchRows = 2, SegmentRows / 3
	// partOverheadBytes expresses the fixed cost of a part as bytes. It makes all tiny parts count as equal.
	partOverheadBytes = 16 << 10
	// mergeOverheadBytes expresses the log entry and the syncs of a merge as bytes.
	mergeOverheadBytes = 256 << 10
	// newGainShare is the share of MaximumWidth that new parts need as gain. It allows for unequal sizes.
	newGainShare = 0.8
	// New parts above largePartBytes need more gain than any run can have, by up to largePartFactor. So they wait
	// for age or pressure, and the results of a flood are not merged again while it lasts.
	largePartBytes  = 8 << 20
	largePartFactor = 2.5
	pressureGain    = 2
	// Policy.TablePressure lowers the demand for parts below tinyPartBytes to tablePressureGain. Narrower merges in every
	// partition would add more work than they remove.
	tinyPartBytes     = 1 << 20
	tablePressureGain = 8
	// A merge above cheapMergeBytes needs at least largeMergeGain, however old its sources are.
	cheapMergeBytes = 64 << 20
	largeMergeGain  = 1.25
)

func getWeight(candidate Candidate) float64 {
	return float64(int64(candidate.SizeBytes) + partOverheadBytes)
}

// run is candidates[start:end].
type run struct {
	start, end                int
	totalBytes, largestBytes  float64 // Including partOverheadBytes.
	squaredBytes              float64 // The sum of the squares of the sizes.
	rowCount, largestRowCount uint64
	isFull                    bool // It fills a segment or the width, so waiting would add nothing.
}

func (r run) getGain() float64 { return r.totalBytes / r.largestBytes }

// getEffectiveWidth returns the count of equal parts whose merge would be worth as much. Unlike the gain, it is hardly lowered
// by one large batch among many small ones.
func (r run) getEffectiveWidth() float64 { return r.totalBytes * r.totalBytes / r.squaredBytes }

// isWorthSegment reports whether r, to which the next part would add too many rows, is merged as one segment.
func (r run) isWorthSegment(isCrowded bool) bool {
	return r.end-r.start >= segmentPartCount && r.getEffectiveWidth() >= segmentWidth ||
		isCrowded && r.rowCount >= SegmentRows/2 && r.largestRowCount <= largeBatchRows
}

// mayHoldSegmentFrom reports whether r exceeds a segment and includes the part start. Such a run can begin with the
// result of an earlier merge, which a run from start would not rewrite.
func (r run) mayHoldSegmentFrom(start int) bool { return r.rowCount > SegmentRows && start < r.end }

// getCost returns the bytes written for each part that the merge removes.
func (r run) getCost() float64 { return (r.totalBytes + mergeOverheadBytes) / float64(r.end-r.start-1) }

// Select returns the best merge candidates[start:end] among adjacent parts of one partition, in log order.
// The result depends on Age, so the caller also calls it periodically for an idle partition.
func Select(candidates []Candidate, policy Policy) (start, end int, ok bool) {
	policy = policy.applyDefaults()
	var best run
	for start := 0; start < len(candidates)-1; start++ {
		current := findRun(candidates, start, policy)
		if current.end-start < 2 {
			continue
		}
		// Earlier runs win unless a later one is much cheaper. Otherwise merges would leave short runs of small
		// parts between their results.
		isBetter := !ok || current.getCost() < best.getCost()/2 ||
			current.isFull && best.mayHoldSegmentFrom(start) && current.getCost() < best.getCost()
		if isBetter && current.getGain() >= computeRequiredGain(candidates, current, policy) {
			best, ok = current, true
		}
		// A much cheaper run has parts that are smaller on average, so it is found from one of those.
		for ok && start+1 < len(candidates) && getWeight(candidates[start+1]) >= best.getCost()/2 && !best.mayHoldSegmentFrom(start+1) {
			start++
		}
	}
	return best.start, best.end, ok
}

// SelectAll returns the start and the end of each merge to add under a policy from Restrict: that of Select, if Restrict has
// allowed it, and the full segments after it for which a worker is free. Waiting would make those no wider.
func SelectAll(candidates []Candidate, policy Policy) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		policy, next := policy.applyDefaults(), 0
		pendingCount := policy.pendingCount
		if pendingCount < maximumPendingMerges {
			start, end, ok := Select(candidates, policy)
			if !ok || !yield(start, end) {
				return
			}
			next, pendingCount = end, pendingCount+1
		}
		for next < len(candidates) && pendingCount < policy.WorkerCount {
			current := findRun(candidates, next, policy)
			if next++; current.isFull {
				if !yield(current.start, current.end) {
					return
				}
				next, pendingCount = current.end, pendingCount+1
			}
		}
	}
}

// findRun returns the run from start with the highest gain.
func findRun(candidates []Candidate, start int, policy Policy) run {
	best, current, sizeBytes := run{start: start, end: start, largestBytes: 1}, run{start: start}, uint64(0)
	for index := start; index < min(start+policy.MaximumWidth, len(candidates)); index++ {
		if sizeBytes += candidates[index].SizeBytes; sizeBytes > policy.MaximumSizeBytes {
			break
		}
		nextRowCount := current.rowCount + candidates[index].RowCount
		if current.rowCount <= SegmentRows && nextRowCount > SegmentRows && current.isWorthSegment(len(candidates) > policy.TargetPartCount/crowdedDivisor) {
			current.isFull = true
			return current
		}
		current.rowCount, current.largestRowCount = nextRowCount, max(current.largestRowCount, candidates[index].RowCount)
		weight := getWeight(candidates[index])
		if weight > current.largestBytes {
			current.largestBytes = weight
		}
		current.end, current.totalBytes, current.squaredBytes = index+1, current.totalBytes+weight, current.squaredBytes+weight*weight
		if current.totalBytes*best.largestBytes > best.totalBytes*current.largestBytes {
			best = current
		}
	}
	current.isFull = current.end-start == policy.MaximumWidth && current.rowCount <= SegmentRows && current.getEffectiveWidth() >= float64(policy.MaximumWidth)/2
	if current.isFull {
		return current
	}
	return best
}

func computeRequiredGain(candidates []Candidate, r run, policy Policy) float64 {
	if r.isFull {
		return 0
	}
	byteSeconds := 0.0
	for _, candidate := range candidates[r.start:r.end] {
		byteSeconds += getWeight(candidate) * float64(max(candidate.Age, 0))
	}
	age := byteSeconds / r.totalBytes / (float64(policy.AgeScale) * math.Sqrt(r.largestBytes/(1<<20)))
	newGain := newGainShare * float64(policy.MaximumWidth) * min(max(r.largestBytes/largePartBytes, 1), largePartFactor)
	gain := 1 + (newGain-1)/(1+age*age)
	if headroom := 3 - 3*float64(len(candidates))/float64(policy.TargetPartCount); headroom < 1 {
		gain = min(gain, max(gain*headroom, pressureGain))
	}
	if headroom := 3 - 3*policy.TablePressure; headroom < 1 && r.largestBytes < tinyPartBytes {
		gain = min(gain, max(gain*headroom, tablePressureGain))
	}
	if r.totalBytes > cheapMergeBytes {
		return max(gain, largeMergeGain)
	}
	return gain
}

// SelectForced returns the next merge of OPTIMIZE: among the widest runs that the limits of policy allow, the one
// that writes the fewest bytes for each part that it removes.
func SelectForced(candidates []Candidate, policy Policy) (start, end int, ok bool) {
	policy = policy.applyDefaults()
	var best, current run
	sizeBytes := uint64(0)
	for ; current.end < len(candidates); current.start++ {
		previousEnd := current.end
		for current.end < len(candidates) && current.end-current.start < policy.MaximumWidth &&
			(current.end == current.start || sizeBytes+candidates[current.end].SizeBytes <= policy.MaximumSizeBytes) {
			sizeBytes += candidates[current.end].SizeBytes
			current.end++
		}
		current.totalBytes = float64(sizeBytes)
		if current.end > previousEnd && current.end-current.start > 1 && (!ok || current.getCost() < best.getCost()*0.9) {
			best, ok = current, true
		}
		sizeBytes -= candidates[current.start].SizeBytes
	}
	return best.start, best.end, ok
}
