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
