# HANG-810: with 200,000 partitions, a rebuild takes quadratic time and an election may never end

**Found by** a model that wrote none of the code, as a lead: a rebuild had not ended after 100 s. Another model reproduced it on real processes: three nodes on a tmpfs, 200,000 partitions of one row, one disk erased.

**How it showed.** After 122 s the replica lacked most parts, and had used 96 CPU-seconds. In two further runs, on cores with other load, the two intact replicas stopped answering, and the shard had no leader until the runs ended after 50 and 75 s.

**Causes.** Four passes over all partitions ran under the mutex of the group, after each fetched batch or each message.

| Pass | Ran for | Now |
| --- | --- | --- |
| The summary of gaps, and the sorted list of incomplete partitions, with a map lookup for each | Each batch | A scan of one array of bounds, and a merge of the changed IDs |
| The search for a large missing part, where there was none | Each batch | The summary says whether one exists. |
| The readable index, while `SYSTEM SYNC REPLICA` waited | Each batch | Only once the replica is in sync, and for the error |
| The count of files, and the newest one | Each pre-vote. They arrived faster than they were answered. | Kept as files are added and removed |

**Result.** Single runs beside other load: 86 s without the third change, and 18 s with 27 CPU-seconds with all four. The first pass is still linear for each batch, with a small constant.

**Wrong guess.** The silent replicas were first blamed on the new list, because they appeared with it. Their profile had only pre-votes.

**Tests.** `TestSummariesOfLargeTableVisitNoPartition`, and `TestSummariesEqualScanOfPartitions` for the values. The third change has no test, because only its time differs.
