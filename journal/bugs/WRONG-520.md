# WRONG-520: While builds were mixed, the retry of INSERT ... SELECT with states was stored twice

**Found by** a model that wrote none of the code, by retries through a rolling upgrade on real processes.

**How it showed.** One node ran v0.4, and another this release. A statement with `uniqExactState` and its retry on the other node gave two rows, or code 117 with a token. So did a retry after a rollback.

**Cause.** The fix of [WRONG-470](WRONG-470.md) changed a stored hash without a cluster format version. Finishing the retries before the upgrade did not help, because new statements had both hashes.

**Fix.** Sets are sorted only from version 5, and never in the hash by which a view of a `Null` table matches the records of version 4.

**Cost.** WRONG-470 remains until finalization. A retry across the finalization can still differ, which the changelog says. Matching both hashes would hash each such row twice.

**Test.** `TestRetryOfSelectedStatesIsDuplicateOnOtherRelease`.
