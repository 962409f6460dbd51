# Placement: the rules, checked in a model before the code

Nothing on this page is built yet.

## Problem

The block ID selects an insert's shard, so every connection soon waits for the worst shard. Placement separates the shard that remembers an ID
from the shard that stores its rows. Its first model assumed that a fork keeps a prefix of the current history. A second `--assume-lost` can instead
adopt the branch that the first abandoned, and I1 then fails in 16 steps (`A2,M1,F2,R0`, three shards, 5,020,627 states):

1. Shard S stores x, and a fork abandons that entry.
2. The home of x audits, finds x nowhere, and releases it. A retry stores x in another shard.
3. A second fork of S adopts the first branch, with x.

The model also refused a commit after any DDL, which [the fork rules](fork-rules.md) had rejected, and it assigned every insert.

## Terms and invariants

| Term | Meaning |
| --- | --- |
| Home | The shard that `selectShard` returns for a block ID, with the table's shard count at creation |
| Assignment | A record in the home's log: an ID, its *owner*, which is another shard, and the highest table version granted |
| Grant | The home's answer: the owner, the version, and the home's read floor |
| Pending insert | One that is logged and durable in some shard, and neither deduplicated nor visible |
| Barrier | A catalog operation that raises the table version and waits for no shard. An *epoch barrier* also names a shard and an epoch start. |
| Read floor | A table version in a manifest. No older snapshot may be in one result with that shard's. |

- **I1.** Of the shards that do not await their barrier, at most one stores an ID's rows of a partition.
- **I2.** No result, stale or not, has an insert twice.
- **I3.** An unmarked result has each insert that was acknowledged before it began, except those that are dropped or await salvage.
- **I4.** After a drop is complete, no unmarked result has rows whose attempts all ended before it.
- **I5.** When faults end, all pending inserts are resolved, and each acknowledged insert is stored once, unless it was dropped or given up.

## Rules

1. **Version.** A commit or a handoff fails if DDL has touched one of its partitions since its reservation, as today. A commit away from home
   also fails if its *grant* is older than the owner's last barrier. The sender then needs a new grant, and can keep its ticket and staged files.
   Other DDL is no barrier. A node sends nothing after it has answered its client.
2. **Insert at home.** It needs no grant and logs no assignment. The home checks at the commit that the ID is not assigned, and otherwise names the owner.
3. **Insert elsewhere.** The node proposes an owner. The home answers with itself if it has a record of the ID, else with the assigned owner, else with the
   proposed one. It first logs an assignment that is new or whose version rises. The owner deduplicates as today, and raises its floor to the grant's.
   At home a voided record counts. So does a dropped one, if the ID is not assigned, until the home's floor reaches its last drop.
4. **Handoff.** If the home or the owner is slow, any shard logs the insert as pending, and the client is acknowledged. That shard's leader resolves it by rule 2 or 3,
   proposing itself. For rule 1 the reservation dates from the version at which it read the pending insert. After the owner's acknowledgement it logs the
   removal, by position and not by ID. Drops apply to pending inserts.
5. **Audit.** Let b be the home's last barrier. Each other shard answers at b or any later version, with that version and the home's IDs of which it has
   a record, voided ones included. With all answers, the home logs in one step: each listed ID is assigned to the shard that listed it, unlisted assignments
   below b are removed, and its floor is at least the highest version among the answers. A leader runs one audit at a time.
6. **Uncertain epoch.** The shard serves only stale reads until it has logged the epoch barrier of that epoch. As a home, it neither grants nor commits until it
   has also logged an audit. Both conditions are in the manifest. The catalog refuses an epoch barrier once it has that of a later epoch of the shard.
   Several shards can share one barrier.
7. **Revocation.** When a shard logs an epoch barrier that names it, and its history lacks that epoch start, the same entry turns all its stored inserts into
   pending ones. All its records stop counting, also the voided ones and those of its own IDs.
