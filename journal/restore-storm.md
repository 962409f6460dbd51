# The restore storm at the catalog's voters

## Problem

On 120 separate machines, 320 of 333 shards rebuilt their registry in 3 s, and the drill still failed: the 15 voters of the catalog were overloaded for
three minutes. The drill sends `SYSTEM RESTORE REPLICA` to all 999 nodes, and each ran its own restore of the catalog.

## Causes and changes

| Cause | Change |
| --- | --- |
| Each node called all 15 voters, and competed for the same round. If the voters were too slow to give evidence, it then called all 999 nodes. | A node that cannot vote calls one voter. A voter runs one restore at a time, and shares it among the callers that were waiting (`sharedTask`, which confirmations use too). |
| A call needed a connection of its own, and its timeout closed that. A slow node received more handshakes. | The sessions of 4651145, as peer protocol 7. Calls with 76083bc still use streams. |
| A node whose confirmation failed moved to the next voter after 5 ms, and asked a further one each 250 ms. In a cold start every node connected to every voter. | Both delays grow by 3 ms for each shard, with jitter. |
| Every node fetched a new entry from the node that had notified it. | The notification carries an entry of up to 64 KiB. |
| During the loss, each group's stale reads asked all five etcd members once a second, and read the group's keys. | One member is asked first. A finding of damage lasts 10 ms for each shard, and at least 1 s, unless the journal advances. |

## Each change by itself

Counts on the catalog's simulator, with 100 shards (`TestLoadGrowsWithNodeCount`, one seed). A connection is a distinct pair of caller and receiver.

| Restore on all 300 nodes | Calls | Connections | Most callers of one node |
| --- | ---: | ---: | ---: |
| Each node runs its own | 18,419 | 5,355 | 300 |
| Through one voter | 3,666 | 1,365 | 36 |

With 300 catalogs in one process on real sockets, one run each: the slower retries lowered the most connections to one node in a cold start from 294 to 53.
The entry in the notification lowered the calls of a `CREATE TABLE` from about 1,700 to about 1,030, and the connections to its node from 300 to 53.
The sessions and the change of stale reads were not measured apart.

## All changes together

999 nodes and 5 coordinators on one idle machine with 32 cores, on tmpfs, without TLS, alternating:

    lodestone drill --shards 333 --coordinators 5 --parts 240 --backlog-rows 10000 --part-rows 10 --node-cores 1 --live-rate 10 \
      --live-batch-rows 100 --lag-rows 1000 --connections 1 --query-rate 0.1 --routing shard --timeout 90s

| | 76083bc | With the changes |
| --- | --- | --- |
| Result | Timeout, passed, timeout | Passed 3 times, with every row verified |
| Writes resume in the slowest shard, s | No result, 35.6, no result | 15.0, 26.6, 9.5 |
| Inserts refused with code 242 | 5,631, 1,764, 3,045 | 647, 906, 321 |
| CPU-seconds of the whole run | 5,485, 2,899, 4,263 | 2,411, 2,488, 1,786 |

The machine is saturated for the whole run with either build, mostly by the idle cost of 999 processes, so these times say little about separate machines.

With the later changes to [the load on etcd](etcd-overload.md) and [the fan-outs](fan-out.md), as eaa4ba4, in a second series of the same kind:

| | 76083bc | eaa4ba4 |
| --- | --- | --- |
| Result | Timeout, passed, timeout | Passed 3 times, with every row verified |
| Writes resume in the slowest shard, s | No result, 21.5, no result | 9.9, 9.7, 8.2 |
| Inserts refused with code 242 | 3,702, 719, 3,360 | 259, 237, 226 |
| CPU-seconds of the whole run | 4,966, 2,319, 4,595 | 2,042, 1,918, 1,748 |

The same command with `--loss rollback`, and with `--loss cold-start --restore auto`, as ca09b9b2. Every run of it verified all rows on all 999 replicas.

| Writes resume in the slowest shard, s | 76083bc | ca09b9b2 |
| --- | --- | --- |
| Rollback | It passed once. Two runs were ended after 120 s, which is too short to call them failures. | 13.5, 8.1, 10.8 |
| Cold start, with the launch of 1,004 processes | Its drill has none. | 11.1, 10.1, 8.2 |

The targets are for 120 separate machines with TLS.

## Rejected

- **One restoring voter for the cluster.** It needs an election of its own. Fifteen voters that compete are what `auto` mode already has.
- **Falling back to a local restore when no voter answers.** With the voters down, that is the storm again. The restore of a shard does not depend on the catalog, so it logs the error.
- **Counting calls on real sockets in the test.** The periodic polls make the count depend on the machine's speed. The test uses the virtual clock.

## Wrong guess

The first bound of the test, 15 calls for each node, ignored that a cold start lasts 4 simulated seconds of polls and retries. It takes 33 to 39 with the voters' own calls.

## Open

[The load on etcd](etcd-overload.md) and [the fan-out](fan-out.md) continue this work.

- `lodestone restore` and `ON CLUSTER` still call every group, so running them on all nodes at once is quadratic.
- A cancelled stream, such as a query's fragment, still closes its connection.
