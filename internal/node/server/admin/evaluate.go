package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize/english"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/config/coordinator"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/diskbudget"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/catalog"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// getMinimumFreeBytes returns the free space below which a disk is nearly full. That is a tenth of it, and more of a
// small disk, so that the warning comes before a node refuses inserts.
func getMinimumFreeBytes(totalBytes uint64) uint64 {
	return min(10<<30, max(totalBytes/10, min(totalBytes/3, 1<<30), diskbudget.GetReservedBytes(totalBytes)/4*5))
}

var stateOrder = []string{StateInSync, StateIncomplete, StateCatchingUp, StateDraining, StateRecovering, StateReadOnly, StateUnreachable}

// observation is the input of evaluateCluster.
type observation struct {
	topology     *topology.Topology
	restoreMode  string
	tables       []tableIdentity
	reports      map[string]*nodeReport // One for every node.
	coordinators []coordinator.MemberStatus
	catalog      catalog.Health
	// relayedCatalogProblems is the result of fetchCatalogProblems.
	relayedCatalogProblems []Problem
	mayHaveOlderInserts    bool // See replica.Host.MayHaveOlderInserts.
}

// evaluator derives a ClusterStatus. It performs no I/O.
type evaluator struct {
	observation
	status         *ClusterStatus
	groups         map[manifest.GroupID][]shard.GroupStatus
	problemIndexes map[string]int // Into status.Problems, by every field of a problem but its shards.
	// hasQuorum is whether etcd can accept writes.
	hasQuorum bool
	// reachesQuorum is whether the collecting node itself reaches a quorum of etcd.
	reachesQuorum bool
}

func evaluateCluster(observed observation) *ClusterStatus {
	e := evaluator{observation: observed, problemIndexes: map[string]int{}, groups: map[manifest.GroupID][]shard.GroupStatus{}, status: &ClusterStatus{
		Cluster: observed.topology.ClusterName, RestoreMode: observed.restoreMode, Health: Healthy, Coordinators: observed.coordinators,
		Problems: []Problem{}, Restores: []GroupRestore{},
	}}
	e.evaluateCoordinators()
	var restores []shard.RestoreReport
	for shardIndex, replicas := range e.topology.ListShards() {
		e.status.Shards = append(e.status.Shards, ShardStatus{Shard: shardIndex + 1, Health: Healthy})
		for _, node := range replicas {
			e.evaluateNode(node)
			e.evaluateClusterFile(node)
			restores = append(restores, e.reports[node.Name].Restores...)
		}
	}
	e.evaluateZones()
	e.evaluateCatalog()
	tableNames := map[string]string{catalog.ReportGroup.Table: CatalogName}
	for _, table := range e.tables {
		tableNames[table.uuid] = table.name
		e.evaluateTable(table)
	}
	e.evaluateKafka()
	for _, report := range keepNewestRestores(restores) {
		name := cmp.Or(tableNames[report.Group.Table], report.Group.Table)
		e.status.Restores = append(e.status.Restores, GroupRestore{Table: name, Shard: report.Group.Shard, Report: &report})
	}
	for index, problem := range e.status.Problems {
		e.status.Problems[index].Location = formatLocation(problem)
	}
	slices.SortStableFunc(e.status.Problems, func(a, b Problem) int { return cmp.Compare(getSortKey(a), getSortKey(b)) })
	e.status.Summary = e.summarizeCluster()
	return e.status
}

const mismatchAction = `Give all nodes the same ones: see "Mismatches" in docs/upgrades.md.`

// getSortKey orders critical problems before degraded ones. A mismatch precedes both, because the problems that it causes advise force flags.
// The outage of a zone precedes the degraded problems, most of which it causes.
func getSortKey(problem Problem) int {
	return slices.Index([]bool{problem.Action == mismatchAction, problem.Health == Critical, problem.Action == zoneOutageAction, true}, true)
}

