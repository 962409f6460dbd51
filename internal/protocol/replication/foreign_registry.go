package replication

import (
	"fmt"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// maskForeignRegistry returns e.Image, or an image without keys if the journals show that the group has committed nothing
// in the epoch of its head. Copied or restored keys name no group, and can be those of another table, shard or cluster.
func (e *Evidence) maskForeignRegistry() *registry.Image {
	if e.Image.Problem != nil || e.Image.IsUntouched {
		return e.Image
	}
	head, verifiedCount, isStarted := e.Image.Head.Last.Position, 0, e.IsStarted
	for _, report := range e.Reports {
		isStarted = isStarted || report != nil && report.HasInserts
		switch {
		case report == nil:
		case max(report.Last.Epoch, report.NewestFile.Epoch) >= head.Epoch:
			return e.Image
		case report.State == Verified:
			verifiedCount++
		}
	}
	newest := e.findNewestHistory().Adopted
	// The replicas of a group that has not started are verified even on empty disks.
	if !isStarted || newest.Index == 0 || verifiedCount < quorumSize && !e.isRegistryContradicted(newest) {
		return e.Image
	}
	return &registry.Image{Problem: fmt.Errorf("the registry can be that of another table, shard or cluster: "+
		"it was copied or restored, and no replica that answered has journaled the epoch of its head %s", head)}
}

// isRegistryContradicted reports whether the registry lacks newest, the highest journaled position, and entries that two
// replicas have applied. Old copies of the disks cause that only after a forced epoch, or before the group's first insert.
func (e *Evidence) isRegistryContradicted(newest manifest.Position) bool {
	state, err := e.Image.GetManifest()
	if err != nil || state.Contains(newest) {
		return false
	}
	forcedIn, contradictionCount := max(state.ForcedIn, state.RebuiltIn), 0
	for _, report := range e.Reports {
		if report != nil && report.HasInserts && (forcedIn == 0 || forcedIn == report.ForcedIn) && !state.Contains(report.Applied) {
			contradictionCount++
		}
	}
	return contradictionCount >= quorumSize
}
