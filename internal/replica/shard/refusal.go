package shard

import (
	"context"
	"math"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

const (
	probeTimeout = time.Second
	// refusalTimeout is how long the error of an attempt waits for its entry in the log.
	refusalTimeout = 5 * time.Second
	// refusalRetryWindow suffices to replace an outdated leader. The clock of a shard without one is stopped.
	refusalRetryWindow = 300 * time.Millisecond
)

// ProbeMethod succeeds if the replica can store a small file for the table with the given UUID.
var ProbeMethod = peer.NewStreamMethod[string]("group.probe")

var errAmbiguousRetry = errcode.New(errcode.IncorrectData, "equal rows are saved already, except in partitions that were dropped since, "+
	"and it is unknown whether their deduplication window has ended, "+
	"because of a change of the leader, a forced restore, a salvage, a load of a backup, or refused repeats of the insert; "+
	"or a DELETE can have removed some of them; "+
	"nothing was stored now: if this is a new insert and not a retry, give it an insert_deduplication_token")

var errIncompleteRetry = errcode.New(errcode.BadArguments, "the table has only some partitions of an equal insert, because of a forced restore, "+
	"and it is unknown whether its deduplication window has ended; nothing was stored now: with an insert_deduplication_token, "+
	"send the rows of the absent partitions if this is a retry, and all rows if it is a new insert")

// ReportRefusal tries to log a manifest.RefusalPeriod of id in group, even if ctx has ended. The next refusal repeats a failed report.
func (c *Client) ReportRefusal(ctx context.Context, group manifest.GroupID, id schema.BlockID, window manifest.Window) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), refusalTimeout)
	defer cancel()
	refusal := &replication.Refusal{ID: id, WindowSeconds: uint32(min(window.Seconds, math.MaxUint32))}
	_, _ = c.call(ctx, group, replication.Request{Refusal: refusal}, refusalRetryWindow)
}

// releaseTicket cancels ticket. A failed staging stops the clock of group only if a small insert would fail too.
func (c *Client) releaseTicket(ctx context.Context, group manifest.GroupID, ticket manifest.Ticket, hasStagingFailed bool) {
	c.submit(ctx, group, replication.Request{Release: &ticket, HasStagingFailed: hasStagingFailed && !c.CanStoreRows(ctx, group)})
}

// CanStoreRows reports whether two replicas of group pass ProbeMethod.
func (c *Client) CanStoreRows(ctx context.Context, group manifest.GroupID) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	nodes := c.topology.GetReplicas(group.Shard)
	results := wait.RunAll(len(nodes), len(nodes), func(replica int) error {
		return waitForStream(ProbeMethod.Open(ctx, c.peers, nodes[replica].Name, &group.Table))
	})
	return len(slices.DeleteFunc(results, func(err error) bool { return err == nil })) < 2
}

// ConfirmStagingFailure returns request, without HasStagingFailed if two replicas store a file for this node.
// The leader calls it, because the sender cannot tell failed replicas from a failure of its own links.
func (c *Client) ConfirmStagingFailure(ctx context.Context, group manifest.GroupID, request *replication.Request) *replication.Request {
	if !request.HasStagingFailed || !c.CanStoreRows(ctx, group) {
		return request
	}
	return &replication.Request{Release: request.Release}
}
