# WRONG-34: three results of lost evidence (open)

**Found by** an independent test of the documented limits. None is fixed.

**`--from-parts` can store a refused insert, also in part.** It salvages every staged file. A power loss just after an acknowledgement leaves a saved insert as staged files only,
and a commit that is refused leaves the same files. Only the journals and the registry tell them apart, and both are lost. Setting all staged files aside would trade refused rows for saved ones.
A synced mark beside the parts before each acknowledgement would decide it, at the cost of a further sync for each insert; that was not attempted.

**`--void-missing` can leave part of an insert.** The other partitions hold saved rows that still exist. Voiding them too would remove saved rows, and rewrite the merged
parts that hold them. A retry completes the insert.

**Two old disks and a wipe undo a drop.** The state equals a restart after a wipe: see [LOSS-18](LOSS-18.md).

**Tests.** `TestExpectedFailureFromPartsStoresRefusedInsert`, `TestExpectedFailureVoidLeavesPartialInsert`, `TestExpectedFailureTwoOldDisksAndWipeForkWithoutFlag`.
