# The loss and return of a zone with many tables (partly open)

## Problem

Four shards, five coordinators and 100 tables take 80 inserts a second. A zone, with etcd's leader, is killed or frozen for 20 s. Single inserts took up to 7 s and got code 242,
and the return was worse than the loss. With one table neither happened. Each failed or slow call to etcd was logged with its member and duration.

## Causes and changes

| Cause | Change |
| --- | --- |
| etcd drops a transaction that a member has forwarded to a former leader. Its timeout of 250 ms started again with each response for another table, so it took 1.8 to 7 s. | A higher Raft term in a member's response ends the transactions in flight there. |
| The campaigns of 34 groups each waited 1.28 s for a dead member, and a failure moved on to the next member without a probe. | The groups share one probe. The calls to a member end once it has timed out and missed a probe that another has answered. |
| A returning process made all 400 groups read the registry at once. If etcd had held an election, each then changed its epoch. | While another follower works, the reads are spread over 15 ms for each group, and the leader renews its stamp first. That equals a later return of the process. |
| The first insert into each table waited 0.6 s for its frozen leader, throughout the outage. | A node that does not answer is forgotten as the leader of all groups. |
| Retries of appends were not batched, so one timeout turned one call into 52. | They are batched. |
| When etcd was slow for all, followers replaced about 300 leaders. | A candidate whose own read was slow waits up to 2 s for the leader. |
| A returning node fetched for all tables at once. | Four fetches of a node run at once, each counted for at most 1 s. |

The changes were not measured one by one. The first four were measured together, and then all seven.

## Results

All 17 processes share the cores and the file system. The machine had a load of 40 to 200 from other work, so every figure is one noisy run.
Each cell has the p99 of an insert and the longest time without an acknowledgement, in seconds.

| Three cores, tmpfs, all shards together | Killed | Returned | Frozen | Returned | Errors 242 and 319 |
| --- | --- | --- | --- | --- | --- |
| Before | 1.4, 0.6 | 0.7, 0.2 | 1.9, 0.7 | 4.7, 0.5 | 116 |
| First four changes | 0.8, 0.6 | 0.1, 0.1 | 0.8, 0.7 | 0.2, 0.2 | 0 |

| With queries, worst shard | Killed | Returned | Frozen | Returned | Errors 242 and 319 |
| --- | --- | --- | --- | --- | --- |
| Four cores, tmpfs, before | 2.0, 0.8 | 0.5, 0.3 | 2.3, 0.8 | 0.7, 0.4 | 44 |
| The same, all changes | 1.0, 0.7 | 0.2, 0.2 | 1.0, 0.7 | 0.8, 0.7 | 1 |
| Three cores with the client, ext4, before | 1.5, 0.5 | 7.7, 2.1 | 3.7, 1.5 | 11.6, 4.6 | 324 |
| The same, all changes | 1.4, 1.2 | 4.0, 0.9 | 2.5, 0.7 | 11.4, 7.2 | 762 |

## Still open

On three cores and ext4, the steady load already takes over 80% of the CPU time. The return from a freeze then saturates it for about 10 s, and the changes do not help: runs of earlier stages stalled for 0.7 to 16 s.
etcd's leader gets the same share as each of 16 other processes, and its commits take 0.5 to 1.8 s. Leaders refuse inserts after 2 s, and the retries add load. The profile is flat, with staging and fetching at 8% each.
One likely part is not addressed: a member that has just resumed answers probes while it is far behind, so nodes keep or choose it. Separate machines were not measured.

## Wrong guesses

- Ending all calls to a member that had sent nothing since a timeout. When the whole ensemble was slow, that moved 52 calls around all five members. The member must now miss a probe too.
- The fsyncs of etcd behind those of the nodes. With the coordinators on tmpfs, the p99 of the return was still 9.8 s.
- A candidate that waited for the leader by ending its campaign. The other follower then campaigned, and its read was fast.
