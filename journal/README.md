# Journal

Each file records one decision: the problem, the options with their measurements, the failures and the choice. Figures are those of
their time. [Performance](../docs/performance.md) has the current ones, and [the protocol](../docs/protocol.md) the current rules.

| Topic | Decisions |
| --- | --- |
| Replication and restore | [A registry derived from the replicas](restore-design.md), [the replication core](replication-core.md), [fork rules](fork-rules.md), [slow recovery steps](slow-recovery.md), [leader placement](leader-placement.md), [two processes of one node](duplicate-processes.md), [the transport between nodes](peer-transport.md) |
| Catalog | [A catalog that cannot fork silently](catalog-consensus.md), [its first design](catalog.md), [inserts on a node that lacks the latest DDL](stale-schema.md), [DDL that an assumed loss abandons](lost-ddl.md) |
| etcd | [Starting and repairing members](coordinator-start.md), [the size of its database](registry-size.md), [recognizing a snapshot restore](etcd-lineage.md) |
| Inserts | [Where a part is built](insert-forwarding.md), [the content hash](content-hash.md), [the identity of an insert](insert-identity.md), [admission](insert-admission.md), [the fixed cost](insert-fixed-cost.md), [staging files](staging-files.md), [large inserts](large-inserts.md), [a model of placement](placement-model.md) |
| Input formats | [Decoding speed](format-decoding.md), [untrusted and untidy input](format-untrusted-input.md), [when a layout is guessed](layout-guessing.md) |
| Parts and merges | [Column encodings](column-encodings.md), [building and merging](part-merging.md), [merge selection](merge-selection.md), [which replica merges](merge-placement.md), [when a part expires](part-expiry.md) |
| Queries | [The parser](sql-parser.md), [clauses that were misread](ignored-clauses.md), [finding wrong answers](sql-conformance.md), [the expression graph](expression-graph.md), [kernels](expression-kernels.md), [expression memory and cancellation](expression-memory.md), [stale reads](stale-reads.md), [execution](query-execution.md), [aggregation memory](aggregation-memory.md), [approximate aggregates](approximate-aggregates.md), [columns above 4 GiB](offset-overflow.md), [failover](query-failover.md), [progress over HTTP](http-progress.md) |
| A node under load | [CPU scheduling](flood-scheduling.md), [the page cache](page-cache.md), [the garbage collector](garbage-collector.md), [files, connections and merge memory](node-resources.md) |
| Scale | [120 and 999 nodes](999-nodes.md), [idle nodes and many tables](idle-cost.md), [one shard at ten times the size](growth.md) |
| Simulation | [A million schedules](long-simulation.md), [removed rules](simulator-mutations.md), [the catalog](catalog-simulation.md) |
| Checks and reviews | [Fault and crash tests](fault-tests.md), [the history check](history-check.md), [directed checks of recovery](directed-recovery-checks.md), [contracts with dependencies](dependency-contracts.md), [the design review](design-review.md), [the first upgrade](first-upgrade.md) |
| Measuring | [The baseline](baseline.md), [the load generator](load-generator.md), [the drill as an ordinary client](ordinary-clients.md), [the ingest benchmark](benchmark-method.md) |

[`unreleased/`](unreleased) has the entries of commit 4651145: placement, spilling, more SQL and speed work, none of which is in the product.
