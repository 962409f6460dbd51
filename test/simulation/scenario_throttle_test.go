package simulation

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
)

var throttleScenarios = []scenario{
	{name: "merges-are-behind", adjustLimits: useSmallPartLimit, run: runMergesAreBehind},
	{name: "backfill-waits-before-live-inserts", adjustLimits: usePartLimitOfFifty, run: runBackfillWaitsBeforeLiveInserts},
	{name: "table-has-too-many-parts", adjustLimits: useSmallTableLimit, run: runTableHasTooManyParts},
	{name: "equal-insert-beside-full-partition", adjustLimits: useSmallPartLimit, run: runEqualInsertBesideFullPartition},
	{name: "only-renewed-ticket-lasts", run: runOnlyRenewedTicketLasts},
	{name: "unrenewed-ticket-causes-no-entry", run: runUnrenewedTicketCausesNoEntry},
	{name: "long-build-keeps-no-abandoned-files", adjustLimits: useFrequentCheckpoints, run: runLongBuildKeepsNoAbandonedFiles},
}

// reserveNewBlock reserves a block ID that no insert has.
func (s *script) reserveNewBlock(partition string, isThrottled bool) replication.Reply {
	return s.call(s.makeReservation(partition, isThrottled))
}

func (s *script) makeReservation(partition string, isThrottled bool) *replication.Request {
	return &replication.Request{Reserve: &reservation.Request{
		TableVersion: s.nodes[s.clients.leader].machine.Manifest().Version,
		Blocks:       []manifest.Block{{ID: schema.BlockID{0xff, 0xff, 0xff, 0xff}, BlockIdentity: manifest.BlockIdentity{PartitionCount: 1}}},
		Partitions:   []string{partition}, IsThrottled: isThrottled,
	}}
}

// The leader delays and then refuses reservations, so that nothing is staged for a refused insert.
func runMergesAreBehind(s *script, r1, r2, r3 *node) {
	s.holdSteps(mergeStep, r1)
	for range 3 {
		s.saveNew("3")
	}
	s.waitForSync(r2, r3)
	first, second, third := s.reserveNewBlock("3", true), s.reserveNewBlock("3", true), s.reserveNewBlock("3", true)
	if first.Outcome != replication.Done || first.Delay != 0 || second.Delay < time.Second || third.Code != errcode.TooManyParts {
		s.fail("replies %+v, %+v and %+v, expected a ticket, a delay and a refusal", first, second, third)
	}
	for _, reply := range []replication.Reply{s.reserveNewBlock("3", false), s.reserveNewBlock("2", true)} {
		if reply.Outcome != replication.Done || reply.Delay != 0 {
			s.fail("a small insert, or one into another partition, got %+v", reply)
		}
	}
	s.saveNew("3")
	s.saveNew("3")
	s.waitForSync(r2, r3)
	if reply := s.reserveNewBlock("3", false); reply.Code != errcode.TooManyParts {
		s.fail("a reservation at MaxPartsInPartition got %+v", reply)
	} else if actual := r1.machine.DescribePartLimit(); actual != reply.Message {
		s.fail("the status has the refusal %q, expected %q", actual, reply.Message)
	}
}

func usePartLimitOfFifty(limits *replication.Limits) {
	limits.MaxPartsInPartition, limits.MergePolicy.AgeScale = 50, time.Second
}

// The partition has the most parts with which a live insert does not wait.
func runBackfillWaitsBeforeLiveInserts(s *script, r1, r2, r3 *node) {
	s.holdSteps(mergeStep, r1)
	for range 10 {
		s.saveNew("3")
	}
	s.waitForSync(r2, r3)
	s.waitFor("a merge is pending", r1.machine.Inventory().HasMerges)
	backfill := s.makeReservation("3", true)
	backfill.Reserve.IsBackfill = true
	if first, second := s.call(backfill), s.call(backfill); first.Outcome != replication.Done || first.Delay != 0 || second.Code != errcode.TooManyParts || second.Delay <= 0 {
		s.fail("replies %+v and %+v, expected a ticket, and a time after which to ask again", first, second)
	}
	if reply := s.reserveNewBlock("3", true); reply.Outcome != replication.Done || reply.Delay != 0 {
		s.fail("a live insert got %+v", reply)
	}
	s.runFor(2 * time.Second)
	if reply := s.call(backfill); reply.Outcome != replication.Done || reply.Delay < time.Second {
		s.fail("the repeated reservation got %+v, expected a ticket with a delay", reply)
	}
}

