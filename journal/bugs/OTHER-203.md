# OTHER-203: a mistyped partition ID published the rows that it should omit

**Found by** [the check of recovery](../check-recovery.md#left).

**How it showed.** `restore --omit-unproven 01 --keep-unproven` keeps every unproven row, also those of partition `1`. The command already compared its IDs with a dry run.
The first dry run of `--from-parts` lists no unproven rows, so `--from-parts` with both flags passed any ID.

**Cause.** That dry run reads only file names, which do not say which rows precede a drop. The check took its empty list for "no row is unproven".

**Fix.** While a shard's files are unread, the command refuses an ID that no other shard lists, and changes nothing. `--from-parts` without the two flags reads the files, lists the rows and publishes none.

**Cost.** An operator who knows the IDs in advance needs two commands. Running both steps in one was rejected: a refusal would then follow a change, and the report of the first step would be lost.

**Not changed.** The first dry run still lists no unproven rows, and warns of that. A report counts all rows of a file with a held insert, and `status` counts deleted rows. Both are documented.

**Test.** `TestRestoreFromPartsKeepsExpiredRowsDropped`.
