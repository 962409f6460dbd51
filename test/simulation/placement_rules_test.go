package simulation

// Parts of the oracle's messages.
const (
	storedTwice = "two shards store one routing ID|can count an insert twice"
	resultLacks = "a fresh result lacks"
)

var placementMutations = []mutation{
	// Grants.
	{"home-names-owner", "retry-through-every-shard", storedTwice, []edit{{
		"protocol/replication/assignments.go", "cmp.Or(g.getOwner(route), request.Owner)", "cmp.Or(request.Owner)",
	}}},
	{"home-checks-own-insert", "retry-through-every-shard", storedTwice, []edit{{
		"protocol/replication/assignments.go", " || route.Owner != 0 && route.Owner != g.config.Shard", "",
	}}},
	{"sweep-keeps-assignments", "retry-through-every-shard", storedTwice, []edit{{
		"protocol/manifest/blocks.go", " || m.FindAssignment(writes, nil).Owner != 0", "",
	}}},
	{"record-under-routing-key", "retry-through-every-shard", storedTwice, []edit{{
		"protocol/manifest/blocks.go", "write.IsRouted() && write.RoutingID != write.ID", "false",
	}}},
	{"proposed-assignment-counts", "concurrent-grants", storedTwice, []edit{{
		"protocol/manifest/assignments.go", "index >= len(indexed) || m.Contains", "index < len(indexed) && m.Contains",
	}}},
	{"unrouted-rows-are-assigned", "retry-of-version-1", storedTwice, []edit{{
		"protocol/replication/assignments.go", "route.Owner == 0 && len(route.Stored) > 0", "false",
	}}},
	{"grant-covers-drop-at-home", "retry-of-version-1", storedTwice, []edit{{
		"protocol/replication/assignments.go", "owner == request.Owner && route.HasRecords", "false",
	}}},
	{"sweep-waits-for-floor", "retry-of-version-1", storedTwice, []edit{{
		"protocol/manifest/blocks.go", "p.Floor.Version < p.DropVersion", "false",
	}}},
	{"salvage-completes-routing-id", "salvage-of-version-1", storedTwice, []edit{{
		"protocol/replay/replay.go", "block.RoutingID = shards.GetRoutingID(", "_ = shards.GetRoutingID(",
	}}},
	{"grant-covers-cuts-of-home", "void-at-home", storedTwice, []edit{{
		"protocol/replication/assignments.go", "g.manifest.GetReadState(g.config.Shard).GetFloorWithOwnCuts()", "g.manifest.Placement.Floor",
	}}},
	{"redirected-block-decides-no-other", "equal-block-beside-redirected-one", withoutRows, []edit{{
		"protocol/insertion/insertion.go", "case i.isExcluded[offset], ", "case ",
	}}},
	{"alias-of-duplicate", "detached-rows-under-alias", "names the detached partition", []edit{{
		"protocol/replication/insert.go", "err == nil && block.HasAlias", "len(indexed) == 0 && block.HasAlias",
	}}},
	{"insert-at-home-assigns", "replica-misses-release", storedTwice, []edit{{
		"protocol/manifest/blocks.go", "e.Insert.Shard != 0 &&", "false &&",
	}}},
	{"no-sweep-during-transfer", "sweep-during-snapshot-transfer", loggedTwice, []edit{{
		"protocol/replication/follower.go", "return !g.isFetchingSnapshot && ", "return ",
	}}},
	{"replaced-ticket-is-open", "early-ticket-has-ended", "replaces an ended ticket: true", []edit{{
		"protocol/replication/reservations.go", " || r.open[t.Sequence] == nil", "",
	}}},
	{"replaced-ticket-has-epoch", "early-ticket-has-ended", "replaces an ended ticket: true", []edit{{
		"protocol/replication/reservations.go", "t.Epoch != epoch || ", "",
	}}},
	{"added-shard-raises-floor", "drop-before-added-shard", storedTwice, []edit{{
		"protocol/manifest/change.go", "max(p.Floor.Version, p.DropVersion)", "p.Floor.Version",
	}}},

	// Releases and floors.
	{"owner-logs-floor", "release-after-drop", storedTwice, []edit{{
		"protocol/replication/insert.go", "; !floor.IsZero() {", "; false {",
	}}},
	{"release-covers-drop", "release-after-drop", storedTwice, []edit{{
		"protocol/placement/release.go", "state.GetReleaseFloor()", "state.Read.GetFloorWithOwnCuts()",
	}}},
	{"snapshot-reaches-version", "release-after-drop", storedTwice, []edit{{
		"protocol/manifest/floor.go", "s.Version < floor.Version || ", "",
	}}},
	{"release-raises-own-floor", "release-after-drop", "the index keeps", []edit{{
		"protocol/placement/release.go", "own.State.Read.Floor.Version >= own.State.DropVersion", "true",
	}}},
	{"release-waits-for-drop-in-all-shards", "release-before-last-drop", "a query fails after", []edit{{
		"protocol/placement/release.go", "change.Floor.Version > loggedVersion || ", "",
	}}},
	{"release-covers-cuts", "release-after-void", storedTwice, []edit{{
		"protocol/replication/survey.go", "s.Read.GetFloorWithOwnCuts()", "s.Read.Floor",
	}}},
	{"void-is-cut", "release-after-void", storedTwice, []edit{{
		"protocol/manifest/placement.go", "entry.Void != nil && entry.version1 == nil", "false",
	}}},
	{"snapshot-reaches-cuts", "release-after-void", storedTwice, []edit{{
		"protocol/manifest/floor.go", " || len(floor.ListMissingCuts(s.Shard, s.Cuts)) > 0", "",
	}}},
	{"release-spares-stored", "retry-through-every-shard", storedTwice, []edit{{
		"protocol/replication/survey.go", "len(route.Stored) == 0 &&", "len(route.Stored) >= 0 &&",
	}}},
	{"release-spares-reserved", "release-during-attempt", storedTwice, []edit{{
		"protocol/replication/survey.go", " && !reserved[routingID]", "",
	}}},
	{"release-spares-granted", "grant-during-release", storedTwice, []edit{{
		"protocol/replication/assignments.go", "request.UnchangedSince != 0", "false",
	}}},
	{"every-grant-is-logged", "grant-during-release", storedTwice, []edit{{
		"protocol/replication/assignments.go", "if owner == request.Owner {", "if route.Owner == 0 {",
	}}},
	{"proposed-floor-counts", "grant-behind-uncommitted-release", storedTwice, []edit{{
		"protocol/replication/assignments.go", "reply.Floor.Join(g.leadership.proposedFloor)", "reply.Floor",
	}}},
	{"survey-confirms-leader", "release-asks-deposed-leader", storedTwice, []edit{{
		"protocol/replication/survey.go", "\tg.waitForConfirmation(id, ", "\tif request.RoutingIDs != nil {\ng.reply(id, g.answerSurvey(request, reserved))\nreturn\n}\ng.waitForConfirmation(id, ",
	}}},
	{"survey-needs-index", "owner-lacks-index", storedTwice, []edit{{
		"protocol/replication/survey.go", "isRefused && len(request.RoutingIDs) > 0", "isRefused && false",
	}}},

	// Pending inserts.
	{"flush-waits-for-pending", "handoff-while-home-is-down", resultLacks, []edit{{
		"protocol/replication/pending.go", "partCount > 0 {", "false {",
	}}},
	{"flush-position-has-epoch", "flush-across-fork", "a flush succeeds", []edit{{
		"protocol/replication/reads.go", "read.FlushThrough.Epoch == reply.Position.Epoch", "read.FlushThrough.Epoch != 0",
	}}},
	{"proposed-pending-is-no-duplicate", "retry-behind-uncommitted-handoff", withoutRows, []edit{{
		"protocol/manifest/blocks.go", "{ return write.isPending() }", "{ return false }",
	}}},
	{"ddl-reaches-pending", "ddl-on-pending-inserts", rowsReturned, []edit{{
		"protocol/manifest/change.go", "m.Partitions[pendingID] != nil", "false",
	}}},
	{"ddl-outdates-handoff", "drop-during-handoff", rowsReturned, []edit{{
		"protocol/manifest/table.go", "GetTargetPartition(partition)", "partition",
	}}},
	{"resolution-at-exact-version", "drop-during-resolution", rowsReturned, []edit{{
		"protocol/replication/insert.go", " || request.IsVersionExact && request.TableVersion < version", "",
	}}},
	{"removal-spares-unresolved", "unresolved-between-resolved", "is removed before an owner", []edit{{
		"protocol/replication/pending.go", "isAdjacent := isPreviousResolved &&", "isAdjacent := last >= 0 &&",
	}}},
	{"removal-spares-voided", "voided-between-resolved", lacksSavedBlock, []edit{{
		"protocol/manifest/apply.go", "Tombstone{Min: part.Min, Max: part.Max}", "Tombstone{Min: r.Min, Max: part.Max}",
	}}},
	{"removal-in-same-epoch", "removal-outlives-epoch", "is removed before an owner", []edit{{
		"protocol/replication/table.go", "drop.Epoch != 0 && drop.Epoch != g.leadership.epoch", "false",
	}}},
	{"handoff-compares-entry-time", "handoffs-and-window", wrongGeneration, []edit{{
		"protocol/manifest/window.go", "handoff.includes(write.UnixTime) || ", "",
	}}},
	{"handoffs-compare-their-times", "handoffs-and-window", wrongGeneration, []edit{{
		"protocol/manifest/window.go", "if write.Handoff != (Handoff{}) {", "if false {",
	}}},

	// Audits.
	{"uncertain-epoch-needs-audit", "home-loses-assignments", storedTwice, []edit{{
		"protocol/manifest/placement.go", "p.NeedsAudit || start.IsUncertain", "p.NeedsAudit",
	}}},
	{"no-grant-before-audit", "home-loses-assignments", storedTwice, []edit{{
		"protocol/replication/assignments.go", "g.findPlacementTask() == AuditTask", "false",
	}}},
	{"no-rows-before-audit", "home-loses-assignments", storedTwice, []edit{{
		"protocol/replication/assignments.go", "case g.findPlacementTask() != NoPlacementTask:", "case false:",
	}}},
	{"owner-keeps-highest-grant", "home-loses-assignments", storedTwice, []edit{{
		"protocol/manifest/placement.go", "p.Grants[index].Position) > 0", "p.Grants[index].Position) > 1",
	}}},
	{"audit-reads-every-page", "home-loses-assignments", storedTwice, []edit{{
		"protocol/placement/placement.go", "start = reply.Page.Next", "start = nil",
	}}},
	{"lost-index-needs-list", "home-loses-index", storedTwice, []edit{{
		"protocol/replication/leader.go", "g.state.UnassignedThrough = adopted.snapshot.Index()", "",
	}}},
	{"lost-index-needs-audit", "leader-without-assignments", storedTwice, []edit{{
		"protocol/replication/assignments.go", " || g.leadership != nil && g.lacksAssignments()", "",
	}}},
	{"snapshot-passes-on-lost-index", "home-loses-index", storedTwice, []edit{{
		"protocol/replication/follower.go", ", UnassignedThrough: g.state.UnassignedThrough", "",
	}}},
	{"commit-is-fenced", "commit-with-lost-grant", storedTwice, []edit{{
		"protocol/replication/insert.go", "g.leadership.fences.excludes(", "false && g.leadership.fences.excludes(",
	}}},
	{"survey-waits-for-proposals", "audit-during-commit", storedTwice, []edit{{
		"protocol/replication/survey.go", "g.manifest.Index() < lastIndex", "false",
	}}},
	{"audit-covers-later-drop", "drop-during-audit", storedTwice, []edit{{
		"protocol/placement/audit.go", "later.State.GetReleaseFloor()", "later.State.Read.GetFloorWithOwnCuts()",
	}}},
	{"audit-covers-later-void", "void-during-audit", storedTwice, []edit{{
		"protocol/placement/audit.go", "later.State.GetReleaseFloor()", "manifest.Floor{Version: later.State.DropVersion}",
	}}},
	{"audit-lists-despite-missing-cut", "cut-between-answers", storedTwice, []edit{{
		"protocol/placement/audit.go", "Floor: floor}}}); err != nil {", "Floor: floor}}}); true {",
	}}},
	{"amendment-in-same-epoch", "audit-outlives-epoch", storedTwice, []edit{{
		"protocol/replication/assignments.go", "request.Epoch != 0 && request.Epoch != l.epoch || ", "",
	}}},
	{"list-in-epoch-of-answer", "audit-lists-deposed-leader", storedTwice, []edit{{
		"protocol/replication/survey.go", "request.Epoch != g.leadership.epoch", "false",
	}}},
	{"list-needs-index", "owner-lacks-index", storedTwice, []edit{{
		"protocol/replication/survey.go", "g.getInsertRefusal(); isRefused {", "g.getInsertRefusal(); isRefused && false {",
	}}},
	{"audit-is-fenced", "audit-outlives-owner-branch", storedTwice, []edit{{
		"protocol/placement/audit.go", "Sources: answers.listSources(), ", "",
	}}},
	{"audit-covers-cuts-of-others", "home-and-owner-fork", storedTwice, []edit{{
		"protocol/placement/audit.go", "answers[shard].State.Read.GetFloorWithOwnCuts()", "answers[shard].State.Read.Floor",
	}}},

	// Repairs.
	{"fork-is-cut", "fork-adopts-abandoned-branch", storedTwice, []edit{{
		"protocol/manifest/placement.go", "start.IsFork || ", "",
	}}},
	{"missing-cut-needs-repair", "fork-adopts-abandoned-branch", storedTwice, []edit{{
		"protocol/manifest/placement.go", " || len(p.Floor.ListMissingCuts(shard, p.Cuts)) > 0", "",
	}}},
	{"audit-collects-cuts", "fork-adopts-abandoned-branch", storedTwice, []edit{{
		"protocol/placement/audit.go", "floor.Join(answers[shard].State.Read.GetFloorWithOwnCuts())", "floor",
	}}},
	{"repair-revokes", "fork-adopts-abandoned-branch", storedTwice, []edit{{
		"protocol/placement/repair.go", "hasParts := foreign != nil", "hasParts := false",
	}}},
	{"unconfirmed-insert-needs-claim", "fork-adopts-discarded-entry", storedTwice, []edit{{
		"protocol/replication/publish.go", "start.EpochStart.AssumedLost != 0", "false",
	}}},
	{"unclaimed-snapshot-is-refused", "fork-adopts-entry-of-old-disk", storedTwice, []edit{{
		"protocol/manifest/floor.go", " || s.IsUnclaimed", "",
	}}},
	{"audit-lists-confirmed-inserts", "audit-meets-unconfirmed-entry", storedTwice, []edit{{
		"protocol/replication/survey.go", "if p.NeedsClaim(", "if request.Home != 0 && p.NeedsRepair(g.config.Shard) || p.NeedsClaim(",
	}}},
	{"from-parts-needs-claims", "from-parts-adopts-moved-rows", storedTwice, []edit{{
		"protocol/inventory/rebuild.go", ", UnclaimedFrom: 1", "",
	}}},
	{"audit-skips-unclaimed", "audit-meets-unrepaired-shard", storedTwice, []edit{{
		"protocol/replication/survey.go", "if p.NeedsClaim(", "if request.Home == 0 && p.NeedsClaim(",
	}}},
	{"audit-sends-missing-cuts", "audit-meets-unrepaired-shard", storedTwice, []edit{{
		"protocol/placement/audit.go", "answer.State.Read.Cuts) != nil", "answer.State.Read.Cuts) != nil && false",
	}}},
	{"repair-records-grants", "home-loses-claims", storedTwice, []edit{{
		"protocol/manifest/placement.go", "p.addGrants(change.Grants)", "",
	}}},
	{"repair-replaces-grants", "home-loses-claims", storedTwice, []edit{{
		"protocol/replication/survey.go", "write.Position.Index > p.RepairedAt && ", "",
	}}},
	{"repair-is-fenced", "home-forks-during-repair", storedTwice, []edit{{
		"protocol/placement/repair.go", "end.Sources = append(", "_ = append(",
	}}},
	{"fence-covers-first-claim", "home-forks-between-claims", storedTwice, []edit{{
		"protocol/placement/repair.go", "Position: first}", "Position: []manifest.Position{first, r.lastGrants[home]}[1]}",
	}}},
	{"release-is-fenced", "release-outlives-owner-branch", storedTwice, []edit{{
		"protocol/placement/release.go", "Sources: answers.listSources(), ", "",
	}}},
	{"read-waits-for-revoked-rows", "revocation-of-merged-part", rowsRemoved, []edit{{
		"protocol/replication/restore.go", " && !g.manifest.Placement.HasRevoked", "",
	}}},
	{"repair-logs-floor", "repair-takes-over-rows", storedTwice, []edit{{
		"protocol/placement/repair.go", "Floor: r.floor, ", "",
	}}},
	{"revocation-waits-for-missing-part", "revocation-of-missing-part", rowsRemoved, []edit{{
		"protocol/replication/assignments.go", " || g.countMissing(IndexRange{Through: g.manifest.Index()}) > 0", "",
	}}},
}
