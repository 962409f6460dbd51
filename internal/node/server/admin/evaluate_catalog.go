package admin

import (
	"errors"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

const abandonAdvice = "`lodestone restore --abandon-ddl --dry-run` states which DDL would be given up; see \"Catalog\" in docs/runbook.md."

const foreignKeysAdvice = "Start each node on its current disk. If they all are, the keys are foreign: stop any clone, erase the coordinators, and use no force flag. " +
	"If the current disks are gone for good, "

// unknownHistoryAdvice is the action for entries in the registry that no disk knows.
const unknownHistoryAdvice = foreignKeysAdvice + "run `lodestone restore --adopt-registry`. " + `See "The registry is ahead of every disk" in docs/runbook.md.`

// evaluateCatalog follows evaluateNode.
func (e *evaluator) evaluateCatalog() {
	health, relayedVoter := e.catalog, e.findRelayedVoter()
	status := TableStatus{Name: CatalogName, ShardCount: health.VoterCount, InSyncReplicaCount: health.VerifiedCount}
	problem := Problem{Health: Critical, Table: CatalogName}
	switch {
	case health.Divergence != nil:
		problem.Description = "DDL and TTL are blocked: " + health.Divergence.Error()
		problem.Action = "Check that each node has its own data directory and this cluster's registry. " + abandonAdvice
	case health.WriteError == nil:
		status.WritableShardCount = status.ShardCount
		if health.WitnessDamage != "" {
			problem.Health, problem.Description, problem.Action = Degraded, health.WitnessDamage, e.formatRepairAdvice()
		}
	case !e.hasQuorum || !e.reachesQuorum: // The coordinators' problem explains it.
		for _, relayed := range e.relayedCatalogProblems {
			e.addProblem(relayed)
		}
	case relayedVoter != "" && (health.ReadError != nil || !errors.Is(health.WriteError, consensus.ErrRestoreNeeded)):
		problem.Description, problem.WaitingFor = "read-only on the node that answers: "+health.WriteError.Error(), health.AbsentVoters
		problem.Action = "That node has no link to " + relayedVoter + ", which is running. Run `lodestone restore`. If that fails, repair the link, and see " +
			"`lodestone status --address " + e.reports[relayedVoter].RelayNode + "`."
	case errors.Is(health.ReadError, consensus.ErrUnknownVote):
		problem.Description, problem.WaitingFor, problem.Action = "unavailable: "+health.ReadError.Error(), health.AbsentVoters, unknownHistoryAdvice
	case errors.Is(health.ReadError, consensus.ErrUnknownEntry):
		problem.Description, problem.WaitingFor, problem.Action = "unavailable: "+health.ReadError.Error(), health.AbsentVoters, foreignKeysAdvice+abandonAdvice
	case health.ReadError != nil:
		problem.Description, problem.WaitingFor = "unavailable: "+health.ReadError.Error(), health.AbsentVoters
		advice := abandonAdvice
		if health.RequiredCommand != "" {
			advice = "run " + health.RequiredCommand + ". It gives up DDL only if etcd or another node runs on an old copy."
		}
		problem.Action = "Start every node, on its own data directory. If disks are gone for good, " + advice
	case errors.Is(health.WriteError, consensus.ErrRestoreNeeded):
		problem.Description, problem.Action = "read-only: "+health.WriteError.Error(), "Run `lodestone restore`."
	default:
		problem.Description, problem.WaitingFor = "read-only: "+health.WriteError.Error(), health.AbsentVoters
		problem.Action = "Start the nodes that it waits for, if necessary on empty disks."
	}
	if problem.Description != "" {
		e.addProblem(problem)
	}
	e.status.Tables = append(e.status.Tables, status)
	for _, name := range health.SuspendedTables {
		e.addProblem(Problem{Health: Degraded, Table: name, Description: "TTL is suspended, because DDL that changed it can have been given up",
			Action: "Check the TTL in SHOW CREATE TABLE. Then run ALTER TABLE with REMOVE TTL, or with MODIFY TTL, which deletes the expired rows."})
	}
	if e.mayHaveOlderInserts && health.HasUnfencedTable { // It is no problem, because the upgrade waits for HEALTHY.
		e.status.Notices = append(e.status.Notices, Notice{
			Description: "tables of v0.2 or earlier refuse inserts without a token, until their deduplication window has passed or the upgrade is finalized",
			Action:      "Once no client retries an insert from before the upgrade, run `lodestone upgrade finalize`.",
		})
	}
	e.evaluateStoredExpressions()
	e.evaluateRestoredDeletes()
	for _, shardStatus := range e.status.Shards {
		for index := range shardStatus.Nodes {
			e.evaluateCatalogCopy(shardStatus.Shard, &shardStatus.Nodes[index])
		}
	}
}

func (e *evaluator) evaluateRestoredDeletes() {
	const section = ` See "Backup and load" in docs/runbook.md.`
	for _, table := range e.catalog.RestoredTables {
		if name := table.GetQualifiedName(); table.EnforcesRestoredDeletes() {
			e.status.Notices = append(e.status.Notices, Notice{Table: name, Description: "refuses new rows that match a DELETE which has followed its backup",
				Action: "Run ALTER TABLE with SUSPEND RESTORED DELETES before you send rows again, or with FORGET RESTORED DELETES if you send none." + section})
		} else {
			e.addProblem(Problem{Health: Degraded, Table: name, Description: "can show deleted rows, because the deletes that have followed its backup are suspended",
				Action: "Once the rows have been sent again, run ALTER TABLE with REPEAT RESTORED DELETES." + section})
		}
	}
}

func (e *evaluator) evaluateStoredExpressions() {
	const description = "TTL is suspended, because it reads a column that 7db1556 can have added, and that release kept the rows that are older than such a column"
	const action = "ALTER TABLE with REMOVE TTL, or with MODIFY TTL, which also deletes the older rows if the column's default makes them expire."
	for _, name := range e.catalog.LegacyTTLTables {
		if e.catalog.RecordsFunctionVersions {
			e.addProblem(Problem{Health: Degraded, Table: name, Description: description, Action: "Run " + action})
		} else { // A rolling upgrade waits for HEALTHY.
			e.status.Notices = append(e.status.Notices, Notice{Table: name, Description: description, Action: "After `lodestone upgrade finalize`, run " + action})
		}
	}
	for _, refused := range e.catalog.RefusedDefinitions {
		e.status.Notices = append(e.status.Notices, Notice{
			Table: refused.Name, Description: "an earlier release has accepted this definition, whose results can be wrong: " + refused.Cause, Action: refused.Repair,
		})
	}
	for _, table := range e.catalog.OutdatedTables {
		e.status.Notices = append(e.status.Notices, Notice{
			Table: table.Name, Description: "functions of an earlier release, which can give other values than in a query, compute " + strings.Join(table.Clauses, ", "),
			Action: `See "Function versions" in docs/functions.md. Once the upgrade is finalized, MODIFY TTL renews a TTL, and a copy of the table renews the rest.`,
		})
	}
}

func (e *evaluator) evaluateCatalogCopy(shardNumber int, node *NodeStatus) {
	problem := Problem{Health: Degraded, Table: CatalogName, Shards: []int{shardNumber}, Node: node.Name}
	isUnverified := slices.Contains(e.catalog.UnverifiedNodes, node.Name)
	if isUnverified {
		node.lowerState(StateRecovering)
	}
	if report := e.reports[node.Name]; report != nil && report.AbandonedFiles != nil {
		problem.Description = "has saved values of a table, a column or an added shard whose DDL was given up: " + strings.Join(report.AbandonedFiles, ", ")
		problem.Action = `No query returns them. Move the files out of the data directory once you have dealt with that; see "Catalog" in docs/runbook.md.`
		e.addProblem(problem)
	}
	if text := e.catalog.InstallErrors[node.Name]; text != "" {
		problem.Description, problem.Action = "cannot apply the catalog: "+text, "Repair its disk, or upgrade it if the format is unknown."
		e.addProblem(problem)
	} else if isUnverified && e.catalog.WriteError == nil {
		problem.Description, problem.Action = "has not caught up since it started", "None. It catches up by itself."
		e.addProblem(problem)
	}
}
