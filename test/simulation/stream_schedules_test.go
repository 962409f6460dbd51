package simulation

import (
	"slices"
	"testing"
)

// streamProfiles has each of profiles, and those in which streams move between shards whose histories fork.
var streamProfiles = append([]profile{
	{name: "moves", shardCounts: []int{2, 3}, wipe: true, rollback: true},
	{name: "moves and forks", shardCounts: []int{2}, wipe: true, rollback: true, emptyDisk: true, manyDisks: true, assumeLost: true},
	{name: "moves and repeated forks", shardCounts: []int{2}, wipe: true, emptyDisk: true, oldDisk: true, manyDisks: true, assumeLost: true},
	{name: "moves and lost journals", shardCounts: []int{2}, wipe: true, loseJournals: true},
	{name: "moves and lost rows", shardCounts: []int{2}, corruptPart: true, loseRows: true},
	{name: "moves and lost DDL", shardCounts: []int{2}, hasVoters: true, wipe: true, emptyDisk: true, manyDisks: true, assumeLost: true},
}, profiles[1:]...)

var requiredStreamOccurrences = []string{
	"overlap", "duplicate batch", "batch without rows", "misplaced batch", "released batch", "paused batch", "undecided batch", "moved stream",
	"replayed batch", "rebuilt offsets", "superseded salvage", "overlap salvage", "fork", "void", "drop", "expired row", "forced generation",
	"completed batch", "resent batch", "backup of offsets",
}

func newStreamSchedule(seed uint64) *world {
	faults := streamProfiles[seed%uint64(len(streamProfiles))]
	faults.hasStreams = true
	return newWorld(seed, faults)
}

// TestStreamSchedules runs a quarter of -schedules.
func TestStreamSchedules(t *testing.T) {
	runSchedules(t, newStreamSchedule, max(*scheduleCount/4, 1), requiredStreamOccurrences)
}

// These seeds have shown a violation, which the journal describes.
func TestRegressionStreamSchedules(t *testing.T) {
	for seed, profileName := range map[uint64]string{
		112793: "moves and repeated forks", 117722: "all faults", 118151: "moves and lost DDL", 280110602: "moves and repeated forks", 280118449: "lost journals",
		280401518: "moves and lost DDL", 3100000966: "repeated forks", 3300632330: "moves and repeated forks",
	} {
		faults := streamProfiles[slices.IndexFunc(streamProfiles, func(p profile) bool { return p.name == profileName })]
		faults.hasStreams = true
		if failure := newWorld(seed, faults).run(); failure != "" {
			t.Errorf("violation with seed %d, profile %q: %s", seed, profileName, failure)
		}
	}
}
