//go:build pending_port

package simulation

// abandonBatch makes a leader forget an append that timed out, so that it reuses the positions.
const abandonBatch = `if l := g.leadership; err != nil && l != nil && operation.request.Attempt == 0 &&
	operation.request.Transaction.Purpose == registry.PurposeAppend &&
	len(operation.request.Transaction.Puts) == 2 && len(operation.request.Transaction.Deletes) == 0 {
	p, layout, lastIndex := &l.proposals, &l.writer.layout, g.log.getLastIndex()
	g.failWaiters("timeout", true, func(w waiter) bool { return w.index > lastIndex })
	g.discardQueued()
	clear(p.blocks)
	p.tip, p.version, p.abandonedBelow, p.expiredBelow = g.log.getLast(), 0, p.lastTicket+1, 0
	for _, entry := range g.log.getAfter(g.manifest.Index()) {
		for _, write := range entry.GetBlockWrites(manifest.InsertClock{}) {
			p.blocks[write.ID] = append(p.blocks[write.ID], write)
		}
		if entry.Change != nil {
			p.version = entry.Change.Version
		}
	}
	layout.Batches, layout.Head.Last = layout.Batches[:len(layout.Batches)-1], p.tip
	l.merges.lastIndex, g.operation = min(l.merges.lastIndex, lastIndex), nil
	return
}
`

// Parts of the oracle's messages.
const (
	adoptsLess      = "adopts position"
	appliesOther    = "(applies entry|has applied) "
	lacksSavedBlock = "lacks the saved block"
	loggedTwice     = "is in the log twice"
	oneHolder       = "with 1 durable holders"
	notInSync       = "no convergence: r. is not in sync"
	keepsStagedFile = "no convergence: r. keeps staged file"
	keepsOtherFiles = "no convergence: r. has other files than the expected parts"
	incompleteTrim  = "trim left the registry incomplete"
	rowsReturned    = "has 1 copies of block .*, expected 0"
	rowsRemoved     = "has 0 copies of block .*, expected 1"
)

