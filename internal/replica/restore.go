package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

const (
	restorePollInterval = 20 * time.Millisecond
	// leaderDiscoveryInterval exceeds the time for which a follower still names a leader that has failed.
	leaderDiscoveryInterval = 2 * time.Second
	// blockedTimeout is how long a restore command waits for a replica or for etcd before it reports the blocking reason.
	blockedTimeout = 5 * time.Second
	// missingTimeout paces the comparison of the replicas' files while a part has no holder.
	missingTimeout = 3 * time.Second
	// stallTimeout ends a restore whose under-replicated parts are not being fetched.
	stallTimeout    = 30 * time.Second
	maxKeptRestores = 1000
	maxNamedParts   = 10

	fromPartsWarning = "the history was derived from part files: it is unknown whether parts are missing"
)

// restoreRun is one operator's command at one replica.
type restoreRun struct {
	*group
	options   shard.RestoreOptions
	command   *replication.RestoreCommand
	commandID uint64
	startedAt time.Time
	voided    []inventory.Loss
	// evidenceRelays maps a replica without a direct link to the one that relays its evidence. Only a dry run has any.
	evidenceRelays map[int]int
}

func (h *Host) handleRestore(ctx context.Context, request *shard.RestoreRequest) (*shard.RestoreResponse, error) {
	g, err := h.getGroup(request.Table)
	if err != nil {
		return nil, err
	}
	r := &restoreRun{
		group: g, options: request.Options, commandID: request.CommandID, startedAt: time.Now().Add(-request.Elapsed), voided: request.Voided,
		command: &replication.RestoreCommand{
			FromParts: request.Options.FromParts, VoidMissing: request.Options.VoidMissing, Choice: request.Options.Unproven, IDs: []uint64{request.CommandID},
		},
	}
	r.command.AdoptRegistry = request.Options.AdoptRegistry
	for replica, name := range h.names {
		if slices.Contains(request.Options.AssumeLost, name) {
			r.command.AssumeLost = r.command.AssumeLost.With(replica)
		}
		if name == request.Options.KeptHistory {
			r.command.KeptHistory = r.command.KeptHistory.With(replica)
		}
	}
	if request.Options.DryRun {
		return r.planRestore(ctx)
	}
	g.enqueueEvent(func() {
		g.commands = append(g.commands, r.command)
		g.machine.SetRestoreCommand(r.command)
	})
	defer g.enqueueEvent(r.withdrawCommand)
	return r.run(ctx)
}

func (r *restoreRun) withdrawCommand() {
	r.commands = slices.DeleteFunc(r.commands, func(other *replication.RestoreCommand) bool { return other == r.command })
	var remaining *replication.RestoreCommand
	if len(r.commands) > 0 {
		remaining = r.commands[len(r.commands)-1]
	}
	r.machine.SetRestoreCommand(remaining)
}

// run waits for a leader, which the pending command can produce, and finishes the restore there.
func (r *restoreRun) run(ctx context.Context) (*shard.RestoreResponse, error) {
	for unblockedAt, discoveredAt := time.Now(), time.Now(); ; {
		reply, err := r.submit(ctx, &replication.Request{Verify: true})
		if err != nil {
			return nil, err
		}
		if reply.Outcome == replication.Done {
			if response, err := r.waitForReconciliation(ctx); response != nil || err != nil {
				return response, err
			}
		}
		if !r.waitForNextPoll(ctx) {
			return nil, ctx.Err()
		}
		if reply.Leader == "" && reply.Outcome != replication.Done && time.Since(discoveredAt) > leaderDiscoveryInterval {
			// The others can have a leader to which this replica has no link.
			if leader := r.host.config.Shards.DiscoverLeader(r.id, r.host.node.Name); leader != r.host.node.Name {
				reply.Leader = leader
			}
			discoveredAt = time.Now()
		}
		if reply.Leader != "" {
			return &shard.RestoreResponse{Redirect: reply.Leader, Voided: r.voided}, nil
		}
		if reply.Outcome == replication.Done || reply.IsTransient && time.Since(r.startedAt) < stallTimeout {
			unblockedAt = time.Now()
		} else if time.Since(unblockedAt) > blockedTimeout {
			report := &shard.RestoreReport{Group: r.id, Time: time.Now(), Duration: time.Since(r.startedAt), RegistryProblem: reply.Message}
			r.runLocked(func() { report.WaitingFor = replication.ListNames(r.host.names, r.machine.GetStatus().WaitingFor) })
			return &shard.RestoreResponse{Report: report, Code: reply.Code, Message: reply.Message}, nil
		}
	}
}

