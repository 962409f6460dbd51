# HANG-982: a RESTORE that did not fit stopped all inserts

**Found by** a model that wrote none of the code, on real processes with disks of 400 MiB.

**How it showed.** The `RESTORE` filled every replica down to the limit of inserts, and kept its staging table while it retried code 285 for 300 s. Meanwhile 44 of 50 inserts into another table were refused.

**Cause.** A load had the same space as inserts, and treated a full disk as a temporary fault.

**Fix.** Before each part, the loading replica requires the headroom that the temporary files of queries also leave. It counts the output of running merges and transfers as free, because that space returns.
Otherwise it answers code 243. The statement tries the next replica, and fails once two have answered so, after 3 s without progress. A first version failed at once, and so refused 8 of 9 restores that fitted, while merged parts awaited their removal. A second waited 20 s, in which live inserts used up their headroom, and 76 of 110 were refused. In the case of the report, none of 25 inserts was refused.

| Not built | Why |
| --- | --- |
| Compare the size of the backup with the free space at the start | Later deletes can make the restored table much smaller, so it would refuse some that fit. |
| Fail at the first refusal of the disk | The reservation of a large merge would end a restore of hours. |

**Cost.** A restore needs a twentieth of the disk more, and at most 4 GiB. One that does not fit still downloads until the limit, and no longer waits for an operator to free space.
Only the loading replica checks, so two smaller peers can reach the limit of inserts, until they are asked and the staging table is dropped.

**Tests.** `TestRestoreThatDoesNotFitLeavesSpaceForInserts` fails without the fix. `TestRestoreIgnoresOnlySpaceOfUnfinishedWrites` has the arithmetic.
