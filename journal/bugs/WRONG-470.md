# WRONG-470: The retry of INSERT ... SELECT with states of sets was refused, or stored again

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** The backfill of a rollup with `uniqState` got code 117 when it was repeated with its token. With deduplication by content, 12 attempts were counted 6 to 8 times.

**Cause.** The identity hashed the bytes of each state, and the order of a set follows that of threads and shards.

**Fix.** The hash of an `INSERT ... SELECT` takes each set in sorted order. The stored bytes are unchanged.

**Option not taken.** Sorting whenever a state is encoded would slow every archive and projection, and change the bytes that the golden file fixes.

**Cost.** One sort of each set in such a statement; not measured. A retry across the [finalization](WRONG-520.md) no longer matches, which the changelog says.
States that depend on the order of their rows, such as sums of floats and `quantileTDigest`, still differ between attempts.

**Tests.** `TestRetryOfSelectedStatesIsDuplicate` and `TestSortedStatesDoNotDependOnOrderOfRows`.
