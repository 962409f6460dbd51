# LOSS-19: other clients of etcd hid a snapshot restore

**Found by** an independent test of the documented limits. After 1,500 requests without a write, or the start of a second cluster, a restored registry counted as
untouched. It vouched for an old disk, and unmarked reads had 10 of 20 rows.

**Cause.** [The lineage](../etcd-lineage.md) relies on the Raft index minus the revision, which each entry without a write raises. Lodestone's own padding consisted of such entries.

**Fix.** Padding writes a key, so it leaves that difference alone. `coordinator restore-snapshot` raises the revision by 10^9, which becomes the margin.
Running nodes also notice a revision that falls, and a stamp shows a Raft term that has fallen ([LOSS-20](LOSS-20.md)). The fault tests still restore without the bump, which is the harder case.

**What no rule can fix.** After `etcdutl snapshot restore` without `--bump-revision`, another application can use up the margin while no node runs. If the Raft term has reached that of the
snapshot too, keys, revisions, Raft positions and member IDs are those of an etcd that was only restarted and got the same requests. Only a replica that is ahead of the registry still shows it.

**Cost.** About 1,000 revisions of one key in a new or restored etcd. All members must be restored by the same build.

**Tests.** `TestOtherClustersDoNotHideSnapshotRestore`, `TestOtherClientsDoNotHideRestoreSnapshotCommand`.
`TestExpectedFailureOtherClientsHideRestoreWithoutRevisionBump` shows what remains.