8. **Salvage.** The stored and pending inserts of an abandoned branch become pending, without the partitions that were dropped since their version.
9. **Flush.** A query first has every shard resolve the inserts that are pending at that moment, and reads none until all have answered. If one does not, the result
   is stale. If a shard's snapshot has another last uncertain epoch than its answer had, the query starts again or is stale.
10. **Floor.** A snapshot whose version is below another snapshot's floor is taken again, or the query fails. This precedes the first row, also of a stale result.

## Repairs of the second fork

| Repair | Result |
| --- | --- |
| **Cut.** The barrier records the last position that the epoch adopted. A shard that logs it salvages its inserts of earlier epochs beyond that position. | Passes, with the three further rules below |
| **Epoch.** The barrier records only the epoch. A history that lacks it salvages everything. | Passes, but only because I3 excuses rows that await salvage: a whole shard would be absent from unmarked results. |
| **Missed version.** The catalog records nothing. An uncertain epoch that is behind the catalog salvages everything. | Passes. But in a cold start one shard's barrier would trigger it in the others. |
| Epoch, with pending inserts in place of salvage, and no confirmed read while one of them remains | Fails I3 in 26 steps. The rows move to a shard that the query has read, between the flush and the snapshot. |
| **Revocation.** The same, but the query compares epochs (rule 9) | Passes. Chosen. |

The cut was the expected answer. Each of these counterexamples has three forks, and is a shrunk random walk. The third was not foreseen.

| Cut, if | Violates | Steps | Counterexample |
| --- | --- | ---: | --- |
| It is the last uncertain epoch's, and not the earliest since the last barrier | I1 | 21 | The epoch that cut the log ends before its barrier, and its successor records a later position. |
| Indexes are compared, and not positions | I1 | 20 | The insert is on a sibling of the cut's branch, at an index that is not above the cut's. |
| A merged part that spans the cut loses all its records | I5 | 32 | That is a second cut, which no barrier records. A third fork restores rows that have another owner by then. |

The last one decided. The repair passes if exactly the records beyond the cut stop counting. But a record that was read from a merged file has only a range of
positions (`BlockWrite.MinIndex`), and keeping one too many breaks I1. Revocation needs one call of `Manifest.Contains`, and `--from-parts` needs the same procedure anyway.

Its cost is that it also fires after a single fork, if the adopted replica had missed an uncertain epoch. The shard's rows are then invisible, and results are marked stale,
until their homes have granted them again. An ordinary cold start never triggers it. If that cost matters, the cut is the alternative.

## Variants

**Which inserts are assigned.** Both choices pass, so speed can decide. Under rules 2 and 3 the choice is a policy for each attempt, and the searches mix them freely for one ID.
An insert at home pays one more lookup, and audits list only displaced IDs. It is still not quite as today: after an uncertain epoch the home commits nothing
until *every* shard has answered its audit. Handoff must therefore exist before the first assignment.

**The version rule** can be as weak as today's for drops. Failing the open reservations at a barrier is not sufficient, because a grant from before the barrier can meet a
reservation from after it. Nor is it necessary: comparing the grant with the last barrier covers both orders, and barriers then cost an insert at home and a handoff nothing.
Audits change with it. They release only below a barrier, and take answers at later versions, so frequent drops cannot starve them. A floor is then no longer
a version that every shard has logged, so rule 10 can fail a stale read of a shard that is cut off just after its answer.

**Tables without deduplication** still need rules 2 to 10 (argued). A node's own handoff after an unknown outcome, a repeated resolution and a salvage all repeat a random
ID. The node should draw an ID whose home is the selected shard, so that no assignment is logged. The first reservation of such an ID may skip the wait for the
audit, provided that it was sent nowhere else before, and that the ticket ends with its epoch. The searches include that exception.

**Windows.** An assignment covers all generations of an ID, because only one shard's `InsertClock` can order them (argued). A pending insert has no generation yet. A second, small model had one ID,
one owner, three attempts, seven ticks, a window of two, and an insert clock that can stop. No two stored attempts may be within the window in real time, and
each attempt must be within the window of a stored one by the insert clock.

