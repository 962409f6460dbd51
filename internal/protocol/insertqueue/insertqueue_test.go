package insertqueue

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

func TestMaskIsStable(t *testing.T) {
	if masked := MaskID(schema.BlockID{}); string(masked[:]) != "the insert queue" || MaskID(masked) != (schema.BlockID{}) {
		t.Fatalf("the masked zero ID is %x", masked)
	}
}

func TestQueueShardsShareInsertsEvenly(t *testing.T) {
	const insertCount = 16_000
	for _, shardCount := range []int{2, 10, 333} {
		counts := map[int]int{}
		for number := range insertCount {
			shards := ListQueueShards(schema.BlockID{12: byte(number), 13: byte(number >> 8)}, shardCount, shardCount)
			if distinct := slices.Compact(slices.Sorted(slices.Values(shards))); len(distinct) != min(shardCount-1, maxQueueShardCount) || distinct[0] < 1 || slices.Max(shards) >= shardCount {
				t.Fatalf("the last of %d shards has the queue shards %v", shardCount, shards)
			}
			counts[shards[0]]++
		}
		for shard, count := range counts {
			if expected := insertCount / min(shardCount-1, maxQueueShardCount); count > expected+expected/100 {
				t.Errorf("shard %d of %d is first for %d inserts, expected %d", shard, shardCount, count, expected)
			}
		}
	}
}

func TestAssess(t *testing.T) {
	leader, electing := Answer{}, Answer{Code: errcode.TableIsReadOnly, IsTransient: true}
	alone, damaged := Answer{Code: errcode.TooFewLiveReplicas}, Answer{Code: errcode.TableIsReadOnly}
	for expected, cases := range map[Availability][][]Answer{
		Available:   {{leader}, {alone, leader}, {electing, electing}},
		Unavailable: {{}, {electing}, {alone, electing}, {electing, {Code: errcode.TableIsReadOnly, LacksOnlyReplica: true}}},
		Refusing:    {{damaged}, {damaged, leader}, {alone, damaged}},
	} {
		for _, answers := range cases {
			if actual := Assess(answers); actual != expected {
				t.Errorf("Assess(%v) = %d, expected %d", answers, actual, expected)
			}
		}
	}
}

// countSlowVerdicts records inserts into 20 shards, whose latencies vary by a factor of 4 around getLatency.
func countSlowVerdicts(getLatency func(shard int, elapsed time.Duration) time.Duration) map[int]int {
	var latencies Latencies
	random, counts := rand.New(rand.NewPCG(1, 1)), map[int]int{}
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += 10 * time.Millisecond {
		shard, now := 1+random.IntN(20), time.Unix(0, 0).Add(elapsed)
		latency := time.Duration(float64(getLatency(shard, elapsed)) * (0.5 + 1.5*random.Float64()))
		if latencies.IsStalled(now, shard, latency, 1) || latencies.Record(now, shard, latency, 1, 1) {
			counts[shard]++
		}
	}
	return counts
}

func TestOnlyRelativeSlownessCounts(t *testing.T) {
	saturated := countSlowVerdicts(func(_ int, elapsed time.Duration) time.Duration { return 200*time.Millisecond + elapsed/10 })
	if len(saturated) > 0 {
		t.Errorf("shards of a uniformly saturated cluster are slow: %v", saturated)
	}
	for slowLatency, expectedCount := range map[time.Duration]int{30 * time.Millisecond: 0, 300 * time.Millisecond: 1, 5 * time.Second: 1} {
		counts := countSlowVerdicts(func(shard int, _ time.Duration) time.Duration {
			if shard == 7 {
				return slowLatency
			}
			return 2 * time.Millisecond
		})
		if len(counts) != expectedCount || expectedCount > 0 && counts[7] == 0 {
			t.Errorf("with a latency of %v in shard 7, the slow shards are %v", slowLatency, counts)
		}
	}
}

