package simulation

import (
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var queueProfiles = []profile{
	{name: "queue and crashes", shardCounts: []int{2, 3}},
	{name: "queue and wipes", shardCounts: []int{2, 3}, wipe: true, rollback: true, silentRollback: true, emptyDisk: true, corruptPart: true},
	{name: "queue and forks", shardCounts: []int{2}, wipe: true, rollback: true, emptyDisk: true, manyDisks: true, assumeLost: true},
	{name: "queue and repeated forks", shardCounts: []int{2}, wipe: true, emptyDisk: true, oldDisk: true, manyDisks: true, assumeLost: true},
	{name: "queue and lost journals", shardCounts: []int{2}, wipe: true, loseJournals: true},
	{name: "queue and lost rows", shardCounts: []int{2}, corruptPart: true, loseRows: true},
	{name: "queue and lost DDL", shardCounts: []int{2}, hasVoters: true, wipe: true, emptyDisk: true, manyDisks: true, assumeLost: true},
}

func newQueueSchedule(seed uint64) *world {
	faults := queueProfiles[seed%uint64(len(queueProfiles))]
	faults.hasQueue = true
	return newWorld(seed, faults)
}

// TestQueueSchedules runs a fifth of -schedules.
func TestQueueSchedules(t *testing.T) {
	runSchedules(t, newQueueSchedule, max(*scheduleCount/5, 1),
		[]string{"queued insert", "delivery", "duplicate delivery", "rejected insert", "complete read", "repeated read", "fork", "drop", "void"})
}

func TestRegressionQueueSchedules(t *testing.T) {
	for seed, profileName := range map[uint64]string{
		// A void of a queued part is requested while the entry that dequeues it is in flight. With the last seed, that entry was withdrawn.
		3300321344: "queue and lost rows", 3300321757: "queue and lost rows", 4100013300: "queue and lost rows",
		4800000715: "queue and lost DDL", // The operator's last ATTACH has an unknown outcome.
	} {
		w := newQueueSchedule(seed)
		if w.profile.name != profileName {
			t.Fatalf("seed %d selects the profile %q, expected that of its violation", seed, w.profile.name)
		}
		if failure := w.run(); failure != "" {
			t.Errorf("violation with seed %d: %s", seed, failure)
		}
	}
}

// The script's shard queues the inserts of shard 2.
var queueScenarios = []scenario{
	{name: "drop-of-queued-insert", shardCount: 2, run: runDropOfQueuedInsert},
	{name: "read-during-delivery", shardCount: 2, run: runReadDuringDelivery},
	{name: "dequeue-after-fork", shardCount: 2, run: runDequeueAfterFork},
	{name: "void-after-withdrawn-dequeue", shardCount: 2, destroysRows: true, run: runVoidAfterWithdrawnDequeue},
	{name: "queued-conflict", shardCount: 2, run: runQueuedConflict},
}

const (
	queueReadsPath = "protocol/insertqueue/reads.go"
	lacksQueued    = "unmarked read lacks the queued"
)

var queueMutations = []mutation{
	{"queue-drop", "drop-of-queued-insert", "the removed .* is delivered|serves other rows", []edit{{
		"protocol/manifest/change.go", "\t\tchanged = append(changed, m.applyToDerivedPartitions(operation)...)\n", "",
	}}},
	{"queue-backlog-report", "read-during-delivery", lacksQueued, []edit{{queueReadsPath, "return len(r.Barriers) == 0 && ", "return "}}},
	{"queue-barrier", "read-during-delivery", lacksQueued, []edit{{queueReadsPath, "backlog.OldestIndex <= barrier.Index", "false"}}},
	{"queue-delivery-report", "read-during-delivery", lacksQueued, []edit{{queueReadsPath, ".Compare(delivery.Position) < 0", ".Compare(delivery.Position) < -1"}}},
	{"queue-fork", "dequeue-after-fork", "removes the undelivered", []edit{{"protocol/insertqueue/delivery.go", "return state.Contains(plannedAt) && ", "return "}}},
	{"withdrawn-dequeue-blocks-no-void", "void-after-withdrawn-dequeue", "until the missing parts are voided", []edit{{
		"protocol/replication/proposals.go", "p.dequeueIndex = min(p.dequeueIndex, p.tip.Position.Index)", "",
	}}},
	{"queue-rejected-id", "queued-conflict", "conflict with each other", []edit{{"protocol/replay/delivery.go", "block.ID, block.ContentHash, ", "block.ID, 0, "}}},
}

func (s *script) createInsertForHome(partitionIDs ...string) *insert {
	s.waitFor("shard 2 has started", func() bool { return s.catalog.committed.tables[1].IsStarted })
	home := s.groups[1]
	created := home.createInsertInto(partitionIDs...)
	for created.isRouted = true; s.routeInsert(created) != home; {
		created.nonce++
	}
	return created
}

func (s *script) enqueue(origin *insert) {
	isSaved := false
	s.startQueuedInsert(origin, s.catalog.committed.version, func(hasSucceeded bool) { isSaved = hasSucceeded })
	s.waitFor("the insert is queued", func() bool { return isSaved })
}

func (s *script) holdDeliveries() *hold {
	return s.holdMatching(func(next step) bool { return next.kind == deliveryStep })
}

func (s *script) waitForEmptyQueue() {
	s.waitFor("the queue is empty", func() bool { return !s.hasQueuedInserts() })
}

func runDropOfQueuedInsert(s *script, r1, r2, r3 *node) {
	deliveries := s.holdDeliveries()
	s.enqueue(s.createInsertForHome("1", "2", "3"))
	s.execute("ALTER TABLE t DROP PARTITION 1")
	s.execute("ALTER TABLE t DETACH PARTITION 2")
	s.waitForSync(r1, r2, r3)
	deliveries.release()
	s.waitForEmptyQueue()
}

// The first read finds the insert queued. The second reads the home before the delivery, and the queue after it.
func runReadDuringDelivery(s *script, _, _, _ *node) {
	const lateDelay = 3 * time.Second
	deliveries := s.holdDeliveries()
	s.enqueue(s.createInsertForHome("3"))
	s.groups[1].startInserts([]*insert{s.createInsertForHome("3")}, s.catalog.committed.version, 3, ignoreReply) // It finds the leader.
	s.runFor(time.Second)
	for range 20 { // A read ends if it meets a replica that is behind.
		s.startTableRead(func(*group) time.Duration { return 0 })
		s.startTableRead(func(g *group) time.Duration { return map[int]time.Duration{1: lateDelay}[g.shard] })
	}
	s.runFor(time.Second / 2)
	deliveries.release()
	s.waitForEmptyQueue()
	s.runFor(2 * lateDelay)
}

// The removal of an insert of the abandoned branch arrives when other inserts have taken its block number.
func runDequeueAfterFork(s *script, r1, r2, r3 *node) {
	s.createInsertForHome("3")
	s.waitForSync(r1, r2, r3)
	var late *replication.Request
	removals := s.holdMatching(func(next step) bool {
		if next.kind == requestStep && next.request.Dequeue != nil && late == nil {
			late = next.request
		}
		return next.kind == requestStep && next.request.Dequeue != nil
	})
	var deliveries *hold
	forkAfter(s, r1, r2, r3, func() {
		deliveries = s.holdDeliveries()
		for range 8 {
			s.enqueue(s.createInsertForHome("3"))
		}
		deliveries.release()
		s.waitForStep(removals)
		deliveries = s.holdDeliveries()
	})
	for range 8 {
		s.enqueue(s.createInsertForHome("3"))
	}
	removals.stop()
	s.call(late)
	s.runFor(deliveryTime)
	deliveries.release()
}

// An outage of the registry withdraws the entries that dequeue a part, which is then lost. No further entry follows.
func runVoidAfterWithdrawnDequeue(s *script, r1, r2, r3 *node) {
	var dequeue *replication.Dequeue
	removals := s.holdMatching(func(next step) bool {
		if next.kind != requestStep || next.request.Dequeue == nil || dequeue != nil {
			return false
		}
		dequeue = next.request.Dequeue
		return true
	})
	s.enqueue(s.createInsertForHome("3"))
	s.waitForStep(removals)
	s.waitForSync(r1, r2, r3)
	s.holdDeliveries()
	queuedKey := r1.listPartFiles()[0].records[0].key
	campaignsOfR2, campaignsOfR3 := s.holdCampaigns(r2), s.holdCampaigns(r3) // A new leader has no index of a withdrawn entry.
	for _, n := range s.nodes {
		s.registry.downUntil[n.replica] = s.now + time.Hour
	}
	waitForAttempt := s.startAttempt(s.createInsertInto("2")) // Its entry occupies the writer, so the others stay in the process.
	s.runFor(deliveryTime)
	for range 2 {
		r1.submit(&replication.Request{Dequeue: dequeue}, ignoreReply)
	}
	if waitForAttempt() { // The timeout of its append withdraws the entries. r1 can refuse writes earlier.
		s.fail("an insert was saved during the outage of the registry")
	}
	clear(s.registry.downUntil[:])
	s.waitForLeader(r1)
	campaignsOfR2.release()
	campaignsOfR3.release()
	s.waitForSync(r1, r2, r3)
	destroyRows(queuedKey, r1, r2, r3)
	s.voidMissing()
}

func runQueuedConflict(s *script, _, _, _ *node) {
	origin := s.createInsertForHome("2", "3")
	for content := range uint8(3) {
		attempt := *origin
		attempt.content = content
		s.enqueue(&attempt)
		s.waitForEmptyQueue()
	}
	if rejected := s.nodes[0].machine.Inventory().GetTotals().Rejected; rejected.RowCount != 4 {
		s.fail("%d rows are kept as rejected, expected 4", rejected.RowCount)
	}
}
