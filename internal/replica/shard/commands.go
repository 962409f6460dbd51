package shard

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

const (
	pollInterval = 100 * time.Millisecond
	// maxRestoreFailures bounds the replicas that a restore tries after the one that ran it has died.
	maxRestoreFailures = 10
	// replicaStartTimeout is how long a restore waits for a node that answers, and has yet to start its replica.
	replicaStartTimeout = 5 * time.Second
)

// ReadVersion returns the table version that group has logged.
func (c *Client) ReadVersion(ctx context.Context, group manifest.GroupID) (uint64, error) {
	reply, err := c.call(ctx, group, replication.Request{Read: &replication.Read{IsVersionOnly: true}}, readRetryWindow)
	return reply.Version, err
}

// ReadDefinition returns the JSON of the table that group has logged, and its manifest.Summary.GenerationID.
func (c *Client) ReadDefinition(ctx context.Context, group manifest.GroupID) (definition []byte, generationID uint64, err error) {
	reply, err := c.call(ctx, group, replication.Request{Read: &replication.Read{IsVersionOnly: true, ReturnsDefinition: true}}, readRetryWindow)
	return reply.Definition, reply.GenerationID, err
}

// ReadDetachedRows returns manifest.Manifest.GetDetachedRows of group.
func (c *Client) ReadDetachedRows(ctx context.Context, group manifest.GroupID) (*manifest.DetachedRows, error) {
	reply, err := c.call(ctx, group, replication.Request{Read: &replication.Read{IsVersionOnly: true, ListsDetachedRows: true}}, readRetryWindow)
	return reply.DetachedRows, err
}

// ReadPosition returns a position of group that includes every insert acknowledged before the call.
func (c *Client) ReadPosition(ctx context.Context, group manifest.GroupID) (manifest.Position, error) {
	reply, err := c.SubmitRead(ctx, group)
	return reply.Position, err
}

// SubmitRead is ReadPosition with the leader's whole reply, which it also returns for a refusal.
func (c *Client) SubmitRead(ctx context.Context, group manifest.GroupID) (replication.Reply, error) {
	return c.call(ctx, group, replication.Request{Read: &replication.Read{}}, readRetryWindow)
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

// ReadSize returns the GroupStatus.SizeBytes of the leader of group. It fails if that takes no writes.
func (c *Client) ReadSize(ctx context.Context, group manifest.GroupID) (sizeBytes uint64, err error) {
	leader, err := c.GetLeader(ctx, group)
	if err != nil {
		return 0, err
	}
	statuses, err := c.GetStatus(ctx, leader, StatusRequest{Table: group.Table})
	if err == nil && (len(statuses) == 0 || statuses[0].IsReadOnly) {
		err = errcode.New(errcode.TableIsReadOnly, "%s is read-only on %s", c.DescribeGroup(group), leader)
	}
	if err != nil {
		c.ForgetLeader(group)
		return 0, err
	}
	return statuses[0].SizeBytes, nil
}

// Optimize merges the rows that a partition had at the call, or each partition if partitionID is empty, into one part.
// It waits until the reachable replicas, and at least two, have done so. If several parts must remain, it merges what it
// can and returns an error that says why.
func (c *Client) Optimize(ctx context.Context, group manifest.GroupID, partitionID string) error {
	index, err := c.logForcedMerges(ctx, group, partitionID)
	if index > 0 {
		err = cmp.Or(c.waitForMergesOfShard(ctx, group, partitionID, index), err)
	}
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return errcode.New(errcode.Unfinished, "OPTIMIZE has not finished within receive_timeout, and its merges continue: %w", err)
	}
	return err
}

// logForcedMerges returns an index that includes the merges that it has logged, also with an error. Later rounds
// take no newer rows, so that they end while inserts continue.
func (c *Client) logForcedMerges(ctx context.Context, group manifest.GroupID, partitionID string) (index uint64, err error) {
	for request := (replication.Request{Optimize: &partitionID}); ; {
		reply, err := c.call(ctx, group, request, writeRetryWindow)
		if reply.Code == errcode.Unfinished && !reply.IsTransient {
			err = errcode.NewPermanent(reply.Code, "%w", err)
		}
		if index = max(index, reply.Position.Index); err != nil || !reply.HasEffect && !reply.IsPending {
			return index, err
		}
		if reply.IsPending && !wait.Sleep(ctx, pollInterval) {
			return index, ctx.Err()
		}
		request.OptimizeThrough = cmp.Or(request.OptimizeThrough, index)
	}
}

