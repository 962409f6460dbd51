# LOSS-20: a rollback of etcd's directories forked a shard although another had seen it

**Found by** an independent test of the documented limits. Shard 2 repaired its stale registry. Shard 1 started 5 s later on an old disk or two empty ones, trusted its own, and had 10 of 20 rows.

**Cause.** Such a rollback keeps the lineage and every stamp. A group that noticed it repaired only its own keys.

**Fix.** Whoever notices it replaces the lineage, so that no registry counts as untouched:

- A candidate does so before it decides or claims, if a vote has a later entry, part file or promise than a registry whose stamp matches.
- Each node reads the lineage as often as its registration, and replaces it if the revision has fallen or an earlier lineage is back. That covers idle shards.

**What remains.** The shard decides before any node has seen the rollback, and no reachable replica is ahead. With an old disk, the state equals a restart with one
replica down. With two empty disks, it equals their replacement beside an intact etcd. Those disks are visible, so the shard could wait. We kept the untouched registry as proof:
otherwise every restart beside a replaced disk would need an operator, because one empty and one old disk lose the same rows.

**Cost.** Two more small reads of etcd for each node, every second or every (shards / 10) s. After a rollback, every group starts a new epoch.

**Tests.** `TestIdleShardRevealsRollbackOfEtcdDirectory`, `TestRevokedLineageIsReplacedOnce`, and the mutation `rollback-revokes-lineage`.
`TestExpectedFailureUnnoticedEtcdRollbackLosesRows` shows both cases that remain.
