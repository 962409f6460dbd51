package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// This file selects the deletes that an attempt finishes, so that no delete waits for a later one.

const deleteProgressTimeout = 10 * time.Second

// appliedDeleteVersionMethod takes the UUID of a table, and answers with the result of replica.Host.FindAppliedDeleteVersion.
var appliedDeleteVersionMethod = peer.NewMethod[string, uint64]("engine.appliedDeleteVersion")

func (e *Engine) handleAppliedDeleteVersion(_ context.Context, tableUUID *string) (*uint64, error) {
	version, err := e.config.Host.FindAppliedDeleteVersion(*tableUUID)
	return &version, err
}

// selectFinishVersion returns the version of the last unfinished delete of table that all replicas have applied, or else of the oldest.
// The answers of the replicas affect only the order of the work, because finishDeletes verifies the version.
func (e *Engine) selectFinishVersion(ctx context.Context, table *schema.Table) uint64 {
	version, lastVersion := table.Deletes.Pending[0].GetRequiredVersion(), table.Deletes.GetLastVersion()
	if version == lastVersion {
		return version
	}
	ctx, cancel := context.WithTimeout(ctx, deleteProgressTimeout)
	defer cancel()
	nodes := e.listNodes(table, true)
	appliedVersions := make([]uint64, len(nodes))
	wait.RunAll(maximumConcurrentCalls, len(nodes), func(index int) error {
		response, err := appliedDeleteVersionMethod.Call(ctx, e.config.PeerClient, nodes[index].Name, &table.UUID)
		if err == nil {
			appliedVersions[index] = *response
		} else if errors.Is(err, peer.ErrUnknownMethod) { // A node of v0.4 applies all deletes before it answers for any.
			appliedVersions[index] = lastVersion
		}
		return err
	})
	appliedVersion := slices.Min(appliedVersions)
	for _, d := range table.Deletes.Pending {
		if d.GetRequiredVersion() <= appliedVersion {
			version = d.GetRequiredVersion()
		}
	}
	return version
}
