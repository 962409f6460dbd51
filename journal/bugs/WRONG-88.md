# WRONG-88: after --from-parts, the retry of a reloaded insert was doubled

**Found by** independent tests of the core and of the operator's tools. An insert without a token was frozen and dropped. After `--from-parts`, a load and a retry
within the window stored two copies, in either order.

**Cause.** Reloaded rows take their age from the record of the dropped attempt, which was lost with the journals. Without it they counted as older than every window.

**Fix.** [WRONG-57](WRONG-57.md) covers a load after the retry. For the other order, a load marks dropped rows from before a forced restore as of unknown age.
They are older than the load, so for one window after it an equal insert without a token gets code 117. Restarting the window would discard a new insert instead.

The record is also lost without a flag, if two journals are lost and the third replica adopts the registry's checkpoint. So a load that finds no record gets code 117
beside an equal insert, unless the clock in its part shows that the time window had ended before that insert.

**Cost.** A distinct equal insert needs a token during that window. A block has two more optional fields. A record that the sweep has deleted looks like a lost one.
So the load also refuses a distinct equal insert after a sweep, if only the count had ended the window or the part has no clock.

**A retry after such a load** was still stored again, because nothing told a lost record from a swept one. Marking every load without a record would refuse equal inserts after each load of swept rows.
Instead, a leader that has to read block IDs from part files says so in its epoch start, and the manifest keeps the clock of that entry. Every lost record is older.
For one window from that clock, an insert that equals reloaded rows without a record gets code 117. That costs one optional field in the epoch start, and two in the manifest summary.
A first version kept the clock of each installed snapshot in the replica's own journal, which would also refuse after an ordinary catch-up.
`TestRetryAfterLossOfJournalsAndLoadStoresOneCopy` fails on 2fafad6. `TestRetryAfterLoadWithLostRecordIsAmbiguous` also has the inserts that must be stored.

**Test.** `TestLoadAndRetryAfterRestoreFromPartsStoreOneCopy` has both orders. Its case `load first` fails without this fix.
So does `TestReloadedBlockWithoutRecordConflictsWithPossibleRetry`.

**Regression.** An independent test of this fix found that no setting loaded 3 of 1,000 inserts after a sweep, although their time window had ended. The load used the newest
clock of a merged part for all of its inserts. Each now has the clock of its own records: `TestInsertsOfMergedFileKeepTheirOwnClocks`.

**Review.** An independent check found `TestRetryAfterLoadWithLostRecordIsAmbiguous` as strict as the expected failure that it replaced, and saw it and the test on real processes fail when `LacksRecords` is ignored.
