# WRONG-571: A retry doubles a row whose view was dropped, if another view of that target now takes it

**Open.** Found by the developer of [WRONG-524](WRONG-524.md), by reading, and then on real processes.

**How it shows.** Two views of a `Null` table write to one target. The one that has saved a row is dropped, and the query of the other is widened. The retry stores the row again.

**Cause.** Only the tokens of the present views are looked up. By reading, v0.4 does the same. Also by reading, a retry is not checked if the insert queue bypasses the shard with the saved token.

**Option, not tried.** Look up the dropped scopes of that `Null` table too. Each would cost every later insert one more lookup, for as long as the target remembers it.

**Test.** `TestExpectedFailureRetryDoublesRowOfDroppedView`.
