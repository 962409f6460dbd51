package replica

import (
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
)

const duplicatedReplica = 2

// createProcessTables returns those of two replicas, and of two processes of the third.
func createProcessTables() (first, second, older, newer *processTable) {
	create := func(replica int, process manifest.ProcessID) *processTable {
		return &processTable{ownReplica: replica, own: etcdstore.Incarnation{Process: process}}
	}
	return create(0, 10), create(1, 20), create(duplicatedReplica, 32), create(duplicatedReplica, 31)
}

// exchangeHeartbeats replaces the links of tables by one between each two neighbors, and lets the reports spread.
func exchangeHeartbeats(tables ...*processTable) {
	senders := map[manifest.ProcessID]*processTable{}
	for index, table := range tables {
		table.streams, senders[table.own.Process] = nil, table
		for _, neighbor := range tables[max(0, index-1):min(index+2, len(tables))] {
			if neighbor != table {
				table.streams = append(table.streams, &inboundStream{replica: neighbor.ownReplica, process: neighbor.own.Process})
			}
		}
	}
	for range 2 * len(tables) {
		for _, table := range tables {
			for _, stream := range table.streams {
				table.applyReports(stream, senders[stream.process].buildReports())
			}
			table.selectProcess(duplicatedReplica)
		}
	}
}

func requireCountedProcess(t *testing.T, expected manifest.ProcessID, tables ...*processTable) {
	t.Helper()
	for _, table := range tables {
		if actual := table.selectProcess(duplicatedReplica); actual != expected {
			t.Fatalf("replica %d counts process %d, expected %d", table.ownReplica, actual, expected)
		}
	}
}

func requireOnlyOlderExits(t *testing.T, older, newer *processTable) {
	t.Helper()
	if olderExits, newerExits := older.isSuperseded(older.own.Process), newer.isSuperseded(newer.own.Process); !olderExits || newerExits {
		t.Fatalf("the older process exits: %t, the newer: %t; expected only the older", olderExits, newerExits)
	}
}

func TestUnorderedProcessesCountOnlyAfterRegistration(t *testing.T) {
	first, second, older, newer := createProcessTables()
	exchangeHeartbeats(older, first, second, newer)
	requireCountedProcess(t, 0, first, second)
	newer.applyRegistration(duplicatedReplica, older.own) // Only this process reaches etcd.
	exchangeHeartbeats(older, first, second, newer)
	requireCountedProcess(t, 0, first)
	requireCountedProcess(t, newer.own.Process, second)
	requireOnlyOlderExits(t, older, newer)
}

func TestReplacedProcessIsSupersededWithoutEtcd(t *testing.T) {
	first, second, older, newer := createProcessTables()
	exchangeHeartbeats(first, second, older)
	exchangeHeartbeats(first, second, newer)
	exchangeHeartbeats(older, first) // It returns to the peer that has never had a link from its successor.
	requireCountedProcess(t, 0, first)
	requireOnlyOlderExits(t, older, newer)
}

func TestOnlyProcessCountsAfterAnyRollback(t *testing.T) {
	first, _, older, newer := createProcessTables()
	ancient := etcdstore.Incarnation{Process: 99, Supersedes: []manifest.ProcessID{98}}
	older.applyRegistration(duplicatedReplica, ancient)
	exchangeHeartbeats(first, older)
	for _, registered := range []etcdstore.Incarnation{{}, newer.own, older.own, {}, ancient} {
		first.applyRegistration(duplicatedReplica, registered)
		newer.applyRegistration(duplicatedReplica, registered)
		exchangeHeartbeats(first, newer)
		requireCountedProcess(t, newer.own.Process, first)
		if newer.isSuperseded(newer.own.Process) {
			t.Fatalf("registration %+v ends the only process", registered)
		}
	}
}

func TestProcessCountedLaterPrevailsOverRegistration(t *testing.T) {
	first, _, older, newer := createProcessTables()
	registered := newer.own
	exchangeHeartbeats(first, older)
	exchangeHeartbeats(first, newer)
	older.applyRegistration(duplicatedReplica, registered)
	first.applyRegistration(duplicatedReplica, older.own)
	exchangeHeartbeats(older, first, newer)
	requireOnlyOlderExits(t, older, newer)
	requireCountedProcess(t, newer.own.Process, first)
}

func TestOneOfTwoMutualSuccessorsRemains(t *testing.T) {
	first, _, remaining, exiting := createProcessTables()
	remainingRegistration, exitingRegistration := remaining.own, exiting.own
	remaining.applyRegistration(duplicatedReplica, exitingRegistration)
	exiting.applyRegistration(duplicatedReplica, remainingRegistration)
	remaining.applyRegistration(duplicatedReplica, exiting.own)
	exchangeHeartbeats(remaining, first, exiting)
	requireOnlyOlderExits(t, exiting, remaining)
	requireCountedProcess(t, remaining.own.Process, first)
}
