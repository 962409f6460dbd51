package replica

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
)

const (
	// maxSupersedesCount bounds the list of one incarnation, and maxSupersededCount what a node remembers of its shard.
	maxSupersedesCount = 16
	maxSupersededCount = 1024
	// maxCountedCount bounds the processes of one replica that a peer passes on.
	maxCountedCount = 64
)

// processTable decides which process counts as each replica of the shard. It performs no I/O.
//
// Processes are ordered by causality, not by a counter or a clock, which a rollback or an old disk would rewind: a process
// supersedes those whose random IDs it finds in etcd or gets from a peer. A process that has ended before another starts cannot
// have learned that one's ID, so the only process of a node is never superseded. Two running processes can list each other.
// Each then knows both claims when it learns of the other's, so exactly one of them exits.
type processTable struct {
	ownReplica  int
	own         etcdstore.Incarnation
	streams     []*inboundStream // Those with a recent heartbeat.
	claims      []successionClaim
	lastCounted [topology.ReplicaCount]manifest.ProcessID
	// counted holds the processes that this node has counted as each peer. For ownReplica, it holds those that a peer had counted before this one.
	counted [topology.ReplicaCount][]manifest.ProcessID
	refusal refusalState
}

// inboundStream is one link from a process of another replica.
type inboundStream struct {
	replica         int
	process         manifest.ProcessID
	predecessor     manifest.ProcessID
	countedBefore   []manifest.ProcessID
	lastHeartbeatAt time.Time
	reports         []processReport // The last that it has sent.
}

// processReport describes its sender, or a process whose heartbeats the sender receives.
type processReport struct {
	Replica     int                   `cbor:"1,keyasint"`
	Incarnation etcdstore.Incarnation `cbor:"2,keyasint"`
	// Predecessor is the process that the sender had counted as the replica before this one.
	Predecessor manifest.ProcessID `cbor:"3,keyasint,omitempty"`
	Claims      []successionClaim  `cbor:"5,keyasint,omitempty"` // Against the process.
	// CountedBefore holds Predecessor, and the processes that the sender had counted before that.
	CountedBefore []manifest.ProcessID `cbor:"6,keyasint,omitempty"`
}

// successionClaim says that Successor lists Process as superseded.
type successionClaim struct {
	_         struct{}           `cbor:",toarray"`
	Successor manifest.ProcessID `json:"successor"`
	Process   manifest.ProcessID `json:"process"`
	IsCounted bool               `json:"is_counted"` // A peer has counted Successor after Process.
}

// overrules reports whether c cancels the opposite claim. The process that a peer has counted later has the newer journal.
func (c successionClaim) overrules(other successionClaim) bool {
	if c.Successor != other.Process || c.Process != other.Successor {
		return false
	}
	if c.IsCounted != other.IsCounted {
		return c.IsCounted
	}
	return c.Successor > other.Successor
}

// addProcesses returns a list with the last maxCount of processes and added, without repeats. It does not modify processes.
func addProcesses(processes []manifest.ProcessID, maxCount int, added ...manifest.ProcessID) []manifest.ProcessID {
	for _, process := range added {
		if process != 0 && !slices.Contains(processes, process) {
			processes = append(slices.Clip(processes), process)
		}
	}
	return processes[max(0, len(processes)-maxCount):]
}

func (t *processTable) addClaim(claim successionClaim) {
	if claim.Successor != claim.Process && !slices.Contains(t.claims, claim) {
		t.claims = append(t.claims[max(0, len(t.claims)+1-maxSupersededCount):], claim)
		// A frozen process that no list names any more supersedes what it finds in etcd when it resumes.
		if claim.Process == t.own.Process && slices.Contains(t.counted[t.ownReplica], claim.Successor) {
			t.addClaim(successionClaim{Successor: t.own.Process, Process: claim.Successor, IsCounted: true})
			t.supersedeProcesses(true, claim.Successor)
		}
	}
}

func (t *processTable) markSuperseded(successor etcdstore.Incarnation) {
	for _, process := range successor.Supersedes {
		t.addClaim(successionClaim{Successor: successor.Process, Process: process, IsCounted: slices.Contains(successor.Predecessors, process)})
	}
}

