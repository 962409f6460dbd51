# HANG-22: after a crash during CREATE TABLE, a wipe with three intact disks needed a flag

**Found by** an independent test of cold starts, and by the [review of the tests](TEST-04.md). Inserts got code 242 with "empty, replaced or old disk".

**Cause.** A node stored its catalog before the first journal write of the new group. After a crash between the two, it had the table and no journal, like a disk that has lost one.
Since [LOSS-18](LOSS-18.md), such a disk makes the shard wait.

**Fix.** If the stored catalog has the shard as unstarted, was confirmed, and the journal database has survived, the replica is a voter. That alone was the first attempt,
and still failed for a node that crashed while it caught up with a table that had started. Such a group's empty journal is now synced before the catalog is stored.
A disk whose vote record says that it has caught up counts like one with a confirmed catalog, unless that vote has an undecided entry.

**What no rule can fix.** A node crashes before it has either. Its disk then has an identity, some entries of the catalog and no journal of the table. So has the empty
replacement of a holder, if it fetched those entries from a lagging peer and crashed. The second [must wait](LOSS-18.md).

**A failed attempt at that.** Any journal database that had survived without the group made its replica a voter, and the case resumed without a flag. The record of disk IDs was to exclude a replacement.
It does not exclude a disk that has lost its journal and parts but kept its identity, and then crashed. Beside an old disk and a wipe, that build resumed without a saved batch. `TestCrashAfterLossOfJournalIsNoEvidence` now requires the wait.

**Cost and limits.** A node that catches up waits for one sync of the journal for each table that it has missed; not timed.
The simulator of groups does not model this evidence, so its operator gives the flag for a replica that has never joined.

**Tests.** `TestCrashBeforeFirstJournalWriteNeedsNoFlagAfterWipe`, `TestCaughtUpDiskWithoutConfirmationHasMissedCreation` and `TestMissedGroupStartsBeforeCatalogIsStored` fail without the fix, and `TestLostJournalOfNewTableIsNoEvidence`
without the condition on the database. No test covers a power loss before that sync.
`TestExpectedFailureCrashBeforeFirstConfirmedCatalogNeedsFlag` shows the wait for a replica that starts without the evidence of a confirmed catalog.
