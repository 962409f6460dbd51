package scheduler

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// simulation is one replica of each shard, and coordinators that learn the highest threshold with a delay. Queries cost twice as much on
// the first node, and their overhead equals their slot time.
type simulation struct {
	nodes      []*Scheduler
	slotTime   time.Duration
	random     *rand.Rand
	threshold  atomic.Uint64
	queryCount atomic.Int64
	queries    sync.WaitGroup

	mutex        sync.Mutex
	latencies    []time.Duration
	refusedCount int
	evictedCount int // Those of refusedCount that had been admitted.
}

const simulatedSlotCount = 2

func startSimulation(t *testing.T, shardCount int, slotTime time.Duration, hasBackfill bool) *simulation {
	m := &simulation{slotTime: slotTime, random: rand.New(rand.NewPCG(1, 2))}
	var loops sync.WaitGroup
	t.Cleanup(loops.Wait)
	for range shardCount {
		s := New(simulatedSlotCount)
		if m.nodes = append(m.nodes, s); hasBackfill {
			loops.Go(func() { // It mostly waits for the network, so the weights do not protect it.
				for ; t.Context().Err() == nil; time.Sleep(60 * time.Millisecond) {
					worker := s.NewTask(Bulk, time.Now()).NewWorker()
					if worker.Acquire(t.Context()) == nil {
						time.Sleep(40 * time.Millisecond)
					}
					worker.Release()
				}
			})
		}
	}
	loops.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			highest := 0.0
			for _, s := range m.nodes {
				highest = max(highest, s.GetThreshold())
			}
			time.Sleep(50 * time.Millisecond)
			m.threshold.Store(math.Float64bits(highest))
		}
	})
	time.Sleep(2 * backfillPeriod)
	return m
}

func (m *simulation) runQuery(priority float64) {
	coordinator := m.nodes[m.queryCount.Add(1)%int64(len(m.nodes))]
	arrivalTime, isAdmitted := time.Now(), priority >= max(coordinator.GetThreshold(), math.Float64frombits(m.threshold.Load()))
	if !isAdmitted {
		coordinator.ReportRefusal(len(m.nodes))
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var fragments sync.WaitGroup
	for index := 0; index < len(m.nodes) && isAdmitted; index++ {
		cost := m.slotTime
		if index > 0 {
			cost /= 2
		}
		fragments.Go(func() {
			if runQuery(ctx, m.nodes[index], arrivalTime, priority, cost, cost) != nil {
				cancel()
			}
		})
	}
	fragments.Wait()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if ctx.Err() != nil {
		m.evictedCount++
	}
	if isAdmitted && ctx.Err() == nil {
		m.latencies = append(m.latencies, time.Since(arrivalTime))
	} else {
		m.refusedCount++
	}
}

func (m *simulation) countEvictions() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.evictedCount
}

// sendQueries returns the sorted latencies of the queries that have ended meanwhile, and the count of refusals.
func (m *simulation) sendQueries(rate float64, duration time.Duration) (latencies []time.Duration, refusedCount int) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Duration(m.random.ExpFloat64() / rate * float64(time.Second))) {
		priority := m.random.ExpFloat64()
		m.queries.Go(func() { m.runQuery(priority) })
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	latencies, refusedCount, m.latencies, m.refusedCount = m.latencies, m.refusedCount, nil, 0
	slices.Sort(latencies)
	return latencies, refusedCount
}

