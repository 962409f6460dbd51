# OTHER-205: ATTACH BACKUP of a partition that the backup lacks succeeded

**Found by** [the check of identity and tables](../check-identity-and-tables.md).

**How it showed.** The statement loaded no row and succeeded, so a mistyped partition looked restored.

**Cause.** The named partitions only filtered the files of the backup.

**Fix.** `replay.CheckBackupHasPartitions` refuses the statement before any node loads a row. A statement that covers only some of the frozen shards is not checked, because another shard can have the partition.

**Not changed.** Two other limits were listed under this ID: [cached aggregate states](../dashboards.md) do not notice later damage to a part, and `X-Lodestone-Duplicate`
[can be absent](../../docs/guarantees.md#known-limits). Neither changes a result.

**Test.** `test/statements/backup_copies_test.go` loads one present and one absent partition, and requires the refusal.
