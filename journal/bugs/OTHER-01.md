# OTHER-01: the status, a metric and an alert missed refused inserts

**Found by** independent tests of the operator's procedures and of the documented limits. `status` said "every shard accepts inserts" with full disks, no free inodes,
a partition at its part limit, or a dead shard that its node's cluster file lacked. It missed coordinators with other values at one revision.
`LodestoneShardReadOnly` did not fire if only the leader refused, and `lodestone_replica_rows` counted lost parts.

**Cause.** The status tested that a leader exists, and compared free bytes with a threshold that inserts never reach. The alert had another rule.

**Fix.** Both use the two conditions of an insert: the leader logs it, and two replicas store it.

- A replica remembers that its disk refused an insert, until an insert or a probe succeeds. The probe reserves the same size, up to 64 MiB, and writes a file in
  the part directory. Every status and scrape also probes the data directory, so an idle node notices too.
- A leader reports a partition at its limit and a fault of its journal, and tells its followers while it lacks block IDs.
- An etcd alarm, and a cluster file with fewer shards than a table, are critical at every node.
- Coordinators are compared by `HashKV` at one revision.

**Cost.** One small file for each status or scrape. A hash reads the whole registry, so a node repeats it only after 50 times its duration. A shard that has refused an insert of up to
64 MiB is critical until another one is saved or that space is free, although a smaller one would fit. A node that reaches only one replica of another shard [relays its inserts](HANG-10.md), and shows the broken links only in its own status.

**Tests.** `TestStatusFollowsDisksThatRefuseParts`, `TestStatusFollowsEtcdAlarm` and `TestGaugesFollowLeaderWithoutBlockIDs` compare a real insert with the status and the alert's gauges.
`TestClusterFileWithoutShardIsReported` also covers `ON CLUSTER`. `TestCoordinatorWithOtherValueIsDivergent`. The runbook's "Disk full" test had expected exit code 2, against the runbook.

## CHECK TABLE missed lost parts, and EUCLEAN caused no repair

**Found by** an independent test of the operator's tools.

**Symptom.** `CHECK TABLE` passed on a replica that lacked a part. A part whose reads failed with `EUCLEAN` or `EBADMSG` stayed in use.

**Cause.** The check listed only served files. Of the file system's read errors, only `EIO` counted as corruption.

**Fix.** A replica that is not in sync returns a failed row for each missing part, and one if it is `recovering`. Both errors count as corruption.

**Cost.** `CHECK TABLE` fails on a replica that is catching up.

**Tests.** `TestCheckFailsForMissingParts` and `TestFileSystemCorruptionIsCorruption` fail without the fix.