// namesUnknownFormat reports whether description, which can come from another node, has an error about data of a later release.
func namesUnknownFormat(description string) bool {
	return strings.Contains(description, manifest.ErrUnknownVersion.Error()) || strings.Contains(description, part.ErrUnsupportedVersion.Error())
}

// addProblem lists a problem that many shards share once, so that it cannot hide the others.
func (e *evaluator) addProblem(problem Problem) {
	if namesUnknownFormat(problem.Description) {
		problem.Action = `Install the release that wrote the data: see "Unknown formats" in docs/upgrades.md.`
	}
	e.status.Health.lowerTo(problem.Health)
	for _, shardNumber := range problem.Shards {
		e.status.Shards[shardNumber-1].Health.lowerTo(problem.Health)
	}
	key := fmt.Sprintf("%q", []any{problem.Table, problem.Node, problem.Description, problem.WaitingFor, problem.Action})
	if index, ok := e.problemIndexes[key]; ok {
		e.status.Problems[index].Shards = append(e.status.Problems[index].Shards, problem.Shards...)
		return
	}
	e.problemIndexes[key] = len(e.status.Problems)
	e.status.Problems = append(e.status.Problems, problem)
}

// formatLocation returns text such as "ads.events, shards 1-11, 13".
func formatLocation(problem Problem) string {
	var elements []string
	for index, shardNumber := range problem.Shards {
		switch {
		case len(problem.Shards) == 1:
			elements = append(elements, fmt.Sprint("shard ", shardNumber))
		case index == 0:
			elements = append(elements, fmt.Sprint("shards ", shardNumber))
		case problem.Shards[index-1] != shardNumber-1:
			elements = append(elements, strconv.Itoa(shardNumber))
		case index == len(problem.Shards)-1 || problem.Shards[index+1] != shardNumber+1:
			elements[len(elements)-1] += fmt.Sprint("-", shardNumber)
		}
	}
	elements = slices.Concat([]string{problem.Table}, elements, []string{problem.Node})
	return cmp.Or(strings.Join(slices.DeleteFunc(elements, func(element string) bool { return element == "" }), ", "), "cluster")
}

func reportsQuorum(member coordinator.MemberStatus) bool { return member.HasQuorum }

func (e *evaluator) evaluateCoordinators() {
	e.reachesQuorum = slices.ContainsFunc(e.coordinators, reportsQuorum)
	reader := e.findRegistryReader()
	e.hasQuorum = e.reachesQuorum || reader != ""
	if !e.hasQuorum {
		e.addProblem(Problem{Health: Critical, Description: "the coordination service has no quorum, so inserts and DDL are refused; reads continue",
			Action: `Start the coordinators. If their disks are lost, see "Ensemble lost" in docs/runbook.md.`})
	}
	for _, member := range e.coordinators {
		if member.IsStalled {
			e.addProblem(Problem{Health: Degraded, Node: member.Name, Description: "coordinator is stalled: " + member.Error,
				Action: `Check its disk, and stop no other coordinator. To replace the disk, see "One coordinator lost" in docs/runbook.md.`})
		}
	}
	if !e.hasQuorum {
		return
	}
	if !e.reachesQuorum {
		e.addProblem(Problem{Health: Degraded, Description: "the node that answers cannot reach the coordination service, but " + reader + " can",
			Action: "Check its connections to the coordinators. `lodestone status --address " + reader + "` reports on them and on the catalog."})
	}
	for _, member := range e.coordinators {
		if member.IsDivergent {
			e.addProblem(Problem{Health: Critical, Node: member.Name, Description: "coordinator holds other data than its peers",
				Action: `Replace the whole ensemble: see "Ensemble lost" in docs/runbook.md.`})
		}
		if member.HasAlarm {
			e.hasQuorum = false
			e.addProblem(Problem{Health: Critical, Node: member.Name, Description: "the coordination service refuses inserts and DDL: " + member.Error,
				Action: `Coordinators clear NOSPACE by themselves once they have compacted. If the alarm lasts, see "Ensemble lost" in docs/runbook.md.`})
		} else if member.Error != "" && !member.IsStalled && e.reachesQuorum {
			e.addProblem(Problem{Health: Degraded, Node: member.Name, Description: "coordinator fails: " + member.Error,
				Action: "Start it. With an empty data directory it rejoins by itself."})
		}
	}
}

