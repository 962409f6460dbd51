# LOSS-60: a reloaded insert takes the window of an equal one (open)

**Found by** an independent test of the fix of [WRONG-89](WRONG-89.md). On 9e569eb, an insert without a token was frozen and dropped. After its window, an equal insert was saved and dropped.
After the upgrade and a load of the backup, the retry of the second was discarded as a duplicate of the first.

**Cause.** Both have generation 0 and no origin ID, so `findDroppedClock` gives the reloaded rows the clock of the later one.

**Why it is open.** A backup of the second insert leads to the same block IDs and generations, and its retry must be a duplicate. Taking the earlier clock would double that.
An explicit error for two such records was not tried.

**Test.** `TestExpectedFailureReloadedInsertTakesWindowOfEqualOne`.
