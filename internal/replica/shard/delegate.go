package shard

import (
	"context"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

const (
	// maxDirectShardCount is the largest cluster whose nodes soon have sessions to all others. In a larger one, most
	// rounds of questions would cost three handshakes, so one replica, the delegate, asks the other two.
	maxDirectShardCount = 48
	// delegateTimeout ends a call that its rounds no longer wait for.
	delegateTimeout = 3 * time.Second
	// leaderlessLifetime bounds the rounds within a shard during an outage, in which every waiting insert of the cluster asks again.
	leaderlessLifetime = 200 * time.Millisecond
)

var delegateMethod = peer.NewMethod[delegateRequest, []replicaAnswer]("group.ask_replicas")

// delegation says how a caller asks a delegate.
type delegation struct {
	hedgeDelay time.Duration // How long it waits before it asks the replicas itself.
	// precedesStream says that the caller will open a stream to the leader, which can then use the same connection.
	precedesStream bool
}

type delegateRequest struct {
	Table    string
	Excluded string // A replica that is not asked, or empty.
}

// replicaAnswer is what one replica says about its leader.
type replicaAnswer struct {
	Node  string
	Reply *replication.Reply // nil if the replica has not answered.
}

func (a replicaAnswer) isFromLeader() bool { return a.Reply != nil && a.Reply.Epoch != 0 }

// askReplicas returns a channel with one answer for each replica of group except excluded, which is closed after the last. Above
// maxDirectShardCount, a delegate answers for all, and the replicas that it has not waited for are then omitted.
func (c *Client) askReplicas(group manifest.GroupID, excluded string, options delegation) <-chan replicaAnswer {
	if local := c.local.Load(); c.topology.GetShardCount() <= maxDirectShardCount || local != nil && local.node.Shard == group.Shard {
		return c.askReplicasDirectly(group, excluded)
	}
	answers := make(chan replicaAnswer, topology.ReplicaCount)
	go func() {
		defer close(answers)
		// A delegate that reaches no other replica can be the only one that is cut off.
		if delegated := c.askDelegate(group, excluded, options); len(delegated) >= 2 || slices.ContainsFunc(delegated, replicaAnswer.isFromLeader) {
			for _, answer := range delegated {
				answers <- answer
			}
			return
		}
		for answer := range c.askReplicasDirectly(group, excluded) {
			answers <- answer
		}
	}()
	return answers
}

// askDelegate returns nil if the delegate fails, or is silent for options.hedgeDelay. It prefers the replica that usually leads.
func (c *Client) askDelegate(group manifest.GroupID, excluded string, options delegation) []replicaAnswer {
	replicas := c.topology.GetReplicas(group.Shard)
	for offset := range replicas {
		nodeName := replicas[(group.GetPreferredLeader()+offset)%len(replicas)].Name
		if nodeName == excluded || c.peers.IsSuspected(nodeName) {
			continue
		}
		select {
		case result := <-c.delegations.DoChan(group.Table+"/"+nodeName+"/"+excluded, func() (any, error) {
			return c.callDelegate(nodeName, &delegateRequest{Table: group.Table, Excluded: excluded}, options.precedesStream), nil
		}):
			return result.Val.([]replicaAnswer)
		case <-time.After(options.hedgeDelay):
			return nil
		}
	}
	return nil
}

func (c *Client) callDelegate(nodeName string, request *delegateRequest, precedesStream bool) []replicaAnswer {
	ctx, cancel := context.WithTimeout(context.Background(), delegateTimeout)
	defer cancel()
	answers, err := delegateMethod.CallWithFewestHandshakes(ctx, c.peers, nodeName, request, precedesStream)
	if err != nil || len(*answers) > topology.ReplicaCount {
		return nil
	}
	return *answers
}

// handleDelegation asks no other replica if its own leads, or if that knows no leader and none did within leaderlessLifetime.
func (c *Client) handleDelegation(ctx context.Context, request *delegateRequest) (*[]replicaAnswer, error) {
	local := c.local.Load()
	own, err := local.submit(ctx, &SubmitRequest{Table: request.Table})
	if err != nil {
		return nil, err
	}
	if own.Epoch != 0 {
		return &[]replicaAnswer{{local.node.Name, own}}, nil
	}
	if answers, isCached := c.leaderlessAnswers.Load(*request); isCached && own.Leader == "" {
		return new(answers.([]replicaAnswer)), nil
	}
	answers := collectAnswers(c.askReplicasDirectly(manifest.GroupID{Table: request.Table, Shard: local.node.Shard}, request.Excluded))
	if !slices.ContainsFunc(answers, func(answer replicaAnswer) bool { return answer.isFromLeader() || answer.Reply.Leader != "" }) {
		if _, wasCached := c.leaderlessAnswers.LoadOrStore(*request, answers); !wasCached {
			time.AfterFunc(leaderlessLifetime, func() { c.leaderlessAnswers.Delete(*request) })
		}
	}
	return &answers, nil
}

// collectAnswers returns the replies up to that of a leader. It gives the third replica discoveryGrace.
func collectAnswers(channel <-chan replicaAnswer) (answers []replicaAnswer) {
	var grace <-chan time.Time
	for isOpen := true; isOpen && !slices.ContainsFunc(answers, replicaAnswer.isFromLeader); {
		var answer replicaAnswer
		select {
		case answer, isOpen = <-channel:
		case <-grace:
			isOpen = false
		}
		if answer.Reply != nil {
			if answers = append(answers, answer); len(answers) == 2 {
				grace = time.After(discoveryGrace)
			}
		}
	}
	return answers
}