const diskAdvice = `Check its disk. To replace it, see "Disk lost" in docs/runbook.md.`

func (e *evaluator) evaluateNode(node topology.Node) {
	report := e.reports[node.Name]
	status := NodeStatus{Name: node.Name, Zone: node.Zone, Address: node.HTTPAddress, State: StateInSync, Version: report.Version, StartTime: report.StartTime,
		DiskFreeBytes: report.DiskFreeBytes, DiskTotalBytes: report.DiskTotalBytes}
	addProblem := func(description, action string) {
		e.addProblem(Problem{Health: Degraded, Shards: []int{node.Shard}, Node: node.Name, Description: description, Action: action})
	}
	if report.Error != "" {
		status.State = StateUnreachable
		cause := strings.TrimPrefix(report.Error, "node "+node.Name+": ")
		if report.IsMismatched {
			addProblem("has another version or cluster file: "+cause, mismatchAction)
		} else if report.IsBlocked {
			addProblem(cause, diskAdvice)
		} else {
			addProblem("unreachable: "+cause, `Start it. If its disk is lost, see "Disk lost" in docs/runbook.md.`)
		}
	} else if report.IsDraining {
		status.State = StateDraining
		addProblem("is shutting down", "Start it again when it has stopped.")
	}
	if report.LinkError != "" {
		addProblem(report.LinkError, "Check the network between the two nodes.")
	}
	for _, name := range report.FailedLinkNodes {
		// A node with another cluster file can name a replica that has no report.
		if peerReport := e.reports[name]; peerReport != nil && node.Name < name && slices.Contains(peerReport.FailedLinkNodes, node.Name) {
			addProblem("the link between "+node.Name+" and "+name+" fails", "Check the network between the two nodes. Until then, do not stop the third replica.")
		}
	}
	replicas := e.topology.GetReplicas(node.Shard)
	if slices.ContainsFunc(replicas[:], func(n topology.Node) bool { return slices.Contains(e.reports[n.Name].DuplicateNodes, node.Name) }) {
		addProblem("runs as two processes, and does not count until one is known to be newer", "Stop the one on the replaced machine or disk.")
	}
	if report.StampError != "" && e.hasQuorum {
		addProblem("cannot check the registries that it leads: "+report.StampError, "If this lasts, check its connections to the coordinators.")
	}
	if report.DiskFreeBytes < getMinimumFreeBytes(report.DiskTotalBytes) {
		addProblem(fmt.Sprintf("disk is nearly full: %d MiB are free", report.DiskFreeBytes>>20), `See "Disk full" in docs/runbook.md.`)
	}
	for _, failure := range report.WorkFailures {
		addProblem(failure.Description, failure.Action)
	}
	for _, group := range report.Groups {
		e.groups[group.Group] = append(e.groups[group.Group], group)
		// The replica of a table whose creation was given up stays on its disk.
		if slices.ContainsFunc(e.tables, func(table tableIdentity) bool { return table.uuid == group.Group.Table }) {
			status.lowerState(getReplicaState(group))
		}
		if group.IsLeader {
			status.LeaderCount++
		}
		status.RowCount += group.RowCount
		status.PartCount += group.PartCount
		status.SizeBytes += group.SizeBytes
		status.MissingBytes += group.MissingBytes
		status.InsertedRowCount += group.InsertedRowCount
		status.LagSeconds = max(status.LagSeconds, group.Delay.Seconds())
	}
	shardStatus := &e.status.Shards[node.Shard-1]
	shardStatus.Nodes = append(shardStatus.Nodes, status)
}

