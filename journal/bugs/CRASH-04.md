# CRASH-04: temporary files filled the disk and ended the node

**Found by** independent tests of the core and of the operator's tools. A load larger than the free space took the disk to 0 bytes, and the journal's next write ended the process.

**Cause.** The sorted runs of a large insert, their merges, and the parts that `ATTACH BACKUP` and salvage rebuild were written without `diskBudget.reserve`.

**Fix.** All of them write through `budgetedFile` (`replica/budget.go`), which checks the reserve at each write, because their size is unknown in advance.
The insert gets code 285, with the free and the reserved bytes, and its files are removed.

**Cost.** One `statfs` for each write.

**Tests.** `TestSpillFilesRespectDiskReserve` for inserts, and `TestLoadRespectsDiskReserve` for the code that `ATTACH BACKUP` and salvage share.
