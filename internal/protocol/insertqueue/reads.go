package insertqueue

import (
	"fmt"
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// Backlog is the visible inserts that one shard has queued for one home.
type Backlog struct {
	Home int
	manifest.Amount
	// OldestIndex and OldestUnixTime are those of the first entry.
	OldestIndex    uint64
	OldestUnixTime int64
}

// UnknownBacklogError says that Shard has not reported its queue.
type UnknownBacklogError struct {
	Shard int
	Cause error
}

func (e *UnknownBacklogError) Error() string {
	return fmt.Sprintf("shard %d can have acknowledged inserts in its queue: %v", e.Shard, e.Cause)
}

// OwnBarriers is what the other shards say about their queues for one shard.
type OwnBarriers struct {
	Barriers map[int]manifest.Position // As in Report.
	Home     int                       // The argument of SelectBacklogs.
	// MayLackRows says that a forced restore of one of them can have given up queued inserts, which salvage can still return.
	MayLackRows bool
}

// ListHomes returns the homes of ListBacklogs, at a cost that does not grow with the queue.
func ListHomes(state *manifest.Manifest) (homes []int) {
	for id, partition := range state.Partitions {
		if home := manifest.GetQueuedHome(id); home != 0 && len(partition.GetAttachedParts()) > 0 {
			homes = append(homes, home)
		}
	}
	slices.Sort(homes)
	return slices.Compact(homes)
}

// FindOldestIndex returns the OldestIndex of the Backlog of home, or 0, at a cost that does not grow with the queue.
func FindOldestIndex(state *manifest.Manifest, home int) (oldestIndex uint64) {
	for id, partition := range state.Partitions {
		if manifest.GetQueuedHome(id) != home {
			continue
		}
		if parts := partition.GetAttachedParts(); len(parts) > 0 && (oldestIndex == 0 || parts[0].Max < oldestIndex) {
			oldestIndex = parts[0].Max
		}
	}
	return oldestIndex
}

// ListBacklogs returns the queue of a shard, by home.
func ListBacklogs(state *manifest.Manifest) []Backlog {
	backlogs := map[int]Backlog{}
	for id, partition := range state.Partitions {
		home := manifest.GetQueuedHome(id)
		if home == 0 {
			continue
		}
		backlog := backlogs[home]
		for _, part := range partition.GetAttachedParts() {
			if backlog.PartCount == 0 || part.Max < backlog.OldestIndex {
				backlog.OldestIndex, backlog.OldestUnixTime = part.Max, part.UnixTime
			}
			backlog.Home, backlog.PartCount = home, backlog.PartCount+1
			backlog.RowCount, backlog.SizeBytes = backlog.RowCount+part.RowCount, backlog.SizeBytes+part.SizeBytes
		}
		if backlog.PartCount > 0 {
			backlogs[home] = backlog
		}
	}
	return slices.SortedFunc(maps.Values(backlogs), func(a, b Backlog) int { return a.Home - b.Home })
}

// FindDetachedPartition returns the lowest ID of a partition that was detached while a shard had queued rows of it, or "".
// Those rows are no backlog, and reach their home only after an attach.
func FindDetachedPartition(state *manifest.Manifest) (targetID string) {
	for id, partition := range state.Partitions {
		if len(partition.GetAttachedParts()) < len(partition.Parts) && manifest.GetQueuedHome(id) != 0 {
			if target := manifest.GetTargetPartition(id); targetID == "" || target < targetID {
				targetID = target
			}
		}
	}
	return targetID
}

// SelectBacklogs returns that of home, or all backlogs if home is 0.
func SelectBacklogs(backlogs []Backlog, home int) []Backlog {
	return slices.DeleteFunc(slices.Clone(backlogs), func(backlog Backlog) bool { return home != 0 && backlog.Home != home })
}

// IsEmptyInRegistry reports whether image proves that its shard holds no acknowledged insert for home, or for any home if that is 0.
// An insert is acknowledged only after the registry has its entry, and is dequeued only after its home has saved it. So the proof needs
// a registry that cannot be old, and a history that has lost no row, because only a leader knows whether salvage can return one.
func IsEmptyInRegistry(image *registry.Image, home int) bool {
	if !image.IsUntouched || image.MayBeRolledBack || image.MayBeReverted {
		return false
	}
	state, err := image.GetManifest()
	return err == nil && !state.IsUncertain && !state.HasLoss() && FindDetachedPartition(state) == "" && len(SelectBacklogs(ListBacklogs(state), home)) == 0
}

// IsDelivered reports whether a shard, whose confirmed read at position has backlogs, has delivered all that it had queued at barrier.
func IsDelivered(barrier, position manifest.Position, backlogs []Backlog) bool {
	return position.Compare(barrier) >= 0 && !slices.ContainsFunc(backlogs, func(backlog Backlog) bool { return backlog.OldestIndex <= barrier.Index })
}

// Report is what the snapshots of some shards say about the queue of their table. The zero value has no shard.
//
// An insert that was queued before a query began is, in the state that its shard reports, either still queued, or in a delivery at or
// before the one in Deliveries. A healthy cluster therefore needs nothing but these reports.
type Report struct {
	// Snapshots has the lowest position at which each shard was read.
	Snapshots map[int]manifest.Position `cbor:",omitempty"`
	// Barriers has a position of each shard that has queued inserts.
	Barriers   map[int]manifest.Position `cbor:",omitempty"`
	Deliveries []manifest.Delivery       `cbor:",omitempty"`
}

// NewReport describes the snapshot up to snapshotIndex of shard. state must not be older, and hasBacklog says that it has queued inserts.
func NewReport(shard int, state *manifest.Manifest, snapshotIndex uint64, hasBacklog bool) *Report {
	report := &Report{Snapshots: map[int]manifest.Position{shard: {Epoch: state.GetEpoch(snapshotIndex), Index: snapshotIndex}}, Deliveries: state.Deliveries}
	if hasBacklog {
		report.Barriers = map[int]manifest.Position{shard: state.Head.Position}
	}
	return report
}

// Add includes other, which it does not modify.
func (r *Report) Add(other *Report) {
	r.Snapshots, r.Barriers = addLowest(r.Snapshots, other.Snapshots), addLowest(r.Barriers, other.Barriers)
	if other.Deliveries != nil {
		r.Deliveries = manifest.AddDeliveries(r.Deliveries, other.Deliveries)
	}
}

func addLowest(positions, added map[int]manifest.Position) map[int]manifest.Position {
	if positions == nil {
		return maps.Clone(added)
	}
	for shard, position := range added {
		if present, isPresent := positions[shard]; !isPresent || position.Compare(present) < 0 {
			positions[shard] = position
		}
	}
	return positions
}

// IsComplete reports whether the snapshots, which must be of all shards, have every insert that was queued before the first was
// confirmed. If not, later snapshots have them all once IsDelivered holds for each of Barriers.
func (r *Report) IsComplete() bool {
	return len(r.Barriers) == 0 && !slices.ContainsFunc(r.Deliveries, func(delivery manifest.Delivery) bool {
		return r.Snapshots[delivery.Shard].Compare(delivery.Position) < 0
	})
}
