# A replica that was isolated is weaker evidence

## Problem

[LOSS-20](bugs/LOSS-20.md) and [LOSS-202](bugs/LOSS-202.md) each forked a shard although a disk with the rows survived, and had the same cause.
A `verified` replica stayed evidence for as long as its process ran, but two uses of that evidence need more than a running process:

| Use | Silent assumption |
| --- | --- |
| Two `verified` replicas have every committed entry. | Neither node has had a second process. One of the two would have heard of it, from the third replica or from etcd. |
| One `verified` replica excludes a revert of etcd. | Its node has read etcd since the image, and would see the revision fall. |

Neither holds for a replica that has heard nobody. Both had been classed as equal to a harmless history, until [a model that read the arguments](unfixable-cases.md) noted that the replica can measure its own isolation.

## Rule

A replica is *isolated* once it has had no contact for 5 s. It reports that until a leader confirms the report, or it is elected itself. `replication/isolation.go` has the code.

| Reports | Registry | Decision |
| --- | --- | --- |
| Two `verified`, both isolated, and no third voter | Damaged | They count as restarted, so the group waits. |
| One `verified`, which is isolated | Untouched, but without a clock proof, or on an external etcd | The same |
| Any other | Any | As before |

The catalog's voters had the same gap, which the first version left: new DDL succeeded without the DDL of the replacement, on real processes.
They now apply both rows. A node counts as isolated there while all its groups are, so the first group with a leader ends the wait, and it needs no state or confirmation of its own. `TestCatalogOfIsolatedPairWaitsAfterWipe` covers that.

## Options

All were decided by reading. Where a scenario is named, it fails for that option, which a mutation checks.

| Option | Outcome |
| --- | --- |
| An isolated replica becomes `unverified` | Rejected. An outage of the whole network also makes etcd elect a leader, so beside one dead node it would need an operator (`outage-of-network-with-one-replica-down`). |
| One isolated replica of the two suffices for the wait, as first proposed | Rejected. The other one has had contact, so it would know of a second process of either node that has [registered](bugs/LOSS-202.md). The wait would stop a wipe beside one dead and one paused replica. |
| An outage of etcd alone counts | Rejected. A wipe usually follows one. |
| Any append ends the isolation | Rejected. A frozen process first reads the appends that were in its socket (`frozen-follower-and-wipe`). The append must therefore repeat a value from the replica's report. |
| Only a new epoch ends it | Rejected. Two unrelated pauses, days apart in one epoch, would add up (`separate-isolations-and-wipe`). |
| Any link to a peer is contact | Too weak. A replica can hear the follower while that commits with the leader (`link-to-follower-and-memory-image`). The follower's vote says so. |
| Only `Decide` uses the state | Too weak. A restored snapshot makes the guard of a frozen leader hold again, without an election (`frozen-leader-and-snapshot-restore`). An isolated leader therefore ends its epoch. |
| Only the monotonic clock | Too weak. It can stop in a paused virtual machine. Its wall clock is then behind its peer's (`stopped-clocks-and-wipe`), or advances at once (`stepped-clock-and-wipe`). |

## Cost

- With one replica down or empty, a shard now waits for it, or for `--assume-lost`, in the first two rows above. Only a leader ends an isolation for the second row, and that or a peer for the first, so it can precede the damage by a whole outage of etcd ([HANG-951](bugs/HANG-951.md)).
- A leader whose wall clock is set forward by over 5 s starts a new epoch. So does one that was paused for as long, which had usually lost its epoch anyway.
- Two fields in reports, and one each in appends and heartbeats, all omitted in a healthy shard. v0.4 ignores them: it reports no isolation, decides as before, and as a leader ends none.

## The simulated operator

It withheld `--assume-lost` whenever two replicas were `verified`. Seed 980436 of the delete schedules pauses both for over 5 s, beside a replaced disk and a damaged registry, and so did not converge.
That is the intended wait, so the operator now passes the flag there. The simulator fails if a replica reports an isolation although it has reached the registry throughout.

## What remains

- A replacement [that never registers](bugs/LOSS-202.md).
- The old process and its peer hear each other, but nobody else, while the replacement runs or just before their isolation. Each has then seen what it sees in an outage of etcd beside one dead node, after which a wipe must resume.
- The registry is not visibly damaged, but etcd runs on old data directories whose revision is not below the last that the two have read. That equals an outage of the whole network in which the coordinators also restart.
  A node sees only the new Raft term, so it cannot tell this from an outage without a restart. The coordinators [could report theirs](check-changed-tests.md#the-remaining-cases-of-loss-202).
- An isolation that is shorter than 5 s after the last read of etcd is overdue. That takes 2 s, or 0.2 s for each shard above ten.
- A node without tables, [for the first table](bugs/LOSS-935.md).
- For the catalog, by reading: a node without tables, or whose monotonic clock has stopped and whose wall clock has not been set, is never isolated. And two `verified` nodes still confirm their copy until one of them has found its key ahead, so statements can miss that DDL while the shard waits.
