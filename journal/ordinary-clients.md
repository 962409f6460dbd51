# The drill as an ordinary client

Every earlier drill named its shard with `insert_shard_id`, so a slow shard delayed only its own clients. An ordinary client names
none. The block ID then fixes the shard, and each connection meets the worst of 40 shards within about 40 batches.

## Decisions

Only the chosen options were built.

| Problem | Chosen | Rejected |
| --- | --- | --- |
| A generator's batches can be in any shard | Each generator lists what it sent and what its shards store, and `drill report` compares the lists. Each replica is read once: about 30 s for 120. | Each generator reads every replica, which is 20 scans of each. Copying all records to all generators adds a step. |
| A shard is not current while any generator can still send to it | A barrier in etcd after the drain, and another before the verification | Stopping a shard's clock with its own share, which understates the time |
| When the backlog starts | With the clock | After the shard's probe: the share of a shard that waits for its holder would never start. |
| The load balancer | Each generator counts its own outstanding inserts | A proxy for all, which would carry 2.6 GB/s. With 64 connections and 120 nodes for each generator, ours is close to a random choice. |
| A slow shard on one machine | Two replicas are paused for 240 ms of every 250: 51% of the healthy rate, with 3 shards on 3 cores | 90 ms of every 100 left 98%. |

## Method

120 storage machines with 2 cores, 5 coordinators with 4 and 20 generators with 8, all virtual, 2 ms apart, with TLS between the processes. Their
network uses their own cores, and their speeds differ. All 40-shard runs had the same machines. The servers were 7db1556 or 0ba4f54, which has the new catalog
and recovery rules; the generators were 0ba4f54 with `--routing balanced`. **Each row is one run**, and the numbers give their order.

| Run | Flags of `drill load --reference` | Operator |
| --- | --- | --- |
| Wipe | `--degraded 15s --second-table` | Kills each shard's leader at 20 s and starts it at 37.5 s. It lacks 1.8 million rows. |
| Cold start | `--loss external --steady 3s --degraded 6s --outage 10s --lag-rows 20000 --backlog-rows 3000000 --second-table` | Kills every process at 12 s, empties the page caches, and starts all at 19 s in `auto` mode |
| Fault | `--loss none --steady 3s --backlog-rows 30000000 --query-rate 0` | Applies it to two nodes of shard 10 for 30 s, from about 13 s into the drain |

The generators began the steady stage up to 5 s late, which shortened only that stage.

## The reference wipe fails on both builds

| Run | Servers | Result |
| --- | --- | --- |
| 1 | 7db1556, 8 GiB disks | Writes resumed in 5.1 s. The rate was 30 million rows/s at first, and fell to the live load's 2 million after about 100 s. Two replicas of shard 16 filled their disks, with 7.1 GB where other shards had 3.8. Never current. |
| 2 | 0ba4f54, 24 GB disks from here on | The rate fell to the live load after about 90 s, with codes 285 and 252. A query got no answer for 200 s, which failed one generator. The others had their backlog acknowledged after about 282 s, and my time limit ended them. Two replicas of shard 22 held 14.9 GB, and most nodes 4. |

No fault was injected, and neither run was verified. **Wrong guess: the small disks.** Run 2 had room and collapsed in the same way.

The dashboard's latency rose from 2 to 15 s before the collapse. From then on each attempt reached its timeout and was repeated, while two new queries
arrived each second. Without queries, none of three runs collapsed.

## Why it collapses

Five further wipes ran on another set of such machines, each with new data directories. Every node's metrics were sampled each 5 s, and it took three
CPU profiles of 6 s. Run 12, on 22e0072, collapsed again. There are two causes, and one amplifier.

1. **Leader discovery floods a slow replica with TLS handshakes.** A request that takes over 400 ms starts a discovery round about every 50 ms. A round ends with the
   first answer and leaves its call to the slow replica running, so the next one opens another connection, from each of 120 nodes. In run 12, one follower accepted
   570 to 890 connections/s from the first seconds of the drain, where 1 to 20 is usual. Handshakes were 55% of its profile, and merges 4%. It stopped staging, and lacked
   up to 1,299 parts. The slow replicas of runs 1 and 2 had accepted 144,000 and 115,000 connections, and most nodes about 6,000.
2. **Nothing slows the inserts of a shard whose merges are behind.** The delay above 300 parts follows the merges of the receiving node, which is in another shard
   39 times of 40. It also applies only to the bulk lane, and a balanced client has no busy connection: in run 2 the live lane saved 398,517 inserts, and the bulk lane 41,829.
   Most of the backlog is therefore built at a priority above that of merges. The slowest shards took about 750,000 rows/s and merged 100,000 to 300,000, up to the limit of 5,000 parts.
3. **Queries have no admission control.** On such a shard they pass the client's 15 s, and each retry runs on all 40 shards again. In run 14 one node had 178 running
   statements. Queries were 78% of its profile, and merges 1.4%.