func (s *NodeStatus) lowerState(state string) {
	if slices.Index(stateOrder, state) > slices.Index(stateOrder, s.State) {
		s.State = state
	}
}

func getReplicaState(group shard.GroupStatus) string {
	switch {
	case group.IsRecovering():
		return StateRecovering
	case group.IsReadOnly:
		return StateReadOnly
	case group.IsInSync && group.LacksHeldInserts:
		return StateIncomplete
	case group.IsInSync:
		return StateInSync
	}
	return StateCatchingUp
}

func (e *evaluator) evaluateTable(table tableIdentity) {
	status := TableStatus{Name: table.name, ShardCount: table.shardCount}
	for shardNumber := 1; shardNumber <= min(table.shardCount, e.topology.GetShardCount()); shardNumber++ {
		replicas := e.groups[manifest.GroupID{Table: table.uuid, Shard: shardNumber}]
		var largest shard.GroupStatus
		for _, replica := range replicas {
			status.MissingBytes += replica.MissingBytes
			if getReplicaState(replica) == StateInSync {
				status.InSyncReplicaCount++
			}
			if replica.RowCount >= largest.RowCount {
				largest = replica
			}
		}
		status.RowCount += largest.RowCount
		status.PartCount += largest.PartCount
		status.SizeBytes += largest.SizeBytes
		location := Problem{Table: table.name, Shards: []int{shardNumber}}
		e.evaluateWork(location, replicas)
		if !e.hasQuorum || !slices.ContainsFunc(replicas, func(r shard.GroupStatus) bool { return r.IsLeader && !r.IsReadOnly }) {
			e.evaluateReadOnlyGroup(location, replicas)
			for _, replica := range replicas {
				e.evaluateDisk(location, replica)
			}
			continue
		}
		if e.evaluateInserts(location, replicas) {
			status.WritableShardCount++
		}
		e.evaluateWritableGroup(location, replicas)
	}
	e.evaluateStreams(table)
	e.evaluateQueue(table, &status)
	e.status.Tables = append(e.status.Tables, status)
}

