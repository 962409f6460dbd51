# A long run with mixed faults

**Question.** Does a cluster recover by itself from overload and from full, slow and failing disks, with exact rows and without leaks?

**Method.** Two shards and three coordinators share three cores. Each node has 768 MiB, and an ext4 file system of 1,500 MiB on a real disk. Clients write to 13 tables, with streams, views, deletes, a TTL and DDL, and a checker compares their record with the promises.
Up to two faults overlap: overload, no bytes, no inodes, few descriptors, slow and stalled disks, failing system calls, pauses, isolation and wipes. The harness restarts a node that exits, and runs no repair command. Other tests loaded the machine throughout.

| | 56ea65e4 | 71ffe108, seed 9003 |
| --- | --- | --- |
| Duration | 26 minutes | **46 minutes of a planned 60.** The harness stopped at [HANG-941](bugs/HANG-941.md). |
| Rows | Exact | Exact, in 1,934,751 observations beside 244 faults |
| Erasures | Finished | All finished, of which 280 had been acknowledged |
| Stray files | [OTHER-814](bugs/OTHER-814.md) | None |

The second run also had these results.

- The median of 168 recoveries took 1.6 s, and 90% took at most 5.0 s. The slowest took 55, 62 and 143 s. Only the last is explained.
- Eight reads had a stale mark that the checker does not allow, because the harness had aimed no fault at etcd. [etcd had no stable leader](#the-stale-marks) during each.
- Nodes exited six times. A failed rename at the activation of a part, a failed sync and a full journal still end the process.

| Each node | At the start | 90 s after all tables were truncated |
| --- | --- | --- |
| Descriptors | 41 to 42 | 66 to 68 |
| Heap | 6 to 7 MiB | 87 to 144 MiB |
| Files | 15 to 16 | 26 to 242 |

**So the levels did not return.** In the first run, the heap was log entries and caches, and the files were damaged parts that a replica keeps in `detached/`, and conditions of failed deletes, which go after 30 minutes. The second run was not examined that far.

## The stale marks

The checker excuses a mark only during a fault that the harness has aimed at the registry. The eight others fall into two periods, in which the machine was so loaded that the coordinators missed their election timeout of 0.5 s.

| Period | Faults of the harness | Marked reads | Leaders that etcd elected | The nodes' logs |
| --- | --- | --- | --- | --- |
| 17:55:57 to 17:57:01 | Overload, no inodes | Four of `flood` | 7 in 49 s | Timeouts of all three members, and `etcdserver: no leader` |
| 18:26:03 to 18:26:25 | Stalled syncs on two nodes | Two of `copied`, and one each of `streamed` and `plain` | 4 in 11 s | The same |

After its start, etcd held no election outside 17:56 and 18:25 to 18:29, and no such mark appeared elsewhere. None of these tables has an insert queue, so [HANG-205](bugs/HANG-205.md) was a wrong guess.
The marks are those of [an etcd that refuses or delays reads](../docs/guarantees.md#reads), which the guarantee of fresh results excludes, and v0.4 has the same rule. The nodes do not log which of its cases a read has met, so that is inferred from the times.
Nothing was changed. A longer election timeout would spare some of those elections, and would lengthen every failover of etcd.
