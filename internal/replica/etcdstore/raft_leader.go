package etcdstore

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A follower of etcd forwards a write to its leader, and then waits to hear of the commit and to apply it. A node that writes often
// therefore moves to the leader, which saves a round trip and waits for no slow follower (journal/commit-latency.md). Idle nodes stay spread over the members.

const (
	// writesPerLeaderSearch makes the calls of a search negligible, and keeps a node from a leader that it has just left after a failure.
	writesPerLeaderSearch = 40
	// maxShardsAtLeader is the size of a cluster above which its calls stay spread, because one member could not serve them all.
	maxShardsAtLeader = 64
)

// leaderSearch is guarded by Store.mutex.
type leaderSearch struct {
	member     int    // The leader of raftTerm.
	raftTerm   uint64 // 0 if none is known.
	writeCount int    // Since the last search, through other members than a known leader.
}

// recordWrite follows a successful write through member.
func (s *Store) recordWrite(member int, raftTerm uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	search := &s.leaderSearch
	if search.member == member && search.raftTerm == raftTerm || s.shardCount > maxShardsAtLeader {
		return
	}
	if search.writeCount++; search.writeCount == writesPerLeaderSearch {
		search.writeCount = 0
		go s.moveToLeader(member)
	}
}

// moveToLeader replaces previous with the first member that says that it leads, unless its term is behind that of previous.
func (s *Store) moveToLeader(previous int) {
	for offset := range s.members {
		member := (previous + offset) % len(s.members)
		ctx, cancel := context.WithTimeout(s.client.Ctx(), minTimeout)
		status, err := etcdserverpb.NewMaintenanceClient(singleAttemptConnection{s.connections[member]}).Status(ctx, &etcdserverpb.StatusRequest{})
		if cancel(); err != nil || status.GetLeader() != status.GetHeader().GetMemberId() || len(status.GetErrors()) > 0 {
			continue
		}
		s.mutex.Lock()
		isCurrent := status.GetRaftTerm() >= s.memberStates[previous].raftTerm
		if isCurrent && s.member == previous {
			s.member, s.leaderSearch = member, leaderSearch{member: member, raftTerm: status.GetRaftTerm()}
		}
		if s.mutex.Unlock(); isCurrent {
			return
		}
	}
}
