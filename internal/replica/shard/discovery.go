package shard

import (
	"context"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// discovery is what the replicas of a group say about their leader.
type discovery struct {
	leader    string
	responder string            // A replica that answered: the one that named leader, if any did.
	refusal   replication.Reply // Why there is no leader.
}

// discover asks the replicas of group, except excluded, who leads. Concurrent callers share one round.
func (c *Client) discover(group manifest.GroupID, excluded string) discovery {
	return c.discoverBefore(group, excluded, false)
}

// discoverBefore is discover with delegation.precedesStream.
func (c *Client) discoverBefore(group manifest.GroupID, excluded string, precedesStream bool) discovery {
	result, _, _ := c.discoveries.Do(group.String()+excluded, func() (any, error) { return c.queryReplicas(group, excluded, precedesStream), nil })
	return result.(discovery)
}

func (c *Client) queryReplicas(group manifest.GroupID, excluded string, precedesStream bool) discovery {
	result := discovery{refusal: replication.Reply{Outcome: replication.Refused, Code: errcode.TooFewLiveReplicas, Message: "no replica answered"}}
	if group.Shard < 1 || group.Shard > c.topology.GetShardCount() {
		result.refusal.Message = "this node's configuration lacks the shard"
		return result
	}
	answers, pendingCount := c.askReplicas(group, excluded, delegation{hedgeDelay: discoveryTimeout, precedesStream: precedesStream}), topology.ReplicaCount
	if excluded != "" {
		pendingCount--
	}
	var grace <-chan time.Time
	for ; pendingCount > 0 && result.leader == ""; pendingCount-- {
		select {
		case next := <-answers:
			if next.Reply != nil {
				result.add(next.Node, next.Reply)
			}
			if pendingCount == 2 && result.responder != "" {
				grace = time.After(discoveryGrace)
			}
		case <-grace:
			return result
		}
	}
	return result
}

// askReplicasDirectly is askReplicas without a delegate.
func (c *Client) askReplicasDirectly(group manifest.GroupID, excluded string) <-chan replicaAnswer {
	answers := make(chan replicaAnswer, topology.ReplicaCount)
	var finishedCount atomic.Int32
	for _, node := range c.topology.GetReplicas(group.Shard) {
		go func() {
			if node.Name != excluded {
				answers <- replicaAnswer{node.Name, c.queryReplica(group, node.Name)}
			}
			if finishedCount.Add(1) == topology.ReplicaCount {
				close(answers)
			}
		}()
	}
	return answers
}

// queryReplica returns what one replica says about the leader of group, or nil if it does not answer.
//
// A round ends with the first answer that names a leader, so later rounds share the call that a slow replica still has.
func (c *Client) queryReplica(group manifest.GroupID, nodeName string) *replication.Reply {
	reply, _, _ := c.replicaQueries.Do(group.Table+"/"+nodeName, func() (any, error) {
		// The call runs to its end even if its first caller no longer needs it.
		ctx, cancel := context.WithTimeout(context.Background(), discoveryTimeout)
		defer cancel()
		return SubmitMethod.Call(ctx, c.peers, nodeName, &SubmitRequest{Table: group.Table})
	})
	return reply.(*replication.Reply)
}

// queryLocalReplica returns the leader that this node's replica of group names at once, or "".
func (c *Client) queryLocalReplica(group manifest.GroupID) string {
	local := c.local.Load()
	if local == nil || local.node.Shard != group.Shard {
		return ""
	}
	ctx, cancel := context.WithTimeout(context.Background(), localDiscoveryTimeout)
	defer cancel()
	var result discovery
	if reply, err := local.submit(ctx, &SubmitRequest{Table: group.Table}); err == nil {
		result.add(local.node.Name, reply)
	}
	return result.leader
}

func (d *discovery) add(node string, reply *replication.Reply) {
	if d.leader = reply.Leader; reply.Epoch != 0 {
		d.leader = node
	}
	isTransient := reply.IsTransient || d.responder != "" && d.refusal.IsTransient
	if d.responder == "" || d.leader != "" || !reply.IsTransient {
		d.responder, d.refusal = node, *reply
	}
	d.refusal.IsTransient = isTransient
}

func (c *Client) findLeader(group manifest.GroupID, precedesStream bool) (string, replication.Reply) {
	if leader, found := c.leaders.Load(group); found {
		return leader.(string), replication.Reply{}
	}
	result := discovery{leader: c.queryLocalReplica(group)}
	if result.leader == "" {
		result = c.discoverBefore(group, "", precedesStream)
	}
	if result.leader != "" {
		c.leaders.Store(group, result.leader)
	}
	return result.leader, result.refusal
}

// GetLeader returns the node that was last known to lead group. It waits for a failover to end.
func (c *Client) GetLeader(ctx context.Context, group manifest.GroupID) (string, error) {
	for startTime := time.Now(); ; {
		leader, refusal := c.findLeader(group, true) // Its main caller forwards an insert.
		if leader != "" {
			return leader, nil
		}
		if !c.waitToRetry(ctx, refusal, startTime, writeRetryWindow) {
			return "", c.getError(group, refusal)
		}
	}
}

// DiscoverLeader returns the leader that a replica of group other than excluded names now, or "".
func (c *Client) DiscoverLeader(group manifest.GroupID, excluded string) string {
	return c.discover(group, excluded).leader
}

// ForgetLeader makes the next request ask the replicas who leads group.
func (c *Client) ForgetLeader(group manifest.GroupID) { c.leaders.Delete(group) }

// ForgetLeaderships is ForgetLeader for the groups of nodeName. A frozen node has lost them all, and the first request
// of each would otherwise wait for it.
func (c *Client) ForgetLeaderships(nodeName string) {
	c.leaders.Range(func(group, _ any) bool {
		c.leaders.CompareAndDelete(group, nodeName)
		return true
	})
}

// watchLeader cancels a slow call once the other replicas have stopped following its leader, or once the call's
// relay, which is nil for a direct call, has been replaced by another.
func (c *Client) watchLeader(ctx context.Context, cancel context.CancelFunc, group manifest.GroupID, leader string, relay any) {
	for interval := suspectInterval; ctx.Err() == nil; interval += interval / 4 {
		c.startRouteCheck(leader)
		if current, hasRelay := c.relays.Load(leader); hasRelay && current != relay {
			cancel()
		}
		if result := c.discover(group, leader); result.responder != "" && result.leader != leader {
			c.ForgetLeaderships(leader)
			cancel()
		}
		wait.Sleep(ctx, interval)
	}
}
