# LEAD-09: a stalled disk occupied ever more threads

**Found by** testing a suspected fault on real processes, with strace delaying one node's `fsync` or `pread64` for 30 s.

**Cause.** Each staged insert and each cancelled query left a thread in a system call. Go ends a process at 10,000 threads.

**Fix.** A node stages at most 256 inserts at once, and refuses a further one after 5 s. It refuses scans while 512 workers of cancelled queries remain, so they move to another replica.

| Stalled | Threads after 27 s, before | After |
| --- | --- | --- |
| Writes | 2,396, rising | 478, constant |
| Reads | 1,785, rising | 529, constant |

**Tests.** `TestStalledDiskOccupiesBoundedThreads` and `TestAbandonedWorkersAreBounded`.

Three other suspected cases ended no node of 2,048 MiB, in one run each. Twelve concurrent nested `arrayMap` queries peaked at 1,245 MiB, and the merge of 15 MiB keys at 1,922.
One row of 455 to 1,300 MB from `INSERT ... SELECT` got code 241, at 1,602.
