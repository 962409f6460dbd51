package shard

import (
	"context"
	"errors"
	"math"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

const (
	pollInterval = 100 * time.Millisecond
	// maxRestoreFailures bounds the replicas that a restore tries after the one that ran it has died.
	maxRestoreFailures = 10
)

// ReadVersion returns the table version that group has logged.
func (c *Client) ReadVersion(ctx context.Context, group manifest.GroupID) (uint64, error) {
	reply, err := c.call(ctx, group, replication.Request{Read: &replication.Read{IsVersionOnly: true}}, readRetryWindow)
	return reply.Version, err
}

// ReadPosition returns a position of group that includes every insert acknowledged before the call.
func (c *Client) ReadPosition(ctx context.Context, group manifest.GroupID) (manifest.Position, error) {
	reply, err := c.call(ctx, group, replication.Request{Read: &replication.Read{}}, readRetryWindow)
	return reply.Position, err
}

// ReadCommittedPosition is ReadPosition for a salvage, for whose end that can wait.
func (c *Client) ReadCommittedPosition(ctx context.Context, group manifest.GroupID) (manifest.Position, error) {
	reply, err := c.call(ctx, group, replication.Request{Read: &replication.Read{IsVersionOnly: true}}, readRetryWindow)
	return reply.Position, err
}

// GetStatus returns the status of the groups of one node.
func (c *Client) GetStatus(ctx context.Context, nodeName string, request StatusRequest) ([]GroupStatus, error) {
	statuses, err := StatusMethod.Call(ctx, c.peers, nodeName, &request)
	if err != nil {
		return nil, err
	}
	return *statuses, nil
}

// Optimize merges the parts of a partition, or of each partition if partitionID is empty, and waits until
// the reachable replicas have done so.
func (c *Client) Optimize(ctx context.Context, group manifest.GroupID, partitionID string) error {
	// Each round joins up to 100 parts. The bound ends the statement while inserts continue.
	const maxRounds = 4
	var reply replication.Reply
	for round := 0; round == 0 || reply.HasEffect && round < maxRounds; round++ {
		var err error
		if reply, err = c.call(ctx, group, replication.Request{Optimize: &partitionID}, writeRetryWindow); err != nil {
			return err
		}
	}
	for _, node := range c.topology.GetReplicas(group.Shard) {
		if err := c.waitForMerges(ctx, node.Name, group, partitionID, reply.Position.Index); err != nil {
			return err
		}
	}
	return nil
}

// waitForMerges returns once the node has done the merges of partitionID logged up to index, or is out of contact.
// Only an attempt that fails during the call fails the call, because the cause of an earlier failure may be gone.
func (c *Client) waitForMerges(ctx context.Context, nodeName string, group manifest.GroupID, partitionID string, index uint64) error {
	for previousFailureCount := math.MaxInt; ; {
		statusContext, cancel := context.WithTimeout(ctx, discoveryTimeout)
		statuses, err := c.GetStatus(statusContext, nodeName, StatusRequest{Table: group.Table, MergePartition: partitionID})
		cancel()
		if err != nil || len(statuses) != 1 {
			return ctx.Err()
		}
		status := statuses[0]
		switch {
		case status.Leader == "" || status.AppliedIndex >= index && status.PendingMergeCount == 0:
			return nil
		case status.MergeFailureCount > previousFailureCount:
			return errcode.New(errcode.Unfinished, "a merge of %s has failed on %s, which will try it again: %s",
				c.DescribeGroup(group), nodeName, status.MergeError)
		case !wait.Sleep(ctx, pollInterval/4):
			return ctx.Err()
		}
		previousFailureCount = status.MergeFailureCount
	}
}

// Restore verifies the registry of group, republishes it if it is not current, and waits until the
// replicas have reconciled. A report can accompany an error.
func (c *Client) Restore(ctx context.Context, group manifest.GroupID, options RestoreOptions) (*RestoreReport, error) {
	start, target := time.Now(), ""
	for failureCount := 0; ; {
		if target == "" {
			result := c.discover(group, "")
			if target = result.responder; target == "" {
				return nil, c.getError(group, result.refusal)
			}
		}
		response, err := RestoreMethod.Call(ctx, c.peers, target, &RestoreRequest{Table: group.Table, Options: options, Elapsed: time.Since(start)})
		switch {
		case err != nil:
			if failureCount++; !errors.Is(err, peer.ErrTransport) || failureCount > maxRestoreFailures || !wait.Sleep(ctx, pollInterval) {
				return nil, err
			}
			target = ""
		case response.Redirect != "":
			target = response.Redirect
		case response.Code != 0:
			return response.Report, errcode.New(response.Code, "the restore of %s is not complete: %s", c.DescribeGroup(group), response.Message)
		default:
			return response.Report, nil
		}
	}
}
