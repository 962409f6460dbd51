# Writes resume before the checkpoint

## Problem

On separate machines with 30,000 parts on each replica, writes resumed 1.2 to 2.8 s after the restore command with 40 shards, and 6 to 30 s after it with 333.
Each shard wrote about 500 kB of checkpoint before its epoch start, and the shards share 20 MiB/s. That is 1 s with 40 shards. With 333, the logged campaigns took 5 to 8 s.
No insert needs the checkpoint: it only replaces lost journals.

## Options

| Option | Assessment |
| --- | --- |
| A higher rate | Five members sustain about 30 MB/s. |
| A smaller checkpoint | 8 of the 17 bytes of a part are a random sum, so at most half. |
| A registry that counts as damaged until its checkpoint is written | A failover in those seconds would need three replicas, or another command. |
| A partial checkpoint that counts as damaged only if the newest journal does not connect to its log | Kept. It has the first chunk, with the position and the disks, so fencing, stamps and records work as before. |

The leader completes it in steps between its appends, at the same rate. A successor reuses the stored chunks. A checkpoint that the shard's share covers in 0.1 s is still written first, and so is that of a forced restore.

[LOSS-207](bugs/LOSS-207.md) has since limited partial checkpoints to restores in which all three journals are current, so one surviving journal suffices.

**Cost.** If two journals are lost before the checkpoint is complete, the group needs the flags of a wiped registry. The restore command returns only afterwards. An idle shard needs 8 or 9 transactions instead of 3.

## Smaller causes

| Cause | Change | Its own gain |
| --- | --- | --- |
| The commands of three replicas start three campaigns. A voter refused the winner for a candidate that had already resigned, and the winner waited for its retry timer. | The voter recalls that candidate. | In 300 simulated restores, the slowest fell from 397 to 85 ms, and the 90th percentile from 225 to 67. |
| Each replica listed its files for the epoch and again for each command: 14% of the CPU time in the first 20 s with 999 nodes. | One round, after the checkpoint. It compares names instead of parsing them. | Not measured |
| Each of the three commands read the whole registry for its digest. | They share the read. | Not measured |
| On saturated machines, 133 leaders handed over for a median wait of 91 ms for CPU time. Each election took 1 to 2 s, and caused more file checks. The slowest shards had two or three. | A leader that adds less than 600 ms hands over after 5 s instead of 0.75. | Not measured |

## Result

16 shards with 30,000 parts on each replica, on 20 cores of one machine and tmpfs, alternating:

| | 67d36b3c | All changes |
| --- | --- | --- |
| Writes resume in the slowest shard, s | 1.28, 0.76, 0.85 | 0.29, 0.38, 0.36 |
| The same in the median shard, s | 0.67, 0.62, 0.61 | 0.20, 0.22, 0.19 |
| All replicas in sync, s | 2.5, 1.5, 1.8 | 1.0, 1.2, 1.0 |

## The simulator

Of 6,000 schedules in which every checkpoint starts as partial, 14 lost entries that an untouched registry would have kept. That is the cost above. The oracle now permits it only in an epoch
with `--assume-lost` or from part files that has read a partial registry, and 8,000 schedules pass.

## Independent review

**Verdict.** The design stands after two fixes. The oracle's allowance hid no loss, but one loss lay outside it.

Without the allowance, 19 of the first 6,000 seeds fail. In each, the history is derived from part files: all three journals are lost, and the operator gives `--from-parts`.
None needs the allowance for `--assume-lost` alone. A partial checkpoint replaces only a registry that was damaged or stale. 67d36b3c would still be writing
its checkpoint at that time, and would need the same flags. It would not have acknowledged the inserts of that interval, whose rows are on two disks like any others.

| Finding | Change |
| --- | --- |
| **A loss without a flag.** Two replicas return on copies from just before the restore, and the third on a journal that ends with an abandoned epoch start. The registry counted as wiped, and its records were up to 2 s old. Three voters then dropped a saved insert that its log had. With a whole checkpoint the group waits. No random schedule reached it. | If a partial registry shows a commit that every journal lacks, its last leader's disk counts as old. The scenario is `partial-checkpoint-and-old-disks`. Writing the records with every append would cost etcd bytes during the restore. |
| `lodestone status` ignored a partial checkpoint, and an automatic restore has no command to wait for. | It is `DEGRADED` until the checkpoint is whole. |
| The allowance covered `--assume-lost` even if the partial log continued the adopted journal. | It no longer does. |
| A command that stalled at the checkpoint reported "0 parts have one copy". | It names the bytes that the checkpoint lacks. |

P1, P2, P3 and P5 are unchanged. P4 is narrower: "one journal or the registry must survive" now needs a registry with a whole checkpoint. Until then `--from-parts` cannot tell
whether files are missing, and `--assume-lost` can fork the group where the registry would have kept every entry. `restore --dry-run` names a partial checkpoint as the registry's problem.

| Run, with the fixes | Result |
| --- | --- |
| `TestSchedules`, 20,000 seeds from 280500000. It has no partial checkpoints. | Passed |
| `TestPartialCheckpointSchedules`, 20,000 seeds from 280600000 | Passed |
| The same with 8 s between the steps and eight profiles that damage journals, 12,000 seeds from 280700000 | Passed |
| Real processes, one shard, a build that holds the steps: kills of the leader, of all nodes and of etcd; a second wipe; two rollbacks to a partial snapshot; one and two empty disks; two old disks; two and three lost journals; a damaged log key and chunk; DDL; `status`; the dry run; `manual` mode | Every replica had exactly the saved rows. |
| That build beside 76083bc, with two wipes after each node's upgrade | No checkpoint was partial before finalization. Exact rows. |
| Real processes, unchanged build, 16 shards, one with over 30,000 parts: a kill of the leader, a kill of all three and a second wipe, three times each while the checkpoint was partial | Every row matched on each replica. |

Two cases first timed out, because the test had wiped the catalog's key too, and stopped or erased nodes before its repair. That is the documented wait for the catalog. The test now waits for the repair.
