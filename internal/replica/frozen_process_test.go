package replica

import (
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
)

// etcd has lost its record of the frozen process, which has the highest ID.
func TestFrozenProcessDoesNotEndRestartedReplacement(t *testing.T) {
	const frozenID = 100
	peerTable := &processTable{ownReplica: 1, own: etcdstore.Incarnation{Process: 1}}
	frozen := &processTable{own: etcdstore.Incarnation{Process: frozenID}}
	var replacement *processTable
	for restartCount := range manifest.ProcessID(maxSupersedesCount + 3) {
		replacement = &processTable{own: etcdstore.Incarnation{Process: frozenID - restartCount}}
		peerTable.streams = []*inboundStream{{process: replacement.own.Process}}
		peerTable.applyReports(peerTable.streams[0], replacement.buildReports())
		peerTable.selectProcess(0)
		replacement.applyReports(&inboundStream{replica: 1, process: 1}, peerTable.buildReports())
	}
	frozen.applyRegistration(0, replacement.own)
	replacement.applyRegistration(0, frozen.own)
	peerTable.applyRegistration(0, frozen.own)
	for name, table := range map[string]*processTable{"frozen": frozen, "replacement": replacement, "peer": peerTable} {
		table.applyRegistration(0, replacement.own)
		if table.isSuperseded(replacement.own.Process) || !table.isSuperseded(frozenID) {
			t.Errorf("%s: claims %v, expected that only process %d is superseded", name, table.claims, frozenID)
		}
	}
}

// restartProcessTable returns the table of the next process on the disk of previous.
func restartProcessTable(previous *processTable) *processTable {
	next := &processTable{ownReplica: previous.ownReplica, own: etcdstore.Incarnation{Process: previous.own.Process + 100}}
	next.setHistory(previous.getHistory())
	return next
}

// etcd was wiped, and the replacement and both peers have restarted.
func TestFrozenProcessExitsAfterRestartOfPeers(t *testing.T) {
	first, second, frozen, replacement := createProcessTables()
	exchangeHeartbeats(first, frozen, second)
	exchangeHeartbeats(first, replacement, second)
	first, second, replacement = restartProcessTable(first), restartProcessTable(second), restartProcessTable(replacement)
	exchangeHeartbeats(first, replacement, second)
	frozen.applyRegistration(duplicatedReplica, replacement.own)
	replacement.applyRegistration(duplicatedReplica, frozen.own)
	exchangeHeartbeats(frozen, first, second, replacement)
	requireOnlyOlderExits(t, frozen, replacement)
	requireCountedProcess(t, replacement.own.Process, second)
}

// The frozen process is verified, but lacks the entries of its replacement, which is down when it resumes.
func TestRestartedPeerDoesNotCountFrozenProcess(t *testing.T) {
	peer, _, frozen, replacement := createProcessTables()
	exchangeHeartbeats(peer, frozen)
	peer = restartProcessTable(peer)
	exchangeHeartbeats(peer, replacement)
	peer = restartProcessTable(peer)
	exchangeHeartbeats(peer, frozen)
	requireCountedProcess(t, 0, peer)
	requireOnlyOlderExits(t, frozen, replacement)
}

// The frozen process had not registered, and no peer has counted either. It is correct that it exits, and not its copy.
func TestExpectedFailureProcessThatFrozeBeforeRegistrationEndsItsCopy(t *testing.T) {
	_, _, frozen, replacement := createProcessTables()
	replacement.applyRegistration(duplicatedReplica, etcdstore.Incarnation{})
	frozen.applyRegistration(duplicatedReplica, replacement.own)
	replacement.applyRegistration(duplicatedReplica, frozen.own)
	requireOnlyOlderExits(t, replacement, frozen)
}
