# LOSS-20: a rollback of etcd's directories forked a shard although another had seen it

**Found by** an independent test of the documented limits. Shard 2 repaired its stale registry. Shard 1 started 5 s later on an old disk or two empty ones, trusted its own, and had 10 of 20 rows.

**Cause.** Such a rollback keeps the lineage and every stamp. A group that noticed it repaired only its own keys.

**Fix.** Whoever notices it replaces the lineage, so that no registry counts as untouched:

- A candidate does so before it decides or claims, if a vote has a later entry, part file or promise than a registry whose stamp matches.
- Each node reads the lineage as often as its registration, and replaces it if the revision has fallen or an earlier lineage is back. That covers idle shards.

- Two empty disks can have been both holders, so they need proof that no rollback has gone unnoticed. Each stamp now names etcd's Raft term, which the restart for a rollback raises.
  With that term unchanged, a group or the catalog recovers alone. Otherwise it waits for a disk, or for `--assume-lost`.

**What no rule can fix.** Stop everything, and copy etcd's directories and the second disk. In one run, start etcd and the second and third replica. In another, first let the first
and second save an insert, and put the copies back. Every byte that the running processes can read is equal in both runs. The first is a restart with one node down, which must resume.
An empty disk on the first replica adds nothing: the same two votes decide whenever it answers late.
A snapshot of etcd's memory, such as one of its virtual machines, also keeps the term.

**Cost.** Two more small reads of etcd for each node, every second or every (shards / 10) s. After a rollback, every group starts a new epoch.
A shard with two empty disks needs an operator if etcd has restarted or elected a leader since the shard's last write, or since its leader last read all its keys.

**Tests.** `TestIdleShardRevealsRollbackOfEtcdDirectory`, `TestRevokedLineageIsReplacedOnce`, `TestTwoEmptyDisksWaitAfterEtcdRollback`, `TestTwoEmptyDisksNeedFlagAfterEtcdRestart`,
and the mutations `rollback-revokes-lineage` and `two-empty-disks-need-raft-term`. The oracle no longer accepts a fork beside two empty disks.
It still does after `--from-parts` with no journal left, which adopts the rolled-back registry (seeds 941007551 and 941007671).
`TestExpectedFailureUnnoticedEtcdRollbackLosesRows` shows what remains.
