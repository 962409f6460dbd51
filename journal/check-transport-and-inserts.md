# Check of the transport, the insert path and the copies for lookups

A model that wrote none of them read these changes since 7895585f, and tested them on real processes: [multiplexed streams](peer-transport.md), [the dispatcher of relayed inserts](time-to-current.md),
[prefixes, early commits and appends to the leader of etcd](commit-latency.md), merges from the write cache, and [copies for lookups and the selection of partitions](fragments.md).
The builds were 7f774d89 to ba258b20. The machine was overloaded, and all data was in memory or on loop devices.

## Finds

| ID | Trigger | State |
| --- | --- | --- |
| [HANG-700](bugs/HANG-700.md) | A shard's first replica is cut off from the other two, but not from the origins. | Fixed, and checked with nine kinds of cuts |

No row was lost, doubled or changed, and no answer was wrong.

## What held

| Test | Runs |
| --- | --- |
| The external history checker, 3 shards, 200 s | Seed 7002 with backups and the default faults, except old and empty disks. Seed 7003 with power losses, only tokens and inserts of 60,000 rows a partition. |
| `test/history`, 3 shards, 150 s | Seed 7004. The tester removed its directory during the scenarios that follow the history, so those have no result. |
| Token inserts of 0.3 to 3.7 MB, some with gzip, from 32 or 48 clients into 3 or 4 shards | Five runs of 70 to 100 s, with 2,800 to 5,500 batches each. Clients retried, raced, timed out and gave up, while partitions were dropped. Faults: kills, freezes, slow shards, one-way cuts, resets, an empty disk, wipes and failed coordinators. One run had the insert queue, two had 256 MiB a node, and in one a slow shard got 90% of the inserts, so that other shards built its parts. |
| The same load through a rolling upgrade from v0.4 and its finalization | Two runs. The second had the insert queue, and four nodes were rolled back in it. |
| Repeated lookups against a scan without caches, in tables of about 100 tiny parts | 23,000 comparisons on five kinds of tables, after deletes, drops, detaches, column changes, a wipe and `RESTORE`. In one of the two runs a heap profile was taken, and showed that copies were built. |
| Time filters on over 256 partitions, against the rows of a full scan | 3,750 comparisons on five partition keys, between inserts, drops, detaches, replacements and deletes |

The load's checker required of each read that a batch is whole and unchanged, present once acknowledged, absent if every attempt was refused, and absent after a drop that followed its last attempt.
At the end the replicas of each shard had to be equal. That checker was not tested with a planted error.

Seed 7001 was stopped without a result. It emptied a disk during a restart of all processes, and so waited for an operator, as [the protocol](../docs/protocol.md#fault-model) says.

## Not checked

- The admission of queries ran only beside these loads, without a flood, and its code was not read.
- The load did not count how many parts were sent during their build, or committed early.
- Large relayed inserts were not combined with power losses under that load, nor with TLS, the native protocol, streams, views or `ADD SHARDS`.
- A builder whose admission is blocked. Forty slow uploads did not block one.
- If the origins reach only the dispatcher, 1% of the inserts get code 319 after up to 18 s. That was not traced, nor compared with v0.4.
