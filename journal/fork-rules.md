# Fork rules: table versions in place of repeated drops

## Problem

Directed tests of 7db1556 lost, doubled or revived rows in twelve ways, although hours of random histories had found none. Recovery
from a fork had grown one guard for each counterexample ([lost DDL](lost-ddl.md)): the last 32 operations, a comparison of the clock in an epoch with the
clock in a table version, a one-minute timer before salvage, drop floors in file names, and a read barrier for voids that lived only in memory.
All of them tried to order a row against a drop by log position, and a position means nothing on another branch.

## Decision

| Rule | Replaces |
| --- | --- |
| An insert record stores the table version of its reservation, and the catalog keeps every drop, detach and attach. | Drop floors, `DroppedThrough`, `TruncatedAt`, and the known limit that salvage skipped saved rows |
| An uncertain epoch logs a confirmed catalog before anything else. | `Change.Missed`, `AssumedLostAt`, `HasDuplicate`, the clock comparison, the salvage timer |
| A void lists the surviving sources. | `settleVoid` and both void indexes |
| A replica records which log range its block ID index lacks, and reads those IDs from its own files. | The index rebuild inside the election, its RPC, and the override of `Decide` that the dry run did not see |

## Options

**Who logs DDL.** Nodes used to push each operation to the leader, so the catalog had to keep pending operations with their definitions, and prune them.
Now the leader pulls the difference from its node's committed copy. A group that is a thousand operations behind takes the same path as one that is
one behind, which is what rule 2 needs.

**Which epochs are uncertain.** "Without two verified reports or three real ones" would spare a cold start its confirmation of the catalog. We chose
"without two verified reports", because three real-looking disks can include an old copy, and the cost is one read.

**Which DDL outdates a reservation.** Any new version is simplest. But a script that drops one partition a second would then starve every insert that takes longer than
that to build. So each open ticket collects the operations proposed after it, and only those on its partitions count.

**Detached rows in salvage.** `DETACH`, `DROP`, `ATTACH` keeps a row, so comparing with the last drop alone would lose it. Visibility folds over all later
operations. A file whose rows are detached now cannot be replayed visibly or discarded, so it stays until the version changes.

**A file that returns after a void.** If a later merge spanned the gap, the old merged file would lie inside an expected part, and displace its sources.
Telling it apart by merge level fails for extracted and partial merges. A void is therefore a permanent merge barrier. The cost is at most one
unmerged part for each surviving source.

**`--from-parts` as an offline command** would have removed it from the election. It would also have broken the documented command. Only the file lists
remain in the election; dropped and repeated rows are removed afterwards, by ordinary void entries.

**Two journals and an empty disk, without a registry.** Strictly, an empty disk should count like an absent one, and this case should wait. Then every cold start that
follows a wipe and one replaced disk would need an operator, although it loses nothing unless a second disk is an old copy. It resumes, as an uncertain epoch,
and the fault model names the exception.

**Restamping.** The first design let a running leader write a new stamp after a snapshot restore that matched its guard. A deposed leader would have made an old registry
look untouched. A wrong stamp now ends the epoch. The same reasoning showed that a guard alone must not verify a follower's new process, so
that takes a full read.

**Deduplication windows.** A unique ID beside a separate index of recent content would double an insert that was saved on both branches. A chain of derived IDs needs one
lookup for each repeat. Equal inserts therefore share an ID, and differ in a generation that the insert record stores.

**Two forced generations of the catalog.** A generation was first the highest known one plus 1. Directed scenarios broke that three ways. Two branches that were forced
independently took the same column ID, and one column's values were served as the other's. A returning node led, and logged its abandoned drop over 100 newer rows, because its
version was higher. A branch that had been forced twice outranked a later decision. Requiring a confirmed catalog for a change of generation fixed the second case and not the third.
Numbers from the clock fix all three, but alone they would let a clock decide a deletion. A table therefore lists the random IDs of its generations, and a shard takes no drop from a
catalog that lacks the one it has logged. The clock only picks the branch that prevails.

**Knowing that a drop has finished.** The docs first named `pending_operations` in `system.replicas`. It is 0 on a shard that has not heard of the drop, and a reload was lost that way.
Only a confirmed catalog can answer, so `SYSTEM SYNC REPLICA ON CLUSTER` now confirms one and waits for each shard.

## Results

The first eleven tests of `test/faults/evidence_test.go` fail on 7db1556. With 60,000 partitions and a lagging replica, 7db1556 was reported not to resume within 45 s, because
every vote sorted all gaps. Votes now carry none, and writes resumed after 1.2 s (one run, on a shared machine).

`lodestone drill --reference --pin` ran alternately on an idle 32-core machine. Time to current was 29.9, 17.3 and 24.1 s for 7db1556, and 24.8, 20.1 and 18.8 s for 5f4f21e,
at 2.88, 1.64 and 2.33 against 2.33, 1.89 and 1.76 CPU-seconds per million rows. Writes resumed after 0.07 to 0.14 s against 0.09 to 0.21 s. All ranges overlap.

One wrong guess: at first every replica without a journal counted as an empty disk. A table that was created while one replica was down then needed an operator
after a wipe and one further fault. A disk that has had a confirmed catalog without the table is merely behind, and now votes as `unverified`.

A registry that takes seconds to read was first read in pages, each with its own timeout. That passed a test with simulated timeouts, and failed behind a proxy of 60 kB/s: no insert
within 60 s, for 450 kB. One value outlasted its timeout, and every abandoned response delayed the next. A call now waits while its connection receives bytes. With
300 kB, writes resumed after 8 s at that rate, and after 76 s at 20 kB/s (one run each, on an overloaded machine).

`Manifest.Epochs` and the tombstones of emptied partitions still only grow, by tens of bytes for each election or drop. They explain the files of a disk that returns
at any later time. Queries no longer visit emptied partitions.
