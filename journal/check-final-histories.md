# Final histories

A model that wrote none of the code recorded 41 minutes of faults on real processes of e8f04fc6, and tested its last six fixes.
Eight of ten runs had no violation. The other two are traced below. Each seed ran once, on a memory file system of a heavily loaded machine.

## Runs

An external checker made the first eight, with 240 s of faults each and two shards at the start. An observation is one batch in one read.
The mixed faults are kills, pauses, partitions, stalled disks, corrupt parts, wipes, rollbacks, and deleted or copied keys.

| Seed | Options and faults | Faults | Observations | Verdict |
| --- | --- | --- | --- | --- |
| 97010 | Mixed, with empty and old disks | 53 | 398,528 | No violation |
| 97011 | `--added-shards 2`; mixed, with kills of all processes | 56 | 273,020 | No violation |
| 97012 | `--backups --lifecycle`; the same faults | 57 | 280,860 | No violation |
| 97013 | `--disk-mib 1100`; power losses, wipes and rollbacks | 66 | 397,352 | No violation |
| 97014 | `--restore manual`; mixed, with kills of all processes | 53 | 517,688 | No violation |
| 97015 | `--lifecycle --max-faults 4`; wipes, rollbacks, pauses and kills | 61 | 460,031 | No violation |
| 97016 | `--max-faults 1`; two or three lost journals, and outages of a shard | 23 | 631,968 | **28 violations** |
| 97017 | `--only-tokens --added-shards 1 --rich-columns`; partitions, pauses, kills and wipes | 44 | 432,310 | No violation |

[The project's check](history-check.md) made the last two, with its disasters.

| Seed | Options | Duration | Faults | Acknowledged inserts | Answered reads | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 97020 | `-writers 6 -round-duration 8s` | 300 s | 17 | 35,167 | 3,275 | No violation |
| 97021 | `-shards 1 -restore manual -writers 4 -round-duration 3s` | 240 s | 45 | 12,573 | 2,564 | **16 violations** |

## Violations

| Seed | Count | What happened | Cause |
| --- | --- | --- | --- |
| 97016 | 8 | After three lost journals, the source of a view stored the retry of a dropped insert. | **The product:** [WRONG-201](bugs/WRONG-201.md). Seven followed a `TRUNCATE`, and one only `DROP PARTITION`. |
| 97016 | 19 | A retry without a token got code 117. | A documented refusal after lost journals |
| 97016 | 1 | The last `status` was `CRITICAL`, for a table without rows or journals. | A documented wait for `--from-parts --void-missing`, which the checker did not run |
| 97021 | 16 | Dropped rows returned after a second fork with `--abandon-ddl`. | **The check's operator.** It replayed inserts that were held as `undated`, although the runbook requires that they were not dropped. |

## Finds

- The list of known issues at e8f04fc6 lacks one case of WRONG-201. If a dropped partition has new rows when all journals are lost, the view counts a retry again, without a `TRUNCATE` or a queue.
  It showed in 2 of 2 trials. With an empty partition or intact journals, the retry gets code 36.
- `replayOrDiscardHeldInserts` in `test/history` ignores the reason `undated`, so other seeds can fail as 97021 did. It was not changed.

## The last fixes

| Fix | Tried, without a find |
| --- | --- |
| LOSS-935, LOSS-202 | The finders' scripts. For LOSS-935, also a rollback, a late catalog, and a drop of the only older table. |
| Their cost | 15 scenarios with one replica down: `CREATE TABLE` before, during and after pauses, partitions, wipes, rollbacks, restarts and outages of etcd. Thirteen recovered by themselves. Two provoked the documented wait, which the flag or the replica ended. |
| HANG-932 | A wipe with one replica down and syncs of 0.9 to 2.5 s. Inserts resumed after 17 to 51 s. |
| HANG-982 | 12 restores that fit, beside merges, with a dead replica, and directly after a drop. One that did not fit caused no refused insert. |
| WRONG-984 | 300 short files on this build and the previous one. Only the extra empty row of 12 is gone. |
| WRONG-201 | The finder's script: all 2,000 queued rows arrive. |
| OTHER-931 | Only reading, and its test |
| TEST-930 | The limit and the assertions are unchanged. The new wait skips a restore during a slow sync, which a scenario now covers. It ran for the known seed, and in none of 1,500 new schedules. |

## What the record does not check

- Scale, speed, separate machines, full disks, clock steps, upgrades, security and the semantics of SQL. Only 97020 has Kafka.
- In the external runs: missing rows of stale results, and a node that stays down beyond one group of faults. Five injections of registry damage timed out.
- The external checker's own test detected 21 of 22 corruptions of 97012. It missed the expected label of the other, which it had put in a table without a queue.
