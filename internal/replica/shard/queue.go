package shard

import (
	"context"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// backlogPollInterval separates the reads of a group's insert queue for all statements of a node that wait for it.
const backlogPollInterval = 20 * time.Millisecond

// QueueStatus describes the inserts that a group has queued for one home.
type QueueStatus struct {
	Home int `json:"home"`
	manifest.Amount
	Age       time.Duration `json:"age_ns"`
	LastError string        `json:"last_error"` // Of a delivery by this replica.
}

// Dequeue removes delivered parts from the insert queue of group, and returns the position of that entry.
func (c *Client) Dequeue(ctx context.Context, group manifest.GroupID, dequeue *replication.Dequeue) (manifest.Position, error) {
	reply, err := c.call(ctx, group, replication.Request{Dequeue: dequeue}, writeRetryWindow)
	return reply.Position, err
}

// ReadBacklogs returns a confirmed position of group, and its insert queue there.
func (c *Client) ReadBacklogs(ctx context.Context, group manifest.GroupID) (BacklogPoll, error) {
	reply, err := c.call(ctx, group, replication.Request{Read: &replication.Read{ListsBacklogs: true}}, readRetryWindow)
	return BacklogPoll{reply.Position, reply.Version, reply.Backlogs, reply.DetachedQueuePartition, reply.MayLackRows, reply.Salvage}, err
}

// BacklogPoll is the result of ReadBacklogs.
type BacklogPoll struct {
	Position          manifest.Position
	Version           uint64 // Of the table.
	Backlogs          []insertqueue.Backlog
	DetachedPartition string // See insertqueue.FindDetachedPartition.
	// MayLackRows and Salvage are those of replication.Reply. The rows that can return include queued ones, which Backlogs then lacks.
	MayLackRows bool
	Salvage     replication.SalvageStage
}

// PollBacklogs is a paced ReadBacklogs that concurrent callers share, so its position can be from before the call.
func (c *Client) PollBacklogs(ctx context.Context, group manifest.GroupID) (BacklogPoll, error) {
	select {
	case result := <-c.backlogPolls.DoChan(group.String(), func() (any, error) {
		time.Sleep(backlogPollInterval)
		return c.ReadBacklogs(context.WithoutCancel(ctx), group)
	}):
		return result.Val.(BacklogPoll), result.Err
	case <-ctx.Done():
		return BacklogPoll{}, ctx.Err()
	}
}

// CheckLeader asks the replicas of group once, and fails if none names a leader.
func (c *Client) CheckLeader(group manifest.GroupID) error {
	if result := c.discover(group, ""); result.leader == "" {
		return c.getError(group, result.refusal)
	}
	return nil
}

// AskReplicas asks the replicas of group who leads. The channel gets the answers, and is closed after the last answer or failure.
// It can omit the others once the leader has answered.
func (c *Client) AskReplicas(group manifest.GroupID) <-chan insertqueue.Answer {
	answers := make(chan insertqueue.Answer, topology.ReplicaCount)
	go func() {
		defer close(answers)
		for answer := range c.askReplicas(group, "", delegation{hedgeDelay: probeHedgeDelay}) {
			if reply := answer.Reply; reply != nil {
				answers <- insertqueue.Answer{Node: answer.Node, Code: reply.Code, IsTransient: reply.IsTransient, LacksOnlyReplica: reply.LacksOnlyReplica, Rates: reply.Rates}
			}
		}
	}()
	return answers
}
