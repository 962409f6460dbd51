# LOSS-55: a retry with the same partitions but other rows in them doubled and lost rows

**Found by** an independent test of inserts. Under `PARTITION BY cityHash64(event_id) % 4` with a random default, it dropped a partition and repeated the
insert with its token. 1,000 rows became 1,018, with 819 distinct IDs. One row with `now()` beside rows with supplied times does the same.

**Cause.** [LOSS-14](LOSS-14-repeat.md) compared only the set of partition IDs. A retry after `--void-missing`, salvage, `ATTACH BACKUP` and `--from-parts` share that comparison.
A retry whose rows had partly expired, and were otherwise dropped, compared even less.

**Fix.** If an insert has several partitions, and its key depends on a nondeterministic default that some row takes, the stored hash covers which row is in which
partition, and a flag says so. That also holds for a call such as `rand()` in `VALUES` under `insert_fallback_token`. A row is identified by its index, or by its
supplied values in `INSERT ... SELECT`. Only an attempt with the same hash completes the insert. Any other gets code 36, or is a conflict in a replay.
A repeat of a complete insert is still a duplicate.

Two other ways were rejected without being built:

- Refusing every completion under such a key would refuse the backup of the same attempt, and a retry with `now()` on the same day.
- Hashing the assignment of every insert would refuse the completion of all inserts from before the upgrade.

**Cost.** A flag in the insert record and the log, and two fields in peer protocol 5. `INSERT ... SELECT` under such a key hashes its rows twice.
Under such a key, a retry no longer completes an attempt from before the upgrade, and a reassigned retry of a partly expired insert gets code 36.
The hash has 32 bits, like that of the set.

**A sibling** came from the corrections of functions, such as [WRONG-79](WRONG-79.md), and was found by an independent test of them. A deterministic default had other values after
the upgrade, and a partial retry turned 1,000 rows into 980. An insert now also computes the defaults behind its partition key with the functions of formats 1 and 2. If a value
differs, it sets the flag, so it completes no attempt from before the upgrade. That costs two more evaluations of those defaults, which were not timed.
Keeping the old functions for them was rejected, because new rows would get wrapped dates. `TestCorrectionsKeepStoredInsertsExact` fails without this.
A first version also used the functions of format 1 for later columns, and so refused correct retries (`TestFunctionsOfFormat1CountOnlyForItsColumns`).

**Two attempts from before the upgrade** have equal records whether or not rows have moved,
and a part stores neither the index of a row nor which of its values are defaults. A refusal would also cover every retry that supplied its key.
An attempt refused each load that completes one such record with another. After 9e569eb had frozen one insert with supplied keys, an upgrade and the drop of one partition,
the load got code 117 and left 750 of 1,000 rows, so it was not kept.

A replay now reads the attempt IDs from the parts. If the partition key can vary, and its files and the table have different attempts in one partition, that insert is a conflict.
With two attempts of 9e569eb, a load had given 1,013 rows with 820 distinct IDs. It now gets code 117, and after a `TRUNCATE` returns all 1,000. The backup of the same attempt still loads.
The cost is a read of the insert records, and code 117 also for two attempts that supplied their keys.

**Left.** Each partition has an attempt ID of its own, so nothing can be compared for `--from-parts`, or for files with none of the partitions that the table has kept.
A refusal there would also cover `FREEZE PARTITION`, a drop and a load without any retry.

**Tests.** `TestIncompleteRepeatWithReassignedRowsIsRefused`, `TestOnlyEqualAssignmentCompletesInsert`, `TestBackupDoesNotCompleteReassignedRetry` and
`TestReassignedRetryDoesNotReturnExpiredRows` fail without the fix. `TestAssignmentHashDependsOnRowsAndNotOnBatches` and `TestAssignmentHashMatchesNoOlderRecord` cover the hash.
`TestLoadCompletesOnlyItsOwnStoredAttempt` fails without the comparison of attempt IDs.
`TestExpectedFailureStoredAttemptCompletesReassignedStoredRetry` and `TestExpectedFailureBackupOfOnePartitionCompletesOtherStoredAttempt` show what is left.
