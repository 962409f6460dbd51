# LOSS-67: `FREEZE` succeeded with a corrupt part

**Found by** an independent test of the operator's tools. With one damaged file on one replica, the runbook's commands succeeded and replaced the last good backup.
After a `TRUNCATE`, the load got code 246, and the rows of that part had no copy.

**Cause.** `FREEZE` linked the parts without reading them. [LOSS-09](LOSS-09.md) covers only a part that was already repaired.

**Fix.** `FREEZE` verifies every checksum of its snapshot before it changes the backup. A corrupt part is detached and fetched again, as in `CHECK TABLE`, and the statement gets the retryable code 369, as for any part that the replica lacks.
The verification reports progress as a load does, so `receive_timeout` does not bound its total time. The runbook copies only after a successful `FREEZE`.

**Cost.** `FREEZE` reads all the bytes that it links, where it was instant. Damage after the verification, or to the copy, still shows only at the load.

**Tests.** `TestBackupLoadsExactlyOrFails/corrupt_part` and `TestFreezeReportsProgress`.
`TestChangeBetweenVerificationAndLinkLeavesCompleteBackup` merges, drops, loses and repairs the parts after their verification, and found no bug:
the snapshot retains its files, and a failed link leaves the earlier backup.
