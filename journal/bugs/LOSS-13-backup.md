# LOSS-13: ATTACH BACKUP took distinct equal inserts for one

## Found

An independent test of the operator's tools froze and truncated a table. An equal insert without a token, long after the window, was discarded if it followed
the load. If it preceded the load, the row of the backup did not return.

## Cause

Loaded rows got the present clock, and a drop restarts the generations of a block ID.

## Fix

Rows that DDL had dropped are loaded with a mark, and keep the clock of their dropped record. The index keeps that record until its window ends, so a missing
one means an ended window.

The first fix failed with code 117 if an equal insert was saved after that window, and the row could not return. Now the check for rewritten partitions compares
inserts without a token by their attempt IDs and windows, so that load is refused before it writes. With `allow_non_empty_tables` the rows are loaded under a generation that
derives from their record: the top bit, 16 bits of the attempt ID and 15 of the old generation. Repeated and concurrent loads thus deduplicate against each other.
If a default such as `now()` put the equal insert into other partitions, a load without the setting still stores the other inserts and fails with code 117.

Comparing only attempt IDs refused the load beside a retry within the window, which two existing tests showed.
The next unused generation was rejected on paper: it depends on swept records, so a repeated load would not find its rows. So was one generation for a whole
insert, because attempt IDs differ between partitions and a backup can have any subset of them.

## Cost and limits

Entries and index records hold the window of each insert without a token.

That still skipped an insert whose equal came from another backup, was partly dropped or was sent again. Each insert without a token now has a random origin ID,
which a retry within the window inherits, and a load skips only its own origin (`TestEqualInsertsOfTwoBackupsBothLoad`, `TestBackupsReturnExactlyTheirEqualInserts`).
Loading every other attempt was rejected, because it doubles a retry within the window. Two renumbered equal inserts with one old generation collide with a probability of 1 in 65,536.

## Records without an origin ID

Two equal inserts from before part format version 4 still loaded as one, with success. Those releases stored no window, and their index deletes the record of
dropped rows, so "insert, `FREEZE`, `TRUNCATE`, the same insert" leaves the same state for a retry and for a distinct insert. No load can be right for both.

After its replay, a load now looks for the attempt ID of each such record in the table, as salvage does. If the table has only another attempt, it fails with code 117,
also with `allow_non_empty_tables`. Attempt IDs alone would refuse two retries that the index can prove, so those are exempt: one that completed a partly
dropped insert, and one that this release saved within the window of the frozen record.

The check reads the insert records of a backup once more, and for such records also those of the table's parts. A retry that an earlier release saved after a
drop of the whole insert gets code 117 although the table is complete.

## Tests

`TestBackupKeepsWindowOfDroppedInsert` fails on 9e569eb. `TestDroppedRecordOutlivesItsWindow` fails without the retention.
`TestBackupLoadsOnceBesideEqualInsert` and `TestRenumberedRowsAreFoundAfterDropOfEqualInsert` fail with the first fix alone.
`TestStoredBackups` loads backups that 7db1556 and 9e569eb wrote. Its `equal_inserts` fails on ae6e74a, and `retries` has the exempt cases.

## Regression: a false code 117

An independent test of that check loaded an insert of 9e569eb with two partitions into an empty table. If the TTL dropped one during the load, or one was detached at the
`FREEZE`, the load got code 117: the rows of the other partition made the check require the attempt ID in the absent one. The check now exempts a partition that an
incomplete insert lacks, because a load does not skip it. A first version counted records instead of partitions, which fails for an insert with an alias.
`TestAbsentPartitionOfIncompleteInsertIsNotAmbiguous` fails without the fix.

## An equal insert of uncertain age

An insert whose equal was dropped inherited its origin whenever the [lower bound of the age](../window-edge.md) was inside the window. If it was a new insert, a later load skipped the dropped one, with success.
The age is uncertain at the end of a window after a failover, and for a whole window after a forced restore or a `RESTORE`.

| Option | Result |
| --- | --- |
| Refuse the insert, as beside saved rows | Not built. Dropping a day and loading it again is an ordinary repair after a restore. It would get code 117 for an hour, whose advice is to treat a retry as saved. |
| **Store it with its own origin, and refuse the load** | The refusal comes only where the difference matters. It is the rule that a lost record of the dropped attempt already had, so no field is new. |

An insert still inherits the origin of rows that a void has removed, because salvage returns those without a question.

**Cost and limits.** The load beside a true retry of uncertain age gets code 117, after it has loaded all other inserts. If that retry was frozen and dropped too, the two origins looked like distinct inserts.
A shared prefix of the origin now shows it ([WRONG-910](WRONG-910.md)). An origin that was inherited earlier stays.

**Tests.** `TestLoadBesideEqualInsertOfUncertainAgeIsRefused`, `TestStatementsOnThreeShards/uncertain`.
