# OTHER-09: an old disk fetches rows that it has (open)

**Found by** an independent test of recovery. A node on a copy of its disk that was one insert old fetched 17 MB for 20 missing rows.

**Cause.** Merges stop at the position that a replica last reported, so that it can fetch only what it lacks. An old disk is behind that position. Its peers have merged across it, and send only whole files.
No row is lost or doubled, and the cost is at most that of an empty disk.

**An attempt failed, and is undone.** In c589eb09 the peer extracted the inserts after the requester's files to a temporary file, if their row counts and sums completed the part. For 40 missing rows it sent 911 bytes in place of 75 MB.
[A check](../check-partial-fetches.md) found two regressions, each worse than the bug:

- `SYSTEM SYNC REPLICA` succeeded while the held file preceded a finished `DELETE`, and could not be read. The attempt's own test missed that, because it read `fetched_bytes` before the second fetch.
- A download did not resume after a restart of the peer, which encoded the same rows as other bytes.

A second attempt has to send the whole part if a held file precedes an ended delete, and to keep the extracted file across a restart.

**Test.** `TestExpectedFailureOldDiskFetchesRowsThatItHas` requires the excess, so that a fix also removes the known issue.
