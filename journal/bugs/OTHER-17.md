# OTHER-17: a retry is refused after ADD COLUMN of a tuple

**Found by** an independent test of the fixes of [LOSS-37](LOSS-37.md) and [LOSS-40](LOSS-40.md), which cause it. An insert skipped the unknown field `geo.country`.
After `ADD COLUMN geo Tuple(country String)`, the same bytes and token get code 117. No row is lost or doubled, but the retry cannot settle the outcome.

**Cause.** The reader refuses the name before the block ID is looked up.

**Fix.** In a table whose columns have changed, any input error waits for a lookup of the input's hash. A complete earlier attempt makes it a duplicate.

**Cost.** Bad input is read to its end if its token is known, or within one window of the `ALTER`. Not measured.

**Test.** `TestRetryIsDuplicateAlthoughNewColumnRefusesIt`.
