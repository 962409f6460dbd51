package ingest

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

const (
	// maxShardAttempts bounds the shards that one insert tries, because a damaged registry makes all of them refuse.
	maxShardAttempts = 3
	// alternativeLifetime is how long a node compares its shard with the same other one, whose size it reads once.
	alternativeLifetime = 5 * time.Second
)

// shardSelector chooses the shards of the inserts with random IDs into one table.
type shardSelector struct {
	mutex  sync.Mutex
	shards map[int]*identity.ShardHealth
	// alternative is the shard with which the node's own is compared, or 0. It was drawn at drawnAt.
	alternative int
	drawnAt     time.Time
}

func (s *shardSelector) getHealth(shardNumber int) *identity.ShardHealth {
	if s.shards[shardNumber] == nil {
		s.shards[shardNumber] = &identity.ShardHealth{}
	}
	return s.shards[shardNumber]
}

// drawShard returns a random shard that is not among excluded, and available if any is. It returns 0 if all are excluded.
func (s *shardSelector) drawShard(shardCount int, excluded []int, now time.Time) (drawn int) {
	for offset, start := 0, rand.N(shardCount); offset < shardCount; offset++ {
		shardNumber := (start+offset)%shardCount + 1
		if slices.Contains(excluded, shardNumber) {
			continue
		}
		if drawn = shardNumber; s.getHealth(shardNumber).IsAvailable(now) {
			break
		}
	}
	return drawn
}

func (s *Service) getShardSelector(tableUUID string) *shardSelector {
	return loadTableState(s, &s.shardSelectors, tableUUID, func() *shardSelector { return &shardSelector{shards: map[int]*identity.ShardHealth{}} })
}

// selectRandomShard returns a shard of table that is not among refusing, which lacks at least one.
func (s *Service) selectRandomShard(selector *shardSelector, table *schema.Table, refusing []int) int {
	selector.mutex.Lock()
	defer selector.mutex.Unlock()
	own, now := s.config.Shard, time.Now()
	if own == 0 || own > table.ShardCount || slices.Contains(refusing, own) {
		return selector.drawShard(table.ShardCount, refusing, now)
	}
	if now.Sub(selector.drawnAt) >= alternativeLifetime {
		selector.alternative, selector.drawnAt = selector.drawShard(table.ShardCount, []int{own}, now), now
		go s.readShardSizes(selector, table.UUID, own, selector.alternative)
	}
	other := selector.alternative
	if slices.Contains(refusing, other) || !selector.getHealth(other).IsAvailable(now) {
		other = selector.drawShard(table.ShardCount, append(slices.Clip(refusing), own), now)
	}
	if other == 0 || selector.getHealth(own).IsPreferredTo(selector.getHealth(other), now) {
		return own
	}
	return other
}

// readShardSizes also finds a shard that is down before an insert waits for it.
func (s *Service) readShardSizes(selector *shardSelector, tableUUID string, shardNumbers ...int) {
	ctx, cancel := context.WithTimeout(context.Background(), alternativeLifetime)
	defer cancel()
	for _, shardNumber := range shardNumbers {
		sizeBytes, err := s.config.ReadShardSize(ctx, manifest.GroupID{Table: tableUUID, Shard: shardNumber})
		selector.mutex.Lock()
		health := selector.getHealth(shardNumber)
		if health.SizeBytes, health.HasSize = sizeBytes, err == nil; err != nil {
			health.FailedAt = time.Now()
		}
		selector.mutex.Unlock()
	}
}

// saveInAnyShard saves an insert that needs no deduplication.
func (i *Insert) saveInAnyShard(ctx context.Context) outcome {
	if i.options.ShardID != 0 || i.table.ShardCount == 1 {
		return i.saveIdentity(ctx, insertid.NewRandomIdentity())
	}
	selector := i.service.getShardSelector(i.table.UUID)
	for refusing := []int(nil); ; {
		target, startedAt := insertid.NewRandomIdentity(), time.Now()
		target.ChosenShard = i.service.selectRandomShard(selector, i.table, refusing)
		result := i.saveIdentity(ctx, target)
		hasFailed := identity.MayChangeShard(result.err) || errcode.Is(result.err, errcode.UnknownStatusOfInsert)
		selector.mutex.Lock()
		selector.getHealth(target.ChosenShard).RecordInsert(time.Now(), time.Since(startedAt), hasFailed)
		selector.mutex.Unlock()
		refusing = append(refusing, target.ChosenShard)
		deadline, _ := ctx.Deadline()
		if !identity.MayChangeShard(result.err) || len(refusing) == min(maxShardAttempts, i.table.ShardCount) || time.Until(deadline) < 2*minSaveTime {
			return result
		}
	}
}