func TestFloodIsAnsweredAtCapacityAndEnds(t *testing.T) {
	for _, c := range []struct {
		shardCount               int
		slotTime                 time.Duration
		hasBackfill              bool
		capacity, factor         float64 // Queries a second, and the flood as a multiple of that.
		maxLatency, recoveryTime time.Duration
	}{
		{8, 2 * time.Millisecond, true, 100, 10, 3 * time.Second, 2 * time.Second},
		{2, 2 * time.Millisecond, true, 100, 2.5, 3 * time.Second, 2 * time.Second},
		{2, 2 * time.Millisecond, true, 100, 50, 4 * time.Second, 3 * time.Second},
		{40, 25 * time.Millisecond, true, 8, 10, 6 * time.Second, 4 * time.Second},
		{3, 40 * time.Millisecond, true, 5, 200, 6 * time.Second, 4 * time.Second},
		{2, 4 * time.Millisecond, false, 500, 10, 3 * time.Second, 2 * time.Second},
		{2, 100 * time.Millisecond, false, 20, 10, 7 * time.Second, 5 * time.Second},
		{1, time.Second, false, 2, 10, 30 * time.Second, 20 * time.Second},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := startSimulation(t, c.shardCount, c.slotTime, c.hasBackfill)
				defer m.queries.Wait()
				duration := max(time.Duration(300/c.capacity*float64(time.Second)), 6*time.Second)
				m.sendQueries(c.factor*c.capacity, duration)
				firstEvictedCount := m.countEvictions()
				latencies, _ := m.sendQueries(c.factor*c.capacity, duration)
				ratio := float64(len(latencies)) / duration.Seconds() / c.capacity
				t.Logf("answered %.2f of the capacity; latency %v to %v", ratio, latencies[0], latencies[len(latencies)-1])
				if ratio < 0.93 || ratio > 1.07 || latencies[len(latencies)-1] > c.maxLatency {
					t.Errorf("expected the capacity, within %v", c.maxLatency)
				}
				if count := m.countEvictions() - firstEvictedCount; count > 0 {
					t.Errorf("%d admitted queries have failed after the beginning of the flood", count)
				}
				m.sendQueries(c.capacity/4, c.recoveryTime)
				if _, refusedCount := m.sendQueries(c.capacity/4, duration); refusedCount > 0 {
					t.Errorf("%d queries were refused more than %v after the flood", refusedCount, c.recoveryTime)
				}
			})
		})
	}
}

// Queries of a second arrive faster than they end, but too slowly for a flood, and each client has a timeout.
func TestOverloadOfLongQueriesFinishesSomeAndRefusesOthers(t *testing.T) {
	for _, rate := range []time.Duration{3, 8} {
		synctest.Test(t, func(t *testing.T) {
			const clientTimeout, onsetDuration, measuredDuration = 15 * time.Second, 45 * time.Second, time.Minute
			s, random, startTime := New(2), rand.New(rand.NewPCG(1, 2)), time.Now()
			var answeredCount atomic.Int64
			var queries sync.WaitGroup
			for ; time.Since(startTime) < onsetDuration+measuredDuration; time.Sleep(time.Second / rate) {
				priority, isMeasured := random.ExpFloat64(), time.Since(startTime) >= onsetDuration
				if priority < s.GetThreshold() {
					s.ReportRefusal(1)
					continue
				}
				queries.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), clientTimeout)
					defer cancel()
					if err := runQuery(ctx, s, time.Now(), priority, time.Second, 0); isMeasured && err == nil {
						answeredCount.Add(1)
					} else if isMeasured && ctx.Err() != nil {
						t.Errorf("error %v, expected a refusal before the timeout of the client", err)
					}
				})
			}
			if queries.Wait(); answeredCount.Load() < 110 {
				t.Errorf("%d queries were answered at %d a second, expected about 120", answeredCount.Load(), rate)
			}
			time.Sleep(timeoutResetDelay + time.Second)
			startLongQueries(t, s, 2*minActiveQueries, 0)
			if time.Sleep(5 * time.Second); s.GetQueueDelay() > 0 {
				t.Error("the lower limit has outlasted the overload")
			}
		})
	}
}

// longQueryLoad is a constant rate of equal queries, whose clients have a timeout of 15 s.
type longQueryLoad struct {
	slotCount int
	slotTime  time.Duration
	factor    float64 // The rate as a multiple of the capacity.
}

// sendQueries returns the outcomes of the queries that arrive in measuredDuration, which follows onsetDuration.
func (l longQueryLoad) sendQueries(t *testing.T, onsetDuration, measuredDuration time.Duration) (answeredCount, timeoutCount int64) {
	s, random, startTime := New(l.slotCount), rand.New(rand.NewPCG(1, 2)), time.Now()
	var answers, timeouts atomic.Int64
	var queries sync.WaitGroup
	for ; time.Since(startTime) < onsetDuration+measuredDuration; time.Sleep(time.Duration(float64(l.slotTime) / float64(l.slotCount) / l.factor)) {
		priority, isMeasured := random.ExpFloat64(), time.Since(startTime) >= onsetDuration
		if priority < s.GetThreshold() {
			s.ReportRefusal(1)
			continue
		}
		queries.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			if err := runQuery(ctx, s, time.Now(), priority, l.slotTime, 0); isMeasured && err == nil {
				answers.Add(1)
			} else if isMeasured && ctx.Err() != nil {
				timeouts.Add(1)
			}
		})
	}
	queries.Wait()
	return answers.Load(), timeouts.Load()
}

