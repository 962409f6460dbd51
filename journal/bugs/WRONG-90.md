# WRONG-90: two backups doubled an insert from before the upgrade

**Found by** an independent test of the fix of [WRONG-89](WRONG-89.md). One backup had an insert without a token from 9e569eb. Another had its retry, which followed the upgrade and a drop.
Beside a later, equal insert, both loaded with `allow_non_empty_tables = 1`.

**Cause.** The later insert has their generation, so each load renumbers its insert by the attempt ID. That differs between the backups, and neither has an origin ID.

**Fix.** Two such records can be attempts of one insert or distinct inserts, so the second load stores the other inserts and gets code 117, as it does without the later insert.
The leader refuses a renumbered record if rows without an origin ID have its original generation, and either its partition or another set of partitions.
It repeats that check at the commit, which covers concurrent loads. The same rule covers a backup of renumbered rows beside their original, and an original no longer
completes its insert beside renumbered rows.

A generation that ignores the attempt ID was rejected without being built: the second load would skip a distinct insert, and succeed.

**Cost.** A reservation names the partition, in peer protocol 6. Two distinct inserts with one original generation also get code 117. Renumbering keeps 15 bits of a generation,
so that includes generations that are a multiple of 32,768 apart.

**Tests.** The case `two attempts` of `TestStoredWindows`, on data that 9e569eb wrote, fails on 2fafad6. `TestRenumberedBlockConflictsWithOtherAttempt` also has the records that must load.

**Review.** An independent check found `TestRenumberedBlockConflictsWithOtherAttempt` stricter than the expected failure that it replaced, and saw it and `two attempts` fail without `mayHaveOtherAttempt`.