func TestUnusualWaitFollowsOtherShards(t *testing.T) {
	var latencies Latencies
	now := time.Unix(0, 0)
	latencies.Record(now, 1, 400*time.Millisecond, 1, 1)
	latencies.Record(now, 2, time.Minute, 1, 1)
	if actual := latencies.GetUnusualWait(now, 2); actual != 1200*time.Millisecond {
		t.Errorf("unusual wait %v, expected 1.2s", actual)
	}
	if actual := latencies.GetUnusualWait(now.Add(sampleLifetime), 2); actual != 0 {
		t.Errorf("unusual wait %v with expired samples, expected 0", actual)
	}
}

func TestLargeInsertIsNoStall(t *testing.T) {
	var latencies Latencies
	now := time.Unix(0, 0)
	for range minSampleCount {
		latencies.Record(now, 1, 10*time.Millisecond, 1, 1)
	}
	if !latencies.IsStalled(now, 2, 2*minStall, latencyUnitBytes) || latencies.IsStalled(now, 2, 2*minStall, 10*latencyUnitBytes) {
		t.Error("the size of an insert does not scale its wait")
	}
	if latencies.IsStalled(now.Add(sampleLifetime), 2, time.Hour, 1) {
		t.Error("a shard is slow in comparison with expired samples")
	}
}

func TestWeakestShardOfSaturatedClusterIsNotSlow(t *testing.T) {
	const batchRowCount = 10_000
	var latencies Latencies
	now := time.Unix(0, 0)
	for range minSampleCount {
		latencies.Record(now, 1, 50*time.Millisecond, 1, batchRowCount)
	}
	// The shard saves a batch in each interval for 10 s. Then it is idle for idleTime.
	probe := func(interval, idleTime time.Duration) []Answer {
		var throughput Throughput
		for elapsed := time.Duration(0); elapsed < 10*time.Second; elapsed += interval {
			throughput.Add(elapsed, batchRowCount)
		}
		return []Answer{{Code: errcode.TableIsReadOnly, IsTransient: true}, {Rates: throughput.GetRates(10*time.Second + idleTime)}}
	}
	busy := 3 * time.Millisecond
	for name, test := range map[string]struct {
		answers, otherAnswers []Answer
		expected              bool
	}{
		"half the rate of the other":         {probe(2*busy, 0), probe(busy, 0), false},
		"a fifth of the other's peak":        {probe(5*busy, 0), probe(busy, 5*time.Second), false},
		"a ninth of the other's peak":        {probe(9*busy, 0), probe(busy, 5*time.Second), true},
		"a ninth of an expired peak":         {probe(9*busy, 0), probe(busy, 2*peakDuration), false},
		"a fifth of one usual connection":    {probe(250*time.Millisecond, 0), nil, true},
		"two thirds of one usual connection": {probe(75*time.Millisecond, 0), nil, false},
		"stalled":                            {probe(busy, time.Second), probe(busy, time.Second), true},
	} {
		if actual := IsSlow(test.answers, test.otherAnswers, latencies.GetMinThroughput(now, 2)); actual != test.expected {
			t.Errorf("%s: IsSlow = %v", name, actual)
		}
	}
}

func TestThrottlingLeaderReportsItsPeak(t *testing.T) {
	var throughput Throughput
	throughput.Add(time.Second, 1000)
	const now = 10 * time.Second
	for throttleEnd, expected := range map[time.Duration]uint64{0: 0, now - throttleMemory: 0, now - time.Second: 1000, now + time.Second: 1000} {
		if actual := throughput.Report(now, throttleEnd).RowsPerSecond; actual != expected {
			t.Errorf("throttled until %v: %d rows/s, expected %d", throttleEnd, actual, expected)
		}
	}
}

// createBacklog returns a manifest in which each entry has queued a part of sizeBytes for shard 2, and each third one another part.
func createBacklog(entryCount, sizeBytes uint64) *manifest.Manifest {
	state := manifest.New()
	for target, step := range map[string]uint64{"a": 1, "b": 3} {
		partition := &manifest.Partition{ID: manifest.MakeQueuedPartition(2, target)}
		for index := step; index <= entryCount; index += step {
			partition.Parts = append(partition.Parts, manifest.Part{Min: index, Max: index, SizeBytes: sizeBytes})
		}
		state.Partitions[partition.ID] = partition
	}
	return state
}

