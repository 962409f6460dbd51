# LOSS-06: The upgrade expired rows that were older than the TTL's column

**Found by.** An independent test of the documented limits.

**Symptom.** After `ADD COLUMN created` and `MODIFY TTL created + INTERVAL 1 DAY` on 7db1556, the upgrade deleted 30 of 31 rows.

**Cause.** 7db1556 never expired a part that lacked a column of the TTL. 9e569eb evaluated the TTL on the default, 1970.

**Fix.** A part never expires while it lacks a TTL column that 7db1556 added. Such a column is recognized without a new field: only later builds
record `ADD COLUMN` in the definition.

**Cost and limits.** As in 7db1556, a merge stores the default, and the TTL then applies to it. Parts that are never merged stay until their partition
is dropped.

**Tests.** `TestTTLKeepsPartsOlderThanColumnOfFormat1`, which fails on 9e569eb.
`TestExpectedFailureMergeExpiresRowsOlderThanColumnOfFormat1` shows the expiry after a merge.
