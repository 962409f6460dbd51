package mergeplan_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/mergeplan"
)

const batchBytes = 475_000 // 10,000 rows of ads.events.

type selector func([]mergeplan.Candidate, mergeplan.Policy) (start, end int, ok bool)

// load describes the inserts of a simulation.
type load struct {
	name         string
	insertCount  int
	interval     time.Duration
	getSizeBytes func(random *rand.Rand) uint64
}

func getBatchBytes(*rand.Rand) uint64 { return batchBytes }

// getCombinedBytes returns the size of a live insert, or of one to five combined inserts of a backlog.
func getCombinedBytes(random *rand.Rand) uint64 {
	return max(batchBytes*random.Uint64N(6), batchBytes/2)
}

// getUnevenBytes returns the size of a live insert, or of a batch of up to 25 inserts of a backlog, with a mean of about meanCount.
func getUnevenBytes(meanCount float64) func(*rand.Rand) uint64 {
	return func(random *rand.Rand) uint64 {
		if random.IntN(3) == 0 {
			return batchBytes / 2
		}
		return batchBytes * min(1+uint64(random.ExpFloat64()*(meanCount-0.5)), 25)
	}
}

// getCollectedBytes returns the size of a live insert, or of a batch of 10 to 30 inserts of a backlog.
func getCollectedBytes(random *rand.Rand) uint64 {
	if random.IntN(2) == 0 {
		return batchBytes / 2
	}
	return batchBytes * (10 + random.Uint64N(21))
}

var (
	collectedBulkIngest = load{"flood of 200,000 rows in each batch for 100 s", 1800, time.Second / 18, getCollectedBytes}
	unevenBulkIngest    = load{"uneven flood in 180 s", 5400, time.Second / 30, getUnevenBytes(5)}
	largeBulkIngest     = load{"uneven flood of large batches in 60 s", 2000, time.Second / 33, getUnevenBytes(10)}
	fastBulkIngest      = load{"flood in 30 s", 6000, 5 * time.Millisecond, getBatchBytes}
	slowBulkIngest      = load{"flood in 120 s", 7200, time.Second / 60, func(random *rand.Rand) uint64 { return batchBytes >> (random.IntN(6) / 5) }}
	combinedBulkIngest  = load{"combined flood in 40 s", 2400, time.Second / 60, getCombinedBytes}
	liveLoad            = load{"10 inserts/s for 2 h", 72_000, 100 * time.Millisecond, func(*rand.Rand) uint64 { return batchBytes / 2 }}
	unevenLiveLoad      = load{"80 combined inserts/s for 100 s", 8000, time.Second / 80, func(random *rand.Rand) uint64 { return batchBytes / 2 * uint64(1+random.ExpFloat64()/2) }}
	largeInserts        = load{"100,000 rows every 2 s for 6 h", 10_800, 2 * time.Second, func(*rand.Rand) uint64 { return 10 * batchBytes }}
	trickle             = load{"1 small insert/10 s for 12 h", 4320, 10 * time.Second, func(*rand.Rand) uint64 { return 8000 }}
	mixedLoad           = load{"10 mixed inserts/s for 1 h", 36_000, 100 * time.Millisecond, func(random *rand.Rand) uint64 { return 2000 << random.IntN(1+random.IntN(13)) }}
)

// simulatedPart is an active part, or the sources of a running merge.
type simulatedPart struct {
	sizeBytes    uint64
	creationTime time.Duration // In the future while the merge is running.
	sourceCount  int
}

// simulation is one partition on a node with two workers for small merges and one for large merges.
type simulation struct {
	policy mergeplan.Policy
	parts  []simulatedPart
	now    time.Duration

	isForced         bool
	largeTimePerByte time.Duration // If larger than mergeTimePerByte.
	largeFinishTime  time.Duration // Of the last large merge that has been planned.
	planInterval     time.Duration // The least time between two calls of advance by insertAll.

	insertedBytes, mergedBytes                  uint64
	activeCount, peakCount, countSum, stepCount int
}

const mergeTimePerByte = 6 * time.Nanosecond

// scheduleMerge returns the time at which a new merge finishes.
func (s *simulation) scheduleMerge(sizeBytes uint64) time.Duration {
	if sizeBytes <= mergeplan.SmallMergeBytes {
		return s.now + mergeTimePerByte*time.Duration(sizeBytes)
	}
	s.largeFinishTime = max(s.now, s.largeFinishTime) + max(s.largeTimePerByte, mergeTimePerByte)*time.Duration(sizeBytes)
	return s.largeFinishTime
}

