# Who gets the CPU in a flood

**Problem.** The 40-shard drill missed two targets: dashboard p99 of 6.1 s in the drain (3 s required), and live insert p99 of
138 ms when steady (100 ms).

**Method.** One shard of the reference drill on three 2-core machines, with timers around each phase of a query and an
insert. Three such sets, A to C, ran side by side, each with another build. Their speeds differ by up to 25%, so only figures
of one set compare. Each figure is one run. The development machine had a load average above 100 and settled nothing.

## Where a query's time went

| Suspect | Measured in the drain | Verdict |
| --- | --- | --- |
| Confirming freshness | 20 ms at the median and 133 at most; the wait for the position 3 and 160 | No |
| Garbage collection | The mark workers do not appear in a 15 s profile | No |
| Merged parts dropped from the page cache | Scan threads were blocked for 19% of their time with the drop, and 22% without on another set | No |
| Too much work | The traffic panel scans the whole backlog at 11 ns a row | Yes |
| Small parts | 500 to 1,300 in the partition, rising until the flood ended | Yes |
| CPU share | A scan thread ran for 16% of its time, and was runnable without a core for 65% | The main cause |

During a scan of 460 ms, the two cores had 920 ms to give. The query got about 150, builds and merges 135 (already at low
priority), and receiving, decoding and storing the flood 250. The process did not get the rest, which includes the virtual network.

## Changes

| Change | Set | Query p50 / p99, ms | Time to current, s |
| --- | --- | --- | --- |
| None (de520b6) | A | 861 / 3,815 | 72.2 |
| The faster `GROUP BY`, nice values, preloaded footers and 8,192 open parts | A | 691 / 2,320 | 72.5 |
| | C | 553 / 1,886 | 57.8 |
| Also 4 more query threads in a flood (chosen) | C | 341 / 996 | 54.8 |
| The same with `GOMAXPROCS` 16, not 8 | A | 373 / 1,291 | 70.3 |
| 10 more threads and `GOMAXPROCS` 24 | B | 369 / 922 | 65.8 |

The last two rows peaked at 1,560 MB against 1,210 to 1,340, and had a live insert p99 of 421 and 520 ms against 255 to 400.

- **Nice values** (`internal/foundation/cores`). I expected these alone to give a query the cores. They do not: most of the flood's CPU
  time is in goroutines that wait on sockets, which cannot be confined to threads. Their gain was not measured apart from the
  other three changes of their row. On a machine that other processes saturate, backfills and merges now get less of it.
- **More threads** claim a larger share at equal priority. Raising the query's priority would need a privilege.
- **`GROUP BY`.** With 3% clicks, runs of the event type are just too short for the path for runs, so the panel paid for that
  and for the hash table. A cache of key pairs and a striped counter cut it from 236 to 137 ms of CPU for 21 million rows. A
  first version required one key to be constant in a block, and reached only 192 ms. In the drill, live rows put a second
  time bucket into most blocks.

Rejected:

| Option | Result |
| --- | --- |
| `SCHED_IDLE` for builds and merges | A scan's wall time was 3.7 times its CPU time, against 5.9 in a longer run of the same set. Continuous queries would starve the drain. |
| A 5 ms time slice for those threads, so that others preempt them at once | 5.9 times with it, 4.9 without, on different sets. No gain shown. |
| Scans on threads of nice 1 with that slice, for the sake of live inserts | Steady p99 151 ms, against 105 on another set. No gain shown. |
| Pausing the flood in the whole shard during a query | Not built. Some replica runs a query nearly all the time. |
| A cache of each part's aggregate states | Not built. It is the likely way to the goal of 0.5 s. |

## Merges fell behind without limit

Nothing slowed a backfill before the limit of 5,000 parts, which refuses live inserts too. Now each bulk batch waits 2 ms for
every part above 300, up to 2 s. Waiting batches also grow, so they make fewer parts. 40 million rows, one core for each node of
the development machine, in the order of the runs:

