# OTHER-303: without a registry, a missed drop or replacement refuses reads

**Found by** a model that wrote none of the code, as a tester, on real processes.

**How it showed.** A shard was down during `DROP PARTITION` on a table with added shards, and the registry was then wiped in `manual` mode. Every read got code 369 until the restore, even of other partitions. A missed `REPLACE PARTITION` did the same in any table.

**Cause.** `growth.CheckRead` keeps shards from before and after a drop out of one result, and without a registry the shard could not log the drop.

**Fix.** The catalog needs no registry to reach that shard. A stale snapshot applies the drops that it has beyond the log (`replica/missed_drops.go`): it omits their partitions, and shows the copy of a replacement.
That is what the entries will do, because every local row is older than they are. The check stays, and now passes. A read of one replica omits it, and shows its own state.

**Options.** Omit the check for stale snapshots: one result could count a token in two homes, or have old and new rows of a replaced partition, and the mark only announces missing rows.
Check only the affected partitions: a query without a filter would still be refused.

**Cost.** One decoding of the definition for each such read. A replica without rows of a replacement cannot tell whether it is behind, or its shard had none in the source. It leaves the query to its peers, and only the last that is asked answers without them, under the stale mark. One whose catalog lacks the drop still refuses, until the catalog has reached it.

**Tests.** `TestGrownTableAnswersWithoutRegistryAfterMissedDrop`, `TestStaleSnapshotShowsMissedDropAndReplacement`, `TestSnapshotFromBeforeDropIsNotCombinedWithOthers` and `TestMissedDropAllowsStaleReadOfOneReplica`.