func (s *simulation) advance(interval time.Duration) {
	s.now, s.activeCount = s.now+interval, 0
	var pendingBytes []uint64
	for _, part := range s.parts {
		if s.activeCount++; part.creationTime > s.now {
			pendingBytes, s.activeCount = append(pendingBytes, part.sizeBytes), s.activeCount+part.sourceCount-1
		}
	}
	s.peakCount, s.countSum, s.stepCount = max(s.peakCount, s.activeCount), s.countSum+s.activeCount, s.stepCount+1
	// Running merges divide the parts into runs. The newest run is examined first.
	candidates := make([]mergeplan.Candidate, 0, len(s.parts))
	for runEnd := len(s.parts); runEnd > 0; {
		policy, mayMerge := s.policy.Restrict(s.insertedBytes, pendingBytes)
		selectMerge := mergeplan.Select
		if s.isForced {
			policy, selectMerge = s.policy, mergeplan.SelectForced
		}
		if !mayMerge {
			return
		}
		runStart := runEnd
		for candidates = candidates[:0]; runStart > 0 && s.parts[runStart-1].creationTime <= s.now; runStart-- {
			part := s.parts[runStart-1]
			rowCount := part.sizeBytes * 10_000 / batchBytes
			candidates = append(candidates, mergeplan.Candidate{SizeBytes: part.sizeBytes, RowCount: rowCount, Age: s.now - part.creationTime})
		}
		slices.Reverse(candidates)
		if start, end, ok := selectMerge(candidates, policy); ok {
			sizeBytes := sumBytes(candidates[start:end])
			merged := simulatedPart{sizeBytes, s.scheduleMerge(sizeBytes), end - start}
			s.parts = slices.Replace(s.parts, runStart+start, runStart+end, merged)
			s.mergedBytes, pendingBytes = s.mergedBytes+sizeBytes, append(pendingBytes, sizeBytes)
		}
		runEnd = runStart - 1
	}
}

func sumBytes(parts []mergeplan.Candidate) (sizeBytes uint64) {
	for _, candidate := range parts {
		sizeBytes += candidate.SizeBytes
	}
	return sizeBytes
}

func (s *simulation) getAmplification() float64 {
	return float64(s.mergedBytes) / float64(s.insertedBytes)
}

// insertAll applies the load, and then advances until at most 300 parts are active.
func (s *simulation) insertAll(l load) {
	random := rand.New(rand.NewPCG(1, 1))
	var elapsed time.Duration
	for range l.insertCount {
		s.parts = append(s.parts, simulatedPart{sizeBytes: l.getSizeBytes(random), creationTime: s.now})
		s.insertedBytes += s.parts[len(s.parts)-1].sizeBytes
		elapsed += l.interval
		if elapsed >= s.planInterval {
			s.advance(elapsed)
			elapsed = 0
		}
	}
	for deadline := s.now + time.Hour; s.activeCount > 300 && s.now < deadline; {
		s.advance(10 * time.Millisecond)
	}
}

func (s *simulation) advanceIdle(duration time.Duration) {
	for range 1000 {
		s.advance(duration / 1000)
	}
}

func TestAmplificationAndPartCounts(t *testing.T) {
	for _, test := range []struct {
		load
		maximumAmplification float64
		maximumPeakCount     int
	}{
		{fastBulkIngest, 1, 300}, {slowBulkIngest, 1, 300}, {combinedBulkIngest, 1, 150}, {unevenBulkIngest, 1, 300}, {largeBulkIngest, 1, 300}, {unevenLiveLoad, 1, 200},
		{collectedBulkIngest, 1, 300}, {liveLoad, 3, 200}, {trickle, 15, 20}, {mixedLoad, 3.5, 400},
	} {
		s := &simulation{}
		if s.insertAll(test.load); s.getAmplification() > test.maximumAmplification || s.peakCount > test.maximumPeakCount {
			t.Errorf("%s: amplification %.2f and a peak of %d parts, expected at most %.2f and %d",
				test.name, s.getAmplification(), s.peakCount, test.maximumAmplification, test.maximumPeakCount)
		}
		// More than 4 parts may remain only if the default of Policy.TargetSizeBytes forbids every merge.
		s.advanceIdle(24 * time.Hour)
		for index := 1; len(s.parts) > 4 && index < len(s.parts); index++ {
			if sizeBytes := s.parts[index-1].sizeBytes + s.parts[index].sizeBytes; sizeBytes <= 4<<30 {
				t.Errorf("%s: %d parts after an idle day, expected at most 4, since parts %d and %d have only %d bytes", test.name, len(s.parts), index-1, index, sizeBytes)
			}
		}
	}
}

func TestMergesThatFellBehindMergeEachRowOnce(t *testing.T) {
	for _, l := range []load{{"burst", 6000, 0, getBatchBytes}, {"combined burst", 2400, 0, getCombinedBytes}} {
		s := &simulation{}
		if s.insertAll(l); len(s.parts) > 300 || s.getAmplification() > 1 {
			t.Errorf("%s: %d parts and amplification %.2f, expected at most 300 and 1", l.name, len(s.parts), s.getAmplification())
		}
	}
}

