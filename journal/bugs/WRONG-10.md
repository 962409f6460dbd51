# WRONG-10: ATTACH BACKUP doubled a rewritten partition

**Found by** an independent reproduction of the documented limits. A partition was dropped and loaded again without one row. After `ATTACH BACKUP` it had 19 rows, not 9.

**Cause.** The load replayed every insert that the table lacked.

**Fix.** Before it writes, a load compares each partition that was dropped since the backup with the replica's parts. If the partition lacks inserts of the
backup and has others, the load fails and names it. The operator leaves it out, or sets `allow_non_empty_tables`, the name that ClickHouse's `RESTORE` uses for the same decision.

A rewrite cannot be told from a mistaken drop under live inserts, so two narrower rules were rejected. Allowing the load after `TRUNCATE` doubles a table that
was rewritten whole. Comparing rows or sort keys misses a correction of every row.

**Limit.** A partition that is still empty looks like a mistaken drop, which is what a backup is for, so it returns. So does one whose corrected rows went to another partition. [WRONG-38](WRONG-38.md) has the cases that this first fix missed.

**Cost.** Recovery from a drop under live inserts takes a second statement. The load reads the insert records of the affected partitions, and needs a readable replica.

**Test.** `TestBackupLoadsExactlyOrFails/rewrite`.
`TestExpectedFailuresOfAttachBackup` shows both limits.
