package stream

import (
	"cmp"
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
)

const (
	// maxSpreadShare is the part of the source's weight that a move may leave a target with. Noise in equal loads therefore moves nothing.
	maxSpreadShare = 0.9
	// maxSpreadCount keeps one batch of moves within an entry of the catalog.
	maxSpreadCount = 1000
)

// Occupancy is what one shard of a table stores and takes.
type Occupancy struct {
	SizeBytes uint64
	// Weights has the streams whose open segment the shard has, each with its share of the load in any unit.
	Weights map[string]float64
}

// WeighStreams returns Occupancy.Weights: the offsets that shard has consumed between two snapshots, or 1 for each stream if earlier is nil.
func WeighStreams(catalog schema.StreamCatalog, shard int, earlier, later *Snapshot) map[string]float64 {
	weights := map[string]float64{}
	for _, name := range ListNames(catalog, map[int]*Snapshot{shard: later}) {
		if placement := GetPlacement(catalog, name); placement.GetOpenSegment().Shard != shard || placement.IsReleased() {
			continue
		}
		if earlier == nil {
			weights[name] = 1
			continue
		}
		for _, offsets := range later.Consumed[name].Subtract(earlier.Consumed[name]) {
			weights[name] += float64(offsets.To - offsets.From)
		}
	}
	return weights
}

// PlanSpread returns the moves that even out the weights of shards. Each leaves one of sources for a shard that stores at most four fifths as much.
func PlanSpread(shards map[int]Occupancy, sources []int) (moves []Move) {
	numbers, totals, movable := slices.Sorted(maps.Keys(shards)), map[int]float64{}, map[int][]string{}
	for shard, occupancy := range shards {
		byWeight := func(a, b string) int {
			return cmp.Or(cmp.Compare(occupancy.Weights[b], occupancy.Weights[a]), cmp.Compare(a, b))
		}
		names := slices.SortedFunc(maps.Keys(occupancy.Weights), byWeight)
		for _, name := range names {
			totals[shard] += occupancy.Weights[name]
		}
		if slices.Contains(sources, shard) && len(names) > 0 {
			movable[shard] = names
		}
	}
	byTotal := func(a, b int) int {
		return cmp.Or(cmp.Compare(totals[a], totals[b]), cmp.Compare(shards[a].SizeBytes, shards[b].SizeBytes), a-b)
	}
	for len(movable) > 0 && len(moves) < maxSpreadCount {
		source := slices.MaxFunc(slices.Collect(maps.Keys(movable)), byTotal)
		name := movable[source][0]
		if movable[source] = movable[source][1:]; len(movable[source]) == 0 {
			delete(movable, source)
		}
		isFuller := func(shard int) bool {
			return shards[shard].SizeBytes+shards[shard].SizeBytes/4 >= shards[source].SizeBytes
		}
		targets := slices.DeleteFunc(slices.Clone(numbers), isFuller)
		if len(targets) == 0 {
			delete(movable, source)
			continue
		}
		target, weight := slices.MinFunc(targets, byTotal), shards[source].Weights[name]
		if totals[target]+weight <= min(totals[source]-weight/2, maxSpreadShare*totals[source]) {
			moves, totals[target], totals[source] = append(moves, Move{name, target}), totals[target]+weight, totals[source]-weight
		}
	}
	return moves
}
