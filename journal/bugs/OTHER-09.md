# OTHER-09: an old disk fetches rows that it has (partly fixed)

**Found by** an independent test of recovery. A node on a copy of its disk that was one insert old fetched 17 MB for 20 missing rows.

**Cause.** Merges stop at the position that a replica last reported, so that it can fetch only what it lacks. An old disk is behind that position. Its peers have merged across it, and sent only whole files.

**A wrong guess.** A fix seemed to need a new path for saved rows. Both halves existed: an extraction selects the inserts of a block range from a merged file, and a replica serves and merges the sources of a part.

**Fix.** A request already lists the held files. If they are the start of a merged part, the peer extracts the later inserts to a temporary file, and sends that (`inventory.Suffix`).
The row counts and attempt sums of the held files and of that file must equal those of the part. Otherwise, and after any failure of the rewrite, the peer sends the whole part. No message or format has changed.

| An old disk lacks 40 rows of one part | Size of the part | Fetched |
| --- | --- | --- |
| 12,000,000 rows | 75,197,193 bytes | 911 bytes, and in sync 1.3 s after its start |
| 400,000 rows: without deduplication, summing, replacing | About 2,507,500 bytes | 911 or 912 bytes |
| 400,000 rows, after a `DELETE` | 2,303,925 bytes | 914 bytes |

Each row is one run on loopback. Before the fix, the test fetched 2.2 to 2.4 MB, which is its whole part. A build without the minimum saving sent 183 such files, during 61 random rounds of old disks beside deletes, added columns and killed peers, and during the
fault tests of old disks, fetches and damage. Every replica had the exact rows after each round. The three cases of the test also passed once with a requester of v0.4. The simulator does not model the rewrite.

**Cost.** The peer reads the part, looks up each of its inserts, and reserves its size on disk: 61 ms for 19 MB with three inserts. Parts of many inserts were not timed. The replica repeats the merge.

**What remains.** The whole part is sent in these cases, at most at the cost of an empty disk:

- The held files have less than half of the rows or than 1 MiB, where a rewrite and a merge save little, or they are not the start of the part.
- By reading, the index no longer has the block IDs of the later inserts. A part does not store the block number of each insert.
- The rewrite lacks disk space, or makes no progress for 3 s, as behind other merges. Waiting would let the requester's timeout end each attempt.

**Tests.** `TestOldDiskFetchesOnlySuffixOfMergedPart` and `TestSuffixCompletesHeldFiles`. `TestExpectedFailureOldDiskFetchesRowsThatItHas` requires the excess for a small part.
