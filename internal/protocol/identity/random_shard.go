package identity

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// No retry of a client can find a random ID, so its insert can go to any shard.

const (
	// avoidanceTime is how long a shard that has failed, or was slow, gets no such insert while another is available.
	avoidanceTime = 10 * time.Second
	// A shard is slow if its inserts take minSlowLatency, and slowFactor times as long as those of the alternative.
	minSlowLatency = 250 * time.Millisecond
	slowFactor     = 3
	// A shard is fuller than another if it exceeds that by a quarter and by sizeSlackBytes.
	sizeSlackBytes = 64 << 20
)

// MayChangeShard reports whether an insert with a random ID that has failed with err can go to another shard, under a new ID.
// After an unknown outcome it stays, because the first shard can have it.
func MayChangeShard(err error) bool {
	refusals := []errcode.Code{errcode.TableIsReadOnly, errcode.TooFewLiveReplicas, errcode.TooManyParts, errcode.TooManySimultaneousQueries}
	return errcode.IsRetryable(err) && slices.Contains(refusals, errcode.Get(err))
}

// ShardHealth is what one node has seen of one shard of a table. The zero value is that of an unknown shard.
type ShardHealth struct {
	FailedAt time.Time
	// Latency is a moving average of the inserts up to AnsweredAt.
	Latency    time.Duration
	AnsweredAt time.Time
	// SizeBytes is valid if HasSize is set.
	SizeBytes uint64
	HasSize   bool
}

// RecordInsert takes the outcome of an insert that began latency before now.
func (h *ShardHealth) RecordInsert(now time.Time, latency time.Duration, hasFailed bool) {
	if hasFailed {
		h.FailedAt = now
		return
	}
	if previous := h.getLatency(now); previous != 0 {
		latency = (7*previous + latency) / 8
	}
	h.Latency, h.AnsweredAt = latency, now
}

// IsAvailable reports whether the shard has not failed recently.
func (h *ShardHealth) IsAvailable(now time.Time) bool { return now.Sub(h.FailedAt) >= avoidanceTime }

// getLatency is 0 for a shard without a recent insert, which is therefore tried.
func (h *ShardHealth) getLatency(now time.Time) time.Duration {
	if now.Sub(h.AnsweredAt) >= avoidanceTime {
		return 0
	}
	return h.Latency
}

func (h *ShardHealth) isSlowerThan(other *ShardHealth, now time.Time) bool {
	return h.getLatency(now) >= max(minSlowLatency, slowFactor*other.getLatency(now))
}

// IsPreferredTo reports whether an insert stays in h, the node's own shard, where it crosses the network once less. Without the
// comparison of sizes, a loader that uses one node would fill one shard.
func (h *ShardHealth) IsPreferredTo(other *ShardHealth, now time.Time) bool {
	switch {
	case !other.IsAvailable(now) || h.IsAvailable(now) && other.isSlowerThan(h, now):
		return true
	case !h.IsAvailable(now) || h.isSlowerThan(other, now):
		return false
	}
	return !h.HasSize || !other.HasSize || h.SizeBytes <= other.SizeBytes+other.SizeBytes/4+sizeSlackBytes
}
