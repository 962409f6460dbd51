package catalog

import (
	"context"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// Health describes the catalog of the whole cluster.
type Health struct {
	VoterCount int // The number of shards that can vote.
	// ReadError says why no node can confirm the catalog, and WriteError why none can change it.
	ReadError, WriteError error
	// Divergence is set if a node or the registry has another history.
	Divergence   error
	AbsentVoters []string
	// RequiredCommand is set if --assume-lost alone ends ReadError.
	RequiredCommand string
	// WitnessDamage says why the witness needs a repair. It is empty if it needs none.
	WitnessDamage string
	// UnverifiedNodes are the nodes that can vote, and have not caught up since they started.
	UnverifiedNodes []string
	VerifiedCount   int
	InstallErrors   map[string]string // By node name.
	// SuspendedTables names the tables whose TTL is suspended by a forced generation.
	SuspendedTables []string
	// LegacyTTLTables names those whose TTL is suspended because it reads a column that 7db1556 can have added.
	LegacyTTLTables    []string
	OutdatedTables     []OutdatedTable
	RefusedDefinitions []ddl.RefusedDefinition
	// RestoredTables has the tables with a result of schema.Table.ListOpenDeletes.
	RestoredTables []*schema.Table
	// RecordsFunctionVersions is false until the upgrade is finalized. MODIFY TTL then does not end the suspension of LegacyTTLTables.
	RecordsFunctionVersions bool
	// HasUnfencedTable says that the upgrade to cluster format version 4 is not finalized, and that a stored table has passed no fence.
	HasUnfencedTable bool
}

// OutdatedTable has the result of layout.Layout.ListOutdatedClauses.
type OutdatedTable struct {
	Name    string
	Clauses []string
}

// CheckHealth asks every node and reads the witness. It changes nothing but this node's copy.
func (c *Catalog) CheckHealth(ctx context.Context) Health {
	o, err := c.observe(ctx, c.config.Topology.ListNodes(), waitForAllReports)
	if err != nil {
		return Health{ReadError: err, WriteError: err}
	}
	decision := consensus.Decide(o)
	health := Health{
		ReadError: decision.Err, WriteError: o.CheckWritable(), AbsentVoters: o.ListAbsentVoters(),
		VoterCount: len(consensus.GetDefaultVoters(o.Topology.GetShardCount())), InstallErrors: map[string]string{}, RequiredCommand: formatRequiredCommand(o),
	}
	switch {
	case decision.Err == nil && len(o.History) == 0:
		health.ReadError, health.WriteError = errNotStarted, errNotStarted
	case decision.Undecided != nil:
		health.ReadError = health.WriteError
	}
	if len(o.Diverged) > 0 || decision.Witness == consensus.WitnessDiverged {
		health.Divergence = o.CheckDivergence()
	}
	if decision.Witness == consensus.WitnessDamaged {
		health.WitnessDamage = o.Witness.DescribeDamage()
	}
	for _, report := range o.Reports {
		if report.Acceptor.IsVerified {
			health.VerifiedCount++
		} else if report.Shard <= consensus.MaximumVoterCount {
			health.UnverifiedNodes = append(health.UnverifiedNodes, report.Node)
		}
		if report.InstallError != "" {
			health.InstallErrors[report.Node] = report.InstallError
		}
	}
	health.RecordsFunctionVersions = c.config.FormatVersion.Get() >= clusterformat.Version4
	health.RefusedDefinitions = c.GetState().ListRefusedDefinitions(c.config.CheckRollup, c.config.DescribeQuery)
	for _, table := range c.GetState().ListTables() {
		if table.IsTTLSuspended && table.Definition.TTL != "" {
			health.SuspendedTables = append(health.SuspendedTables, c.GetState().FormatDisplayName(table.Definition))
		}
		if table.Definition.ListOpenDeletes() != nil {
			health.RestoredTables = append(health.RestoredTables, table.Definition)
		}
		if table.IsStored() {
			health.addStoredExpressions(table.Definition)
			health.HasUnfencedTable = health.HasUnfencedTable || !health.RecordsFunctionVersions && table.PassedFenceVersion == 0
		}
	}
	return health
}

func (h *Health) addStoredExpressions(table *schema.Table) {
	tableLayout, err := layout.Get(table)
	if err != nil { // The replicas of the table report it.
		return
	}
	if tableLayout.IsTTLSuspended() {
		h.LegacyTTLTables = append(h.LegacyTTLTables, table.GetQualifiedName())
	}
	if clauses := tableLayout.ListOutdatedClauses(); clauses != nil {
		h.OutdatedTables = append(h.OutdatedTables, OutdatedTable{Name: table.GetQualifiedName(), Clauses: clauses})
	}
}

// formatRequiredCommand returns the restore that supplies the missing evidence of o without --abandon-ddl, or "".
func formatRequiredCommand(o consensus.Observation) string {
	if names := o.FindRequiredLosses(); names != nil {
		return "`lodestone restore --assume-lost " + strings.Join(names, " --assume-lost ") + "`"
	}
	return ""
}
