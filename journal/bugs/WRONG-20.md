# WRONG-20: expired rows returned (open without a record of the expiry)

## Found

An independent test of the documented limits saw expired rows again after a client's retry, after a node's second attempt, and after `--assume-lost`. After
`REMOVE TTL` they stayed.

## Cause

A TTL drop forgot block IDs as `DROP PARTITION` does. It is also only an entry of the shard, which a forced restore can give up.

## Fix

The tombstone of a TTL drop is marked, and its block IDs are kept for a day of the shard's clock after their insert. A repeat does not write those partitions.
It succeeds if the present TTL covers their rows.

Otherwise it gets code 36. A plain duplicate was not chosen: a user who corrects a TTL and loads the file again would get success without rows. `DROP PARTITION`
forgets the IDs, and a backup still loads.

`MODIFY TTL` and `REMOVE TTL` end by recording each shard's TTL tombstones in the catalog, with the epochs that identify their branch. A history that has missed
that version voids the parts within them when it logs it, before it takes an insert or confirms a read. Salvage sets such files aside and [reports them](LOSS-42.md). A drop under the present
TTL needs no record, because that TTL repeats it.

`--from-parts` can mix branches, so it judges each file by the range and epoch in its own name, as salvage does. That also answers the lead that salvage applies the record
without a version check: after such a restore the table served expired rows, a repeat or a load could succeed as their duplicate, and a later salvage would set them aside.

Two other ways were rejected without being built, because each can lose rows:

- Applying the old TTL at the time of `REMOVE TTL` would delete rows that were never dropped, and that the statement was meant to keep.
- The returning disk could report its tombstones. Until then a reload or `ATTACH BACKUP` succeeds as a duplicate of the visible rows, which would then be deleted.

## Cost

New fields in the manifest, its log and the catalog. A change of the TTL adds a catalog entry for each shard with expired rows.
A large insert evaluates the TTL when it spills.

## Left

After a forced restore, rows that an earlier TTL dropped still return in these cases. Each keeps rows rather than guess.

- A backup was [loaded into their partition](LOSS-42.md) afterwards, or `--abandon-ddl` has discarded the record.
- The statement that changed the TTL did not succeed, or ran under an earlier release. If the shard was down then, no survivor knows what it had dropped.
- The record has only the newest 1,000 tombstones and epochs, and none from before a restore from parts.
- The adopted replica has the rows in a detached partition, or merged with others; or a salvaged file was only staged.

## Test

`TestRetryDoesNotReturnExpiredRows` fails on 9e569eb. `TestAssumedLossKeepsExpiredRowsDropped` and `TestSalvageOmitsExpiredRows` fail without the record.
`TestChangeRepeatsOnlyDropsOfSharedRows` covers the rows that must stay. `TestRestoreFromPartsKeepsExpiredRowsDropped` fails on 46cb31c.
`TestExpectedFailureLoadOfBackupUndoesOtherExpiry` shows what is left.

## Changes of the TTL under v0.1

The catalog of v0.1 kept only the last definition, so [the list of unproven rows](../forced-restore-decisions.md) misses those changes. Its record of a table is the same after `REMOVE TTL` as after a change of the comment,
and a later partition operation hides that there was either.

**A failed attempt** took the last version of each table under v0.1 as a change of its TTL. The doubt then also applied in salvage, which held saved rows that had never expired:
`TestUnfinishedOperationsComplete` no longer got batches 1 and 3 back. It would do so for all older rows of every such table that has had any DDL. A doubt in `--from-parts` alone was rejected by reading,
because `--omit-unproven` hands the rows to salvage, which would store them again. The change was undone.

`TestExpectedFailureRowsThatExpiredUnderFormat1AreNotDoubted` shows the missing doubt. The case was not run with an executable of v0.1.
