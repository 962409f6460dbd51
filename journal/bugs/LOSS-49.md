# LOSS-49: the staged files of a saved insert counted as an incomplete transfer

**Found by** the simulator, with seed 950014616. A replica had the last copy of a saved insert into three partitions. A power loss undid two of its three renames,
and the renamed file was then destroyed. After a fork, the other two were set aside as `salvage-incomplete`, which is not reported.

**Cause.** Salvage took any absent part for an interrupted transfer. Only the staging marker of [WRONG-34](WRONG-34.md) can tell the two apart, and it was not synced in
order with the parts: a power loss could keep some parts without the marker.

**Fix.** The directory is synced after the marker is created, after the files are written or deleted, and after the marker is removed. Files without a marker were
therefore staged whole, and salvage replays what remains of them. Files of part formats 1 and 2 never had a marker, and keep the former rule.

**Cost.** An insert into several partitions takes three directory syncs on each replica instead of one. The latency was not measured. A marker that cannot be removed
now fails the transfer. If a staged file of an insert with an unknown outcome is destroyed on every replica, a fork stores the other partitions, and a retry completes them.

**Tests.** The scenario `staged-sibling-of-lost-part` and `TestStagingMarkerIsSyncedInOrderWithItsFiles` fail without the fix.
`TestStagedFileFromBeforeMarkersMayBeIncomplete` covers the older formats.

**What remains.** Without a journal, the remaining files of a saved insert look like those of an unacknowledged one, and omitting them would lose saved rows.
`TestExpectedFailureDestroyedStagedFileLeavesPartialInsert` shows the partial insert.