var mutations = []mutation{
	// Epoch changes.
	{"seal", "push-after-seal", adoptsLess, []edit{{"protocol/replication/election.go", "\tg.promise(epoch)\n", ""}}},
	{"claim", "publication-after-later-epoch", appliesOther, []edit{ // The claim is written with the epoch_start, not before the prepare message.
		{"protocol/replication/election.go", "Puts: []registry.KeyValue{registry.PutClaim(c.epoch)}", ""},
		{"protocol/replication/publish.go", "registry.PutHead(adopted.layout.Head))", "registry.PutClaim(c.epoch), registry.PutHead(adopted.layout.Head))"},
	}},
	{"verified", "old-disk-and-wipe", adoptsLess, []edit{{"protocol/replication/decide.go", "counts.verified.Len() >= 2", "counts.voters.Len() >= 2"}}},
	{"replica-record", "old-disk-behind-its-record", adoptsLess, []edit{{"protocol/replication/decide.go", "&& !isOldCopy {", "&& (true || isOldCopy) {"}}},
	{"recovering", "empty-disk-and-rollback", adoptsLess, []edit{{"protocol/replication/group.go", "g.state.Recovering = !g.isVerified", ""}}},
	{"epoch-start", "old-entry-on-two-replicas", adoptsLess + "|" + appliesOther, []edit{{
		"protocol/replication/leader.go", " || report.Match < l.start.Position.Index", "",
	}}},
	{"process-id", "seal-reaches-erased-replica", appliesOther, []edit{{
		"protocol/replication/election.go", "prepare.Processes[g.config.Replica] == g.config.Process", "true",
	}}},
	{"process-id-at-rejoin", "epoch-start-reaches-erased-replica", appliesOther, []edit{{"protocol/manifest/entry.go", "s.Processes[replica] == process", "true"}}},
	{"confirmed-leader", "deposed-leader-reaches-old-disk", appliesOther, []edit{{
		"protocol/replication/follower.go", "isConfirmed := request.Confirmed == g.config.Process", "isConfirmed := true",
	}}},
	{"clock-epoch", "forgotten-epoch-returns", adoptsLess, []edit{{"protocol/manifest/position.go", "wallClock.UnixMilli()", "0"}}},
	{"wait-for-block-ids", "journals-behind-checkpoint", loggedTwice, []edit{{
		"protocol/replication/election.go", "decision.BlockingReason, decision.WaitingFor = problem, absent", "",
	}}},
	{"adopt-journal-with-block-ids", "journals-behind-checkpoint-assume-lost", "holds block .* twice", []edit{{
		"protocol/replication/election.go", "decision.Source, decision.Adopted, decision.RegistryProblem = FromJournal, last, problem", "",
	}}},

	// Inserts.
	{"same-two", "rows-and-entry-on-different-replicas", oneHolder, []edit{{
		"protocol/replication/proposals.go", "l.hasRows(replica, w.index, w.rows)", "l.hasRows(replica, w.index, nil)",
	}}},
	{"refusal", "lost-append-reply-and-wipe", "was refused", []edit{{"protocol/replication/proposals.go", "if w.index > p.sentIndex {", "if true {"}}},
	{"refusal-after-timeout", "lost-append-reply-and-wipe", "was refused", []edit{{"protocol/replication/writer.go", "if !isAmbiguous {", "if true {"}}},
	{"same-batch", "late-append-after-rollback", "two entries were logged", []edit{{
		"protocol/replication/operation.go", "if err != nil {", abandonBatch + "if err != nil {",
	}}},
	{"deduplication", "retry", loggedTwice, []edit{{"protocol/manifest/blocks.go", "case len(saved) == 0:", "case true:"}}},
	{"deduplication-at-commit", "concurrent-attempts", loggedTwice, []edit{{"protocol/replication/insert.go", "if !verdict.Equal(", "if false && !verdict.Equal("}}},
	{"deduplication-in-flight", "concurrent-attempts", loggedTwice, []edit{{"protocol/replication/insert.go", "g.leadership.proposals.blocks[block.ID]", "nil"}}},

	// Cleanup of staged files and parts.
	{"staged-until-expired", "slow-commit", "no convergence: no insert succeeds|" + notInSync, []edit{{"protocol/inventory/reconcile.go", "!r.state.IsExpired(staged.Ticket) || ", ""}}},
	{"floor-below-open-tickets", "slow-commit", notInSync, []edit{{"protocol/replication/insert.go", "floor = min(floor, sequence)", "_ = sequence"}}},
	{"commit-needs-open-ticket", "commit-after-ticket-timeout", notInSync, []edit{{"protocol/replication/insert.go", "l.epoch || !isOpen {", "l.epoch && !isOpen {"}}},
	{"ticket-timeout", "abandoned-ticket", keepsStagedFile, []edit{{"protocol/replication/insert.go", "now >= ticket.deadline", "ticket.deadline < 0"}}},
	{"expire-entry", "abandoned-ticket", keepsStagedFile, []edit{{"protocol/replication/insert.go", "g.propose(&manifest.Entry{}, waiter{})", ""}}},
	{"epoch-outlasts-snapshot", "slow-snapshot-after-two-lost-disks", "after three transfers", []edit{{"protocol/replication/leader.go", "; g.isSendingSnapshot() {", "; false {"}}},
	{"failed-snapshot-ends-epoch", "snapshot-always-fails", "ends its epoch", []edit{{"protocol/replication/follower.go", " && !f.hasSnapshotFailed", ""}}},
	{"quorum-needs-the-log", "snapshot-always-fails", "ends its epoch", []edit{{"protocol/replication/leader.go", "progress.report.Match >= g.log.base.Position.Index", "progress.hasReport"}}},
	{"snapshot-is-reported-again", "report-of-snapshot-is-lost", "r2 is verified", []edit{{
		"protocol/replication/leader.go", "progress.report.IsFetchingSnapshot &&", "progress.needsSnapshot &&",
	}}},
	{"log-outlasts-snapshot", "snapshot-outlasts-retained-log", "after three transfers", []edit{{"protocol/replication/journal.go", "catchUpLogFactor = 64", "catchUpLogFactor = 1"}}},
	{"seal-timeout-doubles", "slow-syncs", "working disk leads", []edit{{"protocol/replication/election.go", "maxPrepareDoublings = 2", "maxPrepareDoublings = 0"}}},
	{"vote-timeout-doubles", "slow-links", "working disk leads", []edit{{"protocol/replication/election.go", "maxVoteDoublings = 3", "maxVoteDoublings = 0"}}},
	{"stalled-candidate-waits", "stalled-disk-of-candidate", "has delayed the election", []edit{{
		"protocol/replication/election.go", "g.abandonCandidacy(blockedRetryDelay) // The disk", "g.abandonCandidacy(retryDelay) // The disk",
	}}},
	{"duplicate-waits-for-missed", "duplicate-during-missed-drop", "behind a missed drop", []edit{{"protocol/replication/proposals.go", "p.repeatingVersion = p.version", ""}}},
	{"staged-unless-logged", "last-copy-is-staged", lacksSavedBlock, []edit{{"protocol/inventory/reconcile.go", "case isLogged &&", "case false && isLogged &&"}}},
	{"staged-while-journaled", "entry-names-file-of-old-ticket", oneHolder, []edit{{
		"protocol/inventory/reconcile.go", " || r.isNamedByUnappliedEntry(staged)", "",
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
	{"detach-when-caught-up", "merge-entry-lost-in-power-loss", "detaches", []edit{{"protocol/inventory/reconcile.go", "case !r.conditions.IsCaughtUp:", ""}}},
	{"unexplained-files-are-kept", "merge-entry-lost-with-two-disks", "has deleted a file", []edit{{
		"protocol/inventory/reconcile.go", "r.actions.Detach = append(r.actions.Detach, file)", "r.remove(file)",
	}}},

	// Drops.
	{"tombstone-reconciliation", "drop-and-reload", "detaches", []edit{{
		"protocol/inventory/reconcile.go", "\tswitch {\n\tcase isDropped &&", "isDropped = false\nswitch {\ncase isDropped &&",
	}}},
	{"tombstone-deduplication", "drop-and-reload", "acknowledged without its rows", []edit{{"protocol/manifest/blocks.go", "index); isDropped {", "index); isDropped && false {"}}},
	{"forget-only-dropped-ids", "drop-and-reload", loggedTwice, []edit{{
		"protocol/manifest/blocks.go", "m.findTombstone(partition, write.Position.Index)", "m.findTombstone(min(partition, write.Partitions[0]), write.Position.Index)",
	}}},
	{"no-commit-across-drop", "commit-after-drop", rowsReturned, []edit{{"protocol/replication/insert.go", ".appliedIndex+1)", ".appliedIndex+1) && false"}}},
	{"operation-once", "repeated-drop-operation", "was logged after operation", []edit{{
		"protocol/replication/proposals.go", "case change.PreviousVersion != version || change.Version <= version:", "case version < change.PreviousVersion:",
	}}},
	{"drop-spares-detached", "drop-of-detached-partition", rowsRemoved, []edit{{"protocol/manifest/apply.go", "Min: p.DetachedThrough + 1,", "Min: 1,"}}},
	{"ttl-spares-detached", "drop-of-detached-partition", rowsRemoved, []edit{{"protocol/manifest/apply.go", " && (voided || r.Min > partition.DetachedThrough)", ""}}},
	{"ttl-drops-whole-parts", "ttl-drop-after-merge", "detaches", []edit{{
		"protocol/manifest/apply.go", " && partition.Parts[start].Min == r.Min && partition.Parts[end-1].Max == r.Max", "",
	}}},
	{"ttl-schema-version", "ttl-drop-after-alter", rowsRemoved, []edit{{"protocol/replication/proposals.go", "version != drop.Version", "version < drop.Version"}}},

	// Trimming.
	{"trim-checkpointed", "checkpoints-under-load", incompleteTrim, []edit{{
		"protocol/replication/writer.go", "return batch.Last <= upload.index", "return batch.Last < w.layout.Head.Last.Position.Index",
	}}},
	{"keep-shared-chunks", "checkpoints-under-load", incompleteTrim, []edit{{
		"protocol/replication/writer.go", "if slices.Contains(upload.layout.CheckpointKeys, key) {", "if false {",
	}}},
	{"checkpoint-bounds-log", "checkpoints-under-load", "the registry keeps \\d+ entries", []edit{{"protocol/replication/writer.go", "g.addCheckpointStep(transaction)", ""}}},
	{"trim-journal-with-snapshot", "checkpoints-under-load", "panic", []edit{{
		"protocol/replication/journal.go", "\twrite.TrimThrough = ", "g.log.trim(g.manifest.Index(), g.config.Limits.RetainedLogBytes)\nwrite.TrimThrough = ",
	}}},
	{"remove-unused-keys", "unused-log-key", "the registry keeps key", []edit{{"protocol/replication/writer.go", "\treturn garbage\n", "return nil\n"}}},
	{"unused-keys-before-appends", "unused-log-key", incompleteTrim, []edit{{
		"protocol/replication/writer.go", "if len(w.garbage) > 0 {", "if len(w.garbage) > 0 && len(l.proposals.queue) == 0 {",
	}}},

	// Salvage.
	{"salvage-cut-entries", "assumed-lost-replica-returns", lacksSavedBlock, []edit{{"protocol/replication/log.go", "g.inventory.SalvageInsert(entry, forkIndex)", ""}}},
	{"salvage-other-branch", "assumed-lost-replica-returns", lacksSavedBlock, []edit{{
		"protocol/inventory/reconcile.go", "r.salvage(file, min(file.Min, r.state.GetForkIndex(file.Epoch)))", "r.remove(file)",
	}}},
	{"salvage-voided-files", "holder-returns-after-void", lacksSavedBlock, []edit{{"protocol/inventory/reconcile.go", "case isDropped && tombstone.Voided:", "case tombstone.Max == 1<<63:"}}},
	{"void-ends-waits", "void-during-replay", lacksSavedBlock, []edit{{"protocol/replication/journal.go", "g.failVoidedWaiters(entry.Void)", ""}}},
	{"commit-keeps-verdicts", "void-before-replay-commits", lacksSavedBlock, []edit{{
		"protocol/replication/insert.go", "if !verdict.Equal(", "if verdict.Kind != manifest.NewBlock && !verdict.Equal(",
	}}},
	{"orphans-while-missing", "last-copy-is-abandoned-merge", lacksSavedBlock, []edit{{"protocol/inventory/reconcile.go", "isNeeded := ", "isNeeded := false && "}}},
	{"salvage-voided-orphans", "last-copy-is-abandoned-merge", lacksSavedBlock, []edit{{"protocol/inventory/reconcile.go", "return t.Voided && ", "return false && "}}},
	{"replay-ignores-ttl", "replay-after-ttl-drop", "0 copies of block", []edit{{
		"protocol/manifest/apply.go", "partition.remove(Tombstone{Min: r.Min,", "partition.DroppedThrough = r.Max\npartition.remove(Tombstone{Min: r.Min,",
	}}},
	{"rebuild-voids-repeated", "from-parts-after-reload", "2 copies of block", []edit{{"protocol/replication/publish.go", "adopted.snapshot.VoidRepeatedParts(repeated)", ""}}},
	{"reads-wait-for-void", "read-after-void-of-merge", "without the intact rows", []edit{{"protocol/replication/proposals.go", "!read.WithRecords && !g.settleVoid()", "false"}}},
	{"replay-skips-drops", "drop-during-replay", rowsReturned, []edit{{"protocol/replication/insert.go", "if request.DropFloors != nil && g.", "if false && g."}}},
	{"retry-completes-replay", "replay-after-drop", "acknowledged without its rows", []edit{{"protocol/manifest/blocks.go", "len(saved) >= int(partitionCount)", "partitionCount > 0"}}},
	{"salvage-staged-after-rebuild", "from-parts-with-only-staged-files", lacksSavedBlock, []edit{{"protocol/inventory/rebuild.go", "state.RebuiltIn = epoch", ""}}},
	{"rebuild-starts-at-index-1", "from-parts-with-only-staged-files", lacksSavedBlock, []edit{{
		"protocol/inventory/rebuild.go", "\tif len(files) == 0 {\n", "if len(files) == 0 {\nreturn state\n",
	}}},
}
