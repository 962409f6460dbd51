package insertqueue

import (
	"cmp"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// The limits of one delivery, beyond its last entry. A slow home takes one from each queueing shard at once.
const (
	maxDeliveryBytes = 16 << 20
	maxDeliveryParts = 500
)

// maxUrgentBytes bounds a backlog that is delivered as live inserts are, because queries wait for it. At a busy home, each delivery of a
// backfill waits for seconds behind all others.
const maxUrgentBytes = 16 * maxDeliveryBytes

// GetDeliveryConcurrency returns how many deliveries a shard runs at once for one home. A merge uses one core, so a home with few
// queueing shards would catch up slowly with one from each.
func GetDeliveryConcurrency(shardCount int) int {
	const targetCount = 4
	return max(targetCount/max(shardCount-1, 1), 1)
}

// Plan is the oldest inserts that a shard has queued for one home.
type Plan struct {
	// Parts holds all visible parts of some entries, so each insert is delivered whole.
	Parts []manifest.Range
	// Position and Version are those of the manifest. The home must take the inserts at exactly that version: Parts lacks the rows
	// that the DDL up to it has removed, and later DDL removes them in the home as well.
	Position manifest.Position
	Version  uint64
	// IsBackfill says that the backlog is large enough to slow down the live inserts of its home.
	IsBackfill bool
}

// PlanDeliveries returns the next deliveries to home, at most maxCount, by a replica that has the parts up to readableIndex.
// They can run in any order.
func PlanDeliveries(state *manifest.Manifest, home int, readableIndex uint64, maxCount int) (plans []Plan) {
	if state.IsUncertain { // An operator can still omit its rows.
		return nil
	}
	type queuedPart struct {
		manifest.Range
		sizeBytes uint64
	}
	var parts []queuedPart
	backlogBytes := uint64(0)
	for id, partition := range state.Partitions {
		if manifest.GetQueuedHome(id) != home {
			continue
		}
		attached := partition.GetAttachedParts()
		for index := 0; index < len(attached) && backlogBytes <= maxUrgentBytes; index++ {
			backlogBytes += attached[index].SizeBytes
		}
		if limit := maxCount * maxDeliveryParts; len(attached) > limit {
			attached = attached[:limit]
			readableIndex = min(readableIndex, attached[limit-1].Max) // A later entry would lack its part in this partition.
		}
		for _, part := range attached {
			parts = append(parts, queuedPart{manifest.Range{Partition: id, Min: part.Min, Max: part.Max}, part.SizeBytes})
		}
	}
	slices.SortFunc(parts, func(a, b queuedPart) int {
		return cmp.Or(cmp.Compare(a.Max, b.Max), cmp.Compare(a.Partition, b.Partition))
	})
	for len(plans) < maxCount && len(parts) > 0 && parts[0].Max <= readableIndex {
		plan, sizeBytes := Plan{Position: state.Head.Position, Version: state.Version, IsBackfill: backlogBytes > maxUrgentBytes}, uint64(0)
		for index, part := range parts {
			isFull := sizeBytes >= maxDeliveryBytes || index >= maxDeliveryParts
			if part.Max > readableIndex || isFull && part.Max != parts[index-1].Max {
				break
			}
			plan.Parts, sizeBytes = append(plan.Parts, part.Range), sizeBytes+part.sizeBytes
		}
		plans, parts = append(plans, plan), parts[len(plan.Parts):]
	}
	return plans
}

// CanDequeue reports whether a leader may log dequeue for a Plan with plannedAt. After a fork, its block numbers name other inserts.
func CanDequeue(state *manifest.Manifest, plannedAt manifest.Position, dequeue *manifest.Dequeue) bool {
	isOrdinary := func(part manifest.Range) bool { return manifest.GetQueuedHome(part.Partition) == 0 }
	return state.Contains(plannedAt) && !slices.ContainsFunc(dequeue.Parts, isOrdinary)
}
