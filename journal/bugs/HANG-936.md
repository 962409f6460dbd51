# HANG-936: a DELETE of few but wide rows waits on full disks

- **Found by:** A model that wrote none of the code, on real processes, in a test of the fix of [HANG-988](HANG-988.md).
- **How it showed:** With 32 MiB left for merges, a `DELETE` of 400 of 60,400 rows, which had over 95% of a part of 53 MB, did not finish: "53172106 are needed". Queries stayed exact, and it finished after drops of other partitions.
- **Cause:** `reserveMergeSpace` estimates the output by the share of the remaining rows, not of their bytes, so no attempt starts.
- **State:** Open, and no fix was attempted. An attempt without a reservation would finish, but would fill the disk in vain whenever most bytes remain. An exact estimate has to read every column.
- **Test:** `TestExpectedFailureDeleteOfFewWideRowsWaitsOnFullDisks`.
