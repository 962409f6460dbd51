package history

import "testing"

// useTwoShards returns build for a cluster in which the insert of the example can be handed off.
func useTwoShards(build func(*example)) func(*example) {
	return func(e *example) {
		build(e)
		e.ShardCount = 2
		for index := range e.Inserts {
			e.Inserts[index].CanBePending = e.Batches[0].Shard == 0
		}
	}
}

// addMove adds an insert that shard 1 stores and loses in a fork, and that shard 2 stores after a retry.
func (e *example) addMove() {
	e.addDataLossFault(lostHolder, func() { e.addInsert(Succeeded); e.addRead(0, 1).Shard = 1 }, func() { e.addInsert(Succeeded) })
	e.addRead(0, 1).Shard = 2
}

// addStaleReplicaRead adds a fault that leaves the registry intact, optionally a recovery, and a stale read of shard.
func (e *example) addStaleReplicaRead(shard int, hasRecovered bool) {
	e.Faults = append(e.Faults, Fault{Start: 1, End: 2})
	if hasRecovered {
		e.RecoveryTimes = append(e.RecoveryTimes, 3)
	}
	read := e.addRead()
	read.Shard, read.IsStale = shard, true
}

func TestCheckFindsViolationOfPlacement(t *testing.T) {
	requireViolations(t, []violationCase{
		{"moved without a disaster", CountedOnce, useTwoShards(func(e *example) {
			e.addInsert(Succeeded)
			e.addRead(0, 1).Shard = 1
			e.addInsert(Succeeded)
			e.addRead(0, 1).Shard = 2
		})},
		{"moved although stored before the fork", CountedOnce, useTwoShards(func(e *example) { e.addInsert(Succeeded); e.addMove() })},
		{"moved although it names its shard", CountedOnce, useTwoShards(func(e *example) { e.Batches[0].Shard = 1; e.addMove() })},
		{"in two shards at the end", CountedOnce, useTwoShards(func(e *example) {
			e.addMove()
			e.Reads[1].IsFinal = true
			e.addFinalRead(0, 1)
		})},
		{"lost although another shard stored it", SavedIsPresent, useTwoShards(func(e *example) {
			e.addDataLossFault(lostHolder, func() { e.addInsert(Succeeded); e.addRead(0, 1).Shard = 2 }, func() { e.addRead() })
		})},
		{"pending conflict stored", BadDataIsRejected, useTwoShards(func(e *example) {
			e.Batches[0].Defect = TokenConflict
			e.addInsert(Succeeded)
			e.addRead(0, 1)
		})},
		{"replica is stale after the recovery", StaleNeedsOutage, useTwoShards(func(e *example) { e.addStaleReplicaRead(1, true) })},
		{"cluster is stale with a valid registry", StaleNeedsOutage, useTwoShards(func(e *example) { e.addStaleReplicaRead(0, false) })},
	})
}

func TestCheckAcceptsPlacement(t *testing.T) {
	requireNoViolations(t, map[string]func(*example){
		"moved after a fork":            useTwoShards(func(e *example) { e.addMove(); e.addRead().Shard = 1 }),
		"pending conflict acknowledged": useTwoShards(func(e *example) { e.Batches[0].Defect = TokenConflict; e.addInsert(Succeeded); e.addRead() }),
		"replica lacks another shard":   useTwoShards(func(e *example) { e.addStaleReplicaRead(1, false) }),
	})
}
