package replica

import (
	"context"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

const (
	evidencePollInterval = 500 * time.Millisecond

	unreadRowsWarning      = "a dry run reads only the names of the files, so it also counts rows that are dropped, detached, repeated or corrupt"
	unreadChecksumsWarning = "a dry run verifies no checksum: --void-missing also gives up the rows of which it finds every copy corrupt"
)

// evidenceMethod answers with one replicaEvidence.
var evidenceMethod = peer.NewStreamMethod[evidenceRequest]("replica.evidence")

type evidenceRequest struct {
	Table     string
	WithFiles bool
	// ExtractsMissing first takes the replica's missing rows from its files that match no expected part.
	ExtractsMissing bool
}

type replicaEvidence struct {
	Report replication.Report
	Files  []inventory.File
	Staged []inventory.StagedFile
}

// shardEvidence joins the answers of the replicas.
type shardEvidence struct {
	reports [topology.ReplicaCount]*replication.Report // Nil for a replica that did not answer.
	files   []inventory.File
	staged  []inventory.StagedFile
}

func (g *group) handleEvidence(ctx context.Context, request *evidenceRequest, stream *peer.Stream) error {
	if request.ExtractsMissing {
		var missing []inventory.RequestedRange
		g.runLocked(func() {
			for part := range g.machine.Inventory().IterateMissing {
				missing = append(missing, g.machine.Inventory().GetRequestedRange(g.machine.Manifest(), part))
			}
		})
		g.files.logFailure("extract missing rows", g.extractMissing(ctx, missing))
	}
	var evidence replicaEvidence
	g.runLocked(func() {
		evidence.Report = g.machine.GetVoteReport()
		if request.WithFiles {
			evidence.Files, evidence.Staged = g.machine.Inventory().ListFiles(), g.machine.Inventory().ListStagedFiles()
			// The inventory does not know of a deleted file until a restore checks it, which a dry run must not do.
			names := g.files.listDirectory(partsDirectory)
			evidence.Files = slices.DeleteFunc(evidence.Files, func(file inventory.File) bool {
				_, exists := slices.BinarySearch(names, file.FileName())
				// Whatever an orphan can supply has been extracted.
				return !exists || request.ExtractsMissing && slices.Contains(g.machine.Inventory().ListOrphans(file.Partition), file)
			})
		}
	})
	return stream.Send(evidence)
}

func (r *restoreRun) collectEvidence(ctx context.Context, request evidenceRequest) (joined shardEvidence) {
	request.Table = r.id.Table
	var answers [topology.ReplicaCount]replicaEvidence
	errs := wait.RunAll(len(answers), len(answers), func(replica int) error {
		return r.runWhileReachable(ctx, replica, func(ctx context.Context) error {
			stream, err := evidenceMethod.Open(ctx, r.host.config.PeerClient, r.host.names[replica], &request)
			if err != nil {
				return err
			}
			defer stream.Close()
			return stream.Receive(&answers[replica])
		})
	})
	for replica, answer := range answers {
		if errs[replica] == nil {
			joined.reports[replica] = &answer.Report
			joined.files, joined.staged = append(joined.files, answer.Files...), append(joined.staged, answer.Staged...)
		}
	}
	return joined
}

// waitForDecision gives a replica that is starting as long to answer as the restore itself would.
func (r *restoreRun) waitForDecision(ctx context.Context) (replication.Evidence, replication.Decision, error) {
	for {
		reports := r.collectEvidence(ctx, evidenceRequest{}).reports
		// The registry is read last, or the appends of a working leader would make it look stale.
		image, err := r.host.registry.ReadImage(ctx, r.id)
		if err != nil {
			return replication.Evidence{}, replication.Decision{}, errcode.New(errcode.KeeperException, "read the registry: %w", err)
		}
		evidence := replication.Evidence{Reports: reports, Names: r.host.names, Image: image, Command: r.command}
		r.runLocked(func() { evidence.IsStarted = r.machine.IsStarted() })
		decision := replication.Decide(evidence)
		needsReport := decision.WaitingFor != 0 && slices.Contains(reports[:], nil)
		if !needsReport || time.Since(r.startedAt) > blockedTimeout || !wait.Sleep(ctx, evidencePollInterval) {
			return evidence, decision, nil
		}
	}
}

// planRestore reports what replication.Decide and inventory.FindLosses would make a restore do, and changes nothing.
func (r *restoreRun) planRestore(ctx context.Context) (*shard.RestoreResponse, error) {
	h := r.host
	observed, decision, err := r.waitForDecision(ctx)
	if err != nil {
		return nil, err
	}
	reports, image := observed.Reports, observed.Image
	report := r.describeDecision(decision)
	report.DryRun = true
	if decision.BlockingReason != "" {
		return &shard.RestoreResponse{Report: &report, Code: errcode.TableIsReadOnly, Message: decision.BlockingReason}, nil
	}
	state := manifest.New()
	switch {
	case decision.Source == replication.FromRegistry:
		state, err = image.GetManifest()
	case decision.Source == replication.FromJournal && decision.Replica != h.node.Replica:
		return &shard.RestoreResponse{Redirect: h.names[decision.Replica]}, nil
	case decision.Source == replication.FromJournal:
		r.runLocked(func() { state = r.machine.CloneJournaledManifest() })
	}
	if err != nil {
		return nil, err
	}
	evidence := r.collectEvidence(ctx, evidenceRequest{WithFiles: true})
	if decision.Source == replication.FromParts {
		state = inventory.Rebuild(evidence.files, 0)
	}
	losses := inventory.FindLosses(state, evidence.files, evidence.staged)
	if decision.Source != replication.FromParts { // File names do not say which rows precede a drop.
		table, err := r.getPlannedTable(ctx, decision)
		if err != nil {
			report.Warnings = append(report.Warnings, "the counts can lack the effects of missed DDL: "+err.Error())
		}
		losses = applyMissedDDL(state, table, losses)
	}
	report.MissingParts, report.MissingRowCount = describeLosses(losses)
	if r.options.VoidMissing {
		report.VoidedParts, report.VoidedRowCount = report.MissingParts, report.MissingRowCount
		for len(losses) > 0 {
			voids := inventory.PlanVoid(losses)
			applyPlannedEntry(state, &manifest.Entry{Void: voids})
			losses = losses[len(voids):]
		}
	}
	report.PartCount, report.RowCount = state.CountParts()
	// After adopting a checkpoint, the replicas read the block IDs from the parts, and can find them corrupt.
	adoptsCheckpoint := decision.Source == replication.FromRegistry && reports[decision.Replica].Last.Compare(image.Base.Position) < 0
	if decision.Source == replication.FromParts {
		report.IsUpperBound, report.Warnings = true, append(report.Warnings, unreadRowsWarning)
	}
	if r.options.VoidMissing && (decision.Source == replication.FromParts || adoptsCheckpoint) {
		report.IsUpperBound, report.Warnings = true, append(report.Warnings, unreadChecksumsWarning)
	}
	r.runLocked(func() {
		if leader := r.machine.GetStatus().Leader; leader >= 0 {
			report.Leader = h.names[leader]
		}
	})
	report.Duration = time.Since(r.startedAt)
	return &shard.RestoreResponse{Report: &report}, nil
}

// getPlannedTable returns the table that the leader would log after decision. With an error it returns this node's copy.
func (r *restoreRun) getPlannedTable(ctx context.Context, decision replication.Decision) (table *manifest.Table, err error) {
	// With AbandonDDL the catalog need not be available before the restore.
	if decision.Start.IsUncertain && !r.options.AbandonDDL {
		table, err = r.host.confirmTable(ctx, r.id.Table)
	}
	if table == nil {
		r.runLocked(func() { table = r.machine.GetTable() })
	}
	return table, err
}

// applyMissedDDL brings state to table, which can be nil, and returns those of losses that it has not dropped.
func applyMissedDDL(state *manifest.Manifest, table *manifest.Table, losses []inventory.Loss) []inventory.Loss {
	if table == nil {
		return losses
	}
	for change := state.PlanChange(table, true); change != nil; change = state.PlanChange(table, true) {
		applyPlannedEntry(state, &manifest.Entry{Change: change})
	}
	return slices.DeleteFunc(losses, func(loss inventory.Loss) bool {
		start, end := state.EnsurePartition(loss.Partition).FindParts(loss.Min, loss.Max)
		return start == end
	})
}

// applyPlannedEntry applies entry to state, a private copy, as the next of its epoch.
func applyPlannedEntry(state *manifest.Manifest, entry *manifest.Entry) {
	entry.AssignPosition(state.Head, state.Head.Position.Epoch)
	state.Apply(entry)
}

func describeLosses(losses []inventory.Loss) (partNames []string, rowCount uint64) {
	for _, loss := range losses {
		partNames, rowCount = append(partNames, loss.GetName(loss.Partition)), rowCount+loss.LostRowCount
	}
	return partNames, rowCount
}