func (c *Client) waitForMergesOfShard(ctx context.Context, group manifest.GroupID, partitionID string, index uint64) error {
	var absentNames []string
	for _, node := range c.topology.GetReplicas(group.Shard) {
		isMerged, err := c.waitForMerges(ctx, node.Name, group, partitionID, index)
		if err != nil {
			return err
		}
		if !isMerged {
			absentNames = append(absentNames, node.Name)
		}
	}
	if len(absentNames) > 1 {
		return errcode.New(errcode.Unfinished, "the merges of %s are logged, but these replicas have not confirmed them: %s",
			c.DescribeGroup(group), strings.Join(absentNames, ", "))
	}
	return nil
}

// waitForMerges returns once the node has done the merges of partitionID logged up to index, or is out of contact.
// Only an attempt that fails during the call fails the call, because the cause of an earlier failure may be gone.
func (c *Client) waitForMerges(ctx context.Context, nodeName string, group manifest.GroupID, partitionID string, index uint64) (isMerged bool, err error) {
	for previousFailureCount, hadLeaderAt := math.MaxInt, time.Now(); ; {
		statusContext, cancel := context.WithTimeout(ctx, writeRetryWindow)
		statuses, err := c.GetStatus(statusContext, nodeName, StatusRequest{Table: group.Table, MergePartition: partitionID})
		cancel()
		if err != nil || len(statuses) != 1 {
			return false, ctx.Err()
		}
		status := statuses[0]
		if status.Leader != "" {
			hadLeaderAt = time.Now()
		}
		switch {
		case status.AppliedIndex >= index && status.PendingMergeCount == 0:
			return true, nil
		case time.Since(hadLeaderAt) > writeRetryWindow:
			return false, nil
		case status.MergeFailureCount > previousFailureCount:
			return false, errcode.New(errcode.Unfinished, "a merge of %s has failed on %s, which will try it again: %s",
				c.DescribeGroup(group), nodeName, status.MergeError)
		case !wait.Sleep(ctx, pollInterval/4):
			return false, ctx.Err()
		}
		previousFailureCount = status.MergeFailureCount
	}
}

// Restore verifies the registry of group, republishes it if it is not current, and waits until the
// replicas have reconciled. A report can accompany an error.
func (c *Client) Restore(ctx context.Context, group manifest.GroupID, options RestoreOptions) (*RestoreReport, error) {
	start, target, commandID := time.Now(), "", rand.Uint64()
	var voided []inventory.Loss
	for failureCount := 0; ; {
		if target == "" {
			result := c.discover(group, "")
			if target = result.responder; target == "" {
				return nil, c.getError(group, result.refusal)
			}
		}
		response, err := c.callRestore(ctx, target, &RestoreRequest{
			Table: group.Table, Options: options, CommandID: commandID, Elapsed: time.Since(start), Voided: voided,
		})
		switch {
		case errcode.Is(err, errcode.TableIsReadOnly) && time.Since(start) < replicaStartTimeout && wait.Sleep(ctx, pollInterval):
			target = ""
		case err != nil:
			if failureCount++; !errors.Is(err, peer.ErrTransport) || failureCount > maxRestoreFailures || !wait.Sleep(ctx, pollInterval) {
				return nil, err
			}
			target = ""
		case response.Redirect != "":
			target, voided = response.Redirect, response.Voided
		case response.Code != 0:
			return response.Report, errcode.New(response.Code, "the restore of %s is not complete: %s", c.DescribeGroup(group), response.Message)
		default:
			return response.Report, nil
		}
	}
}

// LogCountedInserts adds the records of inserts to the block ID index of group. It needs cluster format version 5.
func (c *Client) LogCountedInserts(ctx context.Context, group manifest.GroupID, inserts []manifest.CountedInsert) error {
	_, err := c.call(ctx, group, replication.Request{Counted: inserts}, writeRetryWindow)
	return err
}
