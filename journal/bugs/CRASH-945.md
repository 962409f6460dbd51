# CRASH-945: after one failed unlink, the states of a projection stayed until a restart

**Found by** a model that wrote none of that code, by the files that [a long run with failing disks](../mixed-faults.md) had left.

**How it showed.** After `TRUNCATE`, two of six nodes kept 33 and 35 files in `projections/`, under a `HEALTHY` status. By reading, a `DELETE` could likewise reach `is_done` while such a file had the keys of deleted rows.

**Cause.** A span that lost its last reference only logged a failed unlink, and a failed build ignored it. The same mistake kept the temporary directory of a large insert. The next long run showed it for the empty temporary files of queries.

**Fix.** The store keeps those paths. Each round repeats their removal, and reports a failure as [failing work](../failing-work.md). A delete of that table does not finish meanwhile. The files of inserts and queries join the removals of [OTHER-814](OTHER-814.md).
A start has always removed what this bug has left.

**Rejected.** To list each directory in every round would find the same files, but costs a listing of all partitions each second.

**Tests.** `TestFailedRemovalOfStatesIsReportedAndRepeated`, `TestFailedRemovalOfSpillDirectoryIsRepeated`, `TestFailedUnlinkOfTemporaryFileIsRepeated`.
