package simulation

const (
	impairmentFile = "protocol/replication/impairment.go"
	slownessFile   = "protocol/replication/slowness.go"
	tooManyEpochs  = "epochs have started"
)

var handoverMutations = []mutation{
	{"missing-parts-impair", "leader-cannot-store-parts", noLeader, []edit{{impairmentFile, "case s.partTimer.hasExpired(now):", "case false:"}}},
	{"index-error-impairs", "leader-cannot-read-index", noLeader, []edit{{impairmentFile, "case g.getIndexError() != nil:", "case false:"}}},
	{"index-is-probed", "leader-cannot-read-index", "until the index error ends", []edit{{impairmentFile, "if s.indexError != nil &&", "if false &&"}}},
	{"stall-impairs", "leader-cannot-sync", noLeader, []edit{{impairmentFile, "case s.syncTimer.hasExpired(now):", "case false:"}}},
	{"old-catalog-impairs", "leader-cannot-install-catalog", noLeader, []edit{{impairmentFile, "max(impairment, outdatedTable)", "impairment"}}},
	{"failed-merge-impairs", "leader-cannot-merge", noLeader, []edit{{impairmentFile, "case len(g.failedMerges) > 0:", "case false:"}}},
	{"successor-is-less-impaired", "all-disks-full", tooManyEpochs, []edit{{
		impairmentFile, "g.getImpairment(replica) < own &&", "own > unimpaired && replica != g.config.Replica &&",
	}}},
	{"impairment-outlasts-fault", "disks-stall-in-turn", tooManyEpochs, []edit{{impairmentFile, "= now + impairmentLifetime", "= now + 1"}}},
	{"stalled-leader-needs-two", "two-journals-stalled", "has ended its epoch", []edit{{impairmentFile, "len(candidates) < quorumSize", "false"}}},
	{"stalled-leader-needs-link", "stalled-leader-and-partitioned-followers", "has ended its epoch", []edit{{
		impairmentFile, "l.followers[replica].report.Unreachable != 0", "false",
	}}},
	{"stalled-leader-needs-probe", "stalled-leader-and-followers-without-etcd", "has ended its epoch", []edit{{
		impairmentFile, "!l.followers[replica].report.HasRegistryAccess", "false",
	}}},
	{"stalled-leader-ignores-preference", "stalled-leader-and-partitioned-preferred-replica", "has ended its epoch", []edit{{
		"protocol/replication/leader.go", "stalledJournal && lessImpaired < 0", "stalledJournal && false",
	}}},
	{"stalled-leader-without-quorum-resigns", "stalled-leader-with-link-to-follower-without-etcd", noLeader, []edit{{impairmentFile, " && !g.isBlockingFollowers()", ""}}},
	{"stalled-leader-needs-third-replica", "stalled-leader-and-isolated-follower", "has ended its epoch", []edit{{
		impairmentFile, " && g.leadership.followers[connected].report.Unreachable == 0", "",
	}}},
	{"handovers-are-paced", "successor-never-campaigns", tooManyEpochs, []edit{{
		"protocol/replication/leader.go", " && now >= g.impairment.handoverNotBefore", "",
	}}},
	{"impaired-is-not-preferred", "leader-cannot-read-index", tooManyEpochs, []edit{{
		"protocol/replication/leader.go", "g.getImpairment(preferred) > g.getImpairment(g.config.Replica)", "false",
	}}},
	{"starved-leader-hands-over", "starved-leader", "still leads", []edit{{slownessFile, "wakeupsPerInsert = 4", "wakeupsPerInsert = 0"}}},
	{"successor-is-much-faster", "all-replicas-slow", tooManyEpochs, []edit{{slownessFile, "slowDelayFactor = 4", "slowDelayFactor = 0"}}},
	{"slow-leader-needs-probe", "starved-leader-and-followers-without-etcd", "has ended its epoch", []edit{{slownessFile, " && progress.report.HasRegistryAccess", ""}}},
	{"mild-handover-needs-three", "busy-leader-and-crashed-follower", tooManyEpochs, []edit{{slownessFile, " || isMild && progress.report.Unreachable != 0", ""}}},
	{"short-starvation-is-ignored", "short-starvation", tooManyEpochs, []edit{{slownessFile, "= 750 * time.Millisecond", "= time.Duration(1)"}}},
	{"only-journal-counts", "slow-leader-with-one-link", "still leads", []edit{{slownessFile, "replica, g.isBlockingFollowers()", "replica, false"}}},
	{"election-allows-for-syncs", "slow-disks-elect-leader", "no replica accepts writes", []edit{{slownessFile, "= 15 * time.Second", "= time.Duration(0)"}}},
	{"confirmation-awaits-stamp", "zone-returns", tooManyEpochs, []edit{{
		"protocol/replication/registry_writes.go", "l.checks.newRaftTerm == 0 || !g.hasWorkingFollower()", "true",
	}}},
	{"needed-process-is-confirmed", "follower-fails-before-confirmation", "confirmed at once", []edit{{
		"protocol/replication/registry_writes.go", "return !g.hasWorkingFollower() || ", "return ",
	}}},
	{"slow-read-postpones-campaign", "etcd-pauses-for-all", tooManyEpochs, []edit{{
		"protocol/replication/election.go", "duration > voteTimeout &&", "false &&",
	}}},
	{"outage-starts-backoff", "two-candidates-without-etcd", "r3 is starved", []edit{{
		"protocol/replication/election.go", "now + campaignBackoffDuration", "0",
	}}},
	{"stall-starts-backoff", "stalled-candidate-and-candidate-without-etcd", "r3 is starved", []edit{{
		"protocol/replication/election.go", "g.clock.Elapsed + campaignBackoffDuration", "0",
	}}},
	{"refused-candidate-backs-off", "stalled-leader-and-successor-without-etcd", "r3 is starved", []edit{{
		"protocol/replication/election.go", "g.clock.Elapsed < g.election.backoffUntil", "false",
	}}},
	{"transfer-needs-probe", "preferred-replica-without-etcd", tooManyEpochs, []edit{{
		"protocol/replication/leader.go", " && l.followers[preferred].report.HasRegistryAccess", "",
	}}},
	{"pre-vote-needs-heartbeats", "candidate-receives-no-votes", "no replica accepts writes|pre-votes to r2", []edit{{
		"protocol/replication/election.go", " && g.peers[replica] != 0", "",
	}}},
	{"rejoin-awaits-vote", "recovery-over-slow-link", tooManyEpochs, []edit{{
		"protocol/replication/rejoin.go", "g.election.voteDoublings = maxVoteDoublings", "",
	}}},
	{"recovering-promises-at-once", "recovery-on-slow-disk", tooManyEpochs, []edit{{
		"protocol/replication/election.go", "g.isDurablyRecovering() &&", "false &&",
	}}},
	{"rejoins-are-paced", "recovery-without-votes", tooManyEpochs, []edit{{
		"protocol/replication/rejoin.go", "maxRejoinDoublings = 5", "maxRejoinDoublings = 0",
	}}},
}

const mergesFile, mergeLimitsFile = "protocol/replication/merges.go", "protocol/mergeplan/limits.go"

var mergeMutations = []mutation{
	{"failed-merges-do-not-count", "two-merges-fail", "2 pending merges, expected 3", []edit{{mergesFile, "!g.failedMerges[merge.Target]", "true"}}},
	{"large-merges-count-apart", "two-large-merges-run", "2 pending merges, expected 3", []edit{{mergeLimitsFile, "sizeBytes <= SmallMergeBytes", "sizeBytes > 0"}}},
	{"large-merges-are-bounded", "two-large-merges-run", "3 pending merges, expected 2", []edit{{mergeLimitsFile, "p.MaximumSizeBytes = min(p.MaximumSizeBytes, SmallMergeBytes)", ""}}},
	{"drop-joins-sources", "sources-of-pending-merge-expire", "has 1 copies .* expected 0", []edit{{
		"protocol/replication/table.go", "g.joinMergeSources(drop.Parts)", "drop.Parts",
	}}},
	{"drop-needs-every-source", "sources-of-pending-merge-expire", notExpired, []edit{{mergesFile, "!isListed[file.GetRange()]", "false"}}},
}