func (e *evaluator) evaluateReadOnlyGroup(problem Problem, replicas []shard.GroupStatus) {
	if !e.hasQuorum && len(replicas) > 0 {
		e.status.Shards[problem.Shards[0]-1].Health = Critical // The coordinators' problem explains it.
		return
	}
	reason, linkEndpoints := "", e.findOnlyFailedLink(replicas)
	for _, replica := range replicas {
		if slices.Contains(linkEndpoints, replica.Node) && len(replica.WaitingFor) > 0 {
			continue // The third replica has the reports of all three.
		}
		if reason == "" || replica.IsLeader || len(replica.WaitingFor) > len(problem.WaitingFor) {
			reason = cmp.Or(replica.Reason, reason)
		}
		problem.WaitingFor = append(problem.WaitingFor, replica.WaitingFor...)
	}
	slices.Sort(problem.WaitingFor)
	problem.WaitingFor = slices.Compact(problem.WaitingFor)
	problem.Health, problem.Description = Critical, "read-only: "+cmp.Or(reason, "there is no leader")
	switch {
	case len(replicas) == 0:
		problem.Description, problem.Action = "unavailable: no replica answers for it", "Start the nodes of the shard."
	case strings.HasPrefix(reason, replication.UnprovenReason):
		problem.Action = fmt.Sprintf("List the rows with `lodestone restore --table %[1]s --dry-run`. Keep them with `lodestone restore --table %[1]s --keep-unproven`, "+
			`and add `+"`--omit-unproven PARTITION_ID`"+` for each partition that must not have them: see "Unproven rows" in docs/runbook.md.`, problem.Table)
	case strings.HasPrefix(reason, replication.ForcedBranchesReason):
		problem.Action = fmt.Sprintf("Run the command that keeps the later restore, with `--table %s`. The rows of the other one are salvaged: "+
			`see "Two forced restores" in docs/runbook.md.`, problem.Table)
	case strings.HasPrefix(reason, replication.AmbiguousRegistryReason):
		problem.Action = unknownHistoryAdvice
	case len(problem.WaitingFor) == 1 && strings.Contains(reason, replication.FormatDamagedDisks(problem.WaitingFor)):
		problem.Action = fmt.Sprintf("Start %[1]s on its current disk. If that is gone, check that no other node of the shard runs on an old copy, "+
			"and run `lodestone restore --assume-lost %[1]s`. It gives up saved rows only if one does: "+
			`see "A shard waits for a replica" in docs/runbook.md.`, problem.WaitingFor[0])
	case len(problem.WaitingFor) > 0 && len(replicas) > 1:
		problem.Action = "Start the replica that it waits for, on its own disk. If that is gone for good, `lodestone restore --assume-lost " +
			strings.Join(problem.WaitingFor, ",") + "` gives up the saved rows that only it has: " + `see "A shard waits for a replica" in docs/runbook.md.`
	case len(replicas) == 1:
		problem.Action = "Start a second node of the shard."
	case strings.HasPrefix(reason, replication.JournalsLostReason):
		problem.Action = "Run `lodestone restore --from-parts --dry-run` to see what the part files hold. Without `--dry-run`, saved " +
			"rows that are in no part file are lost, and rows that were only staged are held for `lodestone salvage`."
	case e.catalog.ReadError != nil:
		problem.Action = "Follow the action for " + CatalogName + " first: a shard that has restarted takes no inserts without the catalog."
	case e.restoreMode == config.RestoreManual:
		problem.Action = "Run `lodestone restore`."
	case slices.ContainsFunc(replicas, func(r shard.GroupStatus) bool { return r.DiskError != "" }):
		problem.Action = "Check the disks that are reported, and the network: it needs two replicas with working disks that reach each other and the coordinators."
	default:
		problem.Action = "It recovers by itself. If this lasts, `lodestone restore` reports the cause."
	}
	if linkEndpoints != nil {
		problem.Action += " If it stays read-only, and before any force flag, repair the link between " + english.WordSeries(linkEndpoints, "and") + "."
	}
	problem.Action = formatMountAdvice(replicas) + problem.Action
	e.addProblem(problem)
}

