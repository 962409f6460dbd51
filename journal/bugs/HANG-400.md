# HANG-400: unfinished expiries made a definition too large for the log

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** With a replica down and 700 detached partitions, the 121st `MATERIALIZE TTL IN PARTITION` left the table without reads and inserts for good, under `HEALTHY`.

**Cause.** Each expiry copied the versions of all detached partitions into the definition, and only the count of unfinished deletes had a limit. The leader refused its own entry, which the end of the deletes needs.

**Fix.** An expiry of one partition records only that one. A delete or an expiry is refused if the definition would exceed 800 KiB.
The definition for the log also omits the other partitions from the expiries that v0.4 has recorded, which repairs that case.

**Not repaired.** If expiries of the *whole* table exceed the entry, as two with 15,000 detached partitions did, the table stays blocked. The status is `CRITICAL` after the upgrade, and stale reads return the rows.
Omitting those versions would expire detached rows on a replica of v0.4.

**Cost.** A table with over about 20,000 detached partitions has no expiry of all partitions. **Test.** `TestUnfinishedExpiriesFitOneLogEntry`.