// waitForNextPoll reports whether ctx is still active. The interval grows with the age of the command.
func (r *restoreRun) waitForNextPoll(ctx context.Context) bool {
	return wait.Sleep(ctx, restorePollInterval+time.Since(r.startedAt)/64)
}

// waitForReconciliation returns nil if the leadership ends, or if the parts have to be examined again.
func (r *restoreRun) waitForReconciliation(ctx context.Context) (*shard.RestoreResponse, error) {
	pendingCount, progressAt, comparedAt := -1, time.Now(), time.Now()
	for r.waitForNextPoll(ctx) {
		var progress replication.RestoreProgress
		isLeader := false
		if r.runLocked(func() { progress, isLeader = r.machine.GetRestoreProgress() }); !isLeader {
			return nil, nil // The caller starts over.
		}
		if count := 2*len(progress.Missing) + len(progress.UnderReplicated) + progress.PendingCheckpointBytes; count != pendingCount {
			pendingCount, progressAt = count, time.Now()
		}
		isReconciled := progress.IsRecorded && pendingCount == 0 && progress.InsertRefusal == ""
		switch stalled := time.Since(progressAt); {
		case progress.Unproven != nil:
			response := r.createResponse(ctx, progress, errcode.TableIsReadOnly, replication.DescribeUnproven(progress.Unproven))
			response.Report.Unproven = describeUnproven(progress.Unproven, r.options.Unproven)
			return response, nil
		case isReconciled && progress.IsRebuildPending && stalled > stallTimeout:
			return r.createResponse(ctx, progress, errcode.Unfinished, fmt.Sprintf(
				"writes have resumed, but reads are stale until %d parts have been salvaged", progress.SalvageCount)), nil
		case isReconciled && !progress.IsRebuildPending:
			return r.createResponse(ctx, progress, 0, ""), nil
		case progress.IsRecorded && len(progress.Missing) > 0 && time.Since(comparedAt) > missingTimeout:
			if state, losses := r.findLosses(ctx, progress.Unreachable); len(losses) > 0 {
				return r.resolveLosses(ctx, progress, losses, inventory.ListPartialAfterVoid(state, losses))
			}
			comparedAt = time.Now()
		case progress.InsertRefusal != "" && (stalled > stallTimeout || progress.IsCatalogUnavailable && stalled > blockedTimeout):
			return r.createResponse(ctx, progress, errcode.TableIsReadOnly, "the registry is current, but "+progress.InsertRefusal), nil
		case stalled > stallTimeout && progress.PendingCheckpointBytes > 0:
			return r.createResponse(ctx, progress, errcode.Unfinished, fmt.Sprintf(
				"writes have resumed, but the registry still lacks %d bytes of its checkpoint", progress.PendingCheckpointBytes)), nil
		case stalled > stallTimeout:
			return r.createResponse(ctx, progress, errcode.Unfinished, fmt.Sprintf(
				"writes have resumed, but the replicas are still reconciling, and %d parts have one copy: %s",
				len(progress.UnderReplicated), summarizeParts(progress.UnderReplicated))), nil
		}
	}
	return nil, ctx.Err()
}

// findLosses returns nothing unless every replica outside unreachable has listed its files.
func (r *restoreRun) findLosses(ctx context.Context, unreachable manifest.ReplicaSet) (state *manifest.Manifest, losses []inventory.Loss) {
	r.runLocked(func() { state = r.machine.Manifest().Clone() })
	evidence := r.collectEvidence(ctx, evidenceRequest{WithFiles: true, ExtractsMissing: true})
	for replica, report := range evidence.reports {
		if report == nil && !unreachable.Has(replica) {
			return nil, nil
		}
	}
	losses = inventory.FindLosses(state, evidence.files, evidence.staged)
	r.runLocked(func() { state = r.machine.Manifest().Clone() }) // The TTL can have dropped parts meanwhile.
	return state, keepExpectedLosses(state, losses)
}

