package replica

import (
	"errors"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
)

// ErrRefused is wrapped by the fatal error of a process that an older one of its node has refused.
var ErrRefused = errors.New("an older process of this node runs in a complete shard that this one does not reach")

// refusalState is what processTable.checkRegistrations keeps of its previous call.
type refusalState struct {
	wasShardComplete     bool
	unreachableSuccessor manifest.ProcessID // Of this node.
}

// isShardComplete reports whether this process receives the heartbeats of both other replicas.
func (t *processTable) isShardComplete() bool {
	for replica := range topology.ReplicaCount {
		if replica != t.ownReplica && t.selectProcess(replica) == 0 {
			return false
		}
	}
	return true
}

// isUnreachableSuccessor reports whether registered supersedes the process of replica, and no replica that this one hears receives its heartbeats.
func (t *processTable) isUnreachableSuccessor(replica int, registered etcdstore.Incarnation) bool {
	current := t.lastCounted[replica]
	if replica == t.ownReplica {
		current = t.own.Process
	}
	return slices.Contains(registered.Supersedes, current) && !slices.Contains(t.listProcesses(replica), registered.Process)
}

// checkRegistrations applies what etcd holds for the shard, and reports whether this process may overwrite its node's key.
//
// A replacement reaches a peer. A new process that none of three running ones hears has quorums only with other second processes, so
// it belongs to a clone of the cluster, and supersedes nothing. The process of its node refuses it at the second check, which gives a
// replacement the time to connect. One check that finds a heartbeat late decides nothing.
func (t *processTable) checkRegistrations(registrations [topology.ReplicaCount]etcdstore.Incarnation, isNew func(etcdstore.Incarnation) bool) (mayRegister bool) {
	previous, isComplete := t.refusal, t.isShardComplete()
	t.refusal, mayRegister = refusalState{wasShardComplete: isComplete}, true
	for replica, registered := range registrations {
		switch {
		case !isComplete && !previous.wasShardComplete || !isNew(registered) || !t.isUnreachableSuccessor(replica, registered):
			t.applyRegistration(replica, registered)
		case replica != t.ownReplica:
		case isComplete && previous.unreachableSuccessor == registered.Process:
			t.own.Refused = addProcesses(t.own.Refused, maxSupersedesCount, registered.Process)
			t.supersedeProcesses(true, registered.Process)
		default:
			t.refusal.unreachableSuccessor, mayRegister = registered.Process, false
		}
	}
	return mayRegister
}
