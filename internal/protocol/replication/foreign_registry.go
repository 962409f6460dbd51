package replication

import (
	"fmt"
	"maps"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// AmbiguousRegistryReason begins the BlockingReason of a group for which Evidence.isRegistryAmbiguous holds.
const AmbiguousRegistryReason = "the registry is that of another table, shard or cluster, or two disks are empty or old"

// mayRegistryBeForeign reports whether no report of a started group has reached the epoch of the registry's head. Keys name
// no group, and can be those of another table, shard or cluster. A clone on the same etcd even writes matching stamps.
func (e *Evidence) mayRegistryBeForeign() bool {
	if e.Image.Problem != nil {
		return false
	}
	isStarted := e.IsStarted
	for _, report := range e.Reports {
		if report == nil {
			continue
		}
		if max(report.Last.Epoch, report.NewestFile.Epoch) >= e.Image.Head.Last.Position.Epoch {
			return false
		}
		isStarted = isStarted || report.HasInserts
	}
	// The replicas of a group that has not started are verified even on empty disks.
	return isStarted && e.findNewestHistory().Adopted.Index > 0
}

// maskForeignRegistry returns e.Image, or an image without a history if the journals show that the registry adds no committed entry.
func (e *Evidence) maskForeignRegistry() *registry.Image {
	if !e.mayRegistryBeForeign() {
		return e.Image
	}
	newest := e.findNewestHistory().Adopted
	// A failover can leave an epoch start in an untouched registry alone.
	isFailover := e.Image.IsUntouched && getCommittedEpoch(e.Image) <= newest.Epoch
	hasVerifiedQuorum := e.hasQuorum(func(report *Report) bool { return report.State == Verified })
	if (isFailover || !hasVerifiedQuorum) && !e.isRegistryContradicted(newest) {
		return e.Image
	}
	// A record up to the epoch of newest can be the group's own, and the only evidence of an old disk.
	records := maps.Clone(e.Image.Records)
	maps.DeleteFunc(records, func(_ string, record registry.ReplicaRecord) bool { return record.Applied.Epoch > newest.Epoch })
	return &registry.Image{Records: records, Problem: fmt.Errorf("the registry can be that of another table, shard or cluster: "+
		"no replica that answered has journaled the epoch of its head %s", e.Image.Head.Last.Position)}
}

// isRegistryContradicted reports whether the registry lacks newest, the highest journaled position, and entries of two
// replicas. If it shows a commit in a later epoch, they must have applied those entries. Old copies of the disks cause that
// only after a forced epoch, or before the group's first insert.
func (e *Evidence) isRegistryContradicted(newest manifest.Position) bool {
	state, err := e.Image.GetManifest()
	if err != nil || state.Contains(newest) {
		return false
	}
	if getCommittedEpoch(e.Image) <= newest.Epoch { // Without its last epoch starts, it would be stale.
		return e.hasQuorum(func(report *Report) bool { return !state.Contains(report.Last) })
	}
	forcedIn := max(state.ForcedIn, state.RebuiltIn)
	return e.hasQuorum(func(report *Report) bool {
		return report.HasInserts && (forcedIn == 0 || forcedIn == report.ForcedIn) && !state.Contains(report.Applied)
	})
}

// isRegistryAmbiguous reports whether the registry shows a commit in an epoch that no journal has reached. The registry
// of a clone does, and so does the group's own if the disks of both holders are absent, empty or old.
func (e *Evidence) isRegistryAmbiguous(newest manifest.Position) bool {
	return e.mayRegistryBeForeign() && getCommittedEpoch(e.Image) > newest.Epoch
}

// getCommittedEpoch returns the highest epoch whose start image shows to be committed. Only then does a leader log other entries.
func getCommittedEpoch(image *registry.Image) manifest.Epoch {
	epoch := image.Base.Position.Epoch
	for _, entry := range image.Entries {
		if entry.EpochStart == nil {
			epoch = entry.Position.Epoch
		}
	}
	for _, record := range image.Records {
		epoch = max(epoch, record.Applied.Epoch)
	}
	return epoch
}

func (e *Evidence) hasQuorum(matches func(*Report) bool) bool {
	matchCount := 0
	for _, report := range e.Reports {
		if report != nil && matches(report) {
			matchCount++
		}
	}
	return matchCount >= quorumSize
}
