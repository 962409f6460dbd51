# WRONG-58: the hash of an omitted default depends on the batches (open)

**Found by** an independent test of the fixes. A large retry without a token omits a `DEFAULT today()` or `currentUser()` column. It is doubled if its Parquet row groups differ, or across the upgrade.

**Cause.** By reading, the hash covers the first row of the last batch. c299a12 changed the batches of Parquet.

No fix was attempted.

**Test.** None.
