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
A snapshot of etcd's memory, such as one of its virtual machines, also keeps the term: see [below](#an-image-of-etcds-memory).

**Cost.** Two more small reads of etcd for each node, every second or every (shards / 10) s. After a rollback, every group starts a new epoch.
A shard with two empty disks needs an operator if etcd has restarted or elected a leader since the shard's last write, or since its leader last read all its keys.

**Tests.** `TestIdleShardRevealsRollbackOfEtcdDirectory`, `TestRevokedLineageIsReplacedOnce`, `TestTwoEmptyDisksWaitAfterEtcdRollback`, `TestTwoEmptyDisksNeedFlagAfterEtcdRestart`,
and the mutations `rollback-revokes-lineage` and `two-empty-disks-need-raft-term`. The oracle no longer accepts a fork beside two empty disks.
It still does after `--from-parts` with no journal left, which adopts the rolled-back registry (seeds 941007551 and 941007671).

## An image of etcd's memory

**Found by** a model that read the fault model against the first promise. The image keeps the Raft term, so an old disk and a lagging replica forked the shard while the only holder was down.
The scenario `old-disk-and-memory-image` and `TestOldDiskWaitsAfterRevertOfEtcdMemory` reproduce it. No real virtual machine was reverted: the second hides the election of a restart, and sets etcd's clock back.

| Option | Outcome |
| --- | --- |
| Wait whenever no replica is `verified`, as with `etcd_endpoints` | Rejected. It ends a promise for plain crashes: `TestLossOfZoneNeedsNoOperator` restarts both survivors of a zone, and requires that they resume. |
| Replace the lineage when a coordinator's clock jumps or differs | Not built. Each pause of a coordinator would start an epoch in every group, and a wrong clock would do so for ever. |
| Measure etcd's elapsed time with a lease | Not built. It needs a stored anchor for each node, and misses a revert that advances the monotonic clock. |
| **Wait if no replica is `verified` and the coordinator's clock does not exclude a revert** | Chosen. Every byte can be equal to that of a harmless restart, but the time is not: the clock is behind by the age of the image, or has jumped by it. |

`foundation/etcdclock` has the proof. It travels in a header of the `Status` call that each read of all keys already makes, and is not stored. The catalog applies the same rule.
A failed proof counts for the rest of the term, because a clock that is slewed catches up without a jump.

**Cost.** A coordinator reads its clock twice a second. With one replica down or empty, a restart of both others waits for it, or for `--assume-lost`, if a coordinator has been paused for 5 s in the present term,
is 5 s apart from the node, or is of v0.4. Wipes, rollbacks and the restart of one replica behave as before (scenario `restart-after-pause-of-etcd`).

**A replica that was cut off.** A lagging replica that had kept running vouched for the registry, since it would have seen the revision fall. It has not if it was cut off from etcd since the image.
The first argument was that a wait would let one wrong clock stop a shard at any restart with a replica down. That was wrong: the replica knows that it was cut off, and [now reports it](../isolated-replicas.md).
The scenarios `isolated-replica-and-memory-image` and `link-to-follower-and-memory-image` show the wait. No real process was tested for this case.

**What remains.** An image that is younger than the two tolerances together, 10 s; nodes whose clocks are as old as the image; a node that starts after the coordinator's clock has been slewed all the way.

**Further tests.** `TestRestartedReplicasWaitAfterJumpOfCoordinatorClock` on real processes, `TestWitnessThatMayBeRevertedNeedsVerifiedNode`, and the mutations `restarted-voters-need-clock-proof` and `verified-voter-needs-no-clock-proof`.
