# Journal

[The bugs](bugs/README.md) have their own directory. Each file here records one decision: the problem, the options with their measurements, the failures and the choice. Figures are those of
their time. [Performance](../docs/performance.md) has the current ones, and [the protocol](../docs/protocol.md) the current rules.

| Topic | Decisions |
| --- | --- |
| Replication and restore | [A registry derived from the replicas](restore-design.md), [the replication core](replication-core.md), [isolated replicas](isolated-replicas.md), [fork rules](fork-rules.md), [the checker's reads after a fork](fork-reads.md), [slow recovery steps](slow-recovery.md), [leader placement](leader-placement.md), [zones](zones.md), [the identity of an ensemble](ensemble-identity.md), [the loss and return of a zone](zone-failover.md), [slow leaders](slow-leader.md), [a late append after a handover](late-append-after-handover.md), [two processes of one node](duplicate-processes.md), [the transport between nodes](peer-transport.md), [copies of a cluster or disk](copies.md), [forced restores](forced-restore-decisions.md), [held inserts](held-inserts.md), [when a backup may load](backup-load-rule.md), [backups to a directory or S3](backups.md), [the records of deletes that a restore trusts](delete-records.md), [rows that are sent again after a restore](restored-deletes.md), [the disk queue](disk-queue.md), [loading block IDs](block-index-load.md) |
| Catalog | [A catalog that cannot fork silently](catalog-consensus.md), [its first design](catalog.md), [proposers that abort each other](catalog-contention.md), [inserts on a node that lacks the latest DDL](stale-schema.md), [DDL that an assumed loss abandons](lost-ddl.md), [reissued deletes](reissued-deletes.md), [a killed DDL statement](killed-ddl.md), [function versions](function-versions.md), [changing a column](column-changes.md), [`REPLACE PARTITION`](replace-partition.md), [bloom filters, aliases and nested columns](skip-indexes.md), [statements that mean less in ClickHouse](clickhouse-habits.md) |
| etcd | [Starting and repairing members](coordinator-start.md), [the size of its database](registry-size.md), [recognizing a snapshot restore](etcd-lineage.md) |
| Inserts | [Where a part is built](insert-forwarding.md), [streams and random IDs](streams.md), [added shards and replaced nodes](added-shards.md), [DDL beside the queue, and moved tokens after forced restores](queue-order-and-forced-restores.md), [relaying a backfill, and flow control](insert-relay.md), [one builder for each interval](time-to-current.md), [the latency of a commit](commit-latency.md), [the insert queue](insert-queue.md), [why it is off by default](queue-opt-in.md), [inserts into a `Null` table](null-table-identity.md), [the content hash](content-hash.md), [the digests of a token](token-digests.md), [the identity of an insert](insert-identity.md), [admission](insert-admission.md), [the fixed cost](insert-fixed-cost.md), [each way in](ways-in.md), [staging files](staging-files.md), [large inserts](large-inserts.md), [a model of placement](placement-model.md), [the edge of the window](window-edge.md), [fallback tokens](fallback-token-origin.md), [the packages of identity](identity-packages.md), [deduplication by content behind one type](content-identity-package.md), [partial batches and held inserts](partial-batches.md), [the Kafka engine](kafka.md), [Kafka's leader epochs](kafka-epochs.md) |
| Input formats | [Decoding speed](format-decoding.md), [gzip JSON](inflate.md), [untrusted and untidy input](format-untrusted-input.md), [when a layout is guessed](layout-guessing.md), [ambiguous input](ambiguous-input.md) |
| Parts and merges | [Column encodings](column-encodings.md), [building and merging](part-merging.md), [merge selection](merge-selection.md), [late rows](late-rows.md), [which replica merges](merge-placement.md), [when a part expires](part-expiry.md), [deleting rows](row-deletes.md), [stored expressions](stored-expressions.md), [vector kernels and the tiled merge](kernel-port.md), [the CPU time of merges and builds](merge-and-build-cpu.md) |
| Queries | [The parser](sql-parser.md), [clauses that were misread](ignored-clauses.md), [finding wrong answers](sql-conformance.md), [the expression graph](expression-graph.md), [kernels](expression-kernels.md), [expression memory and cancellation](expression-memory.md), [stale reads](stale-reads.md), [execution](query-execution.md), [aggregation memory](aggregation-memory.md), [spilling](query-spilling.md), [the exchange](query-exchange.md), [waiting for memory](query-memory-wait.md), [wide queries](wide-queries.md), [approximate aggregates](approximate-aggregates.md), [columns above 4 GiB](offset-overflow.md), [failover](query-failover.md), [progress over HTTP](http-progress.md), [matching ClickHouse's accidents](answers-of-clickhouse.md), [windows, grouping sets and JSON](query-port.md), [views, dictionaries and time zones](report-features.md) |
| Rollups | [Projections](projections.md), [a thousand dashboard queries a second](dashboards.md), [the cost of a fragment](fragments.md), [materialized views and the aggregating engines](materialized-views.md), [only proven forms](proven-rollups.md) |
| Upgrades | [A cluster format version](rolling-upgrades.md), [the barrier for old records](upgrade-barrier.md), [old formats in one place](old-formats.md) |
| A node under load | [The scheduler](scheduler.md), [the admission of queries](query-overload.md), [the priorities before it](flood-scheduling.md), [the page cache](page-cache.md), [direct writes](write-cache.md), [the CPU time of a drain](drain-cpu.md), [more data than memory](real-size.md), [the garbage collector](garbage-collector.md), [files, connections and merge memory](node-resources.md), [the owner of each file](file-ownership.md), [work that keeps failing](failing-work.md), [duties of a single node](single-node-duties.md), [a long run with mixed faults](mixed-faults.md), [the leads at the limits](limit-leads.md) |
| Scale | [Where the time goes](time-tables.md), [The main job on 120 machines](120-machines.md), [slow replicas](slow-replicas.md), [120 and 999 nodes](999-nodes.md), [idle nodes and many tables](idle-cost.md), [one shard at ten times the size](growth.md), [the restore storm](restore-storm.md), [the load on etcd](etcd-overload.md), [writes resume before the checkpoint](partial-checkpoint.md), [one node that calls all others](fan-out.md), [connections in a large cluster](connection-cost.md) |
| Simulation | [A million schedules](long-simulation.md), [removed rules](simulator-mutations.md), [the catalog](catalog-simulation.md), [failed schedules](failed-schedules.md), [new schedules and a review of the oracle](check-schedules.md) |
| Checks and reviews | [Fault and crash tests](fault-tests.md), [the history check](history-check.md), [directed checks of recovery](directed-recovery-checks.md), [contracts with dependencies](dependency-contracts.md), [the design review](design-review.md), [the first upgrade](first-upgrade.md), [cases that no server rule fixes](unfixable-cases.md), [copies and upgrades](check-copies-and-upgrades.md), [identity and tables](check-identity-and-tables.md), [recovery](check-recovery.md), [analytical SQL](check-analytical-sql.md), [streams and relays](check-streams-and-relays.md), [histories and changed tests](check-histories-and-tests.md), [rollups, packs and ensemble IDs](check-rollups-and-packs.md), [the queue and added shards](check-queue-and-growth.md), [deletes and reports](check-deletes-and-reports.md), [the reproductions of old bugs](check-regressions.md), [separate machines](check-separate-machines.md), [the final check](check-final.md), [the final histories](check-final-histories.md), [the late fixes](check-late-fixes.md), [schedules and allowances](check-schedules-and-allowances.md), [backups and the guard of drops](check-backups.md), [the queue, input tables and format 5](check-queue-and-inputs.md), [stored expressions and canceled copies](check-stored-expressions.md), [the proven rollups](check-proven-rollups.md), [evidence and salvage](check-evidence-and-salvage.md), [sums of views and copies](check-view-sums-and-copies.md), [incomplete reads](check-incomplete-reads.md), [the transport and inserts](check-transport-and-inserts.md), [the admission of queries](check-query-admission.md), [query memory and restored copies](check-memory-and-restored-copies.md), [disks and duties](check-disks-and-duties.md), [the progress of deletes and DDL](check-deletes-and-ddl-progress.md), [documented losses](check-documented-losses.md), [partial fetches](check-partial-fetches.md), [salvage progress](check-salvage-progress.md), [the narrowed allowances](check-narrowed-allowances.md), [retries, discards and owned streams](check-last-identity-fixes.md), [the guards of old bugs](guards-of-old-bugs.md), [operators' actions beside disasters](disaster-combinations.md), [changed tests and promises](check-changed-tests.md) |
| Measuring | [The cost of the fixes of format 5](cost-of-format-5.md), [Measurements of earlier builds](earlier-measurements.md), [The baseline](baseline.md), [the load generator](load-generator.md), [the drill as an ordinary client](ordinary-clients.md), [the ingest benchmark](benchmark-method.md) |

[Open work](open-work.md) lists the targets that are missed or not started. [Documented losses](documented-losses.md) has the outcome of each loss and wrong answer that v0.4 listed as a limit.

[`unreleased/`](unreleased) has the entries of commit 4651145. Its kernels, merge, multiplexed calls, analytical SQL, spilling and scheduler are in the product. Its placement is not.
