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

var (
	fastBulkIngest = load{"flood in 30 s", 6000, 5 * time.Millisecond, getBatchBytes}
	slowBulkIngest = load{"flood in 120 s", 7200, time.Second / 60, func(random *rand.Rand) uint64 { return batchBytes >> (random.IntN(6) / 5) }}
	liveLoad       = load{"10 inserts/s for 2 h", 72_000, 100 * time.Millisecond, func(*rand.Rand) uint64 { return batchBytes / 2 }}
	trickle        = load{"1 small insert/10 s for 12 h", 4320, 10 * time.Second, func(*rand.Rand) uint64 { return 8000 }}
	mixedLoad      = load{"10 mixed inserts/s for 1 h", 36_000, 100 * time.Millisecond, func(random *rand.Rand) uint64 { return 2000 << random.IntN(1+random.IntN(13)) }}
)

// simulatedPart is an active part, or the sources of a running merge.
type simulatedPart struct {
	sizeBytes    uint64
	creationTime time.Duration // In the future while the merge is running.
	sourceCount  int
}

// simulation is one partition with two concurrent merges, at the measured speed of merge.Run.
type simulation struct {
	selectMerge selector
	policy      mergeplan.Policy
	parts       []simulatedPart
	now         time.Duration

	insertedBytes, mergedBytes                  uint64
	activeCount, peakCount, countSum, stepCount int
}

func (s *simulation) advance(interval time.Duration) {
	const maximumRunningMerges, mergeTimePerByte = 2, 6 * time.Nanosecond
	s.now, s.activeCount = s.now+interval, 0
	runningCount := 0
	for _, part := range s.parts {
		if s.activeCount++; part.creationTime > s.now {
			runningCount, s.activeCount = runningCount+1, s.activeCount+part.sourceCount-1
		}
	}
	s.peakCount, s.countSum, s.stepCount = max(s.peakCount, s.activeCount), s.countSum+s.activeCount, s.stepCount+1
	// Running merges divide the parts into runs. The newest run is examined first.
	candidates := make([]mergeplan.Candidate, 0, len(s.parts))
	for runEnd := len(s.parts); runEnd > 0 && runningCount < maximumRunningMerges; {
		runStart := runEnd
		for candidates = candidates[:0]; runStart > 0 && s.parts[runStart-1].creationTime <= s.now; runStart-- {
			candidates = append(candidates, mergeplan.Candidate{SizeBytes: s.parts[runStart-1].sizeBytes, Age: s.now - s.parts[runStart-1].creationTime})
		}
		slices.Reverse(candidates)
		if start, end, ok := s.selectMerge(candidates, s.policy); ok {
			sizeBytes := sumBytes(candidates[start:end])
			merged := simulatedPart{sizeBytes, s.now + mergeTimePerByte*time.Duration(sizeBytes), end - start}
			s.parts = slices.Replace(s.parts, runStart+start, runStart+end, merged)
			s.mergedBytes, runningCount = s.mergedBytes+sizeBytes, runningCount+1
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
	for range l.insertCount {
		s.parts = append(s.parts, simulatedPart{sizeBytes: l.getSizeBytes(random), creationTime: s.now})
		s.insertedBytes += s.parts[len(s.parts)-1].sizeBytes
		s.advance(l.interval)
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
	}{{fastBulkIngest, 1, 300}, {slowBulkIngest, 1, 300}, {liveLoad, 3, 200}, {trickle, 15, 20}, {mixedLoad, 3.5, 400}} {
		s := &simulation{selectMerge: mergeplan.Select}
		if s.insertAll(test.load); s.getAmplification() > test.maximumAmplification || s.peakCount > test.maximumPeakCount {
			t.Errorf("%s: amplification %.2f and a peak of %d parts, expected at most %.2f and %d",
				test.name, s.getAmplification(), s.peakCount, test.maximumAmplification, test.maximumPeakCount)
		}
		if s.advanceIdle(24 * time.Hour); len(s.parts) > 4 {
			t.Errorf("%s: %d parts after an idle day, expected at most 4", test.name, len(s.parts))
		}
	}
}

func TestMergesThatFellBehindMergeEachRowOnce(t *testing.T) {
	s := &simulation{selectMerge: mergeplan.Select}
	if s.insertAll(load{"burst", 6000, 0, getBatchBytes}); len(s.parts) > 300 || s.getAmplification() > 1 {
		t.Errorf("%d parts and amplification %.2f, expected at most 300 and 1", len(s.parts), s.getAmplification())
	}
}

func TestFewTinyPartsSettleWithinAMinute(t *testing.T) {
	s := &simulation{selectMerge: mergeplan.Select}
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
	s := &simulation{selectMerge: mergeplan.SelectForced, parts: slices.Repeat([]simulatedPart{{sizeBytes: batchBytes}}, 6000), insertedBytes: 6000 * batchBytes}
	if s.advanceIdle(time.Hour); len(s.parts) != 1 || s.getAmplification() > 2 {
		t.Errorf("%d parts and amplification %.2f, expected 1 and at most 2", len(s.parts), s.getAmplification())
	}
}

// BenchmarkPolicies reports the simulations in journal/merge-selection.md.
func BenchmarkPolicies(b *testing.B) {
	for _, l := range []load{fastBulkIngest, slowBulkIngest, liveLoad, trickle, mixedLoad} {
		for _, policy := range []mergeplan.Policy{
			{MaximumWidth: 4}, {MaximumWidth: 10}, {MaximumWidth: 30}, {}, {AgeScale: 3 * time.Second}, {MaximumWidth: 300, TargetPartCount: 900},
		} {
			b.Run(fmt.Sprintf("%s/width=%d/age=%v", l.name, policy.MaximumWidth, policy.AgeScale), func(b *testing.B) {
				var s *simulation
				for b.Loop() {
					s = &simulation{selectMerge: mergeplan.Select, policy: policy}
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
