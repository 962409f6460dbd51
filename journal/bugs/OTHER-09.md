# OTHER-09: an old disk fetches rows that it has (open)

**Found by** an independent test of recovery. A node on a copy of its disk that was one insert old fetched 17 MB for 20 missing rows.

**Cause.** Merges stop at the position that a replica last reported, so that it can fetch only what it lacks. An old disk is behind that position. Its peers have merged across it, and send only whole files.

**Not fixed, and no fix was attempted.** No row is lost or doubled, and the cost is at most that of an empty disk. A fix needs a peer to rewrite a merged part into the missing block
ranges, and the receiver to merge them again, which is a new path for saved rows.

**Test.** `TestExpectedFailureOldDiskFetchesRowsThatItHas` requires the excess, so that a fix also removes the known issue.
