# CRASH-475: RESTORE after many finished deletes ended all three replicas

**Found by** a model that wrote none of the code, with 50 deletes of a million IDs each, on nodes of 1 GiB. `ATTACH BACKUP` did the same.

**Cause.** Both compiled every delete since the backup, and kept all of them outside the memory limit. The statement took the dead replica for a retryable failure.

**Fix.** They share the budget of [CRASH-300](CRASH-300.md), as does the check of inserts into a restored table. A condition that does not fit is read and compiled for each use.

**Cost.** Beyond the budget, each part of a restore reads those records again, and so does each insert until `FORGET RESTORED DELETES`.

**Test.** `TestS3Faults/budget`.
