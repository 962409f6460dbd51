# OTHER-473: the retry of a deleted insert was told to store its rows again

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** A deleted insert shared a part with rows that then expired. Its retry got code 36 with the advice to use a new token, and by reading would have been stored a day later.

**Cause.** The TTL judged the part by its remaining rows, and its drop marked all its inserts as expired.

**Fix.** In a table that has had a `DELETE`, a part that has lost rows is dropped only with its whole partition, like one without rows. An expiry removes its rows.

**Cost.** Those rows wait for the next expiry. With `ttl_only_drop_parts = 1` nothing else would remove them, so the part is dropped as before.

**Test.** `TestRetryOfDeletedInsertIsDuplicateAfterItsPartHasExpired`.

**A second report,** that a replica which has missed a `REPLACE PARTITION` refuses stale reads without a registry, has the cause of OTHER-303.
