# LEAD-12: a backlog over many partitions merges slowly, but ends

**Found by** an independent test of many partitions.

**Trial.** One shard of real processes with 2 cores each took 1,200 inserts in 35 s: three parts in each of 20,000 partitions. Two key lookups a second ran for the first 78 s.
All replicas had one part in each partition after 386 s, and the row count was right. That is one run on a shared machine.

| Pending merges | Queries | Merges a second |
| --- | --- | --- |
| 19,500 | Yes | 24 |
| 17,000 | No | 35 |
| 10,000 | No | 76 |
| 5,000 | No | 110 |

**Cause.** `selectMerge` sorts, copies and compares all pending merges under the group's lock to choose one, so the total time is quadratic. That was over 90% of the
merge workers' CPU time. The lookups, which open every part, took over 40% of the node's, and a quarter of them exceeded their 15 s.

**Decision.** Merges advanced beside the queries, and each makes the next one cheaper. The product is unchanged, and the README lists the time as a limit.
[A sorted queue](../unreleased/many-partitions.md) would remove it.

**Not tried.** Queries until the end, and thousands of failing merges: `forgetFailures` searches the pending merges for each of those.
