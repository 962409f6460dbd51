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
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

const (
	evidencePollInterval = 500 * time.Millisecond

	unreadRowsWarning = "a dry run reads only the names of the files, so it also counts rows that are dropped, detached, repeated or corrupt; " +
		"the restore reads the files, and stops if it finds unproven rows"
	unreadChecksumsWarning = "a dry run verifies no checksum: --void-missing also gives up the rows of which it finds every copy corrupt"
)

// evidenceMethod answers with one replicaEvidence.
var evidenceMethod = peer.NewStreamMethod[evidenceRequest]("replica.evidence").WithClass(peer.TransferClass)

type evidenceRequest struct {
	Table     string
	WithFiles bool
	// ExtractsMissing first takes the replica's missing rows from its files that match no expected part.
	ExtractsMissing bool
	// PlannedRanges adds the files that an extraction of these ranges would yield, without creating them.
	PlannedRanges []inventory.RequestedRange
	// PlannedManifest and IndexNode accompany PlannedRanges. See extractionPlan.
	PlannedManifest [][]byte
	IndexNode       string
	// RestoreAge, if not 0, asks for the held files, and for the replica's last republication of the registry, unless that is older
	// and was decided without CommandID.
	RestoreAge time.Duration
	CommandID  uint64
	// RelayTarget, if not empty, names the replica to which the receiver passes the request.
	RelayTarget string
}

type replicaEvidence struct {
	Report    replication.Report
	Files     []inventory.File
	Staged    []inventory.StagedFile
	Restore   *shard.RestoreReport
	Unproven  []inventory.UnprovenPart `cbor:",omitempty"` // Of a leader that waits for a decision.
	HeldNames []string                 `cbor:",omitempty"`
}

// shardEvidence joins the answers of the replicas.
type shardEvidence struct {
	reports      [topology.ReplicaCount]*replication.Report // Nil for a replica that did not answer.
	files        []inventory.File
	staged       []inventory.StagedFile
	firstRestore *shard.RestoreReport
	unproven     []inventory.UnprovenPart
	heldNames    []string
}

func (g *group) handleEvidence(ctx context.Context, request *evidenceRequest, stream *peer.Stream) error {
	if request.RelayTarget != "" {
		return g.relayEvidence(ctx, *request, stream)
	}
	if request.ExtractsMissing {
		var missing []inventory.RequestedRange
		g.runLocked(func() {
			for part := range g.machine.Inventory().IterateMissing {
				missing = append(missing, g.machine.Inventory().GetRequestedRange(g.machine.Manifest(), part))
			}
		})
		g.files.LogFailure("extract missing rows", g.extractMissing(ctx, missing, nil))
	}
	var evidence replicaEvidence
	var listError error
	g.readState(func() {
		evidence.Report, evidence.Restore = g.machine.GetVoteReport(), g.findRestoreSince(time.Now().Add(-request.RestoreAge), request.CommandID)
		evidence.Unproven = g.machine.ListUnproven()
		if request.WithFiles {
			evidence.Files, evidence.Staged = g.machine.Inventory().ListFiles(), g.machine.Inventory().ListPendingStagedFiles(g.machine.Manifest())
			evidence.Files = slices.DeleteFunc(evidence.Files, func(file inventory.File) bool {
				// Whatever an orphan can supply has been extracted.
				return request.ExtractsMissing && slices.Contains(g.machine.Inventory().ListOrphans(file.Partition), file)
			})
			// The inventory does not know of a deleted file until a restore checks it, which a dry run must not do.
			g.enqueueDiskCall(func() error { evidence.Files, listError = g.files.SelectExisting(evidence.Files); return nil })
		}
	})
	if err := g.disk.Flush(ctx); err != nil {
		return err
	}
	if listError != nil {
		return listError
	}
	if request.RestoreAge != 0 {
		evidence.HeldNames = g.salvager.ListHeldFiles()
	}
	if len(request.PlannedRanges) > 0 {
		state, err := manifest.Decode(request.PlannedManifest)
		if err != nil {
			return err
		}
		planned := &extractionPlan{state: state, indexNode: request.IndexNode}
		g.files.LogFailure("plan the extraction of missing rows", g.extractMissing(ctx, request.PlannedRanges, planned))
		evidence.Files = append(evidence.Files, planned.files...)
	}
	return stream.Send(evidence)
}

func (g *group) requestEvidence(ctx context.Context, replica int, request evidenceRequest, evidence *replicaEvidence) error {
	return g.runWhileReachable(ctx, replica, func(ctx context.Context) error {
		stream, err := evidenceMethod.Open(ctx, g.host.config.PeerClient, g.host.names[replica], &request)
		if err != nil {
			return err
		}
		defer stream.Close()
		return stream.Receive(evidence)
	})
}