// HANG-711. A few queries in a hundred can exceed the timeout on one slot, where the queue varies most.
func TestLastingOverloadOfReportsIsAnsweredAtCapacity(t *testing.T) {
	for load, toleratedTimeoutCount := range map[longQueryLoad]int64{{1, 2 * time.Second, 4}: 6, {2, 2 * time.Second, 1.2}: 0, {2, 4 * time.Second, 2}: 0} {
		t.Run(fmt.Sprint(load), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const duration = 100 * time.Second
				capacity := int64(duration/load.slotTime) * int64(load.slotCount)
				if answeredCount, timeoutCount := load.sendQueries(t, duration, duration); answeredCount < capacity*9/10 || timeoutCount > toleratedTimeoutCount {
					t.Errorf("%d answers and %d timeouts, expected about %d and at most %d", answeredCount, timeoutCount, capacity, toleratedTimeoutCount)
				}
			})
		})
	}
}

func TestBurstOfQueriesIsAdmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(2)
		var queries sync.WaitGroup
		defer queries.Wait()
		for index := range 256 {
			if threshold := s.GetThreshold(); threshold > 0 {
				t.Fatalf("threshold %v at query %d, expected 0", threshold, index)
			}
			queries.Go(func() {
				if err := runQuery(t.Context(), s, time.Now(), 0, 2*time.Millisecond, 0); err != nil {
					t.Errorf("query %d: %v", index, err)
				}
			})
			synctest.Wait()
		}
	})
}

// Queries of 2 ms arrive at twice the rate that all slots can serve, beside a backfill and its merges. The first 3 s include the burst of the budget.
func TestOverloadOfShortQueriesLeavesHalfOfSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, random := New(2), rand.New(rand.NewPCG(1, 2))
		ctx, cancel := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		for _, class := range []Class{Bulk, Bulk, Merge, Merge} {
			workers.Go(func() { _ = runSteps(ctx, s, class, math.MaxInt) })
		}
		sendQueries := func(duration, maxLatency time.Duration) {
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Millisecond / 2) {
				priority, arrivalTime := random.ExpFloat64(), time.Now()
				if priority < s.GetThreshold() {
					s.ReportRefusal(1)
					continue
				}
				workers.Go(func() {
					if _ = runQuery(t.Context(), s, arrivalTime, priority, 2*time.Millisecond, 0); time.Since(arrivalTime) > maxLatency {
						t.Errorf("an admitted query took %v, expected at most %v", time.Since(arrivalTime), maxLatency)
					}
				})
			}
		}
		sendQueries(3*time.Second, 3*time.Second)
		ingestTime, queryTime := s.GetLoad(Bulk).UsedTime+s.GetLoad(Merge).UsedTime, s.GetLoad(ShortQuery).UsedTime
		if share := float64(ingestTime) / float64(ingestTime+queryTime); share < 0.4 || share > 0.6 {
			t.Errorf("ingest has had %.2f of the slots, expected about half", share)
		}
		sendQueries(2*time.Second, 2*time.Second)
		sendQueries(2*time.Second, 1400*time.Millisecond)
		cancel()
		if workers.Wait(); s.GetThreshold() > 0 {
			t.Errorf("threshold %v after the overload, expected 0", s.GetThreshold())
		}
	})
}

// Whatever its rate, the beginning of a flood must not leave a queue that outlasts it.
func TestShortFloodLeavesNoQueue(t *testing.T) {
	for _, rate := range []float64{50, 100, 170, 300, 1000} {
		synctest.Test(t, func(t *testing.T) {
			m := startSimulation(t, 4, 30*time.Millisecond, true)
			defer m.queries.Wait()
			m.sendQueries(3, 20*time.Second)
			m.sendQueries(rate, 5*time.Second)
			m.sendQueries(1, 5*time.Second)
			if delay := m.nodes[0].GetQueueDelay(); delay > toleratedDelay {
				t.Errorf("a queue of %v is left 5 s after %v queries a second", delay, rate)
			}
		})
	}
}

