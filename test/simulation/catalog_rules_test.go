package simulation

const hasNoEffect = "succeeded, but has not taken effect"

// catalogMutations name the scenarios of the simulator in internal/catalog.
var catalogMutations = []mutation{
	{"catalog-entry-once", "lost-reply", "logs the drop of partition .* twice", []edit{{
		"catalog/execute.go", "isApplied, isKnown = state.Contains(change); !isKnown", "_, isKnown = state.Contains(change); !isKnown",
	}}},
	{"operations-in-order", "group-misses-operations", "not the next operation", []edit{{"catalog/ddl/change.go", "next = operations[index]", ""}}},
	{"prune-when-logged-everywhere", "group-misses-operations", "not the next operation", []edit{{"catalog/ddl/change.go", "slices.Min(versions)", "slices.Max(versions)"}}},
	{"success-needs-persisted-pruning", "pruning-is-not-persisted", "as pending", []edit{{
		"catalog/execute.go", "return c.publish(ctx, state.Version, manifest.CatalogGroup.Shard)", "return nil",
	}}},
	{"tombstone-removes-replicas", "drop-without-second-shard", hasNoEffect, []edit{{"catalog/install.go", "if state.IsDropped(uuid) {", "if false {"}}},
	{"drop-waits-for-two-replicas", "drop-without-second-shard", hasNoEffect, []edit{{"catalog/execute.go", "max(entry.ShardCount, 1)", "1"}}},
	{"new-only-if-confirmed", "empty-disk", "as new, although", []edit{{"catalog/install.go", "|| isConfirmed && previous.", "|| previous."}}},
	{"copy-never-moves-back", "old-confirmation", "back to", []edit{{"catalog/install.go", "state.Version > previous.state.Version", "state.Version != previous.state.Version"}}},
	{"copy-is-synced", "journals-and-copies-lost", "has persisted version", []edit{{"durable/durable.go", "file.Sync(), ", ""}}},
	{"success-needs-persisted-copies", "journals-lost-after-full-disks", "is not in the catalog", []edit{{"catalog/execute.go", "[:min(shardCount, ", "[:min(0, "}}},
	{"adoption-needs-two-of-each-shard", "journals-and-copies-lost", "is not in the catalog", []edit{{
		"catalog/follow.go", "listShardsWithoutQuorum(c.fetchFromAllNodes(ctx)); shards != nil", "listShardsWithoutQuorum(c.fetchFromAllNodes(ctx)[:3]); shards != nil",
	}}},
	{"operation-numbers-follow-time", "statement-after-fork", hasNoEffect, []edit{{"catalog/ddl/plan.go", "getMilliseconds(p.Time)", "0"}}},
	{"success-needs-retained-entry", "statement-across-fork", hasNoEffect, []edit{{"catalog/execute.go", "return c.checkRetained(ctx, entry.Change)", "return nil"}}},
	{"idle-group-is-refilled", "idle-after-fork", "no convergence", []edit{{"catalog/drive.go", "\t\tc.refillCatalogGroup(earlier)\n", ""}}},
	{"newest-copy-is-offered", "newest-copy-misses-adoption", "no convergence", []edit{{"catalog/follow.go", "response.Version < base.Version {", "false {"}}},
}