| A pending insert is a duplicate if | Result |
| --- | --- |
| The newest generation is within the window at the resolution | Doubled in 6 steps: a timely retry is resolved late. |
| The same, with the generation logged before the commit | Doubled in 7 steps |
| Any generation exists | Lost in 6 steps |
| Any generation was accepted within the window of its own acceptance, in real time | Lost in 6 steps: a late resolution starts a new window for later inserts. |
| That, and a generation that was pending is compared in real time for every insert | 1,060,646 states, no violation |

So pending inserts and block ID records need the time of acceptance, and clock skew moves the window's edge. The rest is argued from the code:

- A window with a count has no such time, so those inserts are not handed off, as they are not forwarded today.
- Salvaged and revoked inserts keep their generation. A record from a part file has no time, and should count as within the window.
- A conflict is part of the ordinary path: `listIdentities` has further identities after `ADD COLUMN`, and after the window of a first choice. A pending insert must store the
  whole list. The last can have another block ID and home, so resolution must be able to rewrite the part's insert record. Only a conflict of all is an alert.

## Searches

The explorer treats a shard as one linearizable log. It checks I1 to I4 in every state, and I5 by one fair schedule from every state. It is not in the repository.
Bounds, with their defaults: `I1` IDs, `H1` homes, `P1` partitions, `A2` attempts, `M2` requests in flight, `D0` drops, `B0` further barriers, `F0` forks, `V0` voids, and `R1` reads
(`R0` omits I2 and I3). Delays, losses, failovers and audits are unbounded. A walk has 150 steps. "Strict" is the first model's version rule, with every insert assigned.

None of these found a violation:

| Rules | Shards | Bounds | Exhaustive: states | Walks: million steps |
| --- | ---: | --- | ---: | ---: |
| 1 to 10 | 2 | `A2,M1,F2` | 19,995,043 | |
| 1 to 10 | 3 | `A2,M1,F2,R0` | 61,456,476 | |
| 1 to 10 | 2 | `A2,M1,F2,V1,R0` | 16,803,519 | |
| 1 to 10 | 3 | `A2,M1,D1,B1` | 11,857,527 | |
| 1 to 10 | 2 | `A2,M2,P2,D1,B1,R0` | 3,985,521 | |
| 1 to 10 | 3, 2 | `I2,H2,P2,A8,M4,D2,B2,F3,V1` | | 75, 22.5 |
| 1 to 10 | 2 | `P2,A6,M3,D2,B1,F3,V1` | | 45 |
| Revocation, every insert assigned | 2 | `A2,M1,F2,R0` | 9,420,440 | |
| Revocation, every insert assigned | 3 | `I2,H2,P2,A8,M4,D2,B2,F3,V1` | | 22.5 |
| Revocation, strict | 2 | The same | | 22.5 |
| Cut, strict | 3 | The same | | 22.5 |
| Cut, with merged parts | 2 | The same | | 22.5 |
| Cut | 2 | `A2,M1,F2` | 22,536,803 | |
| Cut; also with every insert assigned | 2 | `P2,A6,M3,D2,B1,F3,V1` | | 22.5 each |
| Missed version, strict | 2 | `A2,M1,F2,R0` | 5,573,166 | |
| Cut, strict † | 2 | `A2,M1,F2,R0` | 5,675,415 | |
| Cut, without the exception for random IDs † | 2 | `A2,M1,F2,R0` | 4,186,331 | |
| Cut, epoch and missed version, strict † | 2 | `P2,A6,M3,D2,B1,F3,V1` | | 9 each |
| Those three, and cut † | 3 | `I2,H2,P2,A8,M4,D2,B2,F3,V1` | | 2.25 each |
| No repair, strict: one attempt cannot show the hole † | 2 | `A1,M1,F2,R0` | 322,423 | |
| No repair, strict: the first model's count † | 3 | `A2,M1,B1,V1` | 749,468 | |

† Before a correction of the model. Two walks had reported lost rows, because it did not salvage a branch that was adopted again and then abandoned again.

