package simulation

// abandonBatch makes a leader forget an append that timed out, so that it reuses the positions.
const abandonBatch = `if l := g.leadership; err != nil && l != nil && operation.request.Transaction.Purpose == registry.PurposeAppend {
	g.failWaiters("timeout", true, func(w waiter) bool { return w.index > g.log.getLastIndex() })
	l.tickets.ClearPendingWrites()
	l.proposals.tip, g.operation = g.log.getLast(), nil
	l.writer.Undo(operation.request.Transaction, g.log.getLast())
	return
}
`

const undoBatch = `func (w *Writer) Undo(transaction *Transaction, last manifest.Head) {
	w.guard, w.layout.Batches, w.layout.Head.Last = transaction.Guard, w.layout.Batches[:len(w.layout.Batches)-1], last
	w.layout.Head.Stamp.Version--
}
`

// Parts of the oracle's messages.
const (
	adoptsLess      = "adopts position"
	appliesOther    = "has applied "
	lacksSavedBlock = "lacks the saved block"
	loggedTwice     = "is in the log twice"
	oneHolder       = "with 1 durable holders"
	notInSync       = "no convergence: r. is not in sync"
	keepsStagedFile = "no convergence: r. keeps staged file"
	keepsOtherFiles = "no convergence: r. has other files than the expected parts"
	incompleteTrim  = "trim left the registry incomplete"
	rowsReturned    = "the dropped block .* is back"
	withoutRows     = "acknowledged without its rows"
	notExpired      = "which has not expired"
	notDetached     = "is detached: false, expected true"
	mustWait        = "leads, but the group must wait"
	noLeader        = "timed out while waiting until (a replica with a working disk leads|r. accepts writes|r. leads)"
	oldVersion      = "was complete before it"
	beforeCatalog   = "before the history has been compared with the catalog"
	foreignSurvivor = "which the part does not have"
	wrongVoid       = "the void at .* reports"
	wrongGeneration = "got generation"
	retryDoubled    = "has 2 copies of block .*, expected 1"
	rowsRemoved     = "has 0 copies of block .*, expected 1"
)

