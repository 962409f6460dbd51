# WRONG-58: the hash of an omitted default depended on the batches

**Found by** an independent test of the fixes. A large retry without a token omitted a `DEFAULT today()` or `currentUser()` column. It was doubled if its Parquet row groups differed, or across the upgrade.

**Cause.** The hash covered the index of the first row of the last batch. The batches of Parquet and of wide text rows have changed since 9e569eb.

**Fix.** The hash covers 0 instead, which leaves that of a single batch unchanged. The readers report where 9e569eb began its batches. For one window after the upgrade, the ID with that index is looked up.

**Cost.** In that window such an insert can need a second shard. The row readers count their input once more.

**Limit.** 9e569eb also divided a batch of more than 32 MiB, or less on a node with little memory. The lookup assumes the same memory limit, and, if large defaults
caused the division, the same batches. A retry of several batches matches a record of ae6e74a, which was not released, only in that window.

**Tests.** `TestHashOfOmittedDefaultDoesNotDependOnBatches` fails on ae6e74a, and so does `TestStoredIdentitiesMatchRetriesAndBackups`, for Parquet and for TSV.
`TestExpectedFailureLargeRetryAcrossUpgradeAndLowerMemoryLimitIsDoubled` shows the limit. No record has the memory limit of the node that wrote it.