| | With the delay | Without | With |
| --- | ---: | ---: | ---: |
| Parts that a query saw, median / most | 416 / 691 | 645 / 1,309 | 404 / 636 |
| Time to current, s | 23.8 | 28.1 | 23.8 |
| CPU-seconds per million rows | 1.89 | 2.18 | 1.93 |

The delay follows the merges of the node that received the insert. It does not apply to inserts of up to 256 KiB, whose
forwarding has a timer of 300 ms.

## The steady p99

The median insert takes 40 to 50 ms, most of it round trips of 3 ms: 6 to receive, 3 to reserve, 1.5 to build, 10 to stage and
16 to commit. The stage has only 200 inserts for each shard, so its first seconds decide the p99:

- The first query on each replica read 30,000 footers, for 1 to 2 s on both cores. They are now preloaded at low priority, and
  the slowest steady query fell from 1,307 to 126 ms. A query within seconds of a start still pays.
- The first insert through each node takes 70 to 180 ms. It opens connections and touches new memory. This is not fixed.
- One run had an insert that took 225 ms to arrive. A TCP retransmission is my unconfirmed explanation.

Inserts over 75 ms were 13 of 200 before the changes, and 4 and 5 after them. My own probe spoiled a later series: polling
`system.parts` every 1.7 s delayed one insert by 100 ms each time.

## A thousand connections

A connection without history started in the live lane, so a backfill on 1,000 connections filled it. On the 2-core machines,
live inserts then took 4.8 s at the median, though the load generator was saturated too. A new connection now counts as busy
while a quarter of the live lane is in use. With the backlog encoded in advance, on the development machine, live insert p99
was 228 and 334 ms against 2,785 and 2,842.

## Stalls

**A frozen node.** The live inserts that took 3 s were sent to the frozen process, and the client waited for it to wake up. No
server can answer those. With `--attempt-timeout 1s` the client retries elsewhere, and no insert took over 1.32 s in 12 runs.
The drill's default stays 15 s.

**The etcd leader.** An election takes 0.5 to 1 s. Meanwhile each attempt failed, moved to the next member and got a longer
timeout, so the fourth returned to the dead leader and waited there from 1.125 to 1.75 s.

| Option | Killed: longest stall | Frozen |
| --- | --- | --- |
| Rotation | 1.65 s in 12 runs | 1.72 s in 6 |
| Skip a member whose connection has failed ("Skip etcd members that have no connection", cd9a781) | 1.17 s in 12 | 1.77 s in 6 |
| Probe with a local read before a retry (chosen) | 1.14 s in 6 | 1.19 s in 6 |

The goal of 0.5 s needs a shorter election timeout. I left it at 500 ms, because a restore's load must not depose the leader.

## A rebuild on a saturated disk

**Problem.** On a disk of 50 MB/s in a flood, an emptied replica fetched 2,700 small parts but only 89 MB in 35 s, and reached the
cap when the flood had ended. We concluded that a flood starves a rebuild. That was half wrong: the 3,000 seed parts are 89 MB, and
they ran out just as the flood ended. With a longer flood, the same code went on to the large parts and finished after 73 s, 44 s
before the flood did.

**Method.** 3,000 small parts and 10 million rows, then a flood of 40 million, with one replica emptied after 10 s. Timers were
put around the phases of each fetched batch. Three sets of three 2-core machines with capped disks ran the builds in rotation. The
rehearsals used the development machine, with ext4 on a loop device over a FUSE file that passes 50 MiB/s. They reproduced the fault.