func useSmallTableLimit(limits *replication.Limits) {
	limits.MaxUnmergedParts, limits.MergePolicy.AgeScale = 6, time.Second
}

// No partition is near its limit, but all together are at that of the table.
func runTableHasTooManyParts(s *script, r1, r2, r3 *node) {
	merges := s.holdSteps(mergeStep, r1)
	for range 7 {
		s.saveNew("2", "3")
	}
	s.waitForSync(r2, r3)
	if reply := s.reserveNewBlock("1", false); reply.Code != errcode.TooManyParts {
		s.fail("a reservation at MaxUnmergedParts got %+v", reply)
	} else if actual := r1.machine.DescribePartLimit(); actual != reply.Message || !r1.machine.AreMergesBehind() {
		s.fail("the status has the refusal %q, expected %q", actual, reply.Message)
	}
	merges.release()
	s.waitFor("the merges have caught up", func() bool { return !r1.machine.AreMergesBehind() })
	s.saveNew("1")
}

// Another client is refused for longer than the window, while the partition of the repeated insert takes rows.
func runEqualInsertBesideFullPartition(s *script, r1, r2, r3 *node) {
	s.holdSteps(mergeStep, r1)
	for range 5 {
		s.saveNew("2")
	}
	s.waitForSync(r2, r3)
	repeated := s.saveWithWindow(10)
	for range 3 {
		if reply := s.reserveNewBlock("2", false); reply.Code != errcode.TooManyParts {
			s.fail("a reservation at MaxPartsInPartition got %+v", reply)
		}
		s.runFor(5 * time.Second)
	}
	s.checkRepeat(repeated, 2)
}

// Each of three tickets has a staged file. The writer of the second dies, and the others keep building.
func runLongBuildKeepsNoAbandonedFiles(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	var tickets [3]manifest.Ticket
	for index := range tickets {
		tickets[index] = s.reserveNewBlock("3", false).Ticket
		records, blockID := r1.listPartFiles()[0].records, s.createInsertInto("3").getBlock().ID
		r2.deliver(r2.process, func() { r2.addStagedBlock(tickets[index], records, blockID) })
	}
	renewed := []manifest.Ticket{tickets[0], tickets[2]}
	for start := s.now; s.now < start+2*time.Minute; {
		s.runFor(reservation.RenewalInterval)
		for _, ticket := range renewed {
			s.call(&replication.Request{Renew: &ticket})
		}
	}
	var stagedTickets []manifest.Ticket
	for _, staged := range r2.machine.Inventory().ListStagedFiles() {
		stagedTickets = append(stagedTickets, staged.Ticket)
	}
	if !slices.Equal(stagedTickets, renewed) {
		s.fail("the staged files have the tickets %v, expected %v", stagedTickets, renewed)
	}
	for _, ticket := range renewed {
		if reply := s.call(&replication.Request{Commit: &replication.Commit{Ticket: ticket}}); reply.Outcome != replication.Done {
			s.fail("the commit of a renewed ticket got %+v", reply)
		}
	}
	s.saveNew("3")
}

func runOnlyRenewedTicketLasts(s *script, r1, _, _ *node) {
	abandoned, renewed := s.reserveNewBlock("3", false).Ticket, s.reserveNewBlock("3", false).Ticket
	for start := s.now; s.now < start+11*time.Minute; {
		s.runFor(reservation.RenewalInterval)
		s.call(&replication.Request{Renew: &renewed})
		if s.now > start+2*time.Minute && r1.machine.Manifest().TicketFloor <= abandoned.Sequence {
			s.fail("the abandoned ticket still keeps staged files after %v", s.now-start)
		}
	}
	if reply := s.call(&replication.Request{Commit: &replication.Commit{Ticket: renewed}}); reply.Outcome != replication.Done {
		s.fail("the commit of the renewed ticket got %+v", reply)
	}
}

// OTHER-931: the leader finds no open ticket at one check. The next ticket is never renewed, and the one after it is released.
func runUnrenewedTicketCausesNoEntry(s *script, r1, _, _ *node) {
	s.runFor(15 * time.Second)
	s.reserveNewBlock("3", false)
	released := s.reserveNewBlock("3", false).Ticket
	s.call(&replication.Request{Release: &released})
	s.runFor(30 * time.Second)
	if closed := r1.machine.Manifest().ClosedTickets; closed != nil {
		s.fail("the leader has logged ClosedTickets %+v, expected none without a renewed ticket", *closed)
	}
}
