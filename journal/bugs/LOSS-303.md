# LOSS-303: a clone's DELETE removed rows from restores of the original's backups

**Found by** a model that wrote none of the code, by following the runbook's clone on real processes. The clone deleted three batches and the original one. A restore in the original lacked the three, and had the one.

**Cause.** A record's key was the table's UUID and version, which a clone shares. The second writer took the existing key for its own record, and its condition was erased.

**Fix.** The key has the cluster and the ID of the condition, and an existing record is read and compared. A restore selects records by cluster. [The design](../delete-records.md) has the options.
For records that are already there, the original compares each condition with its catalog: one that it lacks, or one of its own that has no record, gives code 608.
Before finalization the keys stay shared. The second writer then gets code 341, and writes its own record after finalization.

**Cost.** A `DELETE` makes six small requests to each destination instead of two.

**Tests.** `TestCloneKeepsItsDeletesApart`, `TestSelectDeletes`.