func TestOrdinaryLoadIsNotRefused(t *testing.T) {
	for _, hasBackfill := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			m := startSimulation(t, 2, 10*time.Millisecond, hasBackfill)
			startLongQueries(t, m.nodes[0], 4, 0)
			for range 3 { // A dashboard of 200 panels.
				if _, refusedCount := m.sendQueries(200, time.Second); refusedCount > 0 {
					t.Errorf("%d panels were refused with hasBackfill = %t", refusedCount, hasBackfill)
				}
				time.Sleep(15 * time.Second)
			}
			for range 32 { // Clients that wait for each result.
				m.queries.Go(func() {
					for range 20 {
						m.runQuery(0)
					}
				})
			}
			if m.queries.Wait(); m.refusedCount > 0 {
				t.Errorf("%d queries of 32 clients were refused with hasBackfill = %t", m.refusedCount, hasBackfill)
			}
		})
	}
}

// The budget counts only the start of a long query.
func TestFloodOfLongQueriesLeavesSlotsToIngestAndDDL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startSimulation(t, 1, time.Second, false)
		defer m.queries.Wait()
		s := m.nodes[0]
		m.sendQueries(10, 5*time.Second)
		if duration := measureSteps(t, s, WriteQuery, 100); duration > 200*time.Millisecond {
			t.Errorf("100 ms of DDL took %v", duration)
		}
		m.sendQueries(10, time.Minute)
		getQueryTime := func() time.Duration { return s.GetLoad(ShortQuery).UsedTime + s.GetLoad(LongQuery).UsedTime }
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for _, class := range []Class{Bulk, Bulk, Merge, Merge} {
			m.queries.Go(func() { _ = runSteps(ctx, s, class, math.MaxInt) })
		}
		startTime := getQueryTime()
		m.sendQueries(10, 5*time.Second)
		queryTime, ingestTime := getQueryTime()-startTime, s.GetLoad(Bulk).UsedTime+s.GetLoad(Merge).UsedTime
		if share := float64(queryTime) / float64(queryTime+ingestTime); share < 0.15 || share > 0.3 {
			t.Errorf("queries have had %.2f of the slots, expected about %.2f", share, backfillQueryShare)
		}
	})
}

func TestLongQueriesYieldSlotsOnlyToInserts(t *testing.T) {
	for hasBackfill, expectedSlots := range map[bool]float64{false: simulatedSlotCount, true: 1} {
		synctest.Test(t, func(t *testing.T) {
			s := startSimulation(t, 1, 0, hasBackfill).nodes[0]
			startLongQueries(t, s, 3, 0)
			time.Sleep(10 * time.Second)
			startTime := s.GetLoad(LongQuery).UsedTime
			time.Sleep(10 * time.Second)
			if actual := (s.GetLoad(LongQuery).UsedTime - startTime).Seconds() / 10; math.Abs(actual-expectedSlots) > 0.1 {
				t.Errorf("long queries have held %.2f slots with hasBackfill = %t, expected %v", actual, hasBackfill, expectedSlots)
			}
		})
	}
}

// The rest of the machine is busy for otherShare of its time.
func TestQueriesUseCoresThatBackfillLeavesIdle(t *testing.T) {
	for otherShare, expectedShare := range map[float64]float64{0.8: backfillQueryShare, 0.25: 0.75 - reservedIdleShare} {
		synctest.Test(t, func(t *testing.T) {
			m := startSimulation(t, 1, 2*time.Millisecond, true)
			defer m.queries.Wait()
			s, lastTime, lastUsedTime := m.nodes[0], time.Now(), time.Duration(0)
			s.mutex.Lock()
			s.measureIdleShare = func() (float64, bool) {
				usedTime := 2 * s.GetLoad(ShortQuery).UsedTime // With the overhead.
				queryShare := (usedTime - lastUsedTime).Seconds() / time.Since(lastTime).Seconds() / simulatedSlotCount
				lastTime, lastUsedTime = time.Now(), usedTime
				return max(1-otherShare-queryShare, 0), true
			}
			s.mutex.Unlock()
			m.sendQueries(1000, 10*time.Second)
			latencies, _ := m.sendQueries(1000, 5*time.Second)
			if share := float64(len(latencies)) * 0.004 / 5 / simulatedSlotCount; math.Abs(share-expectedShare) > 0.03 {
				t.Errorf("queries have used %.2f of the cores beside %.2f, expected %.2f", share, otherShare, expectedShare)
			}
		})
	}
}
