package simulation

import (
	"flag"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	firstSeed     = flag.Uint64("first-seed", 0, "seed of the first schedule")
	scheduleCount = flag.Uint64("schedules", 1500, "number of schedules")
	maxFailures   = flag.Int64("max-failures", 5, "stop after this many failed schedules")
	isTraced      = flag.Bool("trace-schedule", false, "print the steps of the first schedule, and run no other")
)

// requiredOccurrences are the situations that any thousand schedules must reach.
var requiredOccurrences = []string{
	"saved", "unknown", "conflict", "detached duplicate", "fenced insert", "moved partitions", "new generation", "ambiguous age", "combined part",
	"read", "confirmed read", "merge", "fetch", "drop", "expired row", "trim", "late write", "cutting", "installing", "left",
	"erased", "an old copy", "a replaced one", "lost part", "returned file", "source 0", "source 1", "source 2", "source 3",
	"fork", "repeated fork", "replay", "detached salvage", "unlogged salvage", "unsaved salvage", "incomplete salvage", "retried salvage", "salvage command",
	"dropped salvage", "extraction", "void", "survivor", "row given up", "indexed file", "removed part returns",
	"forced generation", "catalog fork", "adopted catalog", "early commit", "late second copy",
}

func newSchedule(seed uint64) *world {
	w := newWorld(seed, profiles[seed%uint64(len(profiles))])
	w.hasPacks = seed/uint64(len(profiles))%2 == 1
	return w
}

func TestSchedules(t *testing.T) { runSchedules(t, newSchedule, *scheduleCount, requiredOccurrences) }

// runSchedules runs count schedules from -first-seed. With -schedules of 1,000 or more they must reach requiredOccurrences.
func runSchedules(t *testing.T, newSchedule func(seed uint64) *world, count uint64, requiredOccurrences []string) {
	if *isTraced {
		if failure := newSchedule(*firstSeed).run(); failure != "" {
			t.Fatal(failure)
		}
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // A schedule keeps a few megabytes, and allocates far more.
	var nextOffset atomic.Uint64
	var failureCount atomic.Int64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	coverage := map[string]int{}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := nextOffset.Add(1) - 1; offset < count && failureCount.Load() < *maxFailures; offset = nextOffset.Add(1) - 1 {
				w := newSchedule(*firstSeed + offset)
				if failure := w.run(); failure != "" {
					failureCount.Add(1)
					t.Errorf("violation with -first-seed %d (%s): %s", *firstSeed+offset, w.profile.name, failure)
				}
				mutex.Lock()
				for occurrence, count := range w.coverage {
					coverage[occurrence] += count
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("occurrences in %d schedules: %v", count, coverage)
	for _, occurrence := range requiredOccurrences {
		if coverage[occurrence] == 0 && *scheduleCount >= 1000 && !t.Failed() {
			t.Errorf("no schedule reached %q", occurrence)
		}
	}
}

// These seeds have shown a violation, which the journal describes.
func TestRegressionSchedules(t *testing.T) {
	// A seed selects its profile by index, so the list must be that of the time of its violation.
	earlierProfiles := slices.DeleteFunc(slices.Clone(profiles), func(p profile) bool { return p.slowNodes })
	if len(earlierProfiles) != 15 {
		t.Fatalf("%d profiles, expected 15: omit the new ones from earlierProfiles", len(earlierProfiles))
	}
	for _, seed := range []uint64{
		930045026, 930139389, 930166556, 950048593, 950064268, 950103779, 950118701, 950138228, 960005023, 960011804, 970063363,
		980025731, 980053421, 990015314, 1010186892, 1010146326, 2051006231, 2702021803, 2702026043, 2704076819, 2704186724,
	} {
		for _, hasPacks := range []bool{false, true} {
			w := newWorld(seed, earlierProfiles[seed%uint64(len(earlierProfiles))])
			w.hasPacks = hasPacks
			if failure := w.run(); failure != "" {
				t.Errorf("violation with seed %d, profile %q, hasPacks %t: %s", seed, w.profile.name, hasPacks, failure)
			}
		}
	}
}

// TEST-930: two syncs of a slow disk end 11 s after the other faults.
func TestScheduleWithLateSyncCompletesRestore(t *testing.T) {
	const seed = 9530003289
	if failure := newSchedule(seed).run(); failure != "" {
		t.Errorf("violation with seed %d: %s", uint64(seed), failure)
	}
}

func TestScheduleIsDeterministic(t *testing.T) {
	for seed := range uint64(2 * len(profiles)) {
		first, second := newSchedule(seed), newSchedule(seed)
		if first.run() != second.run() || first.sequence != second.sequence || !maps.Equal(first.coverage, second.coverage) {
			t.Errorf("two runs of seed %d differ: %d and %d events", seed, first.sequence, second.sequence)
		}
	}
}

// TEST-929: two old disks return after a wipe, beside a replica that has joined the new group after the loss of its journal.
func TestTwoOldDisksBesideNewMemberAreOutsideFaultModel(t *testing.T) {
	const seed = 8300000028
	if failure := newSchedule(seed).run(); failure != "" {
		t.Errorf("violation with seed %d: %s", uint64(seed), failure)
	}
}

// HANG-933: only the witness has the vote that supersedes an entry.
func TestScheduleWithSupersededVoteConverges(t *testing.T) {
	const seed = 8300803230
	if failure := newSchedule(seed).run(); failure != "" {
		t.Errorf("violation with seed %d: %s", uint64(seed), failure)
	}
}
