package replica

import (
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
)

func TestNewProcessEndsTheLinkToItsPredecessor(t *testing.T) {
	var l links
	l.initialize(0, 10)
	isClosed := false
	l.peers[1].closeOutbound, l.peers[1].connectedAt = func() { isClosed = true }, time.Now().Add(-time.Minute)
	for _, process := range []manifest.ProcessID{20, 20, 21} {
		source := &inboundStream{replica: 1, process: process}
		l.processes.streams = []*inboundStream{source}
		l.processes.applyReports(source, []processReport{{Replica: 1, Incarnation: etcdstore.Incarnation{Process: process}}})
		l.updateProcesses()
		l.renewStream(source)
		if expected := process == 21; isClosed != expected {
			t.Fatalf("after a heartbeat of process %d: isClosed is %t, expected %t", process, isClosed, expected)
		}
		l.processes.streams = nil
		l.updateProcesses()
	}
}

func TestLinkFailsOnlyAfterTimeout(t *testing.T) {
	var l links
	l.initialize(0, 10)
	l.peers[2].deliveredAt = l.startedAt.Add(time.Hour)
	for replica, silenceStart := range map[int]time.Time{1: l.startedAt, 2: l.peers[2].deliveredAt} {
		for duration, expected := range map[time.Duration]bool{linkFailureTimeout: false, linkFailureTimeout + 1: true} {
			if actual := l.hasFailed(replica, silenceStart.Add(duration)); actual != expected {
				t.Errorf("replica %d after %s without a heartbeat: hasFailed is %t, expected %t", replica, duration, actual, expected)
			}
		}
	}
}

func TestLinkIsReplacedIfReachablePeerReceivesNothing(t *testing.T) {
	var l links
	l.initialize(0, 10)
	isClosed := false
	l.peers[1].closeOutbound, l.peers[1].connectedAt = func() { isClosed = true }, l.startedAt
	source := &inboundStream{replica: 1, process: 20}
	l.processes.streams = []*inboundStream{source}
	peerReport := processReport{Replica: 1, Incarnation: etcdstore.Incarnation{Process: 20}}
	ownReport := processReport{Replica: 0, Incarnation: etcdstore.Incarnation{Process: 10}}
	for _, step := range []struct {
		elapsed                            time.Duration
		reports                            []processReport
		isExpectedClosed, isExpectedFailed bool
	}{
		{time.Hour, []processReport{peerReport, ownReport}, false, false},
		{time.Hour + deliveryTimeout, []processReport{peerReport}, false, false},
		{time.Hour + deliveryTimeout + 1, []processReport{peerReport}, true, false},
		{time.Hour + linkFailureTimeout + 1, []processReport{peerReport}, true, true}, // OTHER-45
		{2 * time.Hour, []processReport{peerReport, ownReport}, true, false},
	} {
		now := l.startedAt.Add(step.elapsed)
		source.lastHeartbeatAt, l.peers[1].lastHeartbeatAt = now, now
		l.processes.applyReports(source, step.reports)
		l.updateProcesses()
		if l.expire(now, l.startedAt); isClosed != step.isExpectedClosed {
			t.Fatalf("after %s: isClosed is %t, expected %t", step.elapsed, isClosed, step.isExpectedClosed)
		}
		if hasFailed := l.hasFailed(1, now); hasFailed != step.isExpectedFailed {
			t.Fatalf("after %s: hasFailed is %t, expected %t", step.elapsed, hasFailed, step.isExpectedFailed)
		}
	}
}
