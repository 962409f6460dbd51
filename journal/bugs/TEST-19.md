# TEST-19: drills and DDL tests timed out on a slow machine

**Found by** running `test/restore` and `test/faults` on 3 cores each, with `-test.parallel 32`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Three drills were killed after 180 s, while they made progress. | Six drills ran at once with open-loop load, each under the timeout of a single command. | Two run at once, with a timeout of 8 minutes. Each step keeps its own timeout. |
| `TestUnfinishedTruncateIsNotRetried` found all shards pending, not only the stopped one. | The running shards had 1 s to finish. | It repeats the statement until they have finished, and checks each response. |
| In `test/ingest`, with 16 parallel tests, `TestRetriesCountOnceAfterAnyOperations` got an unknown outcome of `ATTACH BACKUP`. | It sent the statement once, while the shard had no leader. | It and seven similar calls retry a retryable error, as their inserts do. |

By reading, `TestCatalogIsWritableWithoutFirstShard`, `TestSyncOnClusterWaitsForPendingDrop` and `TestDDLWithUnavailableShard` gave the catalog only 2 or 3 s to commit.
Their statements cannot be repeated, so they now have 8 or 10 s.

**Cost.** Those three tests wait 32 s more in total.

**Result.** `test/restore` passed that run. `test/faults` passed on 3 cores with `-test.parallel 10`, which is twice its default.

**Limit.** With 32 fault tests on 3 cores, in-process shards elected no leader within 60 s, and `CREATE TABLE` exceeded its 25 s, often with
"another node is changing the catalog". By reading, each voter starts to record a new table's shards after about 1 s, and slow rounds then preempt each other. [Proposers that abort each other](../catalog-contention.md) has the trace and two fixes: the wait for a running round, and a queue.

## No CREATE TABLE succeeded under overload

**Found by** a model that wrote none of the code. With syncs of 50 ms, one client completed 0.33 `CREATE TABLE` a second, and 48 clients none of 144: half got code 242, and half 341.

**Cause.** A `CREATE TABLE` needs a second entry for its started shards, which waited behind the first entries of all later statements. A node also served its own statements in
the order of arrival, so each began just before its timeout.

**Fix.** A node serves its statements by their tickets, and one that has too little time left yields. The started shards go into the next entry of any statement, or else to the front of the queue.
[The measurements](../catalog-contention.md#overload) have the gain of each change.

**Cost.** A report has up to 256 started groups. Beside other DDL, a `CREATE TABLE` waits for up to two entries before it asks for its own. Statements beyond the rate of the catalog still get code 242.

**Test.** `TestOverloadKeepsRateOfOneClient`, on a virtual clock. It replaces `TestExpectedFailureConcurrentCreationsStarveEachOther`.
