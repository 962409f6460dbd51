# Final histories

## The last build

A model that wrote none of the code recorded 20 minutes of faults on real processes of 349a7bff, with the external checker and the mixed faults that are described [below](#runs).
Each seed ran once, for 245 s, on a memory file system of a heavily loaded machine.

| Seed | Options and faults | Faults | Observations | Verdict |
| --- | --- | --- | --- | --- |
| 99000 | Mixed, with empty and old disks | 55 | 337,625 | No violation |
| 99001 | `--added-shards 2`; kills, wipes, rollbacks, partitions and pauses | 68 | 367,593 | No violation |
| 99002 | `--backups --lifecycle`; mixed, with kills of all processes | 65 | 233,915 | No violation |
| 99003 | `--disk-mib 1100`; power losses, wipes and rollbacks | 57 | 296,699 | No violation |
| 99004 | `--lifecycle --ddl-delay 0.4`; wipes, rollbacks, partitions and pauses | 56 | 351,110 | No violation |

**[WRONG-934](bugs/WRONG-934.md): no defect found in the fix.** That page has the counts of the directed trials. None of this model's own trials reached the new code 369.
By reading, that refusal is wider than necessary: it also applies if the replica's catalog is newer than the plan, or if the plan differs only by unrelated DDL. It needs a snapshot with a pending archive that is older than the plan, and is retryable.

## The build before WRONG-934 was fixed

A model that wrote none of the code recorded 27 minutes of faults on real processes of bf3e7bf7, with the external checker and the mixed faults that are described [below](#runs).
Each seed ran once, for 250 s, on a memory file system. The machine's load reached 380 during the first six, which lowered their fault counts. No run lost or doubled an acknowledged insert.

| Seed | Options and faults | Faults | Observations | Verdict |
| --- | --- | --- | --- | --- |
| 98000 | Mixed, with empty and old disks | 22 | 371,857 | No violation |
| 98001 | `--added-shards 2`; mixed. Its violation ended it after about 155 s. | 12 | 150,899 | **1 violation** |
| 98002 | `--backups --lifecycle`; mixed, with kills of all processes | 28 | 230,878 | No violation |
| 98003 | `--disk-mib 1100`; power losses, wipes and rollbacks | 34 | 267,907 | No violation |
| 98004 | `--lifecycle --ddl-delay 0.4`; wipes, rollbacks, partitions and pauses | 34 | 257,755 | No violation |
| 98005 | `--lifecycle --ddl-delay 0.3 --shards 1 --max-faults 4`; the same kinds | 39 | 244,558 | **8 violations**, in one read |
| 98006 | `--added-shards 2 --lifecycle`; kills, wipes, rollbacks, partitions and pauses | 70 | 338,384 | No violation |

**98001 matches the open part of [HANG-941](bugs/HANG-941.md).** At the peak of the load, the checker did not get `SYSTEM SYNC REPLICA` through for all tables within 75 s. The last one waited behind other DDL for its timeout of 10 s.
Other DDL still succeeded, `status` was `HEALTHY`, and the next attempt passed in 4 s.

**98005 shows [WRONG-934](bugs/WRONG-934.md), which 349a7bff has fixed: a stale read of a view's target could lack rows that the same replica had returned before.** It lacked eight inserts, and had older and newer ones.
With archives in a loop and one partitioned node, that repeated in 4 of 9 trials of 50 s, and in one at e8f04fc6. A trial without archives passed. Every such result was marked stale, and later reads were exact.
The cause, by reading: the plan follows the catalog, in which an archive has finished, and no longer derives its rows. The target's replica has not logged that yet, so `applyRollups` of that build still hides them as pending.

**[HANG-933](bugs/HANG-933.md): no defect found.** The barrier is an ordinary round. It completes an undecided entry, and first waits for running rounds. The new scenario fails without it.
The simulator runs the same barrier, but omits those waits and the check that the entry is still open, so it runs more of them.
Concurrent DDL and lookups on every node ran for 45 s, once without faults and twice with 13 wipes beside pauses and partitions. All 971 statements succeeded within 3.1 s, and no lookup missed one.
Without faults, nine nodes ran 421 statements, against 398 at e8f04fc6. These runs do not show that they reached the superseded vote.

**[TEST-929](bugs/TEST-929.md): the allowance is no wider than the first excluded combination, and seed 8300000028 has those faults.** It requires three reports, two old disks, a damaged registry and a third disk that has lost no entry since it joined.
But the reason for that exclusion does not cover this seed, whose state equals no harmless history. The adopted journal has only two epoch starts, while the catalog records that the group has logged a definition.
`isLogMissing` detects that only for an empty journal. This needs two copies from before a table's first definition, and was not tried on real processes.

## The build before HANG-933 was fixed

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
