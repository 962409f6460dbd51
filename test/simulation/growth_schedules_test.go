package simulation

import "testing"

// growthProfiles have no voters, so the catalog never gives up a growth.
var growthProfiles = []profile{
	{name: "growth"},
	{name: "growth and rollbacks", wipe: true, rollback: true, silentRollback: true, emptyDisk: true},
	{name: "growth and old disks", wipe: true, rollback: true, oldDisk: true},
	{name: "growth and forks", wipe: true, rollback: true, emptyDisk: true, manyDisks: true, assumeLost: true},
	{name: "growth and repeated forks", wipe: true, emptyDisk: true, oldDisk: true, manyDisks: true, assumeLost: true},
	{name: "growth and lost rows", corruptPart: true, loseRows: true},
	{name: "growth and lost journals", wipe: true, loseJournals: true},
	{name: "growth and deletes", hasDeletes: true, wipe: true, rollback: true, emptyDisk: true, manyDisks: true, assumeLost: true},
}

var requiredGrowthOccurrences = []string{
	"added shard", "token in an added shard", "token in a former home", "completion in a former home", "query", "read across a drop",
	"fork", "void", "drop", "expired row", "fenced insert", "recorded loss",
}

func newGrowthSchedule(seed uint64) *world {
	faults := growthProfiles[seed%uint64(len(growthProfiles))]
	faults.grows, faults.shardCounts = true, []int{1, 1, 2}
	return newWorld(seed, faults)
}

// TestGrowthSchedules runs a fifth of -schedules.
func TestGrowthSchedules(t *testing.T) {
	runSchedules(t, newGrowthSchedule, max(*scheduleCount/5, 1), requiredGrowthOccurrences)
}

// A second forced epoch reaches only the registry, and a replica returns on an old disk. The operator must assume that replica lost.
func TestRegressionGrowthSchedule(t *testing.T) {
	const seed = 3401141772
	if failure := newGrowthSchedule(seed).run(); failure != "" {
		t.Errorf("violation with seed %d: %s", uint64(seed), failure)
	}
}

// TEST-927: the only intact disk has the file of a committed entry that its journal lacks, so the status names it.
func TestScheduleWithUnjournaledCommitConverges(t *testing.T) {
	const seed = 8200800156
	if failure := newGrowthSchedule(seed).run(); failure != "" {
		t.Errorf("violation with seed %d: %s", uint64(seed), failure)
	}
}

// OTHER-931: the first ticket after a check without open tickets is abandoned, and must not count as renewed.
func TestScheduleWithUnrenewedTicketBecomesIdle(t *testing.T) {
	const seed = 9520002618
	if failure := newGrowthSchedule(seed).run(); failure != "" {
		t.Errorf("violation with seed %d: %s", uint64(seed), failure)
	}
}
