# LOSS-65: a foreign registry replaced the history of intact replicas (partly open)

**Found by** an independent test of restores on real processes. The keys of another table were copied to a group's prefix: `count()` returned 0 instead of 50, and
`restore` reported no missing rows. The etcd snapshot of a clone that had run `TRUNCATE` left 0 of 60 rows, and the files of 50 were deleted on all three disks.

**Cause.** `Decide` adopted any complete registry that no replica was ahead of, even one whose stamp showed that it was copied or restored. The keys name no group,
so a foreign head won if its epoch was higher.

**Fix.** In a started group, `maskForeignRegistry` treats a registry as wiped if it is not untouched, no report has reached the epoch of its head, and one of these holds:

- Two replicas are `verified`. They have every committed entry, so the group has committed nothing in that epoch.
- The registry lacks the highest journaled position and entries that two replicas have applied, and has no forced epoch that explains it.

The rules for a wipe then apply: after a restart all three replicas must answer, and `manual` mode waits for `lodestone restore`.

**Cost.** In `manual` mode, a group also waits for the operator if its own snapshot ends with an epoch start that no replica has journaled. No format changes.

**Failed attempt.** The first version also masked the registry of a group that had not started, whose replicas are `verified` on empty disks. The mutation
`candidate-cuts-no-applied-entry` showed that.

**Still open.** With fewer than two `verified` replicas, a foreign registry is adopted if it extends the applied history, as that of a clone can, or has a forced epoch
of its own. Old copies of the disks beside the group's own newer snapshot give `Decide` the same input, and there only the registry knows of the later saved entries.
No rule on this evidence is right in both cases. A group ID in the head would separate tables and shards, but changes the format, and a clone would share it.
The stored applied position can lag: with a restart of all nodes, the clone's snapshot was adopted after one insert since the copy of the disks, and ignored after two.

A foreign registry whose stamp matches is not examined: that of a clone on the same etcd, or a copy of the data directories of its etcd. Neither was tested.

**Test.** The five scenarios `registry-of-*` of the simulation fail without the fix. The five cases on real processes pass, and so do the keys of another table
or shard with a restart of all nodes. `TestExpectedFailureRestartedReplicasAdoptForeignRegistry` shows the open part.
