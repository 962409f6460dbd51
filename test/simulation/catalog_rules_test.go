//go:build pending_port

package simulation

const hasNoEffect = "succeeded, but has not taken effect"

// catalogMutations name the scenarios of the simulator in internal/statements/catalog.
var catalogMutations = []mutation{
	{"catalog-entry-once", "lost-reply", "logs the drop of partition .* twice", []edit{{
		"statements/catalog/execute.go", "isApplied, isKnown = state.Contains(change); !isKnown", "_, isKnown = state.Contains(change); !isKnown",
	}}},
	{"operations-in-order", "group-misses-operations", "not the next operation", []edit{{"statements/catalog/ddl/change.go", "next = operations[index]", ""}}},
	{"prune-when-logged-everywhere", "group-misses-operations", "not the next operation", []edit{{"statements/catalog/ddl/change.go", "slices.Min(versions)", "slices.Max(versions)"}}},
	{"success-needs-persisted-pruning", "pruning-is-not-persisted", "as pending", []edit{{
		"statements/catalog/execute.go", "return c.publish(ctx, state.Version, manifest.CatalogGroup.Shard)", "return nil",
	}}},
	{"tombstone-removes-replicas", "drop-without-second-shard", hasNoEffect, []edit{{"statements/catalog/install.go", "if state.IsDropped(uuid) {", "if false {"}}},
	{"drop-waits-for-two-replicas", "drop-without-second-shard", hasNoEffect, []edit{{"statements/catalog/execute.go", "max(entry.ShardCount, 1)", "1"}}},
	{"new-only-if-confirmed", "empty-disk", "as new, although", []edit{{"statements/catalog/install.go", "|| isConfirmed && previous.", "|| previous."}}},
	{"copy-never-moves-back", "old-confirmation", "back to", []edit{{"statements/catalog/install.go", "state.Version > previous.state.Version", "state.Version != previous.state.Version"}}},
	{"copy-is-synced", "journals-and-copies-lost", "has persisted version", []edit{{"foundation/durable/durable.go", "file.Sync(), ", ""}}},
	{"success-needs-persisted-copies", "journals-lost-after-full-disks", "is not in the catalog", []edit{{"statements/catalog/execute.go", "[:min(shardCount, ", "[:min(0, "}}},
	{"adoption-needs-two-of-each-shard", "journals-and-copies-lost", "is not in the catalog", []edit{{
		"statements/catalog/follow.go", "listShardsWithoutQuorum(c.fetchFromAllNodes(ctx)); shards != nil", "listShardsWithoutQuorum(c.fetchFromAllNodes(ctx)[:3]); shards != nil",
	}}},
	{"operation-numbers-follow-time", "statement-after-fork", hasNoEffect, []edit{{"statements/catalog/ddl/plan.go", "getMilliseconds(p.Time)", "0"}}},
	{"success-needs-retained-entry", "statement-across-fork", hasNoEffect, []edit{{"statements/catalog/execute.go", "return c.checkRetained(ctx, entry.Change)", "return nil"}}},
	{"idle-group-is-refilled", "idle-after-fork", "no convergence", []edit{{"statements/catalog/drive.go", "\t\tc.restoreCatalogGroup(earlier)\n", ""}}},
	{"newest-copy-is-offered", "newest-copy-misses-adoption", "no convergence", []edit{{"statements/catalog/follow.go", "response.Version < base.Version {", "false {"}}},
}
