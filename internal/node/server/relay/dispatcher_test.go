package relay

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

const (
	testInsertBytes = 700 << 10
	testLatency     = 300 * time.Millisecond
)

// testShard has the replicas r1, which dispatches, r2 and r3. A replica without a cost fails its polls.
type testShard struct {
	*dispatcher
	originCost float64
}

func newTestShard(costs map[string]float64, originCost float64) *testShard {
	return &testShard{originCost: originCost, dispatcher: newDispatcher([]string{"r1", "r2", "r3"},
		func() nodeStatus { return nodeStatus{Cost: costs["r1"]} },
		func(nodeName string) (*nodeStatus, error) {
			if cost, isRunning := costs[nodeName]; isRunning {
				return &nodeStatus{Cost: cost}, nil
			}
			return nil, errors.New("connection refused")
		})}
}

// assignInserts returns the assignments of 600 inserts that follow 200 others, each after period.
func (s *testShard) assignInserts(period time.Duration) []assignment {
	var assignments []assignment
	for range 800 {
		assignments = append(assignments, s.assign(&assignmentRequest{
			TableUUID: "table", SizeBytes: testInsertBytes, OriginName: "origin", OriginStatus: nodeStatus{Cost: s.originCost}, Latency: testLatency,
		}))
		time.Sleep(period)
		synctest.Wait()
	}
	return assignments[200:]
}

func TestDispatcherSelectsBuilders(t *testing.T) {
	for name, test := range map[string]struct {
		costs         map[string]float64
		originCost    float64
		expectedNames []string
	}{
		"equal machines":         {map[string]float64{"r1": 1, "r2": 1, "r3": 1}, 1, []string{"r1", "r2", "r3"}},
		"slow replica":           {map[string]float64{"r1": 5, "r2": 1, "r3": 1}, 1, []string{"r2", "r3"}},
		"dead replica":           {map[string]float64{"r1": 1, "r3": 1}, 1, []string{"r1", "r3"}},
		"slow shard":             {map[string]float64{"r1": 3, "r2": 3, "r3": 3}, 1, []string{"origin"}},
		"origin of unknown cost": {map[string]float64{"r1": 3, "r2": 3, "r3": 3}, 0, []string{"r1", "r2", "r3"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				assignments, counts := newTestShard(test.costs, test.originCost).assignInserts(5*time.Millisecond), map[string]int{}
				for _, assigned := range assignments {
					counts[assigned.NodeName]++
				}
				for _, nodeName := range test.expectedNames {
					if minCount := len(assignments) * 9 / 10 / len(test.expectedNames); counts[nodeName] < minCount || len(counts) != len(test.expectedNames) {
						t.Fatalf("inserts by builder %v, expected equal shares for %v", counts, test.expectedNames)
					}
				}
			})
		})
	}
}

func TestIntervalHasOneBuilderAndEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period = 5 * time.Millisecond
		assignments := newTestShard(map[string]float64{"r1": 1, "r2": 1, "r3": 1}, 1).assignInserts(period)
		intervalCount := 0
		for index, assigned := range assignments[1:] {
			previous := assignments[index]
			if assigned.Interval.ID != previous.Interval.ID {
				intervalCount++
			} else if assigned.NodeName != previous.NodeName || assigned.Interval.RemainingTime != previous.Interval.RemainingTime-period {
				t.Fatalf("assignment %+v follows %+v", assigned, previous)
			}
		}
		// Rounding can make an interval one period longer.
		expectedCount := len(assignments) / int(testLatency/latencyDivisor/period)
		if intervalCount > expectedCount || intervalCount < expectedCount*8/10 {
			t.Errorf("%d intervals, expected about %d", intervalCount, expectedCount)
		}
	})
}

func TestRareInsertsDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, assigned := range newTestShard(map[string]float64{"r1": 1, "r2": 1, "r3": 1}, 1).assignInserts(100 * time.Millisecond) {
			if assigned.Interval.RemainingTime != 0 || !assigned.IsImmediate {
				t.Fatalf("assignment %+v, expected no wait", assigned)
			}
		}
	})
}

func TestLoadedBuilderAsksForInput(t *testing.T) {
	loaded := newDispatcher([]string{"r1"}, func() nodeStatus { return nodeStatus{LoadBytes: maxImmediateBytes} }, nil)
	if assigned := loaded.assign(&assignmentRequest{SizeBytes: testInsertBytes}); assigned.IsImmediate {
		t.Errorf("assignment %+v, expected a wait for admission", assigned)
	}
}

func TestCostOfUnusedNodeDecays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := costMeter{getDemand: func() float64 { return 1 }}
		meter.recordDecoding(1000, 10*time.Microsecond)
		if cost := meter.estimateCost(); cost != 20 {
			t.Errorf("cost %v, expected 20: 10 ns for a byte, and as long for a slot", cost)
		}
		time.Sleep(3 * speedDecayTime)
		if cost := meter.estimateCost(); cost > 2 {
			t.Errorf("cost %v after %v without an insert, expected at most 2", cost, 3*speedDecayTime)
		}
	})
}

func TestUnusableReplicaGetsNoInserts(t *testing.T) {
	for name, test := range map[string]struct {
		own, others  nodeStatus
		pollError    error
		expectedName string
	}{
		"dispatcher is cut off": {nodeStatus{Cost: 1, IsCutOff: true}, nodeStatus{}, errors.New("timeout"), ""},
		"replica is cut off":    {nodeStatus{Cost: 9}, nodeStatus{Cost: 1, IsCutOff: true}, nil, "r1"},
		"inserts do not end":    {nodeStatus{Cost: 9}, nodeStatus{LoadBytes: 30 * maxImmediateBytes}, nil, "r1"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				shard := testShard{dispatcher: newDispatcher([]string{"r1", "r2"}, func() nodeStatus { return test.own },
					func(string) (*nodeStatus, error) { return &test.others, test.pollError })}
				for _, assigned := range shard.assignInserts(5 * time.Millisecond) {
					if assigned.NodeName != test.expectedName {
						t.Fatalf("builder %q, expected %q", assigned.NodeName, test.expectedName)
					}
				}
			})
		})
	}
}
