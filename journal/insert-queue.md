# The insert queue

## Problem

A token selects one shard. A loader that sends its batches in order soon reaches a batch of a shard that is down, and stops there, so one
shard of forty stopped the whole load. A slow shard set the pace of all in the same way. [The page](../docs/insert-queue.md) has the behaviour.

## Where a queued insert is kept

| Option | For | Against |
| --- | --- | --- |
| A spool on the receiving node | Simple | One disk has an acknowledged row, and no query can know of it. |
| An internal table with groups of its own | Separate from the table's code | Twice the groups, so twice the registry transactions of a restore. Each drop must be ordered against a second log. |
| **Hidden partitions of the same table in another shard** | No group, key or transaction is added. Restore, salvage, drops and deletes cover it, because it is an ordinary insert. | Each reader of partitions must skip them. |

Only the home deduplicates. So the attempts of a token need not meet in one queue, and no decision about a bypass needs agreement between nodes.

## How a query knows that it is complete

A query reads its shards at different moments. It can read the home before a delivery, and the queueing shard after the removal.

| Option | Verdict |
| --- | --- |
| Ask all shards for their queues first | A round trip for each query of a healthy cluster |
| A cached count, or a time of the last delivery | Wrong after a fork, or with clocks that differ |
| **Each shard reports its queue, and a position of each home that includes its deliveries** | One position for each home that it has ever served, so 16 at most while the table keeps its shards |
| Read the queued rows in place | Not built. Each queued token would have to be looked up in its home at the query's snapshot. |

Without the last option, a query waits for the backlog of a slow shard, and gets code 369 after 10 s.

## When a shard is slow

A fixed timeout would queue everything in a saturated cluster, and double the bytes that it writes. So slowness is relative to the
median of the other shards, and at most a quarter of them are bypassed for it. A node that hears from no shard blames none.

**Wrong guess: latency shows a slow shard.** Loaders that send in order collect at the weakest shard, so its latency is always many times the median.
On 120 machines without a fault, that rule began 1,356 bypasses in 40 s and queued 5% of the inserts. The drain was no faster, and the dashboard p99 rose from
2-5 s to 23 s, because a bypass lasted until the deliveries had caught up, which the weakest shard never did. Now the probe also returns the rows that the
leader has committed in the last second, and a bypass ends by time.

**Wrong guess: a low rate for one second shows it.** That rule began 62 bypasses in the first 40 s, and 1,390 by the end, with a dashboard p99 of 40 s. They rose when the weakest shards
reached 300 parts, from which a leader spaces its batches. Such a leader now reports its peak, and the threshold is an eighth of another shard's peak in place of a quarter.

Deliveries were first paced as a backfill. After one short bypass on 120 machines, queries then took 4 to 11 s for half a minute. A backlog of up to
256 MiB in one shard is now paced as live inserts are.

**Wrong guess: a probe after 250 ms is rare.** With 999 nodes on 120 machines the median insert took longer than that. The probes doubled the connections of a node, the median rose from 269 to 469 ms,
and a wipe was current after 136 s in place of 61. The first probe now waits for three times the median of the other shards. A frozen shard is therefore noticed later in a busy cluster.

**Wrong guess: that was enough.** A node that has just started has no median. In a cold start of 999 nodes, one took 22 shards for dead and had 842 connections, against 213 without a queue.
The drill timed out after 120 s, without a resume for a fifth of the shards. With a budget for examinations, the slowest resumed after 35 s. Before the queue it was 19 s.

## What the simulator and the tests found

- An attempt that the node had abandoned could reserve again after a `DROP PARTITION`, and return the dropped rows. It now ends with its ticket.
- An abandoned attempt counted as refused, although its batch could still commit. A forward that then found those rows called a new insert a duplicate. The drill with 999 nodes found it.
- A shard that waits for a replica with unique rows answered as one with a damaged registry does, and was not bypassed. Its refusal now tells them apart.

## What is weaker than without a queue

- A conflict of a token is found after the acknowledgement. Of two queued inserts with one token, the later can be delivered first.
- A read with `read_scope = 'replica'`, and a `FREEZE` of one node, need up to 16 other shards. A shard cannot know that it was bypassed. They first did not ask,
  and an independent check found acknowledged rows absent from both.

## Measurements

| What | Method | Result |
| --- | --- | --- |
| The rate of in-order loaders while one of 40 shards is dead, frozen, or paused for 240 ms of every 250 | The drill on 120 machines, 15 s each, one run, with the first rule for slowness | 97%, 97% and 92% of the healthy rate |
| The same with the final rules | One run, on the same machines | 101%, 92% and 87%. The longest wait for one batch was 14 s, in a run that also lost two zones. |
| The same pause without a queue | 10 shards on one machine, whose disk limited the rate | 35% |
| The first fresh read after a shard was down for 10 minutes | Two shards at 50,000 rows/s each, so that one delivers all 30 million rows. Six nodes on four busy cores. | 21.6 s after its nodes were ready. With one delivery at a time, the replicas were current after 43 s. |
| The parts of an hour of live load | 72,000 parts of one row, in two shards | The latency of an insert did not grow with the queue. The first fresh read took 3 s. |