// formatMountAdvice returns the first action for replicas that have started without their journal, if there are any.
func formatMountAdvice(replicas []shard.GroupStatus) string {
	var names []string
	for _, replica := range replicas {
		if replica.IsRecovering() {
			names = append(names, replica.Node)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return "First check the mounts and `--data-dir` of " + english.WordSeries(names, "and") +
		": a node on an empty or old directory needs only a restart on the right one. "
}

// formatRepairAdvice returns the action for a registry that accepts writes, but would be no evidence after a restart.
func (e *evaluator) formatRepairAdvice() string {
	const warning = "Stop no node until it is repaired: a restart could need all three nodes of a shard. "
	if e.restoreMode == config.RestoreManual {
		return warning + "Run `lodestone restore`."
	}
	return warning + "The repair is automatic, and `lodestone restore` starts it at once."
}

func (e *evaluator) evaluateDisk(location Problem, replica shard.GroupStatus) {
	addProblem := func(description, action string) {
		location.Health, location.Node, location.Description, location.Action = Degraded, replica.Node, description, action
		e.addProblem(location)
	}
	if replica.DiskError != "" {
		addProblem(replica.DiskError, diskAdvice)
	}
	if replica.PartReadError != "" {
		addProblem("cannot read parts: "+replica.PartReadError, diskAdvice)
	}
	if replica.StorageError != "" {
		addProblem("cannot store inserts: "+replica.StorageError, storageAdvice)
	}
}

func (e *evaluator) evaluateWritableGroup(location Problem, replicas []shard.GroupStatus) {
	addProblem := func(health Health, nodeName, description, action string) {
		location.Health, location.Node, location.Description, location.Action = health, nodeName, description, action
		e.addProblem(location)
	}
	const waitAction = "None. It catches up by itself."
	catchUpAction := waitAction
	if !slices.ContainsFunc(replicas, func(r shard.GroupStatus) bool {
		return r.IsInSync || r.MissingPartCount == 0 && !r.IsRecovering()
	}) {
		addProblem(Critical, "", "no reachable replica holds every part", formatMountAdvice(replicas)+
			`Start every replica of the shard. Giving up a part loses its rows: see "No replica has a part" in docs/runbook.md.`)
		catchUpAction = "It catches up once a replica that has the parts is reachable."
	}
	for _, replica := range replicas {
		if replica.StampProblem != "" {
			addProblem(Degraded, "", replica.StampProblem, e.formatRepairAdvice())
		}
		e.evaluateDisk(location, replica)
		if replica.MergeError != "" {
			addProblem(Degraded, replica.Node, "a merge keeps failing: "+replica.MergeError, `See "A merge keeps failing" in docs/runbook.md.`)
		}
		if replica.AreMergesBehind {
			addProblem(Degraded, replica.Node, fmt.Sprintf("its merges are behind the inserts: %d parts are unmerged", replica.UnmergedPartCount),
				`See "Too many parts" in docs/operations.md.`)
		}
		if replica.UnresolvedSalvageCount > 0 {
			addProblem(Degraded, replica.Node,
				"may have saved rows that the table lacks, in "+english.Plural(replica.UnresolvedSalvageCount, "file", "")+" in detached/",
				"Keep its disk. `lodestone salvage list` names the held inserts, and `lodestone salvage replay` or `discard` resolves them.")
		}
		if replica.SalvageError != "" {
			addProblem(Degraded, replica.Node, "salvage has failed: "+replica.SalvageError, "It is tried again. If this lasts, remove the cause.")
		} else if state := getReplicaState(replica); state != StateInSync && state != StateIncomplete {
			description := fmt.Sprintf("%s: %s (%d MiB) to fetch, out of sync for %.0f s",
				state, english.Plural(replica.MissingPartCount, "part", ""), replica.MissingBytes>>20, replica.Delay.Seconds())
			if replica.Reason != "" {
				description += "; " + replica.Reason
			}
			action := catchUpAction
			if action == waitAction && isCatchUpBlocked(replica) {
				action = "It cannot catch up while its reported work fails. Remove that cause, such as a full disk."
			}
			addProblem(Degraded, replica.Node, description, action)
		}
	}
	nodes := e.status.Shards[location.Shards[0]-1].Nodes
	for index, node := range nodes {
		if node.State != StateUnreachable && !slices.ContainsFunc(replicas, func(r shard.GroupStatus) bool { return r.Node == node.Name }) {
			nodes[index].lowerState(StateRecovering)
			addProblem(Degraded, node.Name, "has not started its replica yet", waitAction)
		}
	}
}

func (e *evaluator) summarizeCluster() string {
	criticalCount, nodeCounts := 0, map[string]int{}
	for _, shardStatus := range e.status.Shards {
		if shardStatus.Health == Critical {
			criticalCount++
		}
		for _, node := range shardStatus.Nodes {
			nodeCounts[node.State]++
		}
	}
	shardCount := len(e.status.Shards)
	nodeCount := shardCount * topology.ReplicaCount
	if criticalCount > 0 {
		return fmt.Sprintf("%d of %d shards refuse inserts or lack rows, and %d of %d nodes answer", criticalCount, shardCount, nodeCount-nodeCounts[StateUnreachable], nodeCount)
	}
	return fmt.Sprintf("every shard accepts inserts, and %d of %d nodes are in sync", nodeCounts[StateInSync], nodeCount)
}