// resolveLosses reports losses, or, with the operator's flags, gives some up and returns nil. partial is the result of
// inventory.ListPartialAfterVoid.
func (r *restoreRun) resolveLosses(
	ctx context.Context, progress replication.RestoreProgress, losses []inventory.Loss, partial []inventory.UnprovenPart,
) (*shard.RestoreResponse, error) {
	names, rowCount := describeLosses(losses)
	omitted, isDecided := r.options.Unproven.Apply(partial)
	if !r.options.VoidMissing || !isDecided {
		message := fmt.Sprintf("no reachable replica holds %d rows of %d parts, which --void-missing would give up: %s",
			rowCount, len(names), strings.Join(names[:min(len(names), maxNamedParts)], ", "))
		if r.options.VoidMissing {
			message += "; " + replication.DescribeUnproven(partial)
		}
		response := r.createResponse(ctx, progress, errcode.NoReplicaHasPart, message)
		response.Report.MissingParts, response.Report.MissingRowCount = names, rowCount
		response.Report.Unproven = describeUnproven(partial, r.options.Unproven)
		return response, nil
	}
	r.logger.Warn("giving up rows that no reachable replica holds", "rows", rowCount, "parts", names, "omitted_parts", len(omitted))
	voids, lossCount := inventory.PlanVoidWithOmitted(losses, omitted)
	reply, err := r.submit(ctx, &replication.Request{Void: voids})
	if reply.HasEffect || reply.Outcome == replication.Unknown {
		r.voided = slices.DeleteFunc(r.voided, func(earlier inventory.Loss) bool { // Its void had an unknown outcome.
			return slices.ContainsFunc(voids, func(void manifest.Void) bool { return void.Range == earlier.GetRange() })
		})
		r.voided = append(r.voided, losses[:lossCount]...)
	}
	return nil, err
}

func listPartNames(parts []inventory.MissingPart) []string {
	var names []string
	for _, missing := range parts {
		names = append(names, missing.GetName(missing.Partition))
	}
	return names
}

func summarizeParts(parts []inventory.MissingPart) string {
	return strings.Join(listPartNames(parts[:min(len(parts), maxNamedParts)]), ", ")
}

func (r *restoreRun) createResponse(ctx context.Context, progress replication.RestoreProgress, code errcode.Code, message string) *shard.RestoreResponse {
	var report shard.RestoreReport
	// The replica that has republished the registry need not be the leader any more.
	evidenceContext, cancel := context.WithTimeout(ctx, blockedTimeout)
	defer cancel()
	evidence := r.collectEvidence(evidenceContext, evidenceRequest{CommandID: r.commandID, RestoreAge: time.Since(r.startedAt)})
	r.runLocked(func() {
		state := r.machine.Manifest()
		report = r.describeDecision(replication.Decision{Source: replication.FromRegistry, Adopted: state.Head.Position})
		if restore := cmp.Or(evidence.firstRestore, r.findRestoreSince(r.startedAt, r.commandID)); restore != nil {
			report = *restore
		}
		report.PartCount, report.RowCount = state.CountParts()
	})
	report.Leader, report.Duration = r.host.node.Name, time.Since(r.startedAt)
	report.VoidedParts, report.VoidedRowCount = describeLosses(r.voided)
	report.HeldFiles, report.HeldRowCount = describeHeldFiles(evidence.heldNames)
	report.SalvageCount, report.DetachedCount = progress.SalvageCount, len(r.files.ListDirectory(partstore.DetachedDirectory))
	for _, name := range replication.ListNames(r.host.names, progress.Unreachable) {
		report.Warnings = append(slices.Clip(report.Warnings), name+" is unreachable, and reconciles when it returns")
	}
	// The commands of all three replicas end here together, and each read has the size of the checkpoint.
	digest, err, _ := r.digestReads.Do("", func() (any, error) { return r.readRegistryDigest(r.tasks.ctx) })
	if report.RegistryDigest = digest.(string); err != nil {
		report.Warnings = append(slices.Clip(report.Warnings), "the registry digest is unknown: "+err.Error())
	}
	return &shard.RestoreResponse{Report: &report, Code: code, Message: message}
}
