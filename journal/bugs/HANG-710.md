# HANG-710: sixteen reports stop every other query of their node

**Found by** a model that [checked the admission of queries](../check-query-admission.md), by reading b75edfb1 and then on real processes. No release has it.

**How it showed.** A node with two cores got 24 reports of about 2 s at once, and a lookup of one row of another table each second. There were no inserts.

| Build | Reports | Refused lookups | Slowest lookup, s | Refused reports |
| --- | --- | --- | --- | --- |
| 7895585f | 24 | 0 of 49 | 0.13 | 0 |
| 2c84674d, two runs | 24 | 36 of 55, and 32 of 42 | 30 | 4 and 1 |
| 2c84674d | 12 | 0 of 22 | 0.04 | 0 |
| Fixed | 24 | 0 of 20 | 0.03 | 0 |
| Option 3 below | 56, of half the cost | 0 of 27 | 0.04 | 0 |

**Cause.** No query started while 16 competed for the cores, and each counted until it had used 5 s. The other queries waited in the only queue, whose length then raised the threshold.
Before b75edfb1, the first 50 ms of a scan never waited for the end of another. The test of that rule had been replaced by one that stayed below the limit.

**Fix.** The limit of 16 counts only queries in their first 10 ms, and four times as many may compete in all. In a flood it counts all, as before. After 8 cancellations of queries older than 2 s, 4 for each core may compete until the overload ends.

The options ran on a simulated clock. The last column is the share of the capacity that was answered in 200 s, when queries of 1 s arrived at twice the capacity of two slots, with a timeout of 15 s.

| Option | Reports that delay no lookup | Latency in a flood of queries of 1 s | Answered |
| --- | --- | --- | --- |
| 0. Before | 15 | 8 to 15 s | 1.03 |
| 1. Always 32 in all | 31 | 17 to 24 s | Not measured |
| 2. Always 64 in all | 63 | 29 to 34 s | Not measured |
| 3. 64, and 16 in a flood | 63 | 8 to 15 s | 0.06 |
| 4. Also 4 for each core after timeouts: chosen | 63 | 8 to 15 s | 0.89 |

Option 3 passed every test that existed. But the clients gave up before 64 queries had gathered, so no queue formed, and nothing was refused.
A second queue for queries that turn out to be long was rejected by reasoning: its length would need a second threshold, for which a coordinator must know a query's cost in advance.

**Cost.** At the beginning of such an overload 40 to 150 queries time out, where at most 82 did, and in most cases none. With queries of 2 s the share rose from 0.07 to 0.72.
On real processes, 8 queries a second with a timeout of 10 s had 82 answers in 50 s, against 40 before, in one run each.

**Tests.** `TestBurstOfLongQueriesDelaysNoLookup` fails with option 0, and `TestOverloadOfLongQueriesFinishesSomeAndRefusesOthers` with option 3. [HANG-711](HANG-711.md) is what remains.

**Not shown.** The flood script of [HANG-200](HANG-200.md) passed with option 3: inserts kept at least 76% of their rate. With the chosen option it failed twice, at 15% and 21%.
During the first run other tests used its cores. During the second the load average reached 320, and the build before the fix failed beside it, at 13%. It has not run on a quiet machine.
