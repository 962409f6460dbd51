# The load on etcd during a restore of many shards

## Problem

With 999 nodes on one machine, writes resumed only after 9.5 to 27 s, and the drill's check of the outage took 8 to 13 s. With 90 nodes and an
etcd that has enough CPU time, the same steps take 1.1 s and 1.5 s, and 24 requests for each node. So the question was what a slow etcd adds.

## Model

The light drill of [the restore storm](restore-storm.md), with 30 shards and TLS on 8 shared cores, and three temporary patches. From the loss onwards, each of
the five members serves 40 requests a second, in order, including those whose caller has given up. The registry's intervals and budgets are those of 333 shards.
Each request is logged with its call stack. That stands for 333 shards on an etcd that serves 2,200 requests a second. It overstates the constant work: the
voters' reads, and the 1,024 entries of padding after a rollback. **No change below was measured on 999 nodes.**

## Causes and changes

Each node took the delay of the queue for a failed member. Two thirds of the requests after a rollback were probes, and nearly all of those timed out.

| Cause | Change |
| --- | --- |
| An idle or retrying node probed up to five members, for 50 ms each. A stale read's check asked all other members after 100 ms. | A node has a budget for both, of 100 a second divided by the number of shards. No other request waits for it. |
| A claim timed out after 250 ms, and a read after 1.25 s. A check probed its pending read after 0.5 s. | These allow 10 ms for each further shard. The timeouts of appends are unchanged. |
| After a rollback, every leader padded the Raft log with 16 writes at once. | The first round is the shard's share of 128, and each further one doubles, up to 16. |
| Every replica of a group that waits for a command read the registry every 2 s. With a slow read, its voters' hint expired, which started their campaigns at once. | The delay has a random part of up to 50 ms for each further shard, and outlasts that expiry. |

## All changes together

| Model | | Before | After |
| --- | --- | --- | --- |
| Wipe, manual | Check of the outage, s | 25.1, 22.4, 15.1 | 8.9, 8.4, 10.5 |
| | Writes resume, s | 10.2, 7.0, 13.9 | 6.9, 7.7, 7.5 |
| | Requests (failed) | 6,354 (3,067), 5,231 (2,461), 4,525 (1,147) | 2,112 (78), 2,183 (70), 2,218 (67) |
| Wipe, auto | Writes resume, s | 12.2 | 4.2 |
| | Requests (failed) | 2,341 (1,124) | 642 (35) |
| Rollback, auto | Writes resume, s | Not within 60 | 23.2, 23.4 |
| | Requests (failed) | 15,634 (14,852) | 4,048 (263), 3,781 (225) |

The runs in auto mode precede the fix for the expired hint. So do the three manual runs that alternated with those before the changes:
their check took 11.0, 11.6 and 10.0 s, and writes resumed after 9.3, 10.2 and 6.8 s.

## Each change by itself

One run for each omitted change, unless three are listed.

| Change | Count | Without it | With it |
| --- | --- | --- | --- |
| Budget | Probes and reachability reads, in a manual wipe | 933 | 181, 214, 179 |
| Longer timeouts | Failed requests, in a manual wipe | 225 | 62, 68, 62 |
| Padding | Writes of 333 stores that check a new etcd at once, in one process | 6,016, 5,376, 5,376 | 1,711, 1,493, 1,847 |
| Delay of a blocked group | Full reads of campaigns and leaders, with an outage of 30 s | 769 | 384 |

Omitting only the budget or only the longer timeouts did not lengthen the drill. The model did not show the gain of the padding either, because 30 leaders
send fewer writes than the log needs.

## Cost

With 333 shards, a frozen member delays a campaign's request by up to 5 s if the node has no budget for a probe. A frozen quorum is recognized up to 3.3 s later.
A registry that is repaired without a command is noticed within 19 s instead of 2 s. With one shard, only the budget of 100 a second is new.

## Wrong guess

The random delay alone saved a tenth of the full reads. The timeline of one run showed the expired hint, which reset it.

## Open

Half of the remaining requests are checks of the lineage, two for each full read. One transaction could read the lineage key with the group's keys,
but that changes the order of reads on which the detection of a rollback depends. A stale read's check still reads all keys of its group.
