# HANG-44: a restore of 333 shards on one machine does not finish

**Found by** this drill, on an otherwise idle machine with 32 cores, with its data in tmpfs:

    lodestone drill --shards 333 --coordinators 5 --parts 240 --backlog-rows 10000 --part-rows 10 --node-cores 1 --live-rate 10 \
      --live-batch-rows 100 --lag-rows 1000 --connections 1 --query-rate 0.1 --routing shard

**Symptom.** On c3a264b, `ADD COLUMN` passes. After the restore command, an insert times out because etcd has no leader. 9e569eb resumes writes
after 30 s, and verifies every row. That is one run each. The machine's thread count peaks at 20,660 and 16,562.

**Causes.** Counts of peer calls, connections and etcd requests in each phase of a smaller drill showed two.

1. Since [OTHER-03b](OTHER-03b.md), each restore notified every node. The drill sends `SYSTEM RESTORE REPLICA` to every node, so N nodes made N² calls,
   most on new connections. That is 998,001 for 999 nodes.
2. Since [OTHER-28](OTHER-28.md), a scrape starts a check of the coordinators, which dials each member four times and hashes its database.
   The interval limited the mean rate, but not a burst. The drill scrapes all nodes at once in the steady phase, and the restarted ones just before the restore.

**Fix.** The restore of one shard notifies only that shard, also through a relay. A restore of all shards, or one that proposes the catalog's first entry,
still notifies every node. The check of shard N runs N − 1 seconds into its interval, whose length is unchanged.

| The same drill with 24 shards on 8 shared cores, one run each | 9e569eb | Before | After |
|---|---|---|---|
| Notifications from the restore command to the verification | 0 | 5,184 | 216 |
| New peer connections in that time | 1,022 | 5,207 | 870 |
| TCP connections during the seeding and the steady load | 229 | 1,622 | 275 |
| etcd's `Range`, `Status` and `HashKV` requests in that time | 277, 42, 0 | 1,003, 480, 205 | 312, 149, 36 |
| Threads of all servers after the restore | 1,110 | 1,187 | 966 |
| Live insert p99, steady | 238 ms | 565 ms | 159 ms |

**Cost.** After its start, a node of shard N has its first result for the two coordinator gauges N − 1 seconds later.

**Idle CPU time.** In 20 s, 8 idle shards took 16.2 CPU-seconds in each of two runs, against 12.9 and 13.3 on 9e569eb. A build without the
periodic check of etcd's lineage took 12.4 and 13.3. That check detects a rollback, and a cluster of any size makes at most about 30 a second, so it stays.

**A difference remains.** Every run below passed. The counts are from the seeding to the end of the backlog.

| 50 shards on 8 shared cores | 9e569eb, three runs | Before, one run | After, three runs |
|---|---|---|---|
| TCP connections | 14,549–14,965 | 38,099 | 17,150–19,757 |
| etcd's `Range` requests | 2,882–3,516 | 7,277 | 4,968–6,940 |
| CPU-seconds of the nodes | 94–115 | 152 | 113–146 |
| CPU-seconds of the coordinators | 10–12 | 17 | 15–19 |
| Live insert p99, steady | 172–343 ms | 1,149 ms | 507–638 ms |
| Time until writes resume | 4.2–5.9 s | 8.0 s | 5.4–8.2 s |

Its parts were not measured separately. The checks of the lineage and of the coordinators have the same rate in any larger cluster. A stale read's check of
the registry reads from every member, which grows with the number of shards. Under more foreign load, no build finished 50 shards within 150 s,
and c3a264b did not start 83 shards within 4 minutes.

**A third cause.** With both fixes, 333 shards failed twice. After the wipe, etcd got 4,000 to 6,500 `Range` requests a second, against at most 1,300 on 9e569eb.
A stale read probed each member that had not answered 45 times. It now sends 4 probes, with the same timeout, which `TestStalledMemberGetsFewProbes` requires.

**Still open.** In one run after that, 12 reads failed during the outage, instead of about 240 and 360, but writes had not resumed after 130 s. 9e569eb resumed them after 58 s.
The host withheld up to 13 cores in the first of those runs, and up to 4 in the second.
On 46f502f and a quieter host, no read failed, but writes had again not resumed everywhere after 130 s. With the coordinators at nice -15, that build passed the drill,
and resumed writes after 10 s. That is one run each.

**Tests.** The scenario `shard-restore-notifies-only-its-shard` and `TestSimultaneousScrapesStartThreeCoordinatorChecksPerSecond` count calls in simulated time.
Both fail without the fix.
