# CRASH-08: a power loss after a Raft snapshot left a coordinator with other data

**Found by** an independent test of power and network faults. A member that lost power just after its catch-up served revision 5531 beside peers at 10936.
A replaced member panicked at every start.

**Cause.** etcd renames a received snapshot over its database without a directory sync, and then closes the replaced file, which writes the new Raft index to it.
When the rename is lost, the old keys have the new index, and etcd skips the snapshot.

**Fix.** No release has a fix: v3.7.5 and v3.8.0-alpha.0 have the same code. A lost rename leaves the snapshot under its old name, so the start repeats the rename if
the file of the log's last snapshot exists. This needs no hook inside etcd. The dependency moves to v3.7.5, which syncs the same kind of rename after a defragmentation.

Three similar states are handled too. The entries of the data directory are synced. A log without a term, from an interrupted first start, has no member list and never
became ready; it is removed. A database without a log was served beside the ensemble's keys; it is renamed to `db.orphaned`.

**Cost.** A start reads the log once more, or twice before its first snapshot. A member that diverged earlier and has taken a snapshot since is only reported, by `status`.

**Tests.** `TestRevertedSnapshotRenameIsRepeated`, `TestInterruptedFirstStartIsRepeated` and `TestDatabaseWithoutLogIsNotServed`.
