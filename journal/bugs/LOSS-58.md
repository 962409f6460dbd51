# LOSS-58: a backup's file with the content of another part loaded without an error

**Found by** an independent test of the core. One file of a copy had the bytes of another. `ATTACH BACKUP` succeeded with 10 of 20 rows.

**Cause.** The fix of [WRONG-22](WRONG-22.md) compares a file with its name, but omitted backups.

**Fix.** A load compares the partition, the row count and the attempt IDs of each file with its name before it stores anything. That needs no further read.

**Test.** `TestLoadRefusesFileWithContentOfOtherPart` fails without the fix.
