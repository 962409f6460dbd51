# WRONG-36: a power loss undid the removals of FREEZE and UNFREEZE

**Found by** an independent test of the operator's tools. After a power loss, a load returned rows that an acknowledged `FREEZE` or `UNFREEZE PARTITION` had removed from the backup.

**Cause.** The directory was not synced after the removals.

**Fix.** The list of parts from [LOSS-08](LOSS-08.md) is durable before a statement succeeds, and a load reads only the listed files. It has no further cost.

**Test.** `TestInterruptedChangeLeavesWholeBackup`.