func (r *restoreRun) collectEvidence(ctx context.Context, request evidenceRequest) (joined shardEvidence) {
	request.Table = r.id.Table
	var answers [topology.ReplicaCount]replicaEvidence
	errs := wait.RunAll(len(answers), len(answers), func(replica int) error {
		receiver, request := replica, request
		if relay, hasRelay := r.evidenceRelays[replica]; hasRelay {
			receiver, request.RelayTarget = relay, r.host.names[replica]
		}
		return r.requestEvidence(ctx, receiver, request, &answers[replica])
	})
	for replica, answer := range answers {
		if errs[replica] == nil {
			joined.reports[replica] = &answer.Report
			if restore := answer.Restore; restore != nil && (joined.firstRestore == nil || restore.Time.Before(joined.firstRestore.Time)) {
				joined.firstRestore = restore
			}
			joined.files, joined.staged = append(joined.files, answer.Files...), append(joined.staged, answer.Staged...)
			joined.unproven, joined.heldNames = append(joined.unproven, answer.Unproven...), append(joined.heldNames, answer.HeldNames...)
		}
	}
	return joined
}

// waitForDecision gives a replica that is starting as long to answer as the restore itself would.
func (r *restoreRun) waitForDecision(ctx context.Context) (replication.Evidence, replication.Decision, error) {
	for isRepeated := false; ; {
		reports := r.collectEvidence(ctx, evidenceRequest{}).reports
		// The registry is read last, or the appends of a working leader would make it look stale.
		image, err := r.host.registry.ReadImage(ctx, r.id)
		if err != nil {
			return replication.Evidence{}, replication.Decision{}, errcode.New(errcode.KeeperException, "read the registry: %w", err)
		}
		// The first repetition needs no time limit, because one slow read can exceed it.
		if r.haveReportsExpired(ctx, reports) && (!isRepeated || time.Since(r.startedAt) <= blockedTimeout) {
			isRepeated = true
			continue
		}
		evidence := replication.Evidence{Reports: reports, Names: r.host.names, Image: image, Command: r.command,
			IsEtcdExternal: r.host.config.Topology.IsEtcdExternal}
		r.runLocked(func() { evidence.IsStarted = r.machine.IsStarted() })
		decision := replication.Decide(evidence)
		needsReport := decision.WaitingFor != 0 && slices.Contains(reports[:], nil)
		if !needsReport || time.Since(r.startedAt) > blockedTimeout || !wait.Sleep(ctx, evidencePollInterval) {
			return evidence, decision, nil
		}
	}
}

// haveReportsExpired reports whether a replica has changed its epoch or its state since reports. A dry run claims no epoch, so
// an election can complete before its read of the registry, which would then look like that of a clone.
func (r *restoreRun) haveReportsExpired(ctx context.Context, reports [topology.ReplicaCount]*replication.Report) bool {
	for replica, later := range r.collectEvidence(ctx, evidenceRequest{}).reports {
		if earlier := reports[replica]; earlier != nil && later != nil && (earlier.Last.Epoch != later.Last.Epoch || earlier.State != later.State) {
			return true
		}
	}
	return false
}

