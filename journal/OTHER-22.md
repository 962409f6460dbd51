# OTHER-22: a load of expired rows needs the catalog (open)

**Found by** an independent test of the fixes. `ATTACH BACKUP` of expired rows stores them, but gets code 341 while the catalog has no quorum.

**Cause.** The fix of LOSS-42 records the load in the catalog.

No fix was attempted.

**Test.** None.
