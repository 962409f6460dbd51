# One scheduler for inserts, scans and merges

**Problem.** Nice values, CPU slots for each lane, slots for scans, four more query threads in a flood, and pauses of merges each acted on a signal of their own.
Behind a load balancer no connection is busy, so most of a backfill counted as live, and was built at a priority above that of merges
([the drill as an ordinary client](ordinary-clients.md)).

**Choice.** The scheduler and the classification by volume of 4651145, whose [entry](unreleased/scheduler.md) has the design and the gain of each.
All five mechanisms are removed. [The relay's entry](insert-relay.md) has measurements of this build.

## What differs from 4651145

| There | Here | Why |
| --- | --- | --- |
| A task's deadline advanced by four times its slot time. | The first 100 ms run in the order of arrival, and then tasks take turns. Scans always do. | With scans of 2 s at four times the capacity, and the admission below, 14 of 200 exceeded their client's 15 s and 39 finished. Taking turns, none does and about 50 finish. |
| Up to 1,000 scans waited. | The two stages of admission and the refusal after 5 s of the scan slots remain, inside the scheduler. | Without them every query of an overloaded node times out. [The queue of queries](query-overload.md) has since replaced both. |
| A class that was ahead gave its slot up at the next call. | At the end of its time slice of 4 ms | A streamed scan releases its slot after each block. Beside a long scan, 100 small parts took 388 ms in place of under 20. |
| Any number of workers could resume out of turn. | One beyond the slots | The inserts that a batch frees are admitted together, and their data arrives together. Four busy cores showed no change in the live p99. |
| The task counted its slots, and `Suspend` relied on the caller holding one. | Each goroutine has a `Worker`, whose release is idempotent. | Only scans take slots, so the operators need no hooks. |
| The node delayed backfills for its own merges. | The leader of the shard does. | The node is usually in another shard. |
| A flow was a backfill above 4 MiB. | Above 2 MiB for each core, and at least 4 | Ten times the live rate would otherwise count as a backfill on eight cores. |

The figures of the table are from the package's tests, on a simulated clock.

## Limits

- Behind a load balancer, live inserts within about 1.2 to 1.4 times the size of a backfill's count as part of it.
- The build of a part does not yield. A class that is behind starts beside it, and the kernel shares the core.
- The last phase of an aggregation or a sort, the coordinator's merging and `numbers()` take no slot.
- Large merges and the scrub no longer pause for inserts on a busy disk. That was not measured on a saturated disk.