| Suspect | Measured before the change, in three runs | Verdict |
| --- | --- | --- |
| The source's reads | The small parts' fetches waited 0.5 to 0.7 s for the peer, of 57 to 64 s. The source had the files in its page cache. | No |
| The order | Partition order put the small parts, a tenth of the bytes, first. They occupied both fetches for 30 s, at 3 MB/s. | The main cause |
| Syncs of small files | A batch of 64 waited for the disk three times: for one of 32 sync slots, for its last syncs, and for the directory. It took 1.1 s. | Yes |
| Pushes of new parts | They take 27 to 31 MB/s. The disk serves writers in proportion to their queued bytes, and two fetches queue few. | In part |
| The replica's own merges | 10 to 13 MB/s | Not the limit; see below |

"Net" is the bytes fetched, less the new parts that the replica missed meanwhile and has to fetch too. "Rebuilt" is the first time
with at most 5 parts missing. Each row adds one change to the previous one. Every run's rows were verified.

| Change | Fetched after 35 s, MB | Net | Rebuilt, s | Backlog acknowledged, s | Time to current, s | Live insert p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| None (7718056) | 176, 170, 125 | 132, 101, 13 | 66, 69, 66 | 63, 63, 61 | 91, 94, 92 | 1,371, 1,241, 1,339 |
| One fetch for large parts, one for small | 361 | 272 | 72 | 78 | 94 | 1,289 |
| Two of each | 560, 590, 510 | 452, 446, 431 | 64, 58, 65 | 72, 75, 74 | 91, 91, 91 | 1,243, 1,844, 982 |
| 256 sync slots and batches of 128 (chosen) | 534, 582, 559 | 441, 449, 479 | 54, 53, 56 | 86, 71, 84 | 94, 89, 92 | 1,377, 1,868, 1,354 |

- Separating the sizes restores the rows early, but hardly ends the rebuild sooner: the large parts lengthen the disk's queue, and the
  small ones then took 51 to 68 s. With the slots they take about 31 s again.
- The bandwidth comes from the backfill, which is acknowledged 10 to 25 s later, and from merges: the replica peaked at 1,360 to 1,600
  parts, against 1,130 to 1,200. The time to current is unchanged, because the disk writes the same bytes.
- A node can now have 256 threads in `fsync` while it fetches small parts on a slow disk.
- Two of the six runs with four fetches had a live insert p99 above 1,800 ms, and none of the three before. The runs are too few to
  tell whether that is a cost.

Rejected:

| Option | Result |
| --- | --- |
| Every merge waits for running fetches, up to three quarters of the time | One rehearsal, with two fetches of each size: 632 MB after 35 s against 581, rebuilt in 56 s against 60, and 1,569 parts against 1,340. I expected much more, but merges were already down to 6 MB/s, because the leader skips rows that a replica lacks. It would also slow merges during a rebuild that the network limits. It was a patch of three lines, and was not committed. |
| The largest part first | Not built. A flood keeps producing missed parts of megabytes, so the small ones could starve. |
| The fewest copies first | Not built. After the loss of one disk, nearly every missing part has two copies. |
| Delaying the backfill during a rebuild | Not built. Inserts and under-replicated parts have the same rank, and now get 26 and 18 MB/s. |

**The ordinary drill** (`lodestone drill --reference --pin`) shows no change. On one 8-core machine, the time to current was 36.5 and
34.9 s before, alternating with 36.3 and 35.1 s with four fetches, and then 33.2 s with the slots too. A second machine was too noisy
to tell: 19.0 and 26.3 s before, and 32.1, 23.7 and 27.5 s with four fetches. All runs fetched 1.00 of what they lacked.

The simulator's parts are all small, so its 20,000 schedules from seed 2,000,000 cover the four fetches but not the two sizes.
1,500 of them also passed with the boundary lowered to 2,500 bytes. Four fetches were not measured on a slow link, of which they can take
a larger share than two.

`TestDrillPhasesRunAlone` failed once with this change, at a load average of several hundred, as an "implausible result" of a drill
that had passed. I had truncated the line, so the field is unknown. It did not recur in 16 runs. My unconfirmed guess is a metrics
sample that timed out, which leaves a counter at 0.
