package admin

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// findOnlyFailedLink returns the names of two replicas without a link, if the third has links to both. Otherwise it returns nil.
func (e *evaluator) findOnlyFailedLink(replicas []shard.GroupStatus) (endpoints []string) {
	for _, replica := range replicas {
		for _, name := range e.reports[replica.Node].UnlinkedNodes {
			endpoints = append(endpoints, replica.Node, name)
		}
	}
	slices.Sort(endpoints)
	if endpoints = slices.Compact(endpoints); len(endpoints) != 2 || len(replicas) != topology.ReplicaCount {
		return nil
	}
	return endpoints
}

// findRelayedVoter returns an absent voter of the catalog whose report has arrived through a relay, or "".
func (e *evaluator) findRelayedVoter() string {
	for _, name := range e.catalog.AbsentVoters {
		if e.reports[name].RelayNode != "" {
			return name
		}
	}
	return ""
}

// findRegistryReader returns a node whose report proves that etcd has a quorum, or "".
func (e *evaluator) findRegistryReader() string {
	for _, node := range e.topology.ListNodes() {
		if e.reports[node.Name].HasReadRegistry {
			return node.Name
		}
	}
	return ""
}