// planRestore reports what replication.Decide and inventory.FindLosses would make a restore do, and changes nothing.
func (r *restoreRun) planRestore(ctx context.Context) (*shard.RestoreResponse, error) {
	h := r.host
	observed, decision, err := r.waitForDecision(ctx)
	if err == nil && decision.WaitingFor != 0 {
		observed, decision, err = r.decideThroughRelay(ctx, observed, decision)
	}
	if err != nil {
		return nil, err
	}
	reports, image := observed.Reports, observed.Image
	report := r.describeDecision(decision)
	report.DryRun = true
	if decision.BlockingReason != "" {
		return &shard.RestoreResponse{Report: &report, Code: errcode.TableIsReadOnly, Message: decision.BlockingReason}, nil
	}
	if decision.Source == replication.FromRegistry && image.Head.IsPartial {
		report.RegistryProblem = registry.ErrPartial.Error()
	}
	if decision.Source == replication.FromJournal && decision.Replica != h.node.Replica {
		return &shard.RestoreResponse{Redirect: h.names[decision.Replica]}, nil
	}
	state, losses, err := r.planLosses(ctx, decision, image)
	if err != nil {
		return nil, err
	}
	var unproven []inventory.UnprovenPart
	if decision.Source != replication.FromParts { // File names do not say which rows precede a drop.
		table, err := r.getPlannedTable(ctx, decision)
		if err != nil {
			report.Warnings = append(report.Warnings, "the counts can lack the effects of missed DDL: "+err.Error())
		}
		unproven = r.planUnproven(ctx, state, table, decision)
		omitted, _ := r.options.Unproven.Apply(unproven)
		applyPlannedVoids(state, omitted)
		losses = applyMissedDDL(state, table, losses)
	}
	report.MissingParts, report.MissingRowCount = describeLosses(losses)
	partial := inventory.ListPartialAfterVoid(state, losses)
	report.Unproven = append(describeUnproven(unproven, r.options.Unproven), describeUnproven(partial, r.options.Unproven)...)
	response := &shard.RestoreResponse{Report: &report}
	omitted, isVoidDecided := r.options.Unproven.Apply(partial)
	switch _, isDecided := r.options.Unproven.Apply(unproven); {
	case !isDecided:
		response.Code, response.Message = errcode.TableIsReadOnly, replication.DescribeUnproven(unproven)
	case r.options.VoidMissing && !isVoidDecided:
		response.Code, response.Message = errcode.NoReplicaHasPart, replication.DescribeUnproven(partial)
	case r.options.VoidMissing:
		report.VoidedParts, report.VoidedRowCount = report.MissingParts, report.MissingRowCount
		applyPlannedVoids(state, slices.Concat(omitted, losses))
	}
	report.PartCount, report.RowCount = state.CountParts()
	// After adopting a checkpoint, the replicas read the block IDs from the parts, and can find them corrupt.
	adoptsCheckpoint := decision.Source == replication.FromRegistry && reports[decision.Replica].Last.Compare(image.Base.Position) < 0
	if decision.Source == replication.FromParts {
		report.IsUpperBound, report.Warnings = true, append(report.Warnings, unreadRowsWarning)
		evidence := r.collectEvidence(ctx, evidenceRequest{WithFiles: true})
		report.HeldFiles, report.HeldRowCount = describeHeldFiles(listOnlyStagedNames(evidence))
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
	return response, nil
}

// planUnproven returns the parts of state for whose decision the leader waits, or would wait after decision. table can be nil.
func (r *restoreRun) planUnproven(ctx context.Context, state *manifest.Manifest, table *manifest.Table, decision replication.Decision) []inventory.UnprovenPart {
	if state.NeedsInspection() {
		return r.collectEvidence(ctx, evidenceRequest{}).unproven
	}
	if table == nil || state.PlanChange(table, true) == nil {
		return nil
	}
	mayLackDrops := decision.Start.IsForced && decision.Start.IsUncertain
	r.runLocked(func() { mayLackDrops = mayLackDrops || r.machine.MayLackDrops() })
	return inventory.ListUnprovenAfterDDL(state, table, mayLackDrops)
}

func applyPlannedVoids(state *manifest.Manifest, losses []inventory.Loss) {
	for len(losses) > 0 {
		voids := inventory.PlanVoid(losses)
		applyPlannedEntry(state, &manifest.Entry{Void: voids})
		losses = losses[len(voids):]
	}
}

// planLosses returns the manifest that decision adopts, and the losses that would remain after the extractions.
func (r *restoreRun) planLosses(ctx context.Context, decision replication.Decision, image *registry.Image) (*manifest.Manifest, []inventory.Loss, error) {
	state, err := r.getAdoptedManifest(decision, image)
	if err != nil {
		return nil, nil, err
	}
	evidence := r.collectEvidence(ctx, evidenceRequest{WithFiles: true})
	if decision.Source == replication.FromParts {
		state = inventory.Rebuild(evidence.files, 0)
	}
	losses := inventory.FindLosses(state, evidence.files, evidence.staged)
	if decision.Source == replication.FromParts || len(losses) == 0 {
		return state, losses, nil
	}
	// One extraction can complete a part only together with the result of another.
	for previousCount := -1; len(losses) > 0 && len(evidence.files) > previousCount; {
		previousCount = len(evidence.files)
		request := evidenceRequest{PlannedManifest: state.Encode(), IndexNode: r.host.names[decision.Replica]}
		union := inventory.New(evidence.files, nil)
		for _, loss := range losses {
			request.PlannedRanges = append(request.PlannedRanges, union.GetRequestedRange(state, loss.MissingPart))
		}
		for _, file := range r.collectEvidence(ctx, request).files {
			if !slices.Contains(evidence.files, file) {
				evidence.files = append(evidence.files, file)
			}
		}
		losses = inventory.FindLosses(state, evidence.files, evidence.staged)
	}
	// The replicas can have applied later entries, such as a drop by the TTL, before they listed their files.
	if image, err = r.host.registry.ReadImage(ctx, r.id); err != nil {
		return nil, nil, errcode.New(errcode.KeeperException, "read the registry again: %w", err)
	}
	current, err := r.getAdoptedManifest(decision, image)
	if err != nil {
		return nil, nil, err
	}
	return state, keepExpectedLosses(current, losses), nil
}

func (r *restoreRun) getAdoptedManifest(decision replication.Decision, image *registry.Image) (*manifest.Manifest, error) {
	isFromRegistry := decision.Source == replication.FromRegistry
	if isFromRegistry && !image.Head.IsPartial {
		return image.GetManifest()
	}
	state := manifest.New()
	if decision.Source == replication.FromJournal || isFromRegistry {
		r.runLocked(func() { state = r.machine.CloneJournaledManifest() })
	}
	if !isFromRegistry {
		return state, nil
	}
	for _, entry := range image.Entries {
		if entry.Follows(state.Head) {
			state.Apply(entry)
		}
	}
	if !state.Contains(image.Head.Last.Position) {
		return nil, errcode.New(errcode.TableIsReadOnly, "%v, and the journal of %s is behind it", registry.ErrPartial, r.host.node.Name)
	}
	return state, nil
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
	return keepExpectedLosses(state, losses)
}

// keepExpectedLosses returns those of losses that have rows in state, which is a private copy.
func keepExpectedLosses(state *manifest.Manifest, losses []inventory.Loss) []inventory.Loss {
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
