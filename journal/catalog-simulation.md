# Simulating the catalog

**Problem.** `test/simulation` runs one group and takes the catalog as always available. The code that distributes the
catalog had only example tests. It is goroutines, timers and calls, not a state machine.

## Design

| Option | Verdict |
| --- | --- |
| Rewrite the package as a state machine | Not built. Retries and fan-outs would become explicit states, for the sake of a test. |
| Run it on the real `replication` groups | Not built. A group's contract is small, a log with compare-and-swap, and has its own simulator. |
| Run the unchanged goroutines in a `testing/synctest` bubble (chosen) | One interface for peer calls and randomness was the only change. |

The bubble gives virtual time, but no fixed order of goroutines. So every call first sleeps for a latency with nanosecond
resolution, which gives its effect an instant to itself. The latency is a hash of the seed, the time and the call, because
the draws from a shared generator would depend on the order.

| Version | Seeds whose two runs differed | Cause |
| --- | --- | --- |
| First | 4 of 160 | Probably a 5 s timeout that coincides with a 200 ms loop of the same process |
| Timeouts return a little late | 2 of 160 | At the start, the catalog's own replica races with the first fetches |
| That replica is replayed after a latency | 0 of 1,000, comparing every call too | |

Faults are power losses, also between two file operations, full disks, cut-off nodes, group outages, lost and late requests
and replies, empty disks, the loss of all catalog journals with or without shard 1's copies, and a catalog group that loses
its newest entries. All nodes share one clock, so the simulator says nothing about clock skew across a fork.

    go test ./internal/statements/catalog -run TestSimulatedSchedules -schedules 24000

## Faults found

The first two runs, of 4,000 schedules each, had 9 and 13 failures, all after the catalog group had lost entries. After the
first four fixes, 1 of 24,000 failed. After the fifth, none of the same 24,000 did (commit c47132a, 320 s on 10 shared cores).

| Fault | Scenario | Fix |
| --- | --- | --- |
| The table's groups had logged operation *n*, and the catalog lost it. The next statement got *n* again, and the groups skipped it: `DROP PARTITION` succeeded and dropped nothing. | `statement-after-fork` | See below. |
| A statement succeeded although no node had persisted it. The adoption assumed two copies in each shard, but only `DROP TABLE` waited for them. This one came from reading the code. | `journals-lost-after-full-disks` | Every statement waits for them. |
| A statement whose entry was lost took the other branch's higher version for its own success. | `statement-across-fork` | It ends with a confirmed read that must contain its entry. That adds one round trip. |
| An idle catalog group stayed behind the nodes' copies, until a statement from a stale node gave them up. | `idle-after-fork` | Shard 1 compares its replica with its copy every few seconds. |
| A node that the adoption had missed kept a newer copy to itself. | `newest-copy-misses-adoption` | It confirms when its poll source has been behind for a whole poll. |

### Numbering operations

These were compared by reasoning. Only the last was built.

| Option | Verdict |
| --- | --- |
| Persist on two nodes of each shard before any group logs the operation | Covers lost journals, but not a fork. |
| Skip numbers at each adoption | A fork in which the group's branch wins has no adoption. |
| Read every group's version before planning | An unavailable shard could still skip the operation later. |
| Make the number at least the time in milliseconds (chosen) | The catalog's version already relies on the clock in the same way. `metadata_version` is no longer a small count, and four tests that read a count from it now count entries or compare versions. |

Not fixed: two branches can share a version if both end in an entry that is not a statement's. They then differ only in
which finished operations are pruned, so the oracle compares table definitions and not all records.
