# OTHER-17: a retry is refused after ADD COLUMN of a tuple (open)

**Found by** an independent test of the fixes of [LOSS-37](LOSS-37.md) and [LOSS-40](LOSS-40.md), which cause it. An insert skipped the unknown field `geo.country`.
After `ADD COLUMN geo Tuple(country String)`, the same bytes and token get code 117. No row is lost or doubled, but the retry cannot settle the outcome.

**Cause.** The reader refuses the name before the block ID is looked up.

**No fix has been tried.** One would defer that error until the lookup of the input's hash has found no earlier attempt. Undoing the check would discard values silently again, which is worse.

**Test.** `TestExpectedFailureRetryIsRefusedAfterAddedTuple`.