With two shards, `A2,M1,D1,F2,R0` was stopped after 13 minutes on three cores and `A1,M1,D1,F2` after two, without a violation. Only walks cover a drop with two forks.

Each new rule was then removed from rules 1 to 10, with two shards. Steps are those of a shortest trace, without the fair schedule.

| Rule | Change | Bounds | States | Steps | Violates |
| ---: | --- | --- | ---: | ---: | --- |
| 1 | Barriers fail nothing | `A2,B1,R0` | 6,652 | 9 | I1 |
| 1 | Barriers fail only the open reservations | `A2,B1,R0` | 9,693 | 10 | I1 |
| 2 | The assignment is checked only at the reservation | `A2,R0` | 115 | 4 | I1 |
| 3 | A drop at home frees the ID at once | `A2,M1,D1` | 4,087 | 7 | I2 |
| 4 | A resolution reserves at the owner's version | `A1,P2,D1,R0` | 823 | 7 | I4 |
| 5 | An audit releases below a version that is no barrier | `A2,D1,R0` | 15,820 | 9 | I1 |
| 5 | The floor is b, and not the highest answer | `A2,M1,D1,B1` | 191,298 | 13 | I2 |
| 6 | The home commits before its audit | `A2,M1,F1,R0` | 2,763 | 8 | I1 |
| 6 | The exception for a random ID outlives the epoch | `A2,F1,R0` | 6,201 | 8 | I1 |
| 6 | Any later version ends the uncertainty | `A2,M1,B1,F2,R0` | 2,434,769 | 13 | I1 |
| 6 | The catalog takes a deposed leader's late barrier | `A1,M1,F2` | 191,723 | 15 | I3 |
| 7 | No revocation | `A2,M1,F2,R0` | 205,860 | 13 | I1 |
| 7 | It waits for the shard's own barrier | `A2,M1,F2` | 1,854,400 | 16 | I2 |
| 7 | The records stay, as after a void | `A2,M1,F2,R0` | 395,975 | 14 | I5 |
| 7 | Voided records stay | `A2,M1,F2,V1,R0` | 1,055,418 | 15 | I5 |
| 7 | The shard's own IDs stay | `A2,M1,F2,R0` | 395,753 | 14 | I5 |
| 7 | The rows are discarded | `A1,M1,F2,R0` | 3,743 | 7 | I5 |
| 9 | Epochs are not compared | `A2,M1,F2` | 11,856,108 | 26 | I3 |

In the three rows where records stay, two shards claim one ID. Under the strict cut they violate I1, in 15, 16 and 15 steps, and the cut also needs its own barrier (I1, 14 steps)
and the same entry (I2, 17). Discarding the rows beyond a cut had no counterexample in 5,417,213 states, since the model also salvages them from the first fork.
Walks with three forks detected each of 20 removals of older rules within 500,000 steps.

**Not checked.** The searches compare 64-bit hashes, and I5 does not exclude starvation. Every fork is assumed to start an uncertain epoch, an abandoned branch to commit
nothing more, and the catalog never to fork. `--abandon-ddl` breaks the last, and can lose epoch barriers: it should revoke in every shard. Replicas, staging, TTL, detached partitions,
`insert_shard_id`, `--from-parts` and new shards are not modelled, nor are windows together with forks.

## Mapping onto the code

