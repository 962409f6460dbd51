# LOSS-51: an omitted default that derived from now() was outside the hash

**Found by** an independent test of insert identity. With `s MATERIALIZED now()` and `d DEFAULT s`, two JSON rows that omitted `d` at different times counted as one. With `d DEFAULT now()` they count as two.

**Cause.** An omitted value was hashed only if its own expression was not deterministic. The column that it read was hashed only if the statement listed it.

**Fix.** Such values are part of the insert's scope ([LOSS-50](LOSS-50.md)). Hashes are unchanged if the source column is listed, or the derived one is not. For one window after
`ADD COLUMN`, the scope without the added column is looked up. The attempts with one fallback token still count once.

**A regression of that fix.** A retry after the drop of the derived column was stored again, as one after the drop of a `DEFAULT today()` column always had been. The definition now keeps such
columns and their inputs, for the last 16 `ALTER` statements that dropped one. For one window, an insert computes their defaults too, and looks up the ID that it would have had.
The first version converted the placeholders of omitted values, and so missed a column that was added again with another type.

**A second regression**, from an independent test of the fix: overlapping attempts with one fallback token were both stored. Their lookups found nothing, and at the commit
their digests differed. The digest of the input no longer covers the derived values (`TestOverlappingFallbackAttemptsWithDerivedDefaultCountOnce`).
That test still failed in 2 of 20 runs, because a batch kept only requests with the same first block ID out of one entry. It now compares all their IDs
(`TestRequestsThatShareAnyIDGetSeparateEntries`).
Making the token the block ID was rejected, because a retry would then miss an attempt from before the upgrade or before `ADD COLUMN`.

**Cost.** The column now behaves like `DEFAULT now()`: a retry without a token is a new insert if the value has changed. The lookups after a drop can need other shards, and were not measured.
An insert gets code 242 if a column whose nondeterministic default it takes is dropped while it runs (`TestInsertIsRefusedIfItsVaryingDefaultIsDroppedMeanwhile`).

**Why a changed value cannot be told.** A client sends `{"id":1}` at 10:00:00 and at 10:00:05. In one history it lost the first response, and in the other it reports two events. The cluster
receives the same bytes at the same times. A duplicate loses a row of the second history, and an error refuses every client that sends equal events. A drop in between does not tell them apart.

**Not built.** An ID of the bytes alone would allow an error just after a drop, and a salvage would find the retry by it. Every equal event would add a record to that ID, and the leader
reads all records of an ID for each insert. Without it, a salvage doubles a retry that was saved after the drop while its rows were absent.

**Tests.** `TestOmittedDefaultCountsIfItDerivesFromUnlistedColumn` fails on ae6e74a, and `TestRetryCountsOnceAfterDropOfVaryingDefault` without the earlier columns.
`TestStoredIdentitiesMatchRetriesAndBackups` covers the upgrade. `TestExpectedFailureRetryWithOtherValueOfDefaultIsDoubled`,
`TestExpectedFailureRetryAfterManyDropsOfVaryingDefaultsIsDoubled` and
`TestExpectedFailureSalvageDoublesRetryAfterDropOfVaryingDefault` show what is left.
