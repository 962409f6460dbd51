# OTHER-523: A retry with states through a Null table could not write a dropped partition again

**Found by** a model that wrote none of the code, by reading, and then on real processes.

**How it showed.** After `DROP PARTITION`, the repeat of an `INSERT ... SELECT` with `uniqExactState` into a `Null` table got code 36, which blamed `now()`.

**Cause.** The assignment hash of a view took the elements of a set in their order, unlike the identity of its source.

**Fix.** It follows the source.

**Cost.** One more sort of each set in such a statement; not measured.

**Test.** `TestRetryOfSelectedStatesIsDuplicate`.
