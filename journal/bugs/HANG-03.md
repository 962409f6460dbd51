# Three kinds of read failed while the registry was missing or stale

**Found by** independent tests of the history, of power loss and of the documented limits. [The fourth kind](HANG-03-union.md) was a `UNION`.

**Symptom.** Code 369 for a table with a pending `ADD COLUMN`, for an unused shard after a power loss, and on a replica that was older than a restored registry.

**Cause.** The snapshot had only the logged columns. The applied index became durable only with a later write or read. The check compared only positions, and ignored the lineage.

**Fix.** A stale snapshot takes the columns from the catalog if the query was planned with them, within one generation of the catalog. A replica syncs its journal when it has
applied a schema. A registry that is not untouched allows stale reads.

After a power loss before that sync, a replica that has journaled the first definition answers a stale read as empty, with the catalog's columns.

**Cost.** One journal sync for each DDL statement on each replica, which the statement does not wait for.

**What no rule can fix.** A lagging replica alone cannot see a rollback of etcd's data directories to its own position. Its disk and every key are those of a
replica that has restarted alone beside an intact etcd, which must refuse the read. It answers if the query allows stale replicas.

**What other shards can tell.** A rollback of etcd affects all shards. If one has answered a query as stale, the node asks a replica that could not confirm its data again, and accepts
its local rows (`target.retryAsStale`, `TestLoneReplicaAnswersOnceAnotherShardLacksItsRegistry`). The result is marked in any case. That takes the 2 s for which the replica waits for a leader.
The refusal remains for a table with one shard, a read of one replica, and once the other shards are restored. To end it there, every shard without a quorum would have to answer as stale by default,
although its registry is intact, and its lone replica can be hours behind. That would break the guarantee that a valid registry allows no stale result.

**Tests.** `TestStaleReadHasPendingColumn`, `TestAppliedSchemaBecomesDurableWithoutRead`, `TestReplicaBehindRestoredRegistryAnswersStale` and
`TestPowerLossAfterCreateAllowsStaleReadWithoutEtcd` fail without the fix. `TestExpectedFailureLaggingReplicaRefusesReadAfterEtcdRollback` shows what remains.
