# HANG-43: a failing salvage after ATTACH PARTITION refuses reads of all partitions

**Found by** an independent test of the fix of [WRONG-99](WRONG-99.md), which caused it.

**Symptom.** A row of a detached partition waited for salvage, and an added default failed for it. After the attach, a count of another partition got code 369 on every node,
in 4 of 4 runs. Dropping the column or detaching the partition ended that, and no row was lost.

**Cause.** `checkDeferredFiles` refuses the whole snapshot, which is opened before a query selects its partitions.

**Open.** No fix was tried. The refusal stays, because a read of that partition would otherwise omit saved rows without an error.

**Test.** `TestExpectedFailuresOfFailingSalvageAfterAttach`.