**Wrong guess: merge sources fill the disk.** The two replicas with 14.9 GB had staged 16.3 and 15.2 GB, against at most 4.7 on healthy shards, and had merged the usual 3.2 GB.
The excess matches the staged parts of refused inserts: code 252 is decided at the commit, after staging. Such files stay until every lower ticket is closed, which takes
10 minutes if a release is lost. That last step is from the code; I did not list the files.

| Run | Change to 22e0072 | Current, s | Most parts | Query p99, s | Live p99 in the drain, s | CPU-s per million rows |
| --- | --- | --- | ---: | ---: | ---: | ---: |
| 12 | None | Collapsed; stopped at about 135 s | 3,481 | | | |
| 13 | Discovery rounds share the running call to a replica | 122.1 | 5,529 | 12.7 | 1.9 | 4.42 |
| 14 | Also, the shard's leader limits the rate of the bulk lane above 300 parts | Collapsed near the end; stopped at about 160 s | 5,547 | | | |
| 15 | Also that of the live lane above 1,000 | 127.0 | 2,208 | 4.5 | 8.3 | 4.52 |
| 16 | As run 15 | About 150 | 1,724 | | | |

Runs 13 and 15 verified 120 replicas. Run 16 finished, and each generator's `drill verify` passed, but I lost its reports before `drill report` had compared them.
Its time is an estimate from the nodes' part counts.

**Wrong guesses:** that the first change is enough, although it ended the handshakes; and that the backlog runs in the bulk lane, so the limit of
run 14 did nothing. The limit of run 15 costs live latency, because live inserts into a slow shard wait in one queue with the backlog; 1,496 attempts got code 252.

The change of run 13 is f0c7898. That of run 15 is c74d57d, which d4fa53f reverts because of its live latency.

Not built: recognizing a balanced backfill, admission control for queries, and prompt removal of refused parts. The changes were not measured without queries or with `--routing shard`.

## The wipe with `--query-rate 0`

| Run | Servers | Resume, s: median, slowest | Current, s: median, slowest | Healthy million rows/s | CPU-s per million rows | Live p99 in the drain, ms | Peak MB |
| --- | --- | --- | --- | ---: | ---: | ---: | ---: |
| 6 | 7db1556 | 1.5, 2.8 | 78.7, 82.0 | 35.9 | 3.21 | 1,037 | 1,115 |
| 11 | 0ba4f54 | 1.7, 2.9 | 77.7, 83.7 | 37.0 | 3.17 | 957 | 1,087 |
| 3 | 0ba4f54 | 1.7, 5.9 | 94.7, 96.3 | 37.0 | 3.53 | 10,765 | 1,589 |

All three verified 120 replicas. Runs 6 and 11 had new data directories. Run 3 followed run 2 and a drop of its partition. Two nodes that had held 14.9 and 7.5 GB
then took 13.4 and 6.3 s to start, against a median of 0.4 s; I did not find out why. Their generators sent the restore 22 and 12 s late, and the whole cluster fell to the live rate meanwhile.
The times of those four shards count from their own restore.

## Cold starts

| Run | Servers | Registry | Until a shard takes inserts, s: fastest, median, slowest | Current, s |
| --- | --- | --- | --- | ---: |
| 7 | 7db1556 | Kept | 5.0, 6.2, 12.0 | 16.2 |
| 4 | 0ba4f54 | Kept | 6.9, 8.4, 14.3 | 18.9 |
| 8 | 7db1556 | Erased | 3.0, 4.6, 12.7 | 16.3 |
| 5 | 0ba4f54 | Erased | 4.3, 7.3, 12.2 | 15.8 |

One verification after each build's second run covered both. The median shard of 0ba4f54 is 2 to 3 s later. In run 4, shard 1 took inserts 5.3 s after it had a leader,
and logged that it waited for the catalog. These times are not comparable with those of `--routing shard`, because 1,280 connections now send the backlog to starting nodes.

## One faulty shard, on 7db1556

| Run | Two nodes of one shard | Million rows/s: healthy | Mean in the fault | At its end | Time to fall to the live rate |
| --- | --- | ---: | ---: | ---: | ---: |
| 9 | Cut off from all machines | 32.9 | 14.8 (45%) | 1.9 (6%) | 20 s |
| 10 | Disks at 15 MiB/s | 35.3 | 15.0 (42%) | 1.9 (5%) | 17 s |

One verification after run 10 covered both. The mean depends on the fault's length: 1,280 connections send about 40 batches each, or 500 million rows,
before all are blocked. A fault of 10 s would have shown about 90%. `longest_insert_stall_seconds` stayed under 0.5 s, because live inserts into other shards succeed.

## Trials on two shards

With 4,000 parts and a backlog of 5 million rows per shard, or 3 million in a cold start with an erased registry. All four passed.

| Servers | Wipe: resume, current, s | Cold start |
| --- | --- | --- |
| 7db1556 | 0.8, 7.7. The killed leaders restarted too early, and lacked nothing. | 2.2, 5.9 |
| 9bc0680 | 0.5, 7.8 | 2.4, 8.1 |

Not measured on separate machines: `sticky` and `shard` routing, a shard that waits for its holder, and the faults on 0ba4f54.
