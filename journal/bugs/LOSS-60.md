# LOSS-60: a reloaded insert took the window of an equal one

**Found by** an independent test of the fix of [WRONG-89](WRONG-89.md). On 9e569eb, an insert without a token was frozen and dropped. After its window, an equal insert was saved and dropped.
After the upgrade and a load of the backup, the retry of the second was discarded as a duplicate of the first.

**Cause.** Both have generation 0 and no origin ID, so `findDroppedClock` gives the reloaded rows the clock of the later one.

**Fix.** A backup of the second insert has the same block IDs and generation, and its retry must be a duplicate, so the earlier clock cannot be taken always.
The names of the files differ, though. The replay of an insert without an origin ID now records the last block number of its file, which identifies its attempt, also through a backup of loaded rows.
If an earlier release saved a later attempt that is not known to be within the window of that one, an equal insert gets code 117 where it was a duplicate.
Storing it could double rows, because the later attempt can be a retry: the record of the first can be swept, and each retry after a drop begins a new window.

**Cost.** One optional field in the block of an entry and in a reservation. Until the window of the later insert ends, its retry needs a token. A load by an earlier build has no block number, and keeps its verdicts.

**Tests.** The case `two inserts` of `TestStoredWindows`, on data that 9e569eb wrote, fails on 2fafad6. `TestReloadedInsertDoesNotTakeWindowOfEqualOne` also has the retries that must stay duplicates.

**Review.** An independent check found `TestReloadedInsertDoesNotTakeWindowOfEqualOne` as strict as the expected failure that it replaced, once it had regained the case without the second insert, and saw it and `two inserts` fail without `mayHaveOtherClock`.
