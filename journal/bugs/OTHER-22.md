# OTHER-22: a load of expired rows needs the catalog (open)

**Found by** an independent test of the fixes. `ATTACH BACKUP` of expired rows stores them, but gets code 341 while the catalog has no quorum.

**Cause.** The fix of LOSS-42 records the load in the catalog.

**Why it stays.** The record must outlive the two disks that have the load, so the shard's log cannot hold it. A load that succeeded before the catalog had the record,
as with a commit in the background, would bring back [LOSS-42](LOSS-42.md) for that interval. A refusal before the load would only withhold the rows. Neither was built.
Take two histories that differ only in whether such a load has succeeded, and then lose its two disks. The catalog and the third replica, which has missed the expiry, are equal in both.
A forced restore must keep the rows in one and drop them in the other, so no load can succeed without that record.

**Test.** `TestExpectedFailureLoadOfExpiredRowsNeedsCatalog` requires the error, and that the rows count once before and after the repeat.
