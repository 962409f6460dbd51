# Placement without barriers in the catalog

This entry describes commit 4651145. That work is not in the product.

## Problem

The block ID fixed an insert's shard, so one faulty shard stopped every loader within 20 s ([the baseline](../ordinary-clients.md)).
[The model](../placement-model.md) gave ten rules and a plan. Reading the code against that plan, at the user's scale, showed three costs that a model of one ID hides:

| In the model | At 40 shards and 80 days, or 2.7 billion block IDs |
| --- | --- |
| Every uncertain epoch commits a barrier to the catalog | A cold start makes every group propose at once. 21 concurrent statements already took 8.4 s. |
| Every audit lists all IDs of the home | 70 million for each home, after every cold start, before any insert is visible |
| Revocation turns all of a shard's rows into pending inserts | 2 TB are read and written again. |

Those are estimates: that design was not built. [The rules that were](placement.md) keep its invariants.

## Decisions

| Problem | Chosen | Rejected, by argument |
| --- | --- | --- |
| A commit under a grant that a fork has lost | The ticket precedes the grant. An audit then fences in the owner's memory, since tickets end with the epoch. | Barriers, which the model needed only because a grant could precede the reservation. A logged fence for each pair of shards: 110,000 entries at 333. |
| An audit that is cheap when nothing was lost | Each owner keeps the highest grant of each home. If the home's log has it, nothing is listed. | Auditing only after `--assume-lost`, which would let a silent fork double rows for good |
| A snapshot from before a fork | Floors name the forks and voids themselves, as a set. | A version needs a catalog commit. The highest fork of each shard is masked by the second fork, which is the one that matters. |
| A second fork that adopts an abandoned branch | The same set: a history that lacks one of its own cuts claims its inserts again, and voids only the parts of those that it has lost. | Comparing positions in both directions. Each repair raised the position that the next check relied on. |
| Where pending inserts live | In a hidden partition. Fetches, drops, checkpoints, voids, salvage and `--from-parts` needed almost no change. | A second list in each partition, with its own file names |
| Salvage | It shares the replay code with resolution, and goes straight to the owner. | Making it pending first: three replicas would each write a copy. |
| Merging pending parts | No. An hour at 40 shards leaves about 900 in each. | A merged file can be removed only when all its homes are back. |
| Is a shard slow? | Its latency against the median of all shards, probed in the background | A fixed timeout, which hands everything off when all are busy |

**Wrong guesses, found while reasoning.** An existing assignment seemed to need no new entry. But replicas can disagree about a released one after an index transfer, so every
grant is logged. Reads of a single replica seemed to need no flush, but a job that reads each shard in turn would then miss acknowledged rows without a mark.

**Found by the tests.** On an overloaded machine a plain retry was handed off, and lost its duplicate header. That is within the rules, but a program may rely on the header, so
`distributed_foreground_insert` now has its ClickHouse meaning.

## Speed

Storage machines with 2 cores, generators with 8, all virtual and 2 ms apart, with TLS. **Each figure is one run.** The machines' speeds differ, and their network uses about 0.7 of the 2 cores.

**10 shards, no loss, 30 million rows each, with queries.** Other changes landed between the first two rows, so that gain is not the lookup's alone.

| Change | Current, s | Million rows/s |
| --- | ---: | ---: |
| Grants before the build | 32.7 | 10.4 |
| An unlogged lookup of the owner during the upload, and grants during the build | 29.7 | 11.3 |
| Also a further batch for each 6 MiB that wait, instead of 32 | 27.4 | 12.3 |
| The same with 2 MiB | 30.3 | 11.3 |
| `insert_shard_id`, with 32 MiB | 31.1 | 11.5 |

**Which inserts are assigned.** 1d0bdd6 stores a live insert in its home, which needs one entry. In alternating runs its p99 was 94 and 90 ms steady, and 249 and 233 ms in the drain. Assigning all gave
99, 100, 286 and 275. We assign all, because added, closed and nearly full shards would otherwise not affect the live load, which is most of a table's rows.

**Two disks at 15 MiB/s** first left about 78% at 10 shards. The likely cause: the shard recovered as soon as it got no rows, took rows again, and slowed everyone's grants. A backoff, and a latency
estimate that rises faster than it falls, gave about 85%. They were not measured apart.

**40 shards, the reference wipe.**

| Build | Change | Current, s | Million rows/s | CPU-s per million rows | Query p99, s |
| --- | --- | ---: | ---: | ---: | ---: |
| e033b0a | | 82.0 | 35.6 | 3.11 | 27.5 |
| 146ca48 | Resolution ignores other missing parts. Not verified. | 76.3 | 38.3 | 2.89 | 9.3 |
| 146ca48 | `insert_shard_id`. Not verified. | 66.3 | 47.3 | 2.38 | 2.2 |
| 79ade19 | The grant itself is asked for during the upload. It started late, so no replica lagged. | 71.0 | 40.3 | 2.82 | 11.6 |
| daf0f03 | Such grants wait 30 ms for another transaction: 1,920 instead of 2,090 a second | 72.0 | 40.3 | 2.93 | 23.8 |
| 1b13a39 | Smaller batches of the resolver, and at most six probed shards | 68.8 | 41.4 | 2.65 | 3.4 |

**Ordinary clients are still 4% slower than those that name a shard**, although they were not at 10 shards. A batch there has four homes, and each entry took 68 ms. Early grants ended that wait, and
the nodes' cores became the limit. I did not find which part of the further 0.3 to 0.5 CPU-seconds is the three small calls of each insert. The first 7 s after the restore also run at two thirds of the rate.

**Queries stalled for 10 to 22 s after each restore.** Wrong guesses: a storm of handoffs (22 for each node), and a leader that lacked parts. The log of daf0f03 named one resolver, whose
single batch of 114 parts was restarted by concurrent retries of its inserts for 19 s. Batches now end at 128,000 rows. The next run had a p99 of 3.4 s.

**Faults at 40 shards.** On e033b0a without queries, two nodes that were cut off and two slow disks each left 94% for 30 s. On daf0f03, a shard that was restored 30 s late left 39.8 million rows/s,
and the cluster was current after 72.7 s. On 146ca48, reads were fresh 5 s after a 10-minute absence, during which no second had less than 93% of the live rate. All were verified. One further run
failed its verification with rows of the run before it, whose partition my script had dropped too early.

**333 shards are a regression.** 999 processes ran on 119 two-core machines, with 2,000 parts, 2,000 live rows a second and a backlog of 1.5 million rows for each shard. Neither run finished or was verified.

| Build | Writes resume: median and slowest, s | Registry transactions a second, and cores | Median steady insert, ms | Median steady query, s | Seeding, s |
| --- | ---: | ---: | ---: | ---: | ---: |
| 7db1556 | 1.9, 22.2 | 700, 4.6 | 82 | 2.6 | 16 |
| 1b13a39 | 4.1, 44.8 | 2,140, 7.1 | 291 | 6.4 | 60 |

On 1b13a39 an `ADD COLUMN` also stayed pending in about 100 shards. On caa3149, where a node probed every failed shard, the restore had not started after 60 s.
The remaining cause is not measured. I suspect the connections and flushes between all pairs of shards.

**The builds from 59b54cd up to 9a98b98 ran no large merges.** 59b54cd added a third merge lane, and an array literal left its wakeup channel nil. No test merges parts above 32 MiB. The wide benchmark's `OPTIMIZE`
timed out, which I first blamed on a merge that held a CPU slot while it waited for memory. The runs above were not repeated, and may understate the CPU time.