func TestOnlyCurrentRegistryProvesEmptyQueue(t *testing.T) {
	for _, test := range []struct {
		name     string
		home     int
		modify   func(*registry.Image, *manifest.Manifest)
		expected bool
	}{
		{"queue of another home", 3, func(*registry.Image, *manifest.Manifest) {}, true},
		{"queue of the home", 2, func(*registry.Image, *manifest.Manifest) {}, false},
		{"queue of any home", 0, func(*registry.Image, *manifest.Manifest) {}, false},
		{"damaged", 3, func(image *registry.Image, _ *manifest.Manifest) { image.Problem = registry.ErrMissing }, false},
		{"partial", 3, func(image *registry.Image, _ *manifest.Manifest) { image.Head.IsPartial = true }, false},
		{"restored", 3, func(image *registry.Image, _ *manifest.Manifest) { image.IsUntouched = false }, false},
		{"rolled back", 3, func(image *registry.Image, _ *manifest.Manifest) { image.MayBeRolledBack = true }, false},
		{"reverted", 3, func(image *registry.Image, _ *manifest.Manifest) { image.MayBeReverted = true }, false},
		{"forced", 3, func(_ *registry.Image, state *manifest.Manifest) { state.ForcedIn = 1 }, false},
		{"uncertain", 3, func(_ *registry.Image, state *manifest.Manifest) { state.IsUncertain = true }, false},
		{"detached", 2, func(_ *registry.Image, state *manifest.Manifest) {
			for _, partition := range state.Partitions {
				partition.DetachedThrough = 3
			}
		}, false},
	} {
		image, state := &registry.Image{IsUntouched: true}, createBacklog(3, 1)
		state.Head.Position.Index = 3
		test.modify(image, state)
		image.Chunks = state.Encode()
		if _, err := manifest.Decode(image.Chunks); err != nil {
			t.Fatalf("%s: %v", test.name, err)
		}
		if actual := IsEmptyInRegistry(image, test.home); actual != test.expected {
			t.Errorf("%s: IsEmptyInRegistry is %t, expected %t", test.name, actual, test.expected)
		}
	}
}

func TestDeliveriesHaveWholeEntries(t *testing.T) {
	for _, test := range []struct {
		sizeBytes, readableIndex uint64
		expected                 string
	}{
		{1, 0, "[]"},
		{1, 400, "[375 400]"},
		{1, 9000, "[375 750 1125]"},
		{maxDeliveryBytes / 3, 9000, "[3 6 9]"},
		{maxDeliveryBytes, 9000, "[1 2 3]"},
	} {
		var lastIndexes []uint64
		partCount := uint64(0)
		for _, plan := range PlanDeliveries(createBacklog(9000, test.sizeBytes), 2, test.readableIndex, 3) {
			lastIndex := plan.Parts[len(plan.Parts)-1].Max
			if partCount += uint64(len(plan.Parts)); partCount != lastIndex+lastIndex/3 {
				t.Errorf("%+v: the plans up to entry %d have %d parts", test, lastIndex, partCount)
			}
			lastIndexes = append(lastIndexes, lastIndex)
		}
		if actual := fmt.Sprint(lastIndexes); actual != test.expected {
			t.Errorf("%+v: the plans end at the entries %s", test, actual)
		}
	}
}

func TestOnlyLargeBacklogIsBackfill(t *testing.T) {
	for entryCount, expected := range map[uint64]bool{1: false, 600: false, 36_000: true} {
		if plan := PlanDeliveries(createBacklog(entryCount, 250_000), 2, entryCount, 1)[0]; plan.IsBackfill != expected {
			t.Errorf("with %d entries, IsBackfill = %v", entryCount, plan.IsBackfill)
		}
	}
}

// BenchmarkPlanDeliveries has the parts of an hour of live load. The planner runs under the mutex of its group.
func BenchmarkPlanDeliveries(b *testing.B) {
	state := createBacklog(36_000, 250_000)
	for b.Loop() {
		PlanDeliveries(state, 2, 36_000, 4)
	}
}
