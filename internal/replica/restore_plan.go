package replica

import (
	"context"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// planRestore evaluates the same rules as an epoch change, and changes nothing.
func (r *restoreRun) planRestore(ctx context.Context) (*shard.RestoreResponse, error) {
	h := r.host
	evidence := replication.Evidence{Names: h.names, Command: r.command, MayStartEmpty: r.id == manifest.CatalogGroup}
	var statuses [len(h.names)]shard.GroupStatus
	var files []inventory.File
	request := shard.StatusRequest{Table: r.id.Table, WithReport: true, WithFiles: r.options.FromParts}
	for replica, name := range h.names {
		statusContext, cancel := context.WithTimeout(ctx, reconnectAfter)
		if found, err := h.config.Shards.GetStatus(statusContext, name, request); err == nil && len(found) == 1 {
			statuses[replica], evidence.Reports[replica] = found[0], found[0].Report
			files = append(files, found[0].Files...)
		}
		cancel()
	}
	// The registry is read last, or the appends of a working leader would make it look stale.
	var err error
	if evidence.Image, err = h.registry.ReadImage(ctx, r.id); err != nil {
		return nil, errcode.New(errcode.KeeperException, "read the registry: %w", err)
	}
	decision := replication.Decide(evidence)
	report := r.describeDecision(decision)
	report.DryRun, report.Duration = true, time.Since(r.startedAt)
	if decision.BlockingReason != "" {
		return &shard.RestoreResponse{Report: &report, Code: errcode.TableIsReadOnly, Message: decision.BlockingReason}, nil
	}
	if decision.Replica >= 0 {
		best := statuses[decision.Replica]
		report.Leader, report.PartCount, report.RowCount = best.Leader, best.PartCount+best.MissingPartCount, best.RowCount
	}
	if decision.Source == replication.FromParts {
		report.PartCount, report.RowCount = inventory.Rebuild(files, 0, func(inventory.File) uint64 { return 0 }).CountParts()
	} else {
		r.runLocked(func() { r.describeMissingParts(&report, evidence) })
	}
	return &shard.RestoreResponse{Report: &report}, nil
}

func (r *restoreRun) describeMissingParts(report *shard.RestoreReport, evidence replication.Evidence) {
	for missing := range r.machine.Inventory().IterateMissing {
		isHeld := slices.ContainsFunc(evidence.Reports[:], func(other *replication.Report) bool {
			return other != nil && other.Last.Index >= missing.Max && !slices.ContainsFunc(other.Gaps, func(gap manifest.Range) bool {
				return gap.Overlaps(missing.Partition, missing.Min, missing.Max)
			})
		})
		if !isHeld {
			report.MissingParts = append(report.MissingParts, missing.GetName(missing.Partition))
		}
	}
	if r.options.VoidMissing {
		report.VoidedParts = report.MissingParts
	}
}
