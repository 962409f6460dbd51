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

**Test.** The first five scenarios `registry-of-*` of the simulation fail without the fix. The five cases on real processes pass, and so do the keys of another table
or shard with a restart of all nodes.

## After a restart

Without two `verified` replicas, a foreign registry was still adopted if it extended the applied history, or had a forced epoch of its own. On real processes, the
snapshot of a clone that had run `TRUNCATE` left 0 of 50 rows after a restart of all nodes.

An ID in the registry's values cannot fix that: a clone starts from copies of the disks, so it shares the `cluster_id`, the table's UUID and the disk IDs.
Old copies of the disks beside the group's own newer snapshot give `Decide` the same input.

**Fix.** A leader logs other entries only after its epoch start is committed, so a registry shows its highest committed epoch.

- If no journal has reached that epoch, the registry is foreign or two disks are old. The group waits, and `status` names both causes. Erasing the coordinators
  keeps the journals, and `--assume-lost` adopts the registry.
- Otherwise the registry is ahead only by epoch starts. It counts as wiped if it lacks the newest journaled entry and the last entries of two journals,
  applied or not, and even if it has a forced epoch.

**A regression of the first fix.** A review noticed that the masked image had no replica records. In the simulator, two old disks then voted although the group's own
records showed their age. The image now keeps the records up to the epoch of the newest journal.

**Cost.** Two old disks beside the group's own snapshot of a later epoch always need `--assume-lost`. Before, they did only once the lazy records showed them.
A foreign record of an earlier epoch can make a lagging replica look old, and the group then waits too. No format changes.

**Test.** The scenarios `registry-of-idle-clone-and-restart`, `registry-of-active-clone-and-restart`, `registry-of-forced-table-and-restart`,
`registry-of-clone-shows-old-disks` and `own-registry-ahead-of-old-disks` fail without the fix. On real processes, the snapshots of clones that had truncated,
inserted or stayed idle now leave every row.

## Still open

A foreign registry whose stamp matches is not examined: that of a clone on the same etcd, or a copy of the data directories of its etcd. Neither was tested on real processes.
After a restart it gives `Decide` the same input as two old disks beside the group's own untouched registry, which must recover without an operator.
`TestExpectedFailureUntouchedForeignRegistryIsAdopted` shows that. `--assume-lost` for any replica of a restarted shard can also adopt a foreign registry.