var mutations = []mutation{
	// Epoch changes.
	{"seal", "push-after-seal", adoptsLess, []edit{{"protocol/replication/election.go", "\tg.promise(epoch)\n", ""}}},
	{"claim", "publication-after-later-epoch", appliesOther, []edit{
		{"protocol/replication/election.go", "Puts: registry.PlanClaim(c.image, c.epoch)", ""},
		{"protocol/replication/publish.go", "registry.PutHead(adopted.layout.Head))", "registry.PutClaim(c.epoch), registry.PutHead(adopted.layout.Head))"},
		{"protocol/registry/writer.go", "case !image.IsUntouched:", "case false:"},
	}},
	{"verified", "old-disk-and-wipe", adoptsLess, []edit{{
		"protocol/replication/decide.go", "case replicas.verified.Len()", "case replicas.voters.Len()",
	}}},
	{"replica-record", "old-disk-behind-its-record", adoptsLess, []edit{{
		"protocol/replication/decide.go", "Applied) < 0", "Applied) < -1",
	}}},
	{"recovering", "empty-disk-and-rollback", adoptsLess, []edit{{"protocol/replication/group.go", "g.state.Recovering = !disk.HasMissedCreation || len(disk.Files) > 0", ""}}},
	{"epoch-start", "old-entry-on-two-replicas", adoptsLess, []edit{{
		"protocol/replication/tracker.go", " || report.Match < t.start.Index", "",
	}}},
	{"process-id", "seal-reaches-erased-replica", appliesOther, []edit{{
		"protocol/replication/election.go", "prepare.Processes[g.config.Replica] == g.config.Process", "true",
	}}},
	{"process-id-at-rejoin", "epoch-start-reaches-erased-replica", appliesOther, []edit{{"protocol/manifest/entry.go", "s.Processes[replica] == process", "true"}}},
	{"confirmed-leader", "deposed-leader-reaches-old-disk", adoptsLess, []edit{{
		"protocol/replication/follower.go", "isConfirmed := request.Confirmed == g.config.Process", "isConfirmed := true",
	}}},
	{"clock-epoch", "epoch-returns-after-old-disks", adoptsLess, []edit{{"protocol/manifest/position.go", "wallClock.UnixMilli()", "0"}}},

	// Inserts.
	{"same-two", "rows-and-entry-on-different-replicas", oneHolder, []edit{{
		"protocol/replication/proposals.go", "(w.index, w.rows)", "(w.index, nil)",
	}}},
	{"refusal", "lost-append-reply-and-wipe", "was refused", []edit{{"protocol/replication/proposals.go", "if w.index > p.sentIndex {", "if true {"}}},
	{"refusal-after-timeout", "lost-append-reply-and-wipe", "was refused", []edit{{
		"protocol/replication/registry_writes.go", "if !isAmbiguous {", "if true {",
	}}},
	{"same-batch", "late-append-after-rollback", "two entries were logged", []edit{
		{"protocol/replication/operation.go", "if err != nil {", abandonBatch + "if err != nil {"},
		{"protocol/registry/writer.go", "// Begin returns", undoBatch + "// Begin returns"},
		{"protocol/reservation/tickets.go", "// Renew restarts", "func (t *Tickets) ClearPendingWrites() { clear(t.pendingWrites) }\n// Renew restarts"},
	}},
	{"deduplication", "retry", loggedTwice, []edit{{"protocol/identity/verdict.go", "if len(saved) == 0 {", "if true {"}}},
	{"deduplication-at-commit", "concurrent-attempts", loggedTwice, []edit{{"protocol/reservation/commit.go", "if !verdict.Equal(", "if false && !verdict.Equal("}}},
	{"deduplication-in-flight", "concurrent-attempts", loggedTwice, []edit{{
		"protocol/reservation/reserve.go", "t.pendingWrites[ids[index]]", "nil",
	}}},

	// Cleanup of staged files and parts.
	{"staged-until-expired", "slow-commit", "no convergence: no insert succeeds|" + notInSync, []edit{
		{"protocol/inventory/reconcile.go", "!r.state.IsExpired(staged.Ticket)", "false"},
		// Without an expired ticket, the partition would not be examined.
		{"protocol/inventory/inventory.go", "v.staging.setMember(staged.Partition, true)", "v.staging.setMember(staged.Partition, true); v.Invalidate(staged.Partition)"},
	}},
	{"floor-below-open-tickets", "slow-commit", notInSync, []edit{{
		"protocol/reservation/tickets.go", "floor = min(floor, sequence)", "_ = sequence",
	}}},
	{"closed-tickets-omit-open-ones", "long-build-keeps-no-abandoned-files", "the staged files have the tickets", []edit{{
		"protocol/manifest/closed_tickets.go", "return !isOpen", "return !isOpen || true",
	}}},
	{"closed-tickets-free-files", "long-build-keeps-no-abandoned-files", "the staged files have the tickets", []edit{{
		"protocol/inventory/reconcile.go", "state.MayHaveExpiredFrom(v.firstTicket)", "state.IsExpired(v.firstTicket)",
	}}},
	{"commit-needs-open-ticket", "commit-after-ticket-timeout", notInSync, []edit{{
		"protocol/reservation/commit.go", "\tif reserved == nil {", "if reserved == nil {\nreserved = &reservation{}\n}\nif ticket.Epoch != t.epoch {",
	}}},
	{"ticket-timeout", "abandoned-ticket", keepsStagedFile, []edit{{
		"protocol/reservation/tickets.go", "now >= reserved.deadline", "reserved.deadline < 0",
	}}},
	{"expire-entry", "abandoned-ticket", keepsStagedFile, []edit{{
		"protocol/replication/leader.go", "g.propose(&manifest.Entry{}, waiter{})", "",
	}}},
	{"epoch-outlasts-snapshot", "slow-snapshot-after-two-lost-disks", "after three transfers", []edit{{"protocol/replication/leader.go", "; g.isSendingSnapshot() {", "; false {"}}},
	{"failed-snapshot-ends-epoch", "snapshot-always-fails", "ends its epoch", []edit{{"protocol/replication/follower.go", " && !f.hasSnapshotFailed", ""}}},
	{"quorum-needs-the-log", "snapshot-always-fails", "ends its epoch", []edit{{"protocol/replication/leader.go", "progress.report.Match >= g.log.base.Position.Index", "progress.hasReport"}}},
	{"snapshot-is-reported-again", "report-of-snapshot-is-lost", "r2 is verified", []edit{{
		"protocol/replication/leader.go", "progress.report.IsFetchingSnapshot &&", "progress.needsSnapshot &&",
	}}},
	{"log-outlasts-snapshot", "snapshot-outlasts-retained-log", "after three transfers", []edit{{"protocol/replication/journal.go", "catchUpLogFactor = 64", "catchUpLogFactor = 1"}}},
	{"abandoned-branch-is-replaced", "holders-return-before-fork-commits", "no insert succeeds", []edit{{
		"protocol/replication/follower.go", "f.abandoned = request.Abandoned", "",
	}}},
	{"seal-timeout-doubles", "unmeasured-slow-disks", "no replica accepts writes", []edit{{"protocol/replication/election.go", "maxPrepareDoublings = 2", "maxPrepareDoublings = 0"}}},
	{"vote-timeout-doubles", "slow-links", "working disk leads", []edit{{"protocol/replication/election.go", "maxVoteDoublings = 3", "maxVoteDoublings = 0"}}},
	{"stalled-candidate-waits", "stalled-disk-of-candidate", "has delayed the election", []edit{{
		"protocol/replication/election.go", "g.abandonCandidacy(blockedRetryDelay) // The disk", "g.abandonCandidacy(retryDelay) // The disk",
	}}},
	{"staged-unless-logged", "last-copy-is-staged", lacksSavedBlock, []edit{{"protocol/inventory/reconcile.go", "case isLogged &&", "case false && isLogged &&"}}},
	{"staged-file-matches-ticket", "entry-names-file-of-old-ticket", oneHolder, []edit{{
		"protocol/inventory/inventory.go", "staged.Ticket == ticket", "staged.Ticket.Epoch == ticket.Epoch",
	}}},
	{"remove-after-sync", "merge-entry-lost-with-two-disks", "cannot answer a read", []edit{{
		"protocol/replication/journal.go",
		"g.runAfterSync(func() { g.actions.Files.Remove = append(g.actions.Files.Remove, removals...) })",
		"g.actions.Files.Remove = append(g.actions.Files.Remove, removals...)",
	}}},
	{"sources-until-covered", "merge", notInSync, []edit{{ // The sources are removed when the merge entry is applied.
		"protocol/inventory/reconcile.go", "\tr.local.served = append(",
		"if len(sources) > 1 {\nfor _, source := range sources {\nr.remove(source)\n}\nreturn false\n}\nr.local.served = append(",
	}}},
	{"remove-covered-sources", "merge", keepsOtherFiles, []edit{{"protocol/inventory/reconcile.go", "} else {\n\t\t\tr.remove(file)", "} else {"}}},
	{"quarantine-when-caught-up", "merge-entry-lost-in-power-loss", "quarantines", []edit{{"protocol/inventory/reconcile.go", "case !r.conditions.IsCaughtUp:", ""}}},
	{"unexplained-files-are-kept", "merge-entry-lost-with-two-disks", "has deleted a file", []edit{{
		"protocol/inventory/reconcile.go", "r.actions.Quarantine = append(r.actions.Quarantine, file)", "r.remove(file)",
	}}},

	// Drops.
	{"tombstone-reconciliation", "drop-and-reload", "quarantines", []edit{{
		"protocol/inventory/reconcile.go", "\tswitch {\n\tcase isDropped &&", "isDropped = false\nswitch {\ncase isDropped &&",
	}}},
	{"tombstone-deduplication", "drop-and-reload", withoutRows, []edit{{
		"protocol/manifest/block_index.go", "func(id string) bool { return m.isRemoved(write.GetRange(id)) })\n\t\t//", "func(string) bool { return false })\n//",
	}}},
	{"forget-only-dropped-ids", "drop-and-reload", loggedTwice, []edit{{
		"protocol/identity/records.go", "state.FindTombstone(partition, write.Position.Index)", "state.FindTombstone(min(partition, write.Partitions[0]), write.Position.Index)",
	}}},
	{"no-commit-across-drop", "commit-after-drop", rowsReturned, []edit{{
		"protocol/reservation/commit.go", "if r.isOutdated(part.Partition) {", "if false {",
	}}},
	{"operation-once", "insert-during-drop", "was logged at version", []edit{{
		"protocol/replication/table.go", "g.isRegistryUnreachable() || g.isChangeInFlight()", "g.isRegistryUnreachable()",
	}}},
	{"drop-spares-detached", "drop-of-detached-partition", rowsRemoved, []edit{{
		"protocol/manifest/change.go", "Min: p.DetachedThrough + 1,", "Min: 1,",
	}}},
	{"ttl-spares-detached", "drop-of-detached-partition", rowsRemoved, []edit{{
		"protocol/manifest/apply.go", "found && r.Min > partition.DetachedThrough", "found",
	}}},
	{"ttl-drops-whole-parts", "ttl-drop-after-merge", "quarantines", []edit{{
		"protocol/manifest/apply.go", " && partition.Parts[start].Min == r.Min && partition.Parts[end-1].Max == r.Max", "",
	}}},
	{"ttl-needs-clock-of-peer", "ttl-beside-fast-clock", notExpired, []edit{{"protocol/replication/status.go", "min(peerTime, g.clock.Wall.Unix())", "g.clock.Wall.Unix()"}}},
	{"ttl-needs-clock-of-leader", "ttl-beside-fast-clock", notExpired, []edit{{"protocol/replication/status.go", "min(peerTime, g.clock.Wall.Unix())", "peerTime"}}},
	{"ttl-schema-version", "ttl-drop-after-alter", notExpired, []edit{{
		"protocol/replication/table.go", "g.manifest.Version != drop.Version", "false",
	}}},

	// Trimming.
	{"trim-checkpointed", "checkpoints-under-load", incompleteTrim, []edit{{
		"protocol/registry/writer.go", "return batch.Last <= upload.index", "return batch.Last < w.layout.Head.Last.Position.Index",
	}}},
	{"keep-shared-chunks", "checkpoints-under-load", incompleteTrim, []edit{{
		"protocol/registry/writer.go", "if slices.Contains(upload.layout.CheckpointKeys, key) {", "if false {",
	}}},
	{"checkpoint-bounds-log", "checkpoints-under-load", "the registry keeps \\d+ entries", []edit{{
		"protocol/replication/registry_writes.go", "l.writer.StartCheckpoint(g.manifest, limits.MinCheckpointBytes)", "",
	}}},
	{"trim-journal-with-snapshot", "checkpoints-under-load", "panic", []edit{{
		"protocol/replication/journal.go", "\twrite.TrimThrough = ", "g.log.trim(g.manifest.Index(), g.config.Limits.RetainedLogBytes)\nwrite.TrimThrough = ",
	}}},
	{"remove-unused-keys", "unused-log-key", "the registry keeps key", []edit{{
		"protocol/registry/writer.go", "w.garbage = append(w.garbage, keys)", "",
	}}},
	{"unused-keys-before-appends", "unused-log-key", "writes key .* twice", []edit{{
		"protocol/replication/registry_writes.go", "if len(transaction.Deletes) == 0 {", "if true {",
	}}},

	// Partial checkpoints.
	{"partial-needs-journal", "partial-checkpoint-and-lost-holders", noLeader, []edit{{
		"protocol/replication/partial_checkpoint.go", "|| e.Image.HasPosition(newest.Adopted)", "|| true",
	}}},
	{"partial-shows-old-disk", "partial-checkpoint-and-old-disks", "is final", []edit{{
		"protocol/replication/partial_checkpoint.go", "newest.Adopted.Compare(committed) < 0", "false",
	}, deferEveryCheckpoint}},
	{"partial-needs-all-journals", "restore-without-replica-and-lost-holders", noLeader, []edit{deferEveryCheckpoint}},
	{"partial-is-completed", "failover-with-partial-checkpoint", "has not finished writing", []edit{{
		"protocol/registry/writer.go", "(w.IsPartial() || w.countLogBytes", "(w.countLogBytes",
	}}},

	// Salvage.
	{"salvage-cut-entries", "assumed-lost-replica-returns", "has not salvaged", []edit{{
		"protocol/replication/log.go", "g.inventory.SalvageInsert(entry)", "",
	}}},
	{"salvage-other-branch", "assumed-lost-replica-returns", lacksSavedBlock, []edit{{
		"protocol/inventory/reconcile.go", "Position()) {\n\t\t\tr.salvage(file)", "Position()) {\nr.remove(file)",
	}}},
	{"salvage-voided-files", "holder-returns-after-void", lacksSavedBlock, []edit{{"protocol/inventory/reconcile.go", "case isDropped && tombstone.Voided:", "case tombstone.Max == 1<<63:"}}},
	{"void-ends-waits", "void-during-replay", withoutRows, []edit{{"protocol/replication/journal.go", "g.failVoidedWaiters(entry.Void)", ""}}},
	{"commit-keeps-verdicts", "void-before-replay-commits", withoutRows, []edit{{
		"protocol/reservation/commit.go", "if !verdict.Equal(", "if verdict.Kind != manifest.NewBlock && !verdict.Equal(",
	}}},
	{"orphans-while-missing", "last-copy-is-abandoned-merge", lacksSavedBlock, []edit{{"protocol/inventory/reconcile.go", "isNeeded := ", "isNeeded := false && "}}},
	{"salvage-voided-orphans", "last-copy-is-abandoned-merge", lacksSavedBlock, []edit{{"protocol/inventory/reconcile.go", "case r.hasVoidWithin(file.Min, file.Max):", "case false:"}}},
	{"retry-completes-replay", "replay-after-drop", withoutRows, []edit{{
		"protocol/identity/verdict.go", "len(saved) >= int(written.PartitionCount)", "true",
	}}},
	{"salvage-keeps-moved-rows", "replay-beside-incomplete-moved-retry", withoutRows, []edit{{
		"protocol/identity/verdict.go", "return manifest.MovedBlock", "return manifest.DuplicateBlock",
	}}},
	{"salvage-staged-after-rebuild", "from-parts-with-only-staged-files", lacksSavedBlock, []edit{{"protocol/inventory/rebuild.go", "state.RebuiltIn = epoch", ""}}},

	// Evidence.
	{"two-verified-suffice", "failover-after-wipe", noLeader, []edit{{
		"protocol/replication/decide.go", "case replicas.verified.Len() >= quorumSize:", "",
	}}},
	{"registry-and-two-voters-suffice", "restart-with-one-replica-down", noLeader, []edit{{
		"protocol/replication/decide.go", "replicas.voters.Len() >= quorumSize || hasAllReports", "hasAllReports",
	}}},
	{"registry-and-all-reports-suffice", "two-empty-disks", noLeader, []edit{{
		"protocol/replication/decide.go", "quorumSize || hasAllReports", "quorumSize",
	}}},
	{"registry-needs-voters", "empty-disk-and-rollback", adoptsLess, []edit{{
		"protocol/replication/decide.go", "(replicas.voters.Len() >=", "(replicas.all.Len() >=",
	}}},
	{"two-voters-need-raft-term", "old-disk-and-silent-rollback", adoptsLess, []edit{{
		"protocol/replication/decide.go", "case e.Image.MayBeRolledBack:", "case false:",
	}}},
	{"restarted-voters-need-clock-proof", "old-disk-and-memory-image", adoptsLess, []edit{{
		"protocol/replication/decide.go", "case e.Image.MayBeReverted && !hasObserver:", "case false:",
	}}},
	{"verified-voter-needs-no-clock-proof", "restart-after-pause-of-etcd", noLeader, []edit{{
		"protocol/replication/decide.go", "case e.Image.MayBeReverted && !hasObserver:", "case e.Image.MayBeReverted:",
	}}},
	{"isolated-voter-needs-clock-proof", "isolated-replica-and-memory-image", adoptsLess + "|" + appliesOther, []edit{{
		"protocol/replication/decide.go", "replicas.verified&^replicas.isolated != 0", "replicas.verified != 0",
	}}},
	{"link-to-follower-is-no-contact", "link-to-follower-and-memory-image", adoptsLess + "|" + appliesOther, []edit{{
		"protocol/replication/isolation.go", " && !s.lacksLinkToLeader", "",
	}}},
	{"isolated-pair-needs-registry", "frozen-follower-and-wipe", adoptsLess + "|" + appliesOther, []edit{{
		"protocol/replication/isolation.go", "return isRegistryDamaged &&", "return false && isRegistryDamaged &&",
	}}},
	{"isolated-leader-steps-down", "frozen-leader-and-snapshot-restore", mustWait + "|" + appliesOther, []edit{{
		"protocol/replication/isolation.go", "if s.detectedAt != 0 &&", "if false &&",
	}}},
	{"old-append-ends-no-isolation", "frozen-follower-and-wipe", adoptsLess + "|" + appliesOther, []edit{{
		"protocol/replication/follower.go", " && request.ConfirmedIsolation == g.isolation.detectedAt", "",
	}}},
	{"leader-ends-isolation", "separate-isolations-and-wipe", noLeader, []edit{{"protocol/replication/follower.go", "g.endIsolation()", ""}}},
	{"isolated-pair-suffices-with-registry", "outage-of-network-with-one-replica-down", noLeader, []edit{{
		"protocol/replication/isolation.go", "return isRegistryDamaged &&", "return (true || isRegistryDamaged) &&",
	}}},
	{"stopped-clock-shows-isolation", "stopped-clocks-and-wipe", adoptsLess + "|" + appliesOther, []edit{{
		"protocol/replication/isolation.go", " || isClockBehind(second, first.UnixTime)", "",
	}}},
	{"isolation-in-outage-of-etcd-is-harmless", "pause-during-outage-of-etcd-and-wipe", noLeader, []edit{{
		"protocol/replication/isolation.go", "s.mayLackProcess || !s.isRegistryDown", "true",
	}}},
	{"voter-with-contact-vouches", "successive-pauses-after-wipe", noLeader, []edit{{
		"protocol/replication/isolation.go", "s.mayLackProcess = false", "",
	}}},
	{"clock-step-shows-isolation", "stepped-clock-and-wipe", adoptsLess + "|" + appliesOther, []edit{{
		"protocol/replication/isolation.go", "|| g.clock.Wall.Round(0)", "|| false && g.clock.Wall.Round(0)",
	}}},
	{"new-process-needs-raft-term", "deposed-leader-and-silent-rollback", appliesOther + "|" + lacksSavedBlock, []edit{{
		"protocol/replication/registry_writes.go", "if image.MayBeRolledBack && processes", "if false && processes",
	}}},
	{"leader-renews-stamp", "zone-loss", noLeader, []edit{{"protocol/replication/registry_writes.go", "\tg.renewStamp()", ""}}},
	{"unknown-epoch-needs-flag", "untouched-registry-of-clone-and-restart", "follows no known history", []edit{{
		"protocol/replication/foreign_registry.go", "if e.Image.Problem != nil {", "if e.Image.Problem != nil || e.Image.IsUntouched {",
	}}},
	{"three-voters-suffice", "restart-and-wipe", noLeader, []edit{{
		"protocol/replication/decide.go", "case replicas.voters == manifest.AllReplicas:", "",
	}}},
	{"two-voters-need-flag", "old-disk-empty-disk-and-wipe", adoptsLess, []edit{{"protocol/replication/decide.go", "assumedLost != 0 && ", ""}}},
	{"later-file-shows-old-journals", "old-journals-and-wipe", mustWait, []edit{{
		"protocol/replication/decide.go", "if e.isUnlogged(report.NewestFile) {", "if false {",
	}}},
	{"rollback-revokes-lineage", "old-disk-after-detected-rollback", adoptsLess, []edit{{
		"protocol/replication/election.go", "if isRolledBack(", "if false && isRolledBack(",
	}}},
	{"voters-need-all-reports", "old-disk-and-wipe", adoptsLess, []edit{{
		"protocol/replication/decide.go", "replicas.voters == manifest.AllReplicas", "replicas.voters.Len() >= quorumSize",
	}}},
	{"empty-disk-is-no-evidence", "two-empty-disks-and-wipe", adoptsLess, []edit{{
		"protocol/replication/decide.go", "replicas.voters == manifest.AllReplicas", "replicas.all == manifest.AllReplicas",
	}}},
	{"assumed-lost-is-a-voter", "two-empty-disks-and-wipe", noLeader, []edit{{
		"protocol/replication/decide.go", "(replicas.voters|assumedLost).Len()", "replicas.voters.Len()",
	}}},
	{"assumed-lost-has-reported", "assumed-lost-replica-returns", noLeader, []edit{{
		"protocol/replication/decide.go", "replicas.all|assumedLost ==", "replicas.all ==",
	}}},
	{"stale-registry", "silent-rollback", adoptsLess, []edit{{
		"protocol/replication/decide.go", "decision.Adopted.Compare(head) > 0", "false",
	}}},
	{"manual-restore", "manual-restore", mustWait, []edit{{
		"protocol/replication/decide.go", "evidence.ManualRestore && evidence.Command == nil", "false",
	}}},
	{"lost-journals-need-no-voters", "from-parts-after-reload", noLeader, []edit{{
		"protocol/replication/decide.go", " || !replicas.hasJournal", "",
	}}},
	{"registry-alone-needs-flag", "journals-lost", mustWait, []edit{
		{"protocol/replication/decide.go", "case !command.FromParts && isRegistryComplete:", "case false:"},
		{"protocol/replication/decide.go", "case !command.FromParts:", "case !command.FromParts && !isRegistryComplete:"},
	}},
	{"parts-need-flag", "journals-lost", mustWait, []edit{{"protocol/replication/decide.go", "case !command.FromParts:", "case false:"}}},
	{"registry-before-parts", "journals-lost", adoptsLess, []edit{{
		"protocol/replication/decide.go", "case isRegistryComplete:", "case false:",
	}}},
	{"files-need-a-history", "only-journal-is-new", mustWait, []edit{{
		"protocol/replication/decide.go", "decision.Adopted.Index == 0 && replicas.hasFiles", "false",
	}}},
	{"no-files-need-void-flag", "volumes-not-mounted", mustWait, []edit{{
		"protocol/replication/decide.go", "command.FromParts && command.VoidMissing", "command.FromParts",
	}}},
	{"replaced-disk-is-no-voter", "replaced-disk-returns", adoptsLess, []edit{{
		"protocol/replication/decide.go", "disks.IsReplaced(replica, report.DiskID) || ", "",
	}}},
	{"admission-records-disk", "replaced-disk-returns", adoptsLess, []edit{{
		"protocol/replication/decide.go", "start.Disks[replica] = report.DiskID", "",
	}}},
	{"rebuild-keeps-disk-ids", "replaced-disk-returns-after-from-parts", mustWait, []edit{{
		"protocol/replication/decide.go", "start := &decision.Start", "start := &decision.Start; if decision.Source == FromParts { clear(start.Disks[:]) }",
	}}},
	{"rebuild-names-admitted-disk", "replaced-disk-returns-after-from-parts", "not its last admitted disk", []edit{{
		"protocol/replication/decide.go", "start := &decision.Start", "start := &decision.Start; if decision.Source == FromParts { start.Disks[1]++ }",
	}}},
	{"replaced-disk-rejoins", "replaced-disks-alternate", mustWait, []edit{{
		"protocol/replication/follower.go", "!g.state.Recovering &&", "false &&",
	}}},
	{"new-disk-of-new-group-rejoins", "disk-replaced-before-start", noLeader, []edit{{
		"protocol/replication/follower.go", "!g.state.Recovering &&", "g.getState() == Unverified &&",
	}}},
	{"new-group-follows-again", "disk-replaced-before-start", noLeader, []edit{{"protocol/replication/table.go", "g.following = nil", ""}}},
	{"untouched-registry", "old-disk-and-snapshot-restore", adoptsLess, []edit{{
		"protocol/replication/decide.go", " && evidence.Image.IsUntouched && !replicas.", " && !replicas.",
	}}},
	{"stamp-lineage", "old-disk-and-snapshot-restore", adoptsLess, []edit{{
		"protocol/registry/image.go", "\t\timage.IsUntouched = image.Head.Stamp.", "stamp := image.Head.Stamp\nstamp.Lineage = image.headStamp.Lineage\nimage.IsUntouched = stamp.",
	}}},
	{"stamp-version", "old-disk-and-copied-keys", adoptsLess, []edit{{
		"protocol/registry/image.go", "\t\timage.IsUntouched = image.Head.Stamp.", "stamp := image.Head.Stamp\nstamp.Version = image.headStamp.Version\nimage.IsUntouched = stamp.",
	}}},
	{"stamp-creation", "old-disk-and-recreated-keys", adoptsLess, []edit{{
		"protocol/registry/image.go", "\t\timage.IsUntouched = image.Head.Stamp.", "stamp := image.Head.Stamp\nstamp.CreateRevision = image.headStamp.CreateRevision\nimage.IsUntouched = stamp.",
	}}},
	{"leader-checks-stamp", "deposed-leader-and-snapshot-restore", appliesOther, []edit{{
		"protocol/registry/writer.go", "case !image.IsUntouched:", "case false:",
	}}},
	{"new-process-needs-full-read", "deposed-leader-and-snapshot-restore", appliesOther, []edit{{
		"protocol/replication/leader.go", "progress.needsSnapshot = false, false", "progress.needsSnapshot = true, false",
	}}},

	// Unknown formats.
	{"unknown-registry-blocks", "registry-of-later-release", mustWait, []edit{{
		"protocol/replication/decide.go", "if errors.Is(", "if false && errors.Is(",
	}}},
	{"damage-hides-no-format", "registry-of-later-release", mustWait, []edit{{
		"protocol/registry/image.go", "formatError != nil || ", "",
	}}},
	{"unknown-field", "registry-of-later-release", mustWait, []edit{{
		"protocol/manifest/encoding.go", " ExtraReturnErrors: cbor.ExtraDecErrorUnknownField,", "",
	}}},
	{"unknown-entry-stops", "entry-of-later-release", "has not stopped", []edit{{
		"protocol/replication/follower.go", "if g.formatError == nil && (err", "if (err",
	}}},

	// Table versions.
	{"uncertain-epoch", "fork-without-catalog", oldVersion, []edit{{
		"protocol/replication/decide.go", "assumedLost, replicas.verified.Len() < quorumSize", "assumedLost, false",
	}}},
	{"uncertain-after-failover", "fork-without-catalog", beforeCatalog, []edit{{"protocol/manifest/apply.go", "m.IsUncertain || ", ""}}},
	{"uncertain-needs-confirmation", "fork-without-catalog", oldVersion, []edit{{
		"protocol/replication/table.go", "g.table, l.table.isConfirmed)", "g.table, true)",
	}}},
	{"uncertain-refuses-inserts", "fork-without-catalog", beforeCatalog, []edit{{
		"protocol/replication/insert.go", "case g.manifest.IsUncertain ||", "case",
	}}},
	{"uncertain-refuses-reads", "fork-without-catalog", oldVersion, []edit{{
		"protocol/replication/proposals.go", "&& g.manifest.IsUncertain {", "&& false {",
	}}},
	{"uncertain-refuses-ttl", "fork-without-catalog", beforeCatalog, []edit{{
		"protocol/replication/table.go", "case g.manifest.IsUncertain:", "case false:",
	}}},
	{"no-reservation-during-change", "insert-during-drop", rowsReturned, []edit{{
		"protocol/reservation/reserve.go", " || shard.IsChangeInFlight", "",
	}}},
	{"no-ttl-during-change", "ttl-drop-during-alter", notExpired, []edit{{
		"protocol/replication/table.go", "drop.Version || g.isChangeInFlight()", "drop.Version",
	}}},
	{"fence", "insert-planned-before-alter", "after the columns changed", []edit{{
		"protocol/reservation/reserve.go", "request.TableVersion < shard.State.FenceVersion || ", "",
	}}},
	{"no-insert-before-start", "empty-disk-before-start", adoptsLess, []edit{{
		"protocol/replication/insert.go", "!g.IsStarted()", "g.table == nil",
	}}},

	// Deduplication.
	{"moved-partitions", "retry-in-other-partitions", loggedTwice, []edit{{
		"protocol/identity/verdict.go", "case block.HasMovedFrom(written):", "case false:",
	}}},
	{"moved-block-decides-no-other", "retry-in-other-partitions", withoutRows, []edit{{
		"protocol/insertion/insertion.go", "case isEqual && result.Kind == Moved:", "case false:",
	}}},
	{"window-count", "equal-inserts-in-a-count-window", wrongGeneration, []edit{{
		"protocol/manifest/window.go", "< w.Count", "<= w.Count",
	}}},
	{"window-seconds", "equal-inserts-in-a-time-window", wrongGeneration, []edit{{
		"protocol/manifest/window.go", "w.Seconds == 0 ||", "true ||",
	}}},
	{"window-counts-idle-time", "equal-insert-after-idle-time", "has 1 copies of block .*, expected 2", []edit{{
		"protocol/identity/window/clock.go", "return isOpen &&", "return false && isOpen &&",
	}}},
	{"window-bounds-unlogged-time", "equal-insert-after-a-leader-crash", "is discarded, expected a refusal", []edit{{
		"protocol/identity/window/age.go", "epochCount > 0 &&", "false &&",
	}}},
	{"window-logs-short-epochs", "equal-insert-after-short-epochs", "is discarded, expected a refusal", []edit{{
		"protocol/identity/window/clock.go", "epochSeconds/2", "windowSeconds",
	}}},
	{"window-bounds-lost-entries", "equal-insert-after-a-forced-restore", wrongGeneration, []edit{{
		"protocol/identity/window/age.go", " || precedesRecordLoss(state, write) {", " {",
	}}},
	{"window-excludes-outages", "retry-after-a-registry-outage", retryDoubled, []edit{{
		"protocol/replication/window.go", "!isWriteRefused", "(true || isWriteRefused)",
	}}},
	{"window-excludes-catalog-outages", "retry-after-a-catalog-outage", retryDoubled, []edit{{
		"protocol/replication/window.go", "!isInsertRefused", "(g.IsStarted() || !isInsertRefused)",
	}}},
	{"window-excludes-full-disks", "retry-after-full-disks", retryDoubled, []edit{{
		"protocol/replication/requests.go", "if request.HasStagingFailed {", "if false {",
	}}},
	{"window-ignores-wall-clock", "retry-after-a-clock-step", retryDoubled, []edit{{
		"protocol/replication/window.go", "uint64(c.value / time.Second)", "max(uint64(g.clock.Wall.Unix()), g.manifest.InsertClock.Seconds)",
	}}},
	{"window-excludes-freezes", "retry-after-short-freezes", retryDoubled, []edit{{
		"protocol/replication/window.go", " && step <= maxClockStep", "",
	}}},
	{"generation-is-logged", "equal-inserts-in-a-count-window", "is in the log twice|got generation", []edit{{
		"protocol/insertion/insertion.go", "block.Generation = verdict.Generation", "",
	}}},
	{"unknown-is-no-refusal", "lost-append-reply-and-wipe", "was refused", []edit{{
		"protocol/insertion/insertion.go", "i.isUnknown = true", "",
	}}},

	// Visibility in salvage.
	{"replay-skips-drops", "replay-after-drop", rowsReturned, []edit{{
		"protocol/replay/classify.go", "== manifest.Dropped && version >=", "== manifest.Dropped && false && version >=",
	}, {
		"protocol/replay/classify.go", "addReason(Retried, ", "addReason(Retried, false && ",
	}}},
	{"replay-at-exact-version", "drop-during-replay", rowsReturned, []edit{{
		"protocol/reservation/reserve.go", "request.IsVersionExact &&", "false &&",
	}}},
	{"replay-defers-detached", "replay-of-detached-rows", "until r1 holds a file", []edit{{
		"protocol/manifest/table.go", "visibility = Detached", "",
	}}},
	{"hold-detached-rows", "replay-of-detached-rows", "is held as retried", []edit{{"protocol/replay/classify.go", "case slices.ContainsFunc(absent, history.isDetached):", "case false:"}}},
	{"hold-without-sibling", "staged-sibling-of-lost-part", "until r2 holds a file", []edit{{"protocol/replay/classify.go", "if !candidate.isWhole(history.Table) &&", "if false &&"}}},
	{"dropped-sibling-is-found", "sibling-dropped-on-abandoned-branch", "has 0 copies", []edit{{
		"protocol/manifest/partition_set.go", "return HashPartitionSet(ids) == expectedHash", "return false",
	}}},
	{"hold-after-drop-under-varying-key", "retry-dropped-in-other-partition", "has 1 copies", []edit{{"protocol/replay/classify.go", " || h.CanKeyVary ||", " ||"}}},
	{"unacknowledged-is-not-replayed", "unacknowledged-insert-stays-absent", "has 1 copies", []edit{{"protocol/replay/classify.go", "return NeverAcknowledged", "return Logged"}}},
	{"unacknowledged-needs-no-operator", "unacknowledged-insert-stays-absent", "has not salvaged", []edit{{"protocol/replay/classify.go", "return Unsaved", "return reason"}}},
	{"hold-only-staged-files", "earlier-staged-file-beside-lost-part", "until r2 holds a file", []edit{{"protocol/replay/classify.go", "case isOnlyStaged:", "case false:"}}},
	{"staged-stays-beside-gap", "refused-replay-is-last-copy", "until r2 holds a file", []edit{{
		"protocol/inventory/reconcile.go", "case !isLogged && len(r.local.missing) > 0:", "case false:",
	}}},
	{"staged-is-held-after-void", "refused-replay-is-last-copy", "until r2 holds a file", []edit{{
		"protocol/inventory/reconcile.go", "|| r.mayHaveVoidedRows(staged, indexed)", "",
	}}},
	{"staged-before-void-is-held", "last-copy-follows-unlogged-block", "until r2 holds a file", []edit{{
		"protocol/inventory/reconcile.go", "r.stagedBeforeVoid[staged] || ", "",
	}}},
	{"staged-name-shows-void", "last-copy-is-staged-after-void", "until r2 holds a file", []edit{{
		"protocol/insertion/insertion.go", "if grant.Verdicts[i.offsets[block]].PrecedesVoid {", "if false {",
	}}},
	{"unproven-attempt-is-held", "unacknowledged-insert-after-trim", "has 1 copies", []edit{{
		"protocol/replay/classify.go", "case isStaged && group.HasTrimmedEpoch(", "case false && group.HasTrimmedEpoch(",
	}}},
	{"replay-batch-has-id-once", "replay-of-two-conflicts", notInSync, []edit{{"protocol/replay/replay.go", "hasID[id] = true", ""}}},

	// Voids.
	{"void-keeps-survivors", "void-of-pending-merge", wrongVoid, []edit{{
		"protocol/inventory/losses.go", ", Survivors: loss.Survivors", "",
	}}},
	{"void-waits-for-replacements", "concurrent-voids", wrongVoid, []edit{{
		"protocol/replication/restore.go", " && !g.isReplacementInFlight()", "",
	}}},
	{"no-merge-across-void", "copy-returns-after-void-and-merge", lacksSavedBlock, []edit{{
		"protocol/mergeplan/runs.go", "if tombstone.Voided {", "if false {",
	}}},
	{"part-limit-excludes-separated-parts", "voids-separate-many-parts", "timed out while waiting until an insert is saved", []edit{{
		"protocol/inventory/results.go", "fileCount--", "",
	}}},
	{"leader-ticks-during-requests", "continuous-requests", "parts are unmerged", []edit{{
		"protocol/replication/idle.go", "l.tickedAt+heartbeatInterval, ", "",
	}}},
	{"extraction-checks-attempts", "abandoned-retry-beside-lost-source", foreignSurvivor, []edit{{
		"protocol/inventory/extraction.go", "e.isForeign || ", "",
	}}},
	{"salvage-shorter-merge", "abandoned-merge-has-fewer-rows", notInSync, []edit{{
		"protocol/inventory/reconcile.go", "case len(sources) == 1 &&", "case false &&",
	}}},
	{"salvage-longer-merge", "last-copy-has-expired-rows", lacksSavedBlock, []edit{{
		"protocol/inventory/reconcile.go", "&& r.spansTTLDrop(part) &&", "&& false &&",
	}}},
	{"partly-dropped-file-is-no-survivor", "voided-merge-within-lost-part", foreignSurvivor, []edit{{
		"protocol/inventory/losses.go", " || overlapsTombstone(partition, file)", "",
	}}},
	{"abandoned-merge-is-no-survivor", "abandoned-merge-within-lost-part", foreignSurvivor, []edit{{
		"protocol/inventory/losses.go", " || overlapsTombstone(partition, file) || mayLackInsert(state, file)", "",
	}}},
	{"dropped-file-is-no-survivor", "expired-file-is-listed-for-void", foreignSurvivor, []edit{
		{"protocol/inventory/losses.go", "; isDropped {", "; isDropped && false {"},
		{"protocol/inventory/losses.go", " || overlapsTombstone(partition, file)", ""},
	}},
	{"void-adds-tombstones-together", "copy-returns-between-ttl-drops", lacksSavedBlock, []edit{{
		"protocol/manifest/apply.go", "partition.addTombstones(gaps...)", "for _, gap := range gaps {\npartition.addTombstones(gap)\n}",
	}}},
	{"no-join-within-void", "copy-returns-between-ttl-drops", lacksSavedBlock, []edit{{"protocol/manifest/apply.go", " && voidedThrough <= previous.Max", ""}}},

	// Histories without block IDs.
	{"checkpoint-is-unindexed", "retry-during-indexing", loggedTwice, []edit{{
		"protocol/replication/leader.go", "Through: adopted.snapshot.Index()", "Through: 0",
	}}},
	{"unindexed-refuses-inserts", "retry-during-indexing", loggedTwice, []edit{{
		"protocol/replication/insert.go", "case !g.state.Unindexed.isEmpty():", "case false:",
	}}},
	{"unindexed-is-transferred", "retry-during-indexing", loggedTwice, []edit{{
		"protocol/replication/follower.go", ", Unindexed: g.state.Unindexed", "",
	}}},
	{"indexing-needs-all-files", "two-empty-disks", loggedTwice, []edit{{
		"protocol/replication/indexing.go", " || g.countMissing(indexes) > 0", "",
	}}},
	{"file-record-spans-tombstones", "indexed-file-spans-ttl-drop", loggedTwice, []edit{{
		"protocol/manifest/block_index.go", "return hasTombstone ||", "return hasTombstone || rows.Min < rows.Max && partition.Tombstones != nil ||",
	}}},
	{"survivors-are-indexed", "void-splits-indexed-file", loggedTwice, []edit{{
		"protocol/replication/indexing.go", "if len(void.Survivors) == 0 {", "if true {",
	}}},
	{"void-resets-shared-index", "void-splits-indexed-file", loggedTwice, []edit{{
		"protocol/manifest/manifest.go", "max(m.VoidedAt, m.IndexedAt)", "m.IndexedAt",
	}}},
	{"rebuild-has-own-position", "journal-returns-after-from-parts", notInSync, []edit{{
		"protocol/inventory/rebuild.go", "state.Head.Position.Index = files[0].Max + 1", "state.Head.Position = files[0].Position()",
	}}},
	{"rebuild-shares-no-records", "journal-returns-after-from-parts-and-merge", loggedTwice, []edit{{
		"protocol/manifest/manifest.go", " || known.Epoch < m.RebuiltIn", "",
	}}},
	{"rebuild-ignores-old-records", "journal-returns-after-from-parts-and-merge", withoutRows, []edit{{
		"protocol/manifest/blocks.go", "w.TicketSequence != 0 &&", "false &&",
	}}},
	{"rebuild-ignores-old-file-records", "file-records-return-after-from-parts-and-merge", withoutRows, []edit{{
		"protocol/manifest/blocks.go", "w.IndexedIn != 0 &&", "false &&",
	}}},
	{"rebuild-forgets-served-files", "served-file-returns-after-from-parts", lacksSavedBlock, []edit{{
		"protocol/inventory/reconcile.go", " && r.state.RebuiltIn == local.rebuiltIn", "",
	}}},
	{"rebuild-has-no-old-survivors", "dropped-file-returns-before-void", foreignSurvivor, []edit{{
		"protocol/inventory/losses.go", "file.Epoch < state.RebuiltIn", "false",
	}}},
	{"rebuild-keeps-later-sources", "dropped-file-returns-beside-last-copy", "has quarantined", []edit{{
		"protocol/inventory/reconcile.go", "sources[0].Epoch >= r.state.RebuiltIn", "true",
	}}},
	{"rebuild-waits-for-older-files", "salvage-stalls-after-from-parts", "older file.*confirmed: true", []edit{{
		"protocol/replication/restore.go", "follower.report.MinSalvageEpoch < g.manifest.RebuiltIn", "false",
	}}},
	{"rebuild-ignores-later-files", "salvage-stalls-after-from-parts", "later file.*confirmed: false", []edit{{
		"protocol/replication/restore.go", "follower.report.MinSalvageEpoch < g.manifest.RebuiltIn", "true",
	}}},
	{"inspection-voids-repeated", "from-parts-after-reload", loggedTwice, []edit{{
		"protocol/inventory/rebuild.go", " || i.Repeated[part]", "",
	}}},
	{"inspection-voids-moved", "from-parts-after-moved-reload", loggedTwice, []edit{{
		"protocol/identity/records.go", " || later.HasMovedFrom(write.BlockIdentity)", "",
	}}},
	{"inspection-voids-dropped", "from-parts-after-drop", rowsReturned, []edit{{
		"protocol/inventory/rebuild.go", "visibility == manifest.Dropped || ", "",
	}}},
	{"no-merge-before-inspection", "from-parts-of-format-1-after-drop", rowsReturned, []edit{{
		"protocol/replication/merges.go", " || g.manifest.NeedsInspection()", "",
	}}},
	{"inspection-detaches", "from-parts-after-detach", notDetached, []edit{{
		"protocol/replication/table.go", "entry.Void, change.Detached =", "entry.Void, _ =",
	}}},
	{"rebuild-salvages-unexplained", "copy-returns-after-from-parts", lacksSavedBlock, []edit{{
		"protocol/inventory/reconcile.go", "case file.Epoch < r.state.RebuiltIn:", "case false:",
	}}},
	{"rebuild-salvages-covered", "copy-returns-after-from-parts-and-merge", lacksSavedBlock, []edit{{
		"protocol/inventory/reconcile.go", "&& !wasServed {", "&& !wasServed && false {",
	}}},
}
