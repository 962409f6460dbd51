package shard

import (
	"math/rand/v2"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	// Rows leave this node's shard only for one whose merge delay is below half of its own, less offloadMargin.
	offloadMargin = 50 * time.Millisecond
	// choiceLifetime keeps a choice long enough for inserts to combine.
	choiceLifetime = time.Second
)

// shardChoice is the other shard with which a node last compared its own.
type shardChoice struct {
	shard       int
	isPreferred bool
	chosenAt    time.Time
}

// ChooseShard returns the shard to propose as the owner of new rows of table. That is this node's, which saves a transfer,
// unless it is closed, nearly full, failed, slow, or much further behind with its merges than a random other one.
func (c *Client) ChooseShard(table *schema.Table) int {
	if table.ShardCount <= 1 {
		return 1
	}
	h, localShard := c.getHealth(table.UUID), c.getLocalShard()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.probedCount >= maxProbedCount && table.IsShardOpen(localShard) {
		return localShard
	}
	isUsable := func(shard int) bool { return table.IsShardOpen(shard) && h.isHealthy(shard) }
	if time.Since(h.choice.chosenAt) > choiceLifetime || !isUsable(localShard) && !isUsable(h.choice.shard) {
		other := c.findShard(table, func(shard int) bool { return shard != localShard && isUsable(shard) })
		isPreferred := other != 0 && h.getLoad(other).MergeDelay < h.getLoad(localShard).MergeDelay/2-offloadMargin
		h.choice = shardChoice{shard: other, isPreferred: isPreferred, chosenAt: time.Now()}
	}
	if isUsable(h.choice.shard) && (h.choice.isPreferred || !isUsable(localShard)) {
		return h.choice.shard
	}
	if shard := c.findShard(table, func(shard int) bool { return !h.startProbing(shard) }); shard != 0 {
		return shard
	}
	return max(c.findShard(table, func(int) bool { return true }), 1)
}

// GetMergeDelay returns the replication.Load.MergeDelay that group has last reported to this node.
func (c *Client) GetMergeDelay(group manifest.GroupID) time.Duration {
	h := c.getHealth(group.Table)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.getLoad(group.Shard).MergeDelay
}

// chooseOtherShard returns 0 if every open shard is excluded, has failed or is slow.
func (c *Client) chooseOtherShard(table *schema.Table, excluded []int) int {
	h := c.getHealth(table.UUID)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.probedCount >= maxProbedCount {
		return 0
	}
	if shard := c.findShard(table, func(shard int) bool { return !slices.Contains(excluded, shard) && h.isHealthy(shard) }); shard != 0 {
		return shard
	}
	return c.findShard(table, func(shard int) bool { return !slices.Contains(excluded, shard) && !h.startProbing(shard) })
}

func (c *Client) getLocalShard() int {
	if local := c.local.Load(); local != nil {
		return local.node.Shard
	}
	return 0
}

// findShard returns this node's shard if it is open and acceptable, and otherwise a random one that is, or 0.
func (c *Client) findShard(table *schema.Table, isAcceptable func(shard int) bool) int {
	if shard := c.getLocalShard(); table.IsShardOpen(shard) && isAcceptable(shard) {
		return shard
	}
	for _, index := range rand.Perm(table.ShardCount) {
		if table.IsShardOpen(index+1) && isAcceptable(index+1) {
			return index + 1
		}
	}
	return 0
}
