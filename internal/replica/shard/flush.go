package shard

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	flushCallTimeout = 2 * time.Second
	// A flush waits flushLeaderTimeout for a shard without a leader, and flushTimeout for one that is resolving inserts.
	flushLeaderTimeout = 3 * time.Second
	flushTimeout       = 10 * time.Second
)

var (
	// ErrStillPending says that every shard has answered a flush, and that one has not finished.
	ErrStillPending = errors.New("acknowledged inserts are not visible yet")
	errStaleAllowed = errors.New("the read can be stale")
)

// Flush returns once the inserts that were pending in any shard of a table before the call are stored by their owners.
// If options allow a stale read, it can report isStale instead.
func (c *Client) Flush(ctx context.Context, tableUUID string, shardCount int, options part.ReadOptions) (isStale bool, err error) {
	if shardCount <= 1 {
		return false, nil
	}
	// If this node's shard has lost its registry, the others probably have too, and need not be asked.
	if local := (manifest.GroupID{Table: tableUUID, Shard: c.getLocalShard()}); 0 < local.Shard && local.Shard <= shardCount && c.queryLocalReplica(local) == "" {
		if err := c.flushGroup(ctx, local, options); err != nil {
			return classifyFlush(err)
		}
	}
	flushes, ctx := errgroup.WithContext(ctx)
	for shard := 1; shard <= shardCount; shard++ {
		flushes.Go(func() error { return c.flushGroup(ctx, manifest.GroupID{Table: tableUUID, Shard: shard}, options) })
	}
	return classifyFlush(flushes.Wait())
}

func classifyFlush(err error) (isStale bool, failure error) {
	if !errors.Is(err, errStaleAllowed) {
		return false, err
	}
	return true, nil
}

func (c *Client) flushGroup(ctx context.Context, group manifest.GroupID, options part.ReadOptions) error {
	read := replication.Read{NeedsFlush: true}
	for start := time.Now(); ; {
		callContext, cancel := context.WithTimeout(ctx, flushCallTimeout)
		reply, err := c.call(callContext, group, replication.Request{Read: new(read)}, readRetryWindow)
		cancel()
		isResolving := reply.Code == errcode.AllReplicasAreStale
		switch {
		case err == nil:
			return nil
		case options.AllowStale && (!isResolving || time.Since(start) > flushTimeout):
			return errStaleAllowed
		}
		hasAnswered, isRegistryUnusable := c.askForRegistry(ctx, group, options.AllowStale || options.AllowStaleWithoutRegistry)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case isRegistryUnusable:
			return errStaleAllowed
		case !hasAnswered && !isResolving:
			return errcode.New(errcode.AllConnectionTriesFailed, "cannot read %s: %s", c.DescribeGroup(group), reply.Message)
		case !isResolving && time.Since(start) > flushLeaderTimeout:
			return errcode.New(errcode.AllReplicasAreStale, "cannot read %s: %s", c.DescribeGroup(group), reply.Message)
		case time.Since(start) > flushTimeout:
			return errcode.New(errcode.AllReplicasAreStale, "%w: in %s, %s", ErrStillPending, c.DescribeGroup(group), reply.Message)
		}
		read.FlushThrough = reply.Position
		wait.Sleep(ctx, retryInterval)
	}
}

// askForRegistry reports whether any replica of group answers, and, if needsCheck, whether one cannot read a valid registry.
func (c *Client) askForRegistry(ctx context.Context, group manifest.GroupID, needsCheck bool) (hasAnswered, isUnusable bool) {
	if !needsCheck {
		return c.discover(group, "").responder != "", false
	}
	ctx, cancel := context.WithTimeout(ctx, flushTimeout/2)
	defer cancel()
	answers := make(chan *bool, topology.ReplicaCount)
	for _, node := range c.topology.GetReplicas(group.Shard) {
		go func() {
			answer, _ := RegistryCheckMethod.Call(ctx, c.peers, node.Name, &group.Table)
			answers <- answer
		}()
	}
	for range topology.ReplicaCount {
		if answer := <-answers; answer != nil && *answer {
			return true, true
		} else if answer != nil && !hasAnswered {
			hasAnswered = true
			defer time.AfterFunc(discoveryGrace, cancel).Stop()
		}
	}
	return hasAnswered, false
}
