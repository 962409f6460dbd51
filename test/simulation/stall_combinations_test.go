package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

var runsAllStallCombinations = flag.Bool("all-stall-combinations", false,
	"extend TestStallCombinations to one-way cuts, every leader and every order of the faults")

// stallCombination is one stalled journal, with cut links and replicas that cannot reach etcd.
type stallCombination struct {
	leader, stalled int
	isCut           [replicaCount][replicaCount]bool
	withoutEtcd     manifest.ReplicaSet
	// stallOffset is the start of the stall, relative to that of the network faults.
	stallOffset time.Duration
}

// listLinkCuts returns every set of cut links.
func listLinkCuts(includesOneWay bool) [][replicaCount][replicaCount]bool {
	directions := [][2]bool{{true, true}}
	if includesOneWay {
		directions = append(directions, [2]bool{true, false}, [2]bool{false, true})
	}
	cuts := make([][replicaCount][replicaCount]bool, 1)
	for first := range replicaCount {
		second := (first + 1) % replicaCount
		for _, isCut := range slices.Clone(cuts) {
			for _, direction := range directions {
				isCut[first][second], isCut[second][first] = direction[0], direction[1]
				cuts = append(cuts, isCut)
			}
		}
	}
	return cuts
}

// listStallCombinations returns the combinations under which the group must save inserts.
func listStallCombinations(isExhaustive bool) (combinations []stallCombination) {
	leaderCount, stallOffsets := 1, []time.Duration{0}
	if isExhaustive {
		leaderCount, stallOffsets = replicaCount, []time.Duration{0, 20 * time.Second, -8 * time.Second, -11 * time.Second}
	}
	for _, isCut := range listLinkCuts(isExhaustive) {
		for withoutEtcd := range manifest.AllReplicas {
			for roles := range leaderCount * replicaCount {
				for _, stallOffset := range stallOffsets {
					combinations = append(combinations, stallCombination{roles / replicaCount, roles % replicaCount, isCut, withoutEtcd, stallOffset})
				}
			}
		}
	}
	return slices.DeleteFunc(combinations, func(c stallCombination) bool { return !c.canElectLeader() && !c.canKeepStalledLeader() })
}

func (c stallCombination) areConnected(first, second int) bool {
	return !c.isCut[first][second] && !c.isCut[second][first]
}

func (c stallCombination) getHealthyReplicas() (first, second int) {
	return (c.stalled + 1) % replicaCount, (c.stalled + 2) % replicaCount
}

func (c stallCombination) canElectLeader() bool {
	first, second := c.getHealthyReplicas()
	return c.areConnected(first, second) && (!c.withoutEtcd.Has(first) || !c.withoutEtcd.Has(second))
}

// canKeepStalledLeader is false if the stall comes first, because the handover can then precede the network faults.
func (c stallCombination) canKeepStalledLeader() bool {
	first, second := c.getHealthyReplicas()
	return c.stalled == c.leader && c.stallOffset >= 0 && !c.withoutEtcd.Has(c.leader) && c.areConnected(c.leader, first) && c.areConnected(c.leader, second)
}

func (c stallCombination) runFaults(s *script, r1, r2, r3 *node) {
	if c.leader != r1.replica {
		s.isolate(r1)
		s.elect(s.nodes[c.leader], s.nodes[replicaCount-c.leader])
		s.connectAll()
		s.waitForSync(r1, r2, r3)
	}
	if c.stallOffset < 0 {
		s.holdSteps(journalSyncStep, s.nodes[c.stalled])
		s.runInsertsFor(-c.stallOffset)
	}
	s.isCut = c.isCut
	for replica := range replicaCount {
		if c.withoutEtcd.Has(replica) {
			s.registry.downUntil[replica] = s.now + time.Hour
		}
	}
	if c.stallOffset >= 0 {
		s.runInsertsFor(c.stallOffset)
		s.holdSteps(journalSyncStep, s.nodes[c.stalled])
	}
	const timeout = 45 * time.Second
	s.runInsertsFor(timeout)
	if s.clients.leader = slices.IndexFunc(s.nodes[:], (*node).acceptsWrites); s.clients.leader < 0 {
		s.fail("no replica accepts writes after %s", timeout)
	}
	s.checkEpochCount(0, func() { s.saveNew("3") })
}

func TestStallCombinations(t *testing.T) {
	for index, combination := range listStallCombinations(*runsAllStallCombinations) {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			w := newWorld(*firstSeed+uint64(index), profile{isScripted: true})
			if failure := catchViolation(func() { scenario{run: combination.runFaults}.runIn(w) }); failure != "" {
				t.Errorf("violation with %+v: %s", combination, failure)
			}
		})
	}
}
