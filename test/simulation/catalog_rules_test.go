package simulation

const (
	hasNoEffect    = "succeeded, but has not taken effect"
	isForkedOrOld  = "has forked|confirmed the stale entry"
	isNotRefused   = "was not refused|" + isForkedOrOld
	isNotAvailable = "although it has a quorum"

	catalogDirectory = "statements/catalog/"
	catalogDecide    = catalogDirectory + "consensus/decide.go"
	catalogQuorum    = catalogDirectory + "consensus/quorum.go"
	catalogRound     = catalogDirectory + "consensus/round.go"
	catalogWitness   = catalogDirectory + "consensus/witness.go"
	catalogChange    = catalogDirectory + "ddl/change.go"
)

// catalogMutations name the scenarios of the simulator in internal/statements/catalog.
var catalogMutations = []mutation{
	// Quorums.
	{"write-quorum", "two-shards-apart", isNotRefused, []edit{{catalogQuorum, "len(shards) > len(v)/2", "len(shards) >= len(v)/2"}}},
	{"write-quorum-is-a-majority", "any-shard-down", "not writable", []edit{{catalogQuorum, "len(shards) > len(v)/2", "len(shards) == len(v)"}}},
	{"read-quorum", "isolated-shard", isForkedOrOld, []edit{{catalogQuorum, ">= (len(v)+1)/2", "> 0"}}},
	{"read-quorum-is-a-half", "two-shards-apart", "does not confirm", []edit{{catalogQuorum, ">= (len(v)+1)/2", "> len(v)/2"}}},
	{"new-voters-need-both-quorums", "new-voters", isForkedOrOld, []edit{{catalogRound, "&& !o.IsForced {", "&& entry == nil {"}}},
	{"non-voter-asks-a-voter", "non-voter", isForkedOrOld, []edit{{
		catalogDirectory + "confirm.go", "return *response, c.fetchThrough(", "response.Head = c.current.Load().history.GetHead(); return *response, c.fetchThrough(",
	}}},

	// Rounds.
	{"undecided-entry-is-completed", "proposer-is-cut-off", isForkedOrOld, []edit{{catalogDecide, "countVote(report.Acceptor.Record.Vote)", ""}}},
	{"vote-needs-promise", "late-votes", isForkedOrOld, []edit{{
		catalogDirectory + "consensus/acceptor.go", " || request.Ballot != a.Record.Promised", "",
	}}},
	{"vote-is-durable", "power-loss-and-wipe", isForkedOrOld, []edit{{
		catalogDirectory + "files.go", "\treturn durable.WriteFile(", "\trecord.Vote.Entry = nil\n\treturn durable.WriteFile(",
	}}},
	{"witness-proves-its-base", "proposer-dies-between-entries", isNotAvailable, []edit{{
		catalogDirectory + "observe.go", "entry != nil && c.install", "false && c.install",
	}}},

	// Evidence.
	{"empty-disk-is-no-voter", "two-empty-disks", isForkedOrOld, []edit{{catalogDecide, "t.caughtUpCount == topology.ReplicaCount", "t.reportCount == topology.ReplicaCount"}}},
	{"lost-log-is-an-empty-disk", "two-lost-logs", isNotRefused, []edit{{
		catalogDirectory + "install.go", "!history.Contains(record.Vote.Base)", "false",
	}}},
	{"started-process-is-unverified", "old-disk-and-wipe", isForkedOrOld, []edit{{
		catalogDecide, ":= t.verifiedCount >=", ":= t.caughtUpCount >=",
	}}},
	{"assumed-loss-needs-witness", "old-disk-and-wipe", isForkedOrOld, []edit{{
		catalogDecide, "witness != WitnessCurrent {", "witness != WitnessCurrent && o.AssumedLost == nil {",
	}}},
	{"assumed-loss-beside-witness", "empty-disk", isNotAvailable, []edit{{catalogDirectory + "restore.go", "r.options.AssumeLost", "nil"}}},
	{"witness-names-lineage", "old-disk-and-snapshot", isForkedOrOld, []edit{{
		catalogWitness, "w.value.Stamp.Matches(w.Stored.Stamp)", "w.value.Stamp.Version == w.Stored.Stamp.Version",
	}}},
	{"witness-names-version", "old-disk-and-copied-key", isForkedOrOld, []edit{{
		catalogWitness, "w.value.Stamp.Matches(w.Stored.Stamp)", "w.value.Stamp.Lineage == w.Stored.Stamp.Lineage",
	}}},
	{"witness-holds-a-vote", "old-disk", isForkedOrOld, []edit{{catalogDecide, "countVote(*o.Witness.value.Vote)", ""}}},
	{"witness-ahead-blocks", "two-old-disks", isNotRefused, []edit{{catalogDecide, "d.Witness == WitnessAhead", "false"}}},
	{"witness-vouches-for-restart", "restart-with-one-node-down", isNotAvailable, []edit{{catalogDecide, "witness != WitnessCurrent", "true"}}},
	{"running-process-needs-no-witness", "rollback-with-one-node-down", isNotAvailable, []edit{{
		catalogDecide, "t.verifiedCount >= shardQuorum && !mayHaveMissedReplacement || ", "false && mayHaveMissedReplacement || ",
	}}},
	{"no-start-over-witness", "empty-directories", isNotRefused, []edit{
		{catalogDecide, "d.Witness == WitnessAhead", "false"}, {catalogDecide, "o.Witness.mayRecordTables()", "false"},
	}},
	{"no-start-over-tables", "catalog-files-lost", isNotRefused, []edit{{catalogDecide, "return report.HasTables", "return false"}}},
	{"new-only-if-confirmed", "empty-disk", "as new, although", []edit{{
		catalogDirectory + "install.go", "confirmed := c.firstConfirmed.Load();", "confirmed := c.GetState();",
	}}},

	// Forced generations and divergence.
	{"divergence-blocks-ddl", "holder-returns", isNotRefused, []edit{{catalogDirectory + "execute.go", `confirmed.Divergence != ""`, "false"}}},
	{"divergence-blocks-ttl", "holder-returns", "during a divergence", []edit{{catalogDirectory + "confirm.go", `result.Divergence != ""`, "result.Head.Index == 0"}}},
	{"generation-skips-versions", "holder-returns", "reuse a version|has logged version .* of an abandoned catalog", []edit{{
		catalogChange, "count*generationVersionCount + change.VersionOffset", "0",
	}}},
	{"generation-skips-column-ids", "holder-returns", "reuse a column ID", []edit{{
		catalogChange, "rangeCount*generationColumnIDCount + change.GenerationID%columnIDOffsetCount", "rangeCount * 0",
	}}},
	{"unordered-generations-need-name", "two-forced-generations", "expected a refusal", []edit{{catalogDirectory + "abandon.go", "if !request.IsNamed && ", "if false && "}}},
	{"generation-suspends-ttl", "holder-returns", "expires rows without", []edit{{catalogChange, "table.IsTTLSuspended = true", ""}}},
	{"diverged-copy-is-kept", "holder-returns", "was not kept", []edit{{
		catalogDirectory + "files.go", "f.fs.Rename(f.getPath(name), f.getPath(name+suffix))", "f.fs.Remove(f.getPath(name + suffix[:0]))",
	}}},

	// Statements.
	{"catalog-entry-once", "lost-reply", "in the catalog twice", []edit{{catalogDirectory + "execute.go", "t.proposed = proposal", ""}}},
	{"no-entry-without-client", "client-disconnects", "client had disconnected", []edit{{
		catalogDirectory + "round.go", "hasProposal && p.checkClient != nil", "false",
	}}},
	{"tombstone-removes-replicas", "rollback-with-one-node-down", hasNoEffect, []edit{{
		catalogDirectory + "install.go", "local.state.IsDropped(uuid)", "false",
	}}},
	{"drop-waits-for-two-replicas", "drop-without-last-shard", hasNoEffect, []edit{{
		catalogDirectory + "notify.go", "len(failures) > 1", "len(failures) > 2",
	}}},
	{"success-needs-entry-in-each-shard", "statement-is-abandoned", hasNoEffect, []edit{{
		catalogDirectory + "execute.go", "publishError == nil && ", "",
	}}},
	{"dropped-keys-are-deleted", "rollback-with-one-node-down", "keys of a dropped table", []edit{{
		catalogDirectory + "restore.go", "p.requestSweep()", "",
	}}},
	{"voters-record-started-groups", "creator-dies", "is not recorded", []edit{{catalogDirectory + "catalog.go", "c.recordAbandonedStarts, ", ""}}},
	{"sweep-needs-confirmed-drop", "holder-of-drop-returns", "an abandoned drop has removed", []edit{{
		catalogDirectory + "maintain.go", "slices.ContainsFunc(uuids, local.state.IsDropped)", "false && slices.ContainsFunc(uuids, local.state.IsDropped)",
	}}},

	// Migration.
	{"migration-waits-for-absent-nodes", "migration-without-newest-copy", "before migrationTimeout", []edit{{
		catalogDirectory + "migration.go", "< migrationTimeout", "< migrationTimeout/2",
	}}},
	{"migration-takes-newest-copy", "migration", "has not migrated", []edit{{
		catalogDirectory + "consensus/migration.go", "report.Position.LegacyVersion > newest.Position.LegacyVersion",
		`(newest.Node == "" || report.Position.LegacyVersion < newest.Position.LegacyVersion)`,
	}}},
	{"newer-legacy-copy-diverges", "migration-without-newest-copy", isNotRefused, []edit{{
		catalogDirectory + "consensus/history.go", "position.LegacyVersion > h[0].LegacyVersion", "false",
	}}},
}
