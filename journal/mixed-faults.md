# Long runs with mixed faults

**Question.** Does a cluster recover by itself from overload and from full, slow and failing disks, with exact rows and without leaks?

**Method.** Two shards and three coordinators share three cores, and four in the later runs. Each node has 768 MiB, and an ext4 file system of 1,500 MiB on a real disk. Clients write to 13 tables, with streams, views, deletes, a TTL and DDL, and a checker compares their record with the promises.
Up to two faults overlap: overload, no bytes, no inodes, few descriptors, slow and stalled disks, failing system calls, pauses, isolation and wipes. The harness restarts a node that exits, and runs no repair command. Other tests loaded the machine throughout, at a lower priority from the third run on.

| | 56ea65e4 | 71ffe108, seed 9003 | 2a0647d9, seed 9004 |
| --- | --- | --- | --- |
| Duration | 26 minutes | **46 of 60 minutes.** It stopped at [HANG-941](bugs/HANG-941.md). | 60 minutes |
| Faults; observations | | 244; 1,934,751 | 453; 3,378,233 |
| Rows | Exact | Exact | Exact |
| Erasures | Finished | Finished; 280 acknowledged | Finished; 417 acknowledged |
| Recovery: median; 90%; slowest, s | | 1.6; 5.0; **143** | 0.8; 4.0; 10.2 |
| Exits of a node | | 6 | 25 |
| Stray files | [OTHER-814](bugs/OTHER-814.md) | [CRASH-945](bugs/CRASH-945.md) | CRASH-945 |

**The checker's reports.** The second run had eight stale marks that it does not allow. By the times in the logs, all fell in repeated elections of etcd, for which reads may be marked.
The third had 47 retries without a token that got code 117. Each came over half an hour after its first attempt, and after many changes of leader, so its age was [uncertain](../docs/clients.md#the-window). They stored nothing.

**Exits.** Of the 25, 22 followed a rename that failed with `ENOSPC` at the activation of a part, and 3 a failed sync. Both still end the process.

## A fourth run

b5bd84bc, with the fix of CRASH-945, ran for 60 minutes with seed 9005: 432 faults and 3,092,099 observations. Rows were exact, and all erasures finished, of which 420 had been acknowledged.
Recoveries took 0.8 s at the median, and at most 8.1 s. Nodes exited 27 times. No file of a projection or a query remained. The checker had three reports.

| Report | Cause |
| --- | --- |
| 63 retries with code 117 | The message of an uncertain age, as above, in the two that it printed |
| One expiry with code 246 | A failed read of a part. Not traced. |
| Stray files | One node kept 43 parts even after `TRUNCATE`: [OTHER-938](bugs/OTHER-938.md). All replicas of one shard also had a pack that `system.parts` did not name, until `TRUNCATE`. |

The levels after `TRUNCATE` were 71 to 81 descriptors, 102 to 152 MiB of heap, and 26 to 103 files.

## Levels

| Each node, in the third run | At the start | After 22 and 53 minutes of load | 90 s after all tables were truncated |
| --- | --- | --- | --- |
| Descriptors | 41 to 42 | 822 to 1,154; 1,096 to 1,194 | 72 to 78 |
| Heap, MiB | 6 to 7 | 166 to 410; 197 to 338 | 119 to 170 |
| Files | 15 to 16 | | 23 to 381 |

**So the levels do not return to those of a new node.**

| Remainder | What it is |
| --- | --- |
| Descriptors | About 30 more sockets, and the journal's tables |
| Heap | The largest items are the journal's memory table and caches, and each table's retained log. Each of those has a limit. The rest was not attributed. |
| Files | One node had 244 in `detached/`. A replica keeps each part that it could not read, until an operator [deletes it](../docs/runbook.md#a-corrupt-part). It also had 85 of a `FREEZE` whose `UNFREEZE` a fault had failed, and conditions of failed deletes, which go after 30 minutes. The others were CRASH-945. |