Each step can land by itself, with its invariants in `test/simulation`. Routing changes only in steps 7 and 8. Stored values reject unknown keys, so every new stored field is a change
of format under [the upgrade rules](../docs/upgrades.md#rules-for-formats). A table with one shard needs none of this. A flag in `ddl.Table`, set by DDL, should enable rule 6's audit, and
step 8d sets it. Otherwise a cold start would wait for every shard before handoff exists.

| Step | Change | Stored format |
| --- | --- | --- |
| 1. Barriers | A `manifest.Operation` `Barrier`, with `PartitionOperation.Epochs`: pairs of a shard and a `Position`. `AffectsRows` must exclude it, or `GetVisibility` takes it for a drop of everything. `applyChange` sets `Summary.BarrierVersion` and `DropVersion`. `statements/catalog` gets `AddBarrier`, without `waitForGroups`. | Catalog, entry, checkpoint |
| 2. Epoch barriers | `Summary.UncertainStart`, the position of the last uncertain epoch start. `Actions.ConfirmTable` becomes a request for its barrier, which replaces `Change.IsConfirmed`. The catalog compares epochs, and should combine the requests of a cold start, because its log is never compacted. | Checkpoint |
| 3. Floors | `Summary.ReadFloor` and `Insert.ReadFloor`. `part.Snapshot` and `fragmentStatus` carry the version, the floor and `UncertainStart`. `query/distribute.go` compares them before any row, and again after a failover. | Entry, checkpoint |
| 4. Pending inserts | `Insert.IsPending`, with each block's identities and time; `Partition.Pending`; an entry `Resolve`, which removes pending parts or stores them under its own block number. Until then they have no `BlockWrite`, and a file name outside the block ranges, so that they stop no merge. Drops, `inventory` and fetches cover them, and snapshots omit them. `BlockWrite.AcceptedAt` and the window rule in `chooseGeneration`. | Entry, checkpoint, index, file names |
| 5. Flush | `Read.Flush`, which the leader answers when the earlier pending inserts are resolved. Queries, `SYSTEM SYNC REPLICA`, backups and `DETACH PARTITION` send it. | No |
| 6. Resolution | A leader's task on `protocol/replay` and `replica/replay.go`, with a target shard. `Reserve.IsVersionExact` suffices for rule 4. `replica/salvage.go` then only logs pending inserts. A flag in `BlockIdentity` and the part's insert record marks placed inserts. Those without it, which are old or used `insert_shard_id`, resolve in their own shard. | Entry, index, part |
| 7. Handoff | `ingest/commit.go` and `protocol/insertion` hand off after a timeout, and `Reserve.IsPending` skips deduplication. Random IDs select their home. Limits, status and alerts. Every owner is still the home, so this step already decouples ingest from a shard that is down. | No |
| 8a. Assignments | An entry and a request `Assign`, for many IDs. Index records of a new key kind: ID, owner, version and position, which count while the history contains the position. `Commit.Grants`, a verdict `AssignedBlock`, and rules 1 to 3 in `checkCommit`. `IsObsolete` also requires `ReadFloor >= DropVersion`. | Entry, index |
| 8b. Audits | `Summary.NeedsAudit`, set by the shard's own epoch barrier, refuses only the IDs of this home. A paged request `ListBlocks` over `ScanBlockPrefix`, and an entry `Audit` with b and the floor. Corrections go first as `Assign` entries, since one entry cannot hold them. The decisions belong in a new pure package, `protocol/placement`. | Entry, checkpoint |
| 8c. Revocation | `applyChange` moves all parts to `Pending`, and sets `Summary.RevokedAt`, below which no record counts. `inventory.Rebuild` does the same. `Resolve` restores a part in place if all its IDs are granted and new here; any other part is replayed. | Checkpoint |
| 8d. Routing | The flag, and the policy in `statements/ingest`: the owner by load, for all inserts or for bulk and displaced ones | Catalog |
| 9. New shards | `schema.Table.ShardCount` stays the number of homes. A second count serves `HasGroup`, queries, restores and audits. | Catalog |

Step 2 has a cost: an uncertain epoch needs a catalog commit, where a confirmation suffices today. With two voting shards [that takes both](../docs/catalog.md#quorums), and with four it takes three.

Three points of this mapping go beyond the model, and need the simulator:

- Assignments are in no part file and no checkpoint. A leader that adopts a checkpoint without an index (`Unindexed`) has lost them, so it must start an uncertain epoch, even with an intact log.
- An audit in several entries, and a `Resolve` that stores and removes in one.
- Rule 6 orders epochs by number, and so inherits their dependence on the clock after two disks and the registry are lost.
