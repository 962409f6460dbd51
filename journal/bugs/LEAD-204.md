# LEAD-204: a second forced restore could return expired rows

**Closed; no change was needed. Found by** reading the fix of [WRONG-47](WRONG-47.md), which repeated only the drops of the newest record of expired rows.

**Why it is closed.** Those records no longer have an effect. A forced restore now compares the version of the adopted history with the last change of the TTL, whichever branch that history is of.
If it is older, the shard refuses inserts and reads, and lists its parts as unproven.

**Evidence.** `TestSecondForcedRestoreKeepsExpiredRowsDropped`, on real processes, passed at its first run. A row expires on the branch of the first restore, the TTL changes four times, and the second restore adopts the abandoned disk.
The restore lists that partition and exits with 3, no read succeeds meanwhile, and after `--omit-unproven` the row stays absent.
