# WRONG-101: an isolated node served a dropped table beside a healthy registry (partly open)

**Found by** an independent test of the core, on real processes.

**Symptom.** A node reached etcd but no peer. The others dropped a table and created it again. With default settings, the node returned the dropped rows, marked stale, instead of code 369.

**Cause.** A drop deletes the group's keys, and the read took their absence for a wipe.

**Fix.** Each deletion of a dropped table's keys writes the empty key `dropped/<table UUID>` in the same transaction. Missing keys allow a stale read only without that marker.
Under a `NOSPACE` alarm the keys are deleted without it, and the replica retries.

**Rejected.** The catalog's witness shows that the node has missed DDL, but holds only the last entry. A refusal based on it would also stop the reads of a table whose keys were really wiped.

**Cost.** One key for each dropped table, which only a wipe deletes. One more read of etcd in each check of a missing registry.
If `--abandon-ddl` undoes a drop, the marker stays, and a later wipe of only that table's keys gives its unconfirmed reads code 369.

**Tests.** `TestMissedDropAllowsNoStaleRead` fails without the fix. `TestWipeAllowsStaleReadAfterDropOfOtherTable` checks that reads continue after a wipe.

**Open.** A wipe between the drop and the node's reconnection deletes the marker, and no restore writes it again. The node then cannot tell the table from one that awaits its restore,
whose reads must continue. Rewriting every marker would add writes for all past drops to each restore, and was not tried. `TestExpectedFailureDroppedTableIsServedAfterRepairedWipe` shows it.