func (s *simulation) getLargestPartBytes() (sizeBytes uint64) {
	for _, part := range s.parts {
		sizeBytes = max(sizeBytes, part.sizeBytes)
	}
	return sizeBytes
}

func TestSmallMergesContinueBesidePendingLargeMerges(t *testing.T) {
	s := &simulation{parts: slices.Repeat([]simulatedPart{{sizeBytes: 4 << 30, creationTime: time.Hour, sourceCount: 2}}, 2)}
	if s.insertAll(load{"live", 12_000, liveLoad.interval, liveLoad.getSizeBytes}); s.peakCount > 300 {
		t.Errorf("peak of %d parts, expected at most 300", s.peakCount)
	}
	if s.largeFinishTime != 0 {
		t.Error("a third large merge was planned")
	}
}

func TestLargestPartFollowsPartitionSize(t *testing.T) {
	for _, test := range []struct{ partitionGiB, expectedGiB uint64 }{{100, 4}, {512, 8}, {4096, 32}} {
		s := &simulation{parts: slices.Repeat([]simulatedPart{{sizeBytes: 1 << 30}}, int(test.partitionGiB)), insertedBytes: test.partitionGiB << 30}
		s.advanceIdle(7 * 24 * time.Hour)
		if s.getLargestPartBytes() != test.expectedGiB<<30 || len(s.parts) > 150 {
			t.Errorf("%d GiB: %d parts of up to %d bytes, expected at most 150 of %d GiB",
				test.partitionGiB, len(s.parts), s.getLargestPartBytes(), test.expectedGiB)
		}
	}
}

func TestManySmallPartsMergeOneSegmentAtATime(t *testing.T) {
	for _, test := range []struct {
		rowCount      uint64
		expectedWidth int
	}{{5000, 100}, {30_000, 34}, {100_000, 10}, {500_000, 100}} {
		candidates := slices.Repeat([]mergeplan.Candidate{{SizeBytes: 45 * test.rowCount, RowCount: test.rowCount}}, 300)
		if start, end, _ := mergeplan.Select(candidates, mergeplan.Policy{}); start != 0 || end != test.expectedWidth {
			t.Errorf("parts of %d rows: selected [%d, %d), expected [0, %d)", test.rowCount, start, end, test.expectedWidth)
		}
	}
}

func TestFurtherWorkersGetOnlyFullSegments(t *testing.T) {
	candidates := slices.Repeat([]mergeplan.Candidate{{SizeBytes: 45 * 100_000, RowCount: 100_000, Age: time.Hour}}, 49)
	for _, test := range []struct {
		workerCount, pendingCount int
		expectedEnds              []int
	}{{0, 0, []int{10}}, {2, 1, []int{10}}, {2, 2, nil}, {4, 1, []int{10, 20, 30}}, {4, 3, []int{10}}, {8, 0, []int{10, 20, 30, 40}}} {
		policy, _ := mergeplan.Policy{WorkerCount: test.workerCount}.Restrict(0, make([]uint64, test.pendingCount))
		var ends []int
		for start, end := range mergeplan.SelectAll(candidates, policy) {
			if ends = append(ends, end); start != end-10 {
				t.Errorf("%+v: selected [%d, %d), expected 10 parts", test, start, end)
			}
		}
		if !slices.Equal(ends, test.expectedEnds) {
			t.Errorf("%+v: the merges end at %v", test, ends)
		}
	}
}

func TestPressureLeavesFullSegmentsAlone(t *testing.T) {
	small, merged := mergeplan.Candidate{SizeBytes: 1_200_000, RowCount: 26_000}, mergeplan.Candidate{SizeBytes: 41_000_000, RowCount: 1_000_000}
	for leftoverCount := range 4 {
		candidates := slices.Insert(slices.Repeat([]mergeplan.Candidate{small}, 400), leftoverCount, merged)
		if start, end, _ := mergeplan.Select(candidates, mergeplan.Policy{}); start != leftoverCount+1 || end != start+40 {
			t.Errorf("selected [%d, %d), expected the 40 parts after part %d", start, end, leftoverCount)
		}
	}
}

func TestFewTinyPartsSettleWithinAMinute(t *testing.T) {
	s := &simulation{}
	s.insertAll(load{"few", 5, time.Second, func(*rand.Rand) uint64 { return 1000 }})
	if s.advanceIdle(time.Minute); len(s.parts) != 1 {
		t.Errorf("%d parts, expected 1", len(s.parts))
	}
}

