# OTHER-303: without a registry, a missed drop or replacement refuses reads

**Found by** a model that wrote none of the code, as a tester, on real processes. **Open** for reads of whole shards.

**How it shows.** A shard is down during `DROP PARTITION` on a table with added shards, and the registry is then wiped in `manual` mode. Every read gets code 369 until the restore, even of other partitions. A missed `REPLACE PARTITION` did the same in any table, even with `read_scope = 'replica'`.

**Cause.** `growth.CheckRead` also applies to stale snapshots.

**Fix.** A stale read of one replica omits the check, because it combines no shards. That has no cost.

**Options, not built.** Omit the check for every stale snapshot. One result could then count a token in two homes, or have old and new rows of a replaced partition, and the stale mark only announces missing rows. Limiting the check to the affected partitions would avoid that, and needs their IDs in the definition.

**Test.** `TestExpectedFailureMissedDropRefusesStaleRead` for the open case, and `TestMissedDropAllowsStaleReadOfOneReplica` for the fix.
