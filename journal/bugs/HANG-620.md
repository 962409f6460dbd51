# HANG-620: scrapes of the nodes stalled the writes of etcd

**Found by** a profile of a coordinator during a drain of 8 shards on separate machines. `HashKV` had 3.4% of the machine, and transactions 1.3% in their handlers and 3.1% where they are applied. v0.4 has it too.

**How it showed.** As a slow commit: 41 ms with 8 shards, and 51 to 87 ms with 40. How much of that was this bug was not measured apart on those machines.

**Cause.** A scrape of `/metrics` starts a check of the coordinators, three times a second for the whole cluster, and the drill scrapes every node. Each check asked all members for a hash of their database,
which holds a lock that their writes need. The limit of 2% of the time applied to each node by itself, and a node's first check always hashed. The database keeps one to two minutes of revisions, so
the cost grew with the rate of inserts, and with the number of nodes.

**Fix.** Only the checks of shard 1 hash, for 0.1% of the time together, and at least every 10 minutes. `lodestone status` is unchanged. A check also dials each member once, and no longer for each of its four calls.

| [The benchmark of etcd](../commit-latency.md#method) with 80,000 keys of 700 bytes, 500 transactions a second and three checks a second | Each check hashes | None does |
| --- | --- | --- |
| Mean latency, ms | 110, 126 | 54, 48 |
| p99, ms | 472, 802 | 134, 111 |
| CPU time of the five members for each transaction, ms | 5.6, 5.6 | 2.1, 2.3 |

**Cost.** Without a run of `lodestone status`, members with other keys at one revision are noticed within 10 minutes instead of seconds, and only while a node of shard 1 is scraped. An open status page still hashes for 2% of the time.

**Tests.** `TestSimultaneousScrapesStartThreeCoordinatorChecksPerSecond` counts the checks that can hash, and `TestHashesAreReadOnceInEachInterval` the hashes.
