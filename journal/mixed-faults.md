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
- Eight reads beside a valid registry had a stale mark that the checker does not allow. The two that it prints met overload and a lack of inodes. They are not traced. 10cd59a2 has since narrowed [the mark](bugs/HANG-205.md).
- Nodes exited six times. A failed rename at the activation of a part, a failed sync and a full journal still end the process.

| Each node | At the start | 90 s after all tables were truncated |
| --- | --- | --- |
| Descriptors | 41 to 42 | 66 to 68 |
| Heap | 6 to 7 MiB | 87 to 144 MiB |
| Files | 15 to 16 | 26 to 242 |

**So the levels did not return.** In the first run, the heap was log entries and caches, and the files were damaged parts that a replica keeps in `detached/`, and conditions of failed deletes, which go after 30 minutes. The second run was not examined that far.
