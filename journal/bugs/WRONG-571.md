# WRONG-571: A retry doubles a row whose view was dropped, if another view of that target now takes it

Found by the developer of [WRONG-524](WRONG-524.md), by reading, and then on real processes.

**How it shows.** Two views of a `Null` table write to one target. The one that has saved a row is dropped, and the query of the other is widened. The retry stores the row again.

So does a retry while the insert queue bypasses the shard with the saved token.

**Cause.** Only the tokens of the present views were looked up, and a bypassed shard counted as not having the token. By reading, v0.4 does the same.

**Fix.** A dropped view that no other has replaced stays a sibling without rows, so the rule of [WRONG-524](WRONG-524.md) covers it. That also refuses the retry of an insert that
only the remaining view has saved, which was acknowledged without the rows of the dropped one. The scope follows its `Null` table to a successor, and through `RESTORE ... AS`.
No lookup is bypassed while another sibling has rows. [WRONG-680](WRONG-680.md) covers a first attempt that is still queued.

| Option | Why not |
| --- | --- |
| Look the dropped view up only for some time | A token is valid for as long as its rows are stored. |
| Bypass the lookup unless the views have ever changed | It needs a stored field, and any `ADD COLUMN` would end the queueing without a sign. |

**Cost.** After such a drop, each insert with a token makes one concurrent lookup for each view and dropped view before its commit, where a single view made none. [A later check](../check-view-sums-and-copies.md#costs-for-ordinary-use) has measured that.
A retry with rows that only the dropped view has saved gets code 117, even if no view takes them now. With several views of one `Null` table and target, an insert
waits for the homes of the other views' tokens, as it does without the queue. Other inserts are unchanged.

**What remains.** Nothing records a view that was dropped before cluster format version 5, and a target remembers 128 views.

**Tests.** `TestNullTableHasOrdinaryIdentity/dropped`, `TestStatementsOnThreeShards/siblings`, `TestRowThatMovedBetweenViewsIsNotQueuedAgain`.
