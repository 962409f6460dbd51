package stream

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
)

const (
	// minDrainTime is the time to consume its lag below which a shard keeps its streams.
	minDrainTime = 30 * time.Second
	// A move needs a shard that drains minImbalance times as fast, and must leave it at most maxTargetShare of the
	// source's drain time. The streams of shards that lag alike therefore stay.
	minImbalance   = 2
	maxTargetShare = 0.75
	// maxMoveCount bounds one batch of moves.
	maxMoveCount = 64
)

// Load is what one shard has done between two snapshots.
type Load struct {
	OffsetsPerSecond float64
	// Lags holds the lag of each stream whose open segment the shard has. A stream that has not advanced is absent, because
	// its producer has stopped, and a move would not help.
	Lags map[string]uint64
}

// MeasureLoad compares two snapshots of all streams of shard, which were taken interval apart.
func MeasureLoad(catalog schema.StreamCatalog, shard int, earlier, later *Snapshot, interval time.Duration) Load {
	load := Load{Lags: map[string]uint64{}}
	for name, consumed := range later.Consumed {
		added, placement := consumed.Subtract(earlier.Consumed[name]), GetPlacement(catalog, name)
		for _, offsets := range added {
			load.OffsetsPerSecond += float64(offsets.To-offsets.From) / interval.Seconds()
		}
		if sourceEnd := later.SourceEndOffsets[name]; added != nil && sourceEnd > consumed.GetEnd() && placement.GetOpenSegment().Shard == shard && !placement.IsReleased() {
			load.Lags[name] = sourceEnd - consumed.GetEnd()
		}
	}
	return load
}

func (l Load) sumLags() (lag float64) {
	for _, streamLag := range l.Lags {
		lag += float64(streamLag)
	}
	return lag
}

// IsLagging reports whether the shard needs long enough to consume its lag for a move to pay.
func (l Load) IsLagging() bool { return l.sumLags() > l.OffsetsPerSecond*minDrainTime.Seconds() }

// Move sends the open segment of a stream to Shard.
type Move struct {
	Name  string
	Shard int
}

// PlanMoves returns the moves that relieve a shard with the load source. targets holds the loads of some other shards.
func PlanMoves(source Load, targets map[int]Load) (moves []Move) {
	if !source.IsLagging() {
		return nil
	}
	lags, rates := map[int]float64{}, map[int]float64{}
	sourceLag := source.sumLags()
	for shard, load := range targets {
		// A shard that keeps up shows only its demand, so it is taken to be as fast as the source at least.
		if lags[shard], rates[shard] = load.sumLags(), load.OffsetsPerSecond; !load.IsLagging() {
			rates[shard] = max(rates[shard], source.OffsetsPerSecond)
		}
		if minImbalance*lags[shard]/rates[shard] > sourceLag/source.OffsetsPerSecond {
			delete(lags, shard)
		}
	}
	shards := slices.Sorted(maps.Keys(lags))
	byLag := func(a, b string) int { return cmp.Or(cmp.Compare(source.Lags[b], source.Lags[a]), cmp.Compare(a, b)) }
	for _, name := range slices.SortedFunc(maps.Keys(source.Lags), byLag) {
		lag, sourceSeconds := float64(source.Lags[name]), sourceLag/source.OffsetsPerSecond
		best, bestSeconds := 0, math.Inf(1)
		for _, shard := range shards {
			if seconds := (lags[shard] + lag) / rates[shard]; seconds < bestSeconds {
				best, bestSeconds = shard, seconds
			}
		}
		if len(moves) < maxMoveCount && bestSeconds <= maxTargetShare*sourceSeconds {
			moves, lags[best], sourceLag = append(moves, Move{name, best}), lags[best]+lag, sourceLag-lag
		}
	}
	return moves
}
