# LOSS-52: a backup omitted the detached parts that its replica lacked

**Found by** a reading of the snapshot code. On real processes of ae6e74a, a replica was down for two inserts and a `DETACH PARTITION`. Right after its start,
`SYSTEM SYNC REPLICA` and `FREEZE` succeeded there, and the backup returned 0 of 20 rows, in 5 of 5 runs.

**Cause.** Both used the readable index of queries, which ignores detached parts. `SYSTEM SYNC REPLICA` also required the replica to be in sync, but that
ignores a missing part for up to a second, while it can still be in transit. `FREEZE` omitted it for as long as it was missing.

**Fix.** A snapshot with detached parts needs all of them, and `SYSTEM SYNC REPLICA` waits for them. `ATTACH BACKUP` looks for rewritten partitions in such snapshots,
so it no longer overlooks a detached rewrite either.

**Cost.** While the replica lacks a detached part, `FREEZE` and `ATTACH BACKUP` get the retryable code 369, which names the part.

**Test.** `TestFreezeAndSyncNeedDetachedParts` fails without the fix.