// listClaims returns the claims against process that it has not overruled.
func (t *processTable) listClaims(process manifest.ProcessID) (claims []successionClaim) {
	for _, claim := range t.claims {
		if claim.Process == process && !slices.ContainsFunc(t.claims, func(other successionClaim) bool { return other.overrules(claim) }) {
			claims = append(claims, claim)
		}
	}
	return claims
}

func (t *processTable) isSuperseded(process manifest.ProcessID) bool {
	return t.listClaims(process) != nil
}

// supersedeProcesses makes this process the successor of others of its node, unless it has a successor itself.
// isCounted says that a peer has counted them before this one.
func (t *processTable) supersedeProcesses(isCounted bool, processes ...manifest.ProcessID) {
	if t.isSuperseded(t.own.Process) {
		return
	}
	t.own.Supersedes = addProcesses(t.own.Supersedes, maxSupersedesCount, processes...)
	if isCounted {
		t.own.Predecessors = addProcesses(t.own.Predecessors, maxSupersedesCount, processes...)
	}
	t.markSuperseded(t.own)
}

// applyRegistration takes what etcd holds for replica.
func (t *processTable) applyRegistration(replica int, registered etcdstore.Incarnation) {
	t.markSuperseded(registered)
	if replica == t.ownReplica && registered.Process != t.own.Process {
		t.supersedeProcesses(false, append(slices.Clip(registered.Supersedes), registered.Process)...)
	}
}

func (t *processTable) applyReports(source *inboundStream, reports []processReport) {
	source.reports = reports
	for _, report := range reports {
		t.markSuperseded(report.Incarnation)
		for _, claim := range report.Claims {
			t.addClaim(claim)
		}
	}
	for _, report := range reports {
		if report.Incarnation.Process == t.own.Process {
			t.supersedeProcesses(true, report.Predecessor)
			t.counted[t.ownReplica] = addProcesses(t.counted[t.ownReplica], maxSupersededCount, report.CountedBefore...)
		}
	}
}

// listProcesses returns the running processes of replica that this node or a peer receives heartbeats from.
func (t *processTable) listProcesses(replica int) (processes []manifest.ProcessID) {
	if replica == t.ownReplica {
		processes = append(processes, t.own.Process)
	}
	for _, stream := range t.streams {
		for _, report := range stream.reports {
			if report.Replica == replica && !slices.Contains(processes, report.Incarnation.Process) {
				processes = append(processes, report.Incarnation.Process)
			}
		}
	}
	return processes
}

// isReceivedBy reports whether the last reports of process say that it receives the heartbeats of this one.
func (t *processTable) isReceivedBy(process manifest.ProcessID) bool {
	isOwn := func(report processReport) bool { return report.Incarnation.Process == t.own.Process }
	return slices.ContainsFunc(t.streams, func(stream *inboundStream) bool {
		return stream.process == process && slices.ContainsFunc(stream.reports, isOwn)
	})
}

// selectProcess returns the process that counts as replica, or 0 if that is unreachable or has two unordered processes.
func (t *processTable) selectProcess(replica int) (selected manifest.ProcessID) {
	candidates := slices.DeleteFunc(t.listProcesses(replica), t.isSuperseded)
	for _, stream := range t.streams {
		if len(candidates) == 1 && stream.process == candidates[0] {
			selected = stream.process
			if t.lastCounted[replica] != selected {
				stream.predecessor, t.lastCounted[replica] = t.lastCounted[replica], selected
				stream.countedBefore, t.counted[replica] = t.counted[replica], addProcesses(t.counted[replica], maxCountedCount, selected)
			}
		}
	}
	return selected
}

// buildReports passes on only what this node receives directly, so that no report circulates after its process has ended.
func (t *processTable) buildReports() []processReport {
	reports := []processReport{{Replica: t.ownReplica, Incarnation: t.own}}
	for _, stream := range t.streams {
		for _, report := range stream.reports {
			if report.Incarnation.Process == stream.process {
				report.Predecessor, report.CountedBefore, report.Claims = stream.predecessor, stream.countedBefore, t.listClaims(stream.process)
				reports = append(reports, report)
			}
		}
	}
	return reports
}
