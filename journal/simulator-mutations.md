# Does the simulator detect a removed rule?

**Problem.** Passing schedules say nothing about a rule whose removal they would not notice.

**Choice.** Each mutation removes one rule through a build overlay, and names a scripted scenario and the violation that
must end it, for every seed. `test/simulation/rules_test.go` and `catalog_rules_test.go` are that record. The tests run the
scenarios without mutations, and check that every mutation still matches the code. CI also runs the mutations:

    make test-mutations

| Option | Mutations | Detected | Cost |
| --- | ---: | --- | --- |
| Random schedules, in seed order | 20 | 13, and 1 doubtful | Up to 7,000 schedules for each |
| Fault profiles for single rules | | Not built. The [protocol's model](restore-design.md#a-model-before-the-code) needed up to 1.2 million schedules for some rules, and a seed goes stale with the code. | |
| Scripted scenarios (chosen) | 69 for a group, 15 for the catalog | All, with each of 20 seeds | About a minute on 10 shared cores, with a warm build cache |

## First design: random schedules

Measured at commit 4c79546.

| Removed rule | First seed | Violation |
| --- | --- | --- |
| `seal` | 4342 | A confirmed read is at index 55, but index 60 was acknowledged before it. |
| `verified` | 345 | An epoch adopts index 11, but index 21 is final. |
| `same-two` | 1 | A block was acknowledged with 1 durable holder. The mutant ignores the holders' gaps. |
| `refusal` | 2 | A logged attempt was refused. |
| `deduplication` | 1 | A block is in the log twice. |
| `same-batch` | 4 | Two entries were logged at one position. |
| `confirmed-leader` | 4320 | A replica detaches a part, although the history has not forked. |
| `clock-epoch` | 39 | No convergence: a staged file is never removed. This is liveness, not row loss. |
| `staged-until-expired` | 0 | No convergence: a replica is not in sync. |
| `sources-until-covered` | 1 | No convergence: a replica is not in sync. |
| `tombstone-reconciliation` | 1 | A replica detaches a part, although the history has not forked. |
| `tombstone-deduplication` | 2 | A block was acknowledged without its rows. |
| `trim-checkpointed` | 90 | A leader's trim left the registry incomplete. |
| `remove-after-sync` | 4505 | No convergence: staged files remain. Not traced to the rule; seeds 5000 to 6999 pass. |
| `claim` | none | Survived 7,000 schedules. |
| `recovering` | none | Survived 7,000 schedules. |
| `epoch-start` | none | Survived 7,000 schedules. |
| `process-id` | none | Survived 7,000 schedules. |
| `staged-while-missing` | none | Survived 7,000 schedules. |
| `salvage-cut-entries` | none | Survived 7,000 schedules. |

Misleading results:

- A mutation changes the timing of a schedule, so it can expose an unrelated bug on a seed that passes without
  it. Before 4c79546, `remove-after-sync` failed at seed 575 (a retry was a duplicate after a partial replay)
  and `claim` at seed 3155 (a block was logged twice). Both symptoms match bugs that this commit fixed, and both
  seeds pass now. `recovering` failed at seed 4754 on an intermediate tree, and that seed passes now too.
- The first `sources-until-covered` mutant only caused a nil dereference, and the first `trim-checkpointed`
  mutant only built an invalid transaction. Both were rewritten to break the rule and nothing else.
- Without `recovering`, no schedule reaches the exit from that state. The test does not count this coverage
  failure as a kill.

## Scripted scenarios

A script uses the same nodes, oracle and convergence check as a random schedule. It adds *holds*, which delay or lose the
ticks, messages, transactions, syncs or transfers that match a predicate. The seed chooses only latencies and IDs.

| Former survivor | Scenario | Why random faults missed it, as far as the script shows |
| --- | --- | --- |
| `claim` | `publication-after-later-epoch` | The head guard covers most of it. The registry must be wiped twice, so that the old candidate finds it as it read it, and a disk must be rolled back in between. |
| `recovering` | `empty-disk-and-rollback` | The replica's record in the registry also exposes an empty disk. The script deletes the record, and `replica-record` mutates that second rule alone. |
| `epoch-start` | `old-entry-on-two-replicas` | It needs a push that ends between an old entry and the epoch start, and three elections in a row without a final entry. |
| `process-id` | `seal-reaches-erased-replica` | A seal must outlive a whole later epoch, a disk loss and a rollback to the claim. `process-id-at-rejoin` is the rule's second half. |
| `salvage-cut-entries` | `assumed-lost-replica-returns` | The only holder must have journaled a saved insert without learning that it is final. |
| `staged-while-missing` | `last-copy-is-staged` | The scenario lost rows without the mutation too: nothing used the files that the rule kept. `staged-unless-logged` has [replaced it](long-simulation.md). |
| `remove-after-sync` | `merge-entry-lost-with-two-disks` | It protects reads after a power loss. The random schedules accept a replica that declines a read. |

`clock-epoch` was a liveness failure before. `forgotten-epoch-returns` makes it lose a final entry.

The five faults that had only regression seeds are now mutations that take the fix out:

| Fault | Mutation |
| --- | --- |
| A leader lacked the block IDs of an absent replica | `wait-for-block-ids` |
| The same with that replica assumed lost | `adopt-journal-with-block-ids` |
| A retry was a duplicate of a replay that had skipped a drop | `retry-completes-replay`, which removes the partition count that replaced the first fix |
| Staged files were removed after a rebuild from no files | `rebuild-starts-at-index-1` |
| A duplicate of voided rows was acknowledged | `void-ends-waits` |

### Scripts that were wrong at first

Each passed without its mutation, and most also with it. Requiring the violation for every seed exposed them.

- `process-id` was detected for 1 seed of 20. A push of the later epoch was still in flight, and taught the erased replica to
  ignore the old candidate.
- `detach-when-caught-up` survived, because the applied index of the sources was not durable either.
- `staged-while-journaled` survived, because the removal was not synced and the oracle counts durable files.
- `orphans-while-missing` was detected for 3 seeds of 20. An extraction overtook the void.

### After the fork rules were replaced

There are now 200 mutations for a group and 39 for the catalog. The 150 and 38 of that time took about 2 minutes 40 seconds on 7 cores, or 18 CPU-minutes,
nearly all in the compiler and the linker. The mutations of removed rules are gone, among them `wait-for-block-ids`,
`adopt-journal-with-block-ids` and `rebuild-starts-at-index-1`.

Six old mutations survived the new oracle at first, because it excuses a row of which faults have left no usable copy, and the old one excused none.
A scenario must now declare that it destroys rows, and the answer to a replay is checked like that to a client.

Three rules have no mutation. `Conditions.IsIndexIncomplete` only delays the removal of a staged file. `Table.OperationsAfter` needs data of format version 1.
In `Decide`, the condition under which a reporter's disk is recorded is always true: a report that is not a voter's counts only among all three.

### Mutations that newer recovery rules masked

After 76083bc, three mutations of a group had the expected violation for 0 of 50 seeds. None of the three rules is redundant. Each mutation keeps its edit,
and now has its violation for 300 of 300 seeds. The scenarios pass with the same seeds without it.

#### `process-id-at-rejoin`

The scenario's rollback of etcd advances the [Raft term](copies.md#the-raft-term). The stale leader therefore stepped down instead of confirming itself to the erased replica,
which never journaled the epoch start, and the mutant passed. The rollback now keeps the term, as an image of etcd's memory does. The pattern is unchanged.
`process-id` shares the script and is still detected.

#### `confirmed-leader`

A leader no longer counts an unconfirmed process toward a commit, so the deposed leader does not apply its entry. The mutant's old disk still becomes `verified` by that append.
It then elects a leader with the deposed one, and their epoch lacks a saved insert. The script now runs that election while the only holder is isolated, and requires a wait.

The pattern changes from `appliesOther` to `adoptsLess`. The harm is the same, the replacement of a committed entry, and the oracle finds it one step before it is applied:

| Removed | Violation, for each of 300 seeds |
| --- | --- |
| The follower's rule (the mutation) | The next epoch adopts index 3, but index 4 is final. |
| That, and the oracle's check of an adopted history | r1 has applied another entry at index 4. |
| That, and the leader's rule in `getMatch` | r1 has applied the deposed leader's entry, as in 76083bc. |

The leader's rule has no mutation: without it alone, every scenario passes with 3 seeds.

#### `no-merge-before-inspection`

The mutant logs a merge of a dropped part with a live one. The inspection had begun before that, so it read the sources, and voided the merged range. In 76083bc, salvage then replayed the
merged file with the dropped rows. Salvage now holds that file, and the scenario ended without convergence, which is no wrong row.

The script now lets the merge finish and restarts all replicas, since each keeps its own inspection. The next inspection reads only the merged file, whose highest table version is after the drop.
The dropped rows are back without salvage, and the pattern is unchanged.

**Rejected:** to let the operator replay the held file. The command would then be what returns the rows.

### Limits

- A check in the script, and not the oracle, detects the mutations whose pattern is `mustWait`, `noLeader` or `rowsRemoved`, and those of
  progress, log size and unknown entries.
- `trim-journal-with-snapshot` is detected as a panic at the next start.
- Rules that package `replica` implements are outside the simulator: the directory sync before a snapshot, and keeping a
  replaced part until its last query ends.
- The protocol's model found no violation without `self-seal`, so it has no mutation.
