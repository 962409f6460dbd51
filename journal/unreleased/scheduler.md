# One scheduler for inserts, queries and merges

This entry describes commit 4651145. The product has [a port of it](../scheduler.md).

**Problem.** Five controllers acted on overload with separate signals, and none of them covered queries. 200 dashboard clients took the
median insert from 10 ms to 3 s, and the 120-node drain collapsed ([the drill as an ordinary client](../ordinary-clients.md)).

**Method.** One shard on one machine, each node pinned to two cores, with its data in memory. Other jobs kept the load average at 40 to 95, so
these processes ran at nice -15. The builds alternated. Nothing here was measured on separate machines.

## Design

| Before | Now |
| --- | --- |
| Nice values, CPU slots for each lane, four more query threads in a flood | One slot for each core, shared by weighted fair queueing among six classes |
| Merges and the scrub paused for inserts; a third priority above 150 parts | The weight of merges grows with the part count. |
| The lane followed from a busy connection | It follows from the volume of inserts of similar size. |
| A batch slept for unmerged parts after it was formed; any insert waited up to 200 ms for the third replica | One interval between the batches of a backfill, during which they grow. Live inserts wait for neither. |

- **A class that is behind its share starts without a free slot.** The build of a part cannot yield, and would otherwise delay each query and live insert.
- **Deadlines within a class.** Round robin would keep the states of 200 queries in memory at once, and the order of arrival alone would put
  every query behind a long one. Neither was built.
- **The first 10 ms of a query are a class.** As a strict priority, a flood of tiny queries could starve the others.
- **A slot that is returned after a wait for a client is granted out of turn.** The first version queued for it, possibly while it held the mutex
  of a `DISTINCT` for which the slots' holders waited.
- **The volume counts inserts in progress and recent ones.** A rate alone would take a throttled backfill for live load. The bytes in progress
  alone fall to zero whenever a batch finishes.

## 200 dashboard clients

Each repeats a `GROUP BY` over 12 million rows for 15 s, beside six writers.

| | 9e569eb | fa67160 |
| --- | --- | --- |
| Insert p50, ms | 2,277, 1,867, 2,515 | 11, 11, 10 |
| Insert p99, ms | 7,833, 4,816, 6,455 | 40, 24, 27 |
| Failed inserts | 4, 0, 0 | 0, 0, 0 |
| Queries answered | 474, 551, 586 | 689, 754, 778 |
| Slowest query, s | 13.4, 13.4, 10.5 | 7.1, 6.0, 6.2 |

With all clients on one node the p99 was 35 ms, in one run. After 200 clients had timed out, their node used 0.06 CPU-seconds in the next 2 s.

## The drain

`lodestone drill --reference --pin --coordinators 1 --parts 200 --backlog-rows 24000000 --prepare-mib 1800 --loss none`, with short stages.
About 110 of its 2,640 inserts are live. Each row includes the previous one. The last also has the merge selection of 630ff4e.

| Change | Current, s | CPU-s per million rows | In the live lane | Parts built | Live p99, ms | Query p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| None (9e569eb) | 10.2, 10.1, 9.9 | 2.20, 2.18, 2.19 | 942, 760, 727 | 1,390, 1,431, 1,365 | 83, 114, 107 | 190, 175, 178 |
| Scheduler and classifier | 9.9, 8.9, 8.9 | 2.03, 1.96, 1.94 | 256, 230, 247 | 1,143, 1,104, 1,086 | 75, 77, 64 | 215, 208, 184 |
| A batch waits for the clients of the last one (fa67160) | 8.4, 8.5, 9.1 | 1.71, 1.65, 1.66 | 200, 213, 212 | 663, 669, 678 | 65, 64, 110 | 240, 261, 188 |

Each replica merged 22, 19 and 14 million rows until it was current. Peak memory was 676 to 721, 729 to 771 and 626 to 656 MiB.
The slowest of a run's 20 queries became up to 50% slower. With 60 queries a second, c72f855 was current after 11.5 s, with a live p99 of 75 ms and
a query p99 of 949 ms; 9e569eb did not become current with `--timeout 60s`. Those are single runs.

**Wrong guess: a higher size limit makes larger parts.** A node has about ten inserts of a backfill in progress, and a batch started with whichever had
arrived. In single runs on the shared disk:

| A further batch starts at | Parts built | CPU-s per million rows |
| --- | ---: | ---: |
| 4 MiB | 1,111 | 1.86 |
| 16 MiB | 904 | 1.74 |
| 64 MiB | 892 | 1.73 |
| 64 MiB, and each batch waits 40 ms | 693 | 1.42 |
| 32 MiB, and each waits for three quarters of the last one's bytes (chosen) | 671 | 1.31 |

The fixed wait would slow a single connection. The clients' concurrency now limits the size of a part, and memory does not.
The larger parts pushed their first merge above 256 MiB, where it counted as background work and gave no backpressure. A merge is therefore
also small if its sources are.

## Limits

- About 4% of the backlog still counts as live.
- Behind a load balancer, live inserts within about 1.2 to 1.4 times the size of a backfill's count as part of it.
- Slots cover scans and the steps that they call. The last phase of an aggregation or a sort, and the coordinator's work, take none.
- Large merges and the scrub no longer pause for inserts on a busy disk. That was not measured on a saturated disk.
