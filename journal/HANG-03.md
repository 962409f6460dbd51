# Three kinds of read failed while the registry was missing or stale

**Found by** independent tests of the history, of power loss and of the documented limits. [The fourth kind](HANG-03-union.md) was a `UNION`.

**Symptom.** Code 369 for a table with a pending `ADD COLUMN`, for an unused shard after a power loss, and on a replica that was older than a restored registry.

**Cause.** The snapshot had only the logged columns. The applied index became durable only with a later write or read. The check compared only positions, and ignored the lineage.

**Fix.** A stale snapshot takes the columns from the catalog if the query was planned with them, within one generation of the catalog. A replica syncs its journal when it has
applied a schema. A registry that is not untouched allows stale reads.

**Cost.** One journal sync for each DDL statement on each replica, which the statement does not wait for. A power loss on all three replicas before that sync still leaves a new table
unreadable until etcd returns. A lagging replica alone still cannot see a rollback of etcd's data directories.

**Tests.** `TestStaleReadHasPendingColumn`, `TestAppliedSchemaBecomesDurableWithoutRead` and `TestReplicaBehindRestoredRegistryAnswersStale` fail without the fix.
The two remainders are expected failures in `internal/replica/refused_reads_test.go`.