func TestSelectionsRespectLimits(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		policy := mergeplan.Policy{MaximumSizeBytes: 1 << (10 + random.IntN(25)), MaximumWidth: 2 + random.IntN(30)}
		candidates, canMerge := make([]mergeplan.Candidate, random.IntN(60)), false
		for index := range candidates {
			candidates[index] = mergeplan.Candidate{SizeBytes: random.Uint64N(1 << random.IntN(33)), Age: 1 << random.IntN(50)}
			canMerge = canMerge || index > 0 && sumBytes(candidates[index-1:index+1]) <= policy.MaximumSizeBytes
		}
		for _, selectMerge := range []selector{mergeplan.Select, mergeplan.SelectForced} {
			start, end, ok := selectMerge(candidates, policy)
			if ok && (end-start < 2 || end-start > policy.MaximumWidth || sumBytes(candidates[start:end]) > policy.MaximumSizeBytes) {
				t.Fatalf("seed %d: selection %v violates %+v", seed, candidates[start:end], policy)
			}
		}
		if _, _, ok := mergeplan.SelectForced(candidates, policy); ok != canMerge {
			t.Fatalf("seed %d: SelectForced returned %t, expected %t", seed, ok, canMerge)
		}
	}
}

func TestForcedMergesReachOnePartInTwoPasses(t *testing.T) {
	s := &simulation{isForced: true, parts: slices.Repeat([]simulatedPart{{sizeBytes: batchBytes}}, 6000), insertedBytes: 6000 * batchBytes}
	if s.advanceIdle(time.Hour); len(s.parts) != 1 || s.getAmplification() > 2 {
		t.Errorf("%d parts and amplification %.2f, expected 1 and at most 2", len(s.parts), s.getAmplification())
	}
}

// BenchmarkPolicies reports the simulations in journal/merge-selection.md.
func BenchmarkPolicies(b *testing.B) {
	for _, l := range []load{fastBulkIngest, slowBulkIngest, combinedBulkIngest, unevenBulkIngest, largeBulkIngest, liveLoad, unevenLiveLoad, largeInserts, trickle, mixedLoad} {
		for _, policy := range []mergeplan.Policy{
			{MaximumWidth: 4}, {MaximumWidth: 10}, {MaximumWidth: 30}, {}, {AgeScale: 3 * time.Second}, {MaximumWidth: 300, TargetPartCount: 900},
		} {
			b.Run(fmt.Sprintf("%s/width=%d/age=%v", l.name, policy.MaximumWidth, policy.AgeScale), func(b *testing.B) {
				var s *simulation
				for b.Loop() {
					s = &simulation{policy: policy}
					s.insertAll(l)
				}
				b.ReportMetric(s.getAmplification(), "amplification")
				b.ReportMetric(float64(s.countSum)/float64(s.stepCount), "mean-parts")
				b.ReportMetric(float64(s.peakCount), "peak-parts")
				b.ReportMetric((s.now - l.interval*time.Duration(l.insertCount)).Seconds(), "seconds-after-load")
			})
		}
	}
}

// BenchmarkPartSizes reports the simulations in journal/merge-selection.md: one shard for a day, and an idle day.
func BenchmarkPartSizes(b *testing.B) {
	for _, megabytesPerSecond := range []time.Duration{100, 25} {
		for _, sizeGiB := range []uint64{2, 4, 8, 16, 32} {
			b.Run(fmt.Sprintf("large=%dMBps/size=%dGiB", megabytesPerSecond, sizeGiB), func(b *testing.B) {
				var s *simulation
				for b.Loop() {
					s = &simulation{
						policy:           mergeplan.Policy{TargetSizeBytes: sizeGiB << 30, MaximumSizeBytes: sizeGiB << 30},
						largeTimePerByte: 1000 / megabytesPerSecond, planInterval: time.Second,
					}
					s.insertAll(load{"day", 864_000, liveLoad.interval, liveLoad.getSizeBytes})
				}
				b.ReportMetric(s.getAmplification(), "amplification")
				b.ReportMetric(float64(s.countSum)/float64(s.stepCount), "mean-parts")
				b.ReportMetric(float64(s.peakCount), "peak-parts")
				s.advanceIdle(24 * time.Hour)
				b.ReportMetric(s.getAmplification(), "settled-amplification")
				b.ReportMetric(float64(len(s.parts)), "settled-parts")
				b.ReportMetric(float64(s.getLargestPartBytes())/(1<<30), "largest-GiB")
			})
		}
	}
}

func BenchmarkSelect(b *testing.B) {
	for _, l := range []load{fastBulkIngest, mixedLoad, {name: "maximum size", getSizeBytes: func(*rand.Rand) uint64 { return 30 << 30 }}} {
		b.Run(l.name, func(b *testing.B) {
			random, candidates := rand.New(rand.NewPCG(1, 1)), make([]mergeplan.Candidate, 30_000)
			for index := range candidates {
				candidates[index].SizeBytes = l.getSizeBytes(random)
			}
			b.ReportAllocs()
			for b.Loop() {
				mergeplan.Select(candidates, mergeplan.Policy{})
			}
		})
	}
}
