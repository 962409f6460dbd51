# HANG-951: one pause during an outage of etcd made a restore wait for a flag (partly open)

**Found by** an independent test of the [first rule for isolated replicas](../isolated-replicas.md), which caused it. One replica was dead, and the ensemble was lost. One survivor was paused for 6 s, or their link failed for as long.
When the coordinators started empty 20 s later, the shard waited for `--assume-lost`. In `manual` mode, so it did after two pauses that did not overlap, beside a healthy etcd.

**Cause.** A pause of one survivor leaves the other without contact too, and only a leader ended an isolation. The first estimate, that an isolation matters for about 2 s, had assumed a leader.

**Fix.** The wait of two `verified` replicas uses a narrower flag, `MayLackProcess`.

- It is not set if, at the last contact, neither the node nor the peer that it heard reached etcd. Heartbeats carry that. A first version asked the group's leader instead, which can need 6 s to notice an outage.
- A second tester showed that this rule let two frozen replicas fork, because the outage can end during their pause. It now holds only for a process that has kept running (`pair-frozen-in-outage-of-etcd-and-wipe`).
- The vote of a `verified` peer without the flag clears it.

**Rejected.** To clear it once the two have heard each other for some time: a frozen process that resumes while the coordinators are being replaced would fork the shard again.

**Cost.** [LOSS-202](LOSS-202.md) forks the shard again if the two had both lost etcd before one froze. They have then seen exactly what they see in this find.

**Tests.** The scenarios `pause-during-outage-of-etcd-and-wipe` and `successive-pauses-after-wipe`, each with a mutation.

**What remains.** The two lose each other before their reads of etcd are overdue, which takes up to 2 s, or 0.2 s for each shard above ten. That is the history of LOSS-202 itself, so the shard waits.
`TestExpectedFailurePauseAtStartOfOutageNeedsFlag` shows it.
