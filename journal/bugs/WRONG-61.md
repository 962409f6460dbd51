# WRONG-61: the staging marker was removed before its files

**Found by** a check of the fix of [WRONG-34](WRONG-34.md). A transfer of two parts failed after the first, and so did the deletion of that one.
`--from-parts` then stored one partition of the refused insert.

**Cause.** The marker was removed whatever the result. A replica that found a marker at its start also removed it once it was in sync, although the files could remain.

**Fix.** After a failure the marker stays until the deletion of all files is durable. One from an earlier process stays until no staged or salvaged file has its ticket.
The transfer and the deletion of one ticket no longer overlap. The files of an expired ticket are deleted under a marker too, unless the disk has no space for one.

**Cost.** While such a marker remains, its replica lists two directories each second.

**Test.** Both cases of `TestStagingMarkerOutlastsItsFiles` fail without the fix. So does `TestPartlyDeletedTicketIsIncomplete`.

**What remains.** On a full disk only the deletion frees the space for a marker. If it is interrupted, the other files look like those of [LOSS-49](LOSS-49.md),
and `--from-parts` stores them. `TestExpectedFailureFullDiskLeavesPartOfTicketWithoutMarker` shows those files.
