# WRONG-34: three results of lost evidence (partly open)

**Found by** an independent test of the documented limits.

## --from-parts stored a refused insert, or part of an unsaved one

**Cause.** It salvages every staged file, because a power loss just after an acknowledgement leaves a saved insert as staged files only. The files of a refused
attempt stayed until an entry closed its ticket, and no entry is logged while the registry is missing. A crash during the staging left some files of a ticket.

**Fix.** A writer deletes its staged files on all replicas, durably, before it reports a refusal. A replica keeps a marker file while it writes or deletes several
files of a ticket. If a start finds the marker and too few files, salvage sets those aside as `salvage-incomplete`.

**Cost.** A refusal after the staging takes one more call and directory sync on each replica, and waits up to 2 s for a silent one. An insert into several
partitions creates and deletes an empty file. [LOSS-49](LOSS-49.md) added its syncs.

**Left.** A replica that cannot be reached at the refusal keeps its files until a ticket is closed. If every journal and the registry are lost first, they are replayed.
Its disk equals that of a third replica which staged a saved insert and then stopped, and that is the last copy once the other two disks are erased.
A synced mark before each acknowledgement does not help, since it is on those two disks. Any rule that omits the refused rows then loses the saved ones.
Reporting an unknown outcome instead would only rename the case, and would end the promise that a shard without a quorum refuses inserts.

**Tests.** `TestRestoreFromPartsOmitsRefusedInsert` and `TestRestoreFromPartsOmitsPartlyStagedInsert` fail without the fix.
`TestExpectedFailureFromPartsStoresRefusedInsertThatWasNotUnstaged` shows what is left.

## --void-missing can leave part of an insert

No fix keeps both promises. The rows of one partition exist on no reachable disk, so the insert cannot be whole. The rows of the others are saved and exist, so it can be
absent only by losing saved rows that the flag did not name. Without the flag the shard keeps both, by reporting the missing part. A retry completes the insert.

**Test.** `TestExpectedFailureVoidLeavesPartialInsert`.

## Two old disks and a wipe undo a drop

The state equals a restart after a wipe: see [LOSS-18](LOSS-18.md).
