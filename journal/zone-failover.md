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

## The return from a freeze

Those changes did not help on three cores and ext4, where the steady load takes over 80% of the CPU time. Logging each call to etcd showed more causes.

| Cause | Change |
| --- | --- |
| Each group read all its keys every 4 s, in up to five calls, and its appends waited. At 0.5 to 1 s for a call, a group did little else. Those reads were half of all calls. | An append ends such a read after 50 ms. While etcd is slow, groups omit up to 7 of 8 at random. A longer interval would make all read at once when the latency falls. |
| A member that had just resumed answered probes while it was 2,500 entries behind. | A probe passes over a member that lacks a revision which the node has seen. |
| All groups updated the record of the returning replica, each in its own call: 564 transactions in the first second, of which nearly all timed out. | They are batched like appends: 133 calls. |

The longest stall of a shard after the return, in seconds, on an otherwise idle machine, alternating. The second row has the first two changes, but not the third.

| | Three cores | Two cores |
| --- | --- | --- |
| 67d36b3c | 0.5, 0.8, 1.9, 2.5, 3.7, 8.1 | 1.4, 4.5, 8.6 |
| After | 0.3, 0.4, 0.7, 0.7, 1.1, 1.6 | 1.5, 6.5, 7.0 |

On three cores, the failed attempts of a run fell from up to 1,114 to at most 3.

## The loss of a zone with one table

The drill's stall counted acknowledgements from any shard. Probes of each shard showed 2.25 s in a freeze on one machine, and 2.6 and 2.8 s in a kill on 120.

| Cause | Change |
| --- | --- |
| A campaign's first read can go to a frozen member, with a timeout of 1.3 s, or 1.6 s with 40 shards. | The loss of a replica makes the next call probe first, with an extra budget. Six later runs stalled for 0.8 to 1.1 s. |
| gRPC waits for a new connection to a killed member until that timeout. Both slow campaigns took 2.0 to 2.1 s. | A closed connection causes a probe. Not measured on separate machines. |

The goal of 0.5 s needs shorter timeouts: a frozen replica is noticed after 0.4 s, and etcd elects a leader after 0.5 to 1 s.

## A frozen zone in a drain

On 120 machines a frozen zone halved the rate, and one shard stalled for 7.6 s from the fifth second.

**The rate is the client's.** With 4 shards on five cores, the backlog stopped entirely 4 s into the freeze. The loaders with an attempt at a frozen node waited for their
timeout of 15 s, and the others had finished their shares. A killed node closes those connections. No server can end them, so [the guide for loaders](../docs/clients.md#what-a-loader-must-do) now says to.

| `--fault freeze-zone`, one run each | `fault_rate_ratio` | Longest stall of a shard, s |
| --- | ---: | ---: |
| `--attempt-timeout 15s` | 0.49 | 1.1 |
| `--attempt-timeout 2s` | 0.95 | 1.2 |

I had expected a wait for pushes to the third replica, or memory held for them. Neither showed.

**The stall was probably a handover.** The two remaining replicas get more work at once, and a leader that is mildly slow hands over after exactly 5 s. With six shards, a frozen zone and the other
processes paused in turn for 20 to 160 ms, 6 of 7 runs had stalls of 1.3 to 4.1 s that began 5.6 to 9 s into the freeze, and their logs had such handovers. An election makes about ten calls to etcd in a row, and
an ensemble without two members is as slow as its slowest. The logs of the 120 machines are gone, so the cause there is inferred.

| Change | Result |
| --- | --- |
| No handover for a mild delay while the successor lacks the third replica | Three more runs had no handover, and one such stall, of 1.6 s. |
| A coordinator that answers its probe late is preferred to the next, unprobed one, and one that has been silent since a timeout is skipped. Without a budget for probes, a busy node could move to a frozen member, for 1.6, 2.5 and 3.3 s. | Found by reading. It changed nothing in three pairs of those runs, whose first stalls were 2 to 7 s with and without it. |

## Still open

If the cores are saturated before the return, as with two cores or beside other work, inserts can still stall for 7 s. The return of the coordinators alone, or of the nodes alone, starts that. etcd's commits then take
1 to 3 s, leaders refuse inserts after 2 s, and waiting inserts add load: each asks the other replicas who leads. The profile is flat.
No test shows it, because the trigger is a lack of CPU time. A proxy that suddenly delays etcd by 1.5 to 2.5 s also fails the next insert, but later ones can succeed, so it gives no fixed result.

## Wrong guesses

- Ending all calls to a member that had sent nothing since a timeout. When the whole ensemble was slow, that moved 52 calls around all five members. The member must now miss a probe too.
- The fsyncs of etcd behind those of the nodes. With the coordinators on tmpfs, the p99 of the return was still 9.8 s.
- A candidate that waited for the leader by ending its campaign. The other follower then campaigned, and its read was fast.
- The burst of fetches. With a pause after each one, of 20 times the node's wait for CPU time, two runs on a busy machine stalled for 1.4 and 7.5 s, against 1.3 and 5.2 s without it.
