# A registry that can be derived from the replicas

## Problem

The registry in etcd is wiped, or rolled back by a week, under 120 replicas with 30,000 parts each. No saved row may be lost or
doubled, no replica may copy rows that it has, and writes must resume within 5 s.

The figures below were taken before the first commit, with programs that are not in this repository, and mostly in single runs on
a busy virtual machine.

## What the registry holds

| Option | Result |
| --- | --- |
| One key for each part of each replica, and the registry is the authority, as in ClickHouse | `SYSTEM RESTORE REPLICA` of ClickHouse 26.7 took 237 to 251 s and 60,319 transactions for one replica. By its source, the first replica's parts win, and the deduplication keys are gone. |
| The same keys in etcd, one in each transaction | 5,210 a second on five members, which projects to 691 s for 3.6 million |
| The same, 128 in each transaction | 44 to 73 s, and another client's p99 rose from 10 ms to about 900. Deleting those keys by prefix blocked all writes for 29 s. |
| Rebuild from the part files alone | Files do not show what was dropped or never committed. Kept only as the last resort, `--from-parts`. |
| Each replica journals the log, and the registry is one checkpoint for each shard (chosen) | 40 writers of ten 128 KiB chunks took 0.6 to 0.7 s. |

With 333 such writers at once, the other client's p99 was 1,984 ms. With the same bytes from 8 writers it was 52 ms, and they finished
sooner, in 7.1 s against 8.7. So a restore's writes are paced. `go run ./bench naive-restore` measures one key for each part.

A restore is the ordinary leader change with one more step, so every failover runs most of its code.

## How a rollback is noticed

Each of etcd's own mechanisms was tried against a snapshot restore.

| Mechanism | After the restore |
| --- | --- |
| Cluster ID | Unchanged |
| Revisions and key versions | Rewound, so an old comparison passes again. The optional revision bump depends on the operator. |
| Watches | Silent until the revision passes its old value, and then they skip what is between: 102 of 200 events |
| Leases | Those of the snapshot return, even if they were revoked since. |
| A key that holds the epoch | Passes every comparison if the leader has not changed since the snapshot. |
| A value that is unique to each write (chosen) | The next conditional write fails. |

That value is `head`. The replicas' journals then show how far the registry is behind.

## A model before the code

A seeded random search ran a model of one group: inserts and epoch changes, under wipes and rollbacks of the registry and
under empty and old disks. The first draft survived each of the wipe, the empty disk and the old disk alone. It lost or doubled rows
under a rollback, and under most combinations.

| Hole | Faults | Rule added |
| --- | --- | --- |
| A leader proposed other entries for the positions of an append that had timed out. | Rollback | It sends the same batch again. |
| An epoch change counted a process that had started, on an empty disk, after the pre-vote. | Rollback, empty disk | It counts only the processes that answered its pre-vote. |
| A deposed leader reached a replica on an old disk, which had forgotten its promise. | Wipe, old disk | An unverified replica accepts only a leader that was confirmed after the process started. |
| An epoch counter was forgotten, and a later epoch ranked below it. | Wipe, empty disk | The counter is at least the wall clock. |

The third was searched for with 1.2 million schedules. One case remains after the fixes: an old disk together with a rollback that
matches it. The history then forks, which is why [salvage](../docs/protocol.md#one-fork) exists.

The model had no merges, drops, salvage or log trimming. `test/simulation` has replaced it: it runs the production code, and
[has a scenario for each of these rules](simulator-mutations.md).
