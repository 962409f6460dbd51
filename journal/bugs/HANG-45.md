# HANG-45: a coordinator of an earlier ensemble joined the new one with its log (partly open)

**Found by** an independent test of the operator's procedures. Two coordinators started empty, or from a snapshot, while the intact third was down. After its start, it served
other keys than its peers, or every insert got code 242, in 7 of 7 trials. The checked row counts were exact.

**Cause.** etcd derives the cluster ID and the member IDs from the peer URLs and the cluster name. Every ensemble of a cluster has the same ones, so Raft accepted an unrelated log.

**Fix.** A member commits its client URLs at its first start, and a snapshot restore removes them. If its own database has them, and a linearizable member list does not, its log is foreign.
It then replaces itself as an empty member does, and keeps the old files in `member.orphaned-ID`. It waits for that list only while a majority of the coordinators answer and
do not know of its start, and for 5 s more. In the three scenarios of the find, the longest pause of inserts is now 0.2 s.

**Regression.** In an independent test, a retired coordinator with its old log added itself to an ensemble that did not list it. With four members, the stop of one more then ended the quorum.
A member now replaces its log only if the list has its peer URL (`TestOnlyListedMemberReplacesItsLog`). By reading, one that crashes between its removal and its addition
must therefore be erased, and a retired coordinator with an empty directory still adds itself.

**Cost.** Each start first requests the member lists of the peers. A peer that does not answer delays it by up to 1 s.

**What the check left open.** It cannot help a member that was paused or partitioned during the founding, or that starts while it reaches no majority of other members.
It cannot wait for one, because the ordinary restart of two of three members would then never end. Only distinct IDs exclude it. Two designs were rejected on paper, and not built:

- A random token for each founding. The founders must agree on it before Raft runs. Two that choose differently both have a log, and never form a quorum.
- The new ensemble removes and adds each member that has not started. That also removes a founder that is merely late, and undoes the fix of [HANG-27](HANG-27.md).

The check also misses a member that has started in the new ensemble and returns with its old log, as after a remount, because the list has its client URLs. In an independent test, either all inserts
stopped and `status` blamed the disks of the intact members, or the old keys replaced those of all three. Row counts were exact after "Ensemble lost" of the runbook. 

**Second fix.** [Each ensemble has its own identity](../ensemble-identity.md). Open are ensembles with equal tokens, and a retired coordinator whose successor is down.

**Five that split.** Two old members were paused while three erased ones founded an ensemble, and one founder was killed before it had a log. On its return the old members
barred its founding, and nobody had a majority. An empty member now completes a begun founding whose members, with the empty ones, are a majority without history.
It would have done the same if the old members had stayed silent.

**No sound rule for the rest.** Members that restore one file without contact cannot agree on anything but that file. A retired coordinator whose successor is down sees the same
member list as one that moves back to its former address, so a record of retired addresses would block that move.

**Tests.** `TestOldCoordinatorJoinsNewEnsembleWithoutItsLog`. `TestPausedCoordinatorJoinsNewEnsemble`, `TestRemountedCoordinatorJoinsNewEnsemble` and `TestRetiredCoordinatorDoesNotDisplaceItsSuccessor` cover the second fix.
`TestExpectedFailureRetiredCoordinatorDisplacesSuccessorThatIsDown` shows the second open case. `TestExpectedFailureSecondRestoreOfSnapshotRepeatsClusterID` shows only the cause of the first, since its effects depend on both logs.
