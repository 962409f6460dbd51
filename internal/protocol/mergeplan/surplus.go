package mergeplan

import "slices"

const (
	// floodRowsPerWorker is the rate for each merge worker from which the cores are better spent on inserts.
	floodRowsPerWorker = 200_000
	// A flood keeps up to deferredShare of Policy.TargetPartCount. The rest is for the sources of the pending merges.
	deferredShare = 0.82
)

// selectSurplus reports whether a flood defers the merges of the full segments among candidates. It then returns only those that keep
// the partition's part count, newest first, because those are still in memory.
func selectSurplus(candidates []Candidate, policy Policy) (surplus []run, isDeferring bool) {
	if policy.RowsPerSecond < floodRowsPerWorker*uint64(max(policy.WorkerCount, 1)) || 3*policy.TablePressure >= 2 {
		return nil, false
	}
	var segments []run
	for next := 0; next < len(candidates); next++ {
		if current := findRun(candidates, next, policy); current.isFull {
			segments, next = append(segments, current), current.end-1
		}
	}
	partCount := policy.PartCount
	for _, segment := range slices.Backward(segments) {
		if float64(partCount) <= deferredShare*float64(policy.TargetPartCount) || policy.pendingCount+len(surplus) >= max(policy.WorkerCount, maximumPendingMerges) {
			break
		}
		surplus, partCount = append(surplus, segment), partCount-(segment.end-segment.start-1)
	}
	return surplus, segments != nil
}
