# WRONG-38: four more ways in which ATTACH BACKUP doubled a rewritten partition

**Found by** an independent test of the fixes of [WRONG-10](WRONG-10.md) and [LOSS-32](LOSS-32.md).

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| The corrected rows were in another shard. | Each node compared only its own parts, and one insert goes to one shard. | The statement's node asks every shard for rows of clients in the dropped partitions. Rows that a backup returned do not count. | `TestLoadDetectsRewriteInOtherShard` |
| The old rows were detached beside the corrected ones at the `FREEZE`. | The fix of LOSS-32 froze both, and loaded both as visible. | The list marks detached parts. A load returns the others, and then fails with the partitions that it withheld. | `TestBackupLoadsExactlyOrFails/detached_partition` |
| The TTL had removed the old rows. | Only the catalog's drops counted. | A tombstone in the manifest counts too. | `TestBackupLoadsExactlyOrFails/expiry` |
| The rewrite reused an old token. | The comparison ignored the content hash. | It uses the rule of deduplication. | `TestBackupLoadsExactlyOrFails/reused_token` |

Omitting detached parts only beside visible ones would have needed no setting, but fails when the corrected rows are in another shard.

**Cost.** Without `allow_non_empty_tables`, the load of a dropped partition needs one readable replica of every shard, and looks up each insert that was already loaded there. Not timed.
