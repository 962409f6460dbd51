# LOSS-06: The upgrade expired rows that were older than the TTL's column

**Found by.** An independent test of the documented limits.

**Symptom.** After `ADD COLUMN created` and `MODIFY TTL created + INTERVAL 1 DAY` on 7db1556, the upgrade deleted 30 of 31 rows.

**Cause.** 7db1556 never expired a part that lacked a column of the TTL. 9e569eb evaluated the TTL on the default, 1970.

**Fix.** A part never expires while it lacks a TTL column that 7db1556 added. Such a column is recognized without a new field: only later builds
record `ADD COLUMN` in the definition.

A merge stores the default, and 7db1556 then applied the TTL to it. Now a row also never expires while the TTL's only column has its constant default, if
7db1556 can have added that column: it is a date or a time, and follows all columns of the keys.

**Failed attempt.** The same rule for every column of a TTL stopped ordinary expiry, as of `if(is_archived = 1, ...)` with the value 0, or `coalesce(deleted, time)`.

**Cost and limits.** In a table of 7db1556, a supplied value that equals the default also keeps its part. Such parts stay until their partition is dropped.
A TTL of several columns still applies after a merge, as in 7db1556. A fix needs a mark in each merged part, and so a new part format.

**Tests.** `TestTTLKeepsPartsOlderThanColumnOfFormat1` and `TestMergeKeepsRowsOlderThanColumnOfFormat1`.
`TestExpectedFailureMergeExpiresOlderRowsByTTLOfTwoColumns` shows the remaining case.
