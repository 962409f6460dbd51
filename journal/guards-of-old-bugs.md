# The tests that guard bugs with outdated reproductions

Thirty scripts that first showed a bug no longer pass, because of a deliberate change or an accepted difference ([the list](check-regressions.md#outdated-scripts)).
This table names the present test of each of their cases. It replaces the names in the bugs' own files where those differ.

"Read" means that the assertions were compared with the case. "Failed" means that the bug was planted and the test failed. "New" marks a test or an assertion that this check added.

| Bug | Case | Test | Checked |
| --- | --- | --- | --- |
| WRONG-05 | A repeat is refused for a detached partition, but saves the rows of a dropped one. | `TestRefusedRepeatStoresNothing` | Read |
| WRONG-06 | The wait for the catalog uses up the window. | Scenario `retry-after-a-catalog-outage` | Failed: mutation `window-excludes-catalog-outages` |
| WRONG-07 | The same bytes after the drop of a nested JSON field, a CSV tuple, a wide `FixedString` or an empty last column, or after a column is added again with another type. With and without a token. | `TestSameBytesCountOnceUnderOtherColumns` | Read |
| WRONG-07 | RowBinary after `ADD COLUMN`. Without a token it is now refused. | The same | Read |
| WRONG-07 | A retry that is encoded again, or an `INSERT ... SELECT`, after `DROP COLUMN`. Without a token it is [still stored](unfixable-cases.md). | `TestInsertWithoutValueOfDroppedColumnIsNew` | Read |
| WRONG-08 | A retry without a token after the upgrade from v0.1, under a window of time or of count | `TestReplayOfVersion1EntriesEndsNoWindow`; on processes `TestUnfinishedOperationsComplete` | Read |
| WRONG-10 | `ATTACH BACKUP` into a partition that was rewritten | `TestBackupLoadsExactlyOrFails/rewrite` | Read |
| WRONG-13 | A trailing `SETTINGS` clause lets `INSERT ... SELECT` omit a shard. | `TestInsertSelectCannotOmitShard` | Failed |
| WRONG-14 | Two fields for one column; a compact time with an invalid day, or without seconds | `TestAmbiguousValuesAreRefused` | Read |
| WRONG-14 | A compact time with a fraction; a count of days with `.0`; a header that starts with a `Bool`; empty fields of a tuple | `TestValuesAreReadAsWritten` | Read |
| WRONG-14 | An inexact typed value; 20240131 as a typed float, or (new) integer, for a time | `TestTypedValueIsStoredExactlyOrRefused` | Read |
| WRONG-19 | The precedence of `<=>`; `IN` a subquery of a wider `FixedString` | `TestResultsMatchClickHouse`, with `planning.txt` | Read |
| WRONG-19 | The accepted differences: a time `IN` a subquery of dates, and the type of a decimal product | `TestListedDifferencesOfOperandTypes` | New |
| WRONG-20 | A client's retry after the TTL drop and `REMOVE TTL` | `TestRetryDoesNotReturnExpiredRows` | Read |
| WRONG-20 | The second attempt of a node that was paused after its forward | The same for the leader's rule, and `TestAttemptAfterWindowDoesNotRepeatRows` for the node's. No test pauses the node. | Read |
| WRONG-20 | A forced restore adopts a replica that has missed the TTL drop. | `TestAssumedLossKeepsExpiredRowsDropped` | Read |
| LOSS-09 | The runbook's backup commands run twice. | `TestRunbook/Backup_and_load`, `TestBackupLoadsExactlyOrFails/mixed_copies` | Read |
| LOSS-09 | `FREEZE` is repeated after a repair. | `TestBackupLoadsExactlyOrFails/repaired_part` | Read |
| LOSS-09 | A load on a node of a shard that lacks the table | `TestNewTableUsesAddedShard` | Read |
| LOSS-10 | The export of `MATERIALIZED` columns | `TestExportKeepsMaterializedValues` | Read |
| LOSS-10 | A decimal product above its precision | `TestTypedValueIsStoredExactlyOrRefused` | Read |
| LOSS-10 | The printed definition of a table of v0.1 is refused. | `TestUnfinishedOperationsComplete` | Failed, for `ttl_only_drop_parts = 0` and for `storage_policy` |
| LOSS-13 | An equal insert beyond the window, before or after a load | `TestBackupKeepsWindowOfDroppedInsert` | Read |
| LOSS-14 | A repeat under a varying partition key, after the drop of one partition | `TestIncompleteRepeatInOtherPartitionsIsRefused` | Read |
| LOSS-14 | Salvage beside such a retry, after a void | Scenario `replay-beside-incomplete-moved-retry` | Failed: mutation `salvage-keeps-moved-rows` |
| LOSS-20 | A rollback of etcd's directory and an old disk, beside a running shard | `TestIdleShardRevealsRollbackOfEtcdDirectory` | Read |
| LOSS-20 | The same with two empty disks | `TestTwoEmptyDisksWaitAfterEtcdRollback` | Read |
| LOSS-20 | The same with one shard | `TestOldDiskWithOldEtcdDirectoriesIsSalvaged` | Read |
| LOSS-23 | The holder of salvaged, detached rows loses its disk. | `TestSalvageHoldsDetachedRowsUntilReplay`, `TestHeldInsertSurvivesLossOfItsFirstDisk` | Read |
| CRASH-05 | 400 skipped NULL columns of a wide type | `TestExpandedRowIsRefusedBeforeItIsAllocated` | Read |
| CRASH-05 | Wide NULL rows; long names of an enum; dictionaries after a plain block | `TestExpandedRowsAreSavedInBoundedMemory` | Read |
| CRASH-06 | Many responses with `wait_end_of_query=1` | `TestResponseBuffersAreLimited`, `TestResponseBuffersWaitForMemory` | Read |
| CRASH-06 | The Parquet writer has no budget. | `TestWritersReserveRetainedRows` for the writer, `TestResponseBuffersAreLimited` for the server | New for the server, and failed |
| OTHER-01 | Coordinators have equal revisions and different values. | `TestCoordinatorWithOtherValueIsDivergent` | Read |
| OTHER-01 | Coordinators are restored from different snapshots. | `TestCoordinatorsOfDifferentSnapshotsConverge`. Its snapshots are of one history. | Read |
| OTHER-03 | A dry run lists a part that expires meanwhile. | `TestDryRunOmitsPartThatExpiresMeanwhile` | Read |
| OTHER-03 | A dry run gives up rows of a file in `detached/`. | `TestDryRunCountsRowsOfDetachedFiles` | Read |
| Power loss | A crash during an insert, a fetch, a merge, a drop or a restore, with a wipe or a lost disk | `TestCrashDuringInsert` and the other tests of `test/crash`; the simulator | Not read in full |
| Power loss | `FREEZE` is interrupted. | `TestInterruptedChangeLeavesWholeBackup` | Read |
| Power loss | Reads without a registry afterwards | `TestStaleReadAfterPowerLossIncludesWhatWasServed`, `TestPowerLossAfterCreateAllowsStaleReadWithoutEtcd` | Read |
| Power loss | One node stays down afterwards. | `TestPowerLossWithDeadNodeNeedsOneCommand` | Read |
| Identity | An `ALTER` changes which JSON fields of a retry are skipped. | `TestRetryAcrossAlterCountsOnce` | Read |
| Identity | Equal events without a token, also with `async_insert` | `TestEngineAndSettingsDecideDeduplication` | Read |
| Identity | A reload after `DETACH PARTITION` and `TRUNCATE` | `TestReloadOfDetachedRowsIsRefused` | Read |
| Catalog | The first shard loses two disks and the registry, and its third replica has missed a table, a column and a longer TTL. | `TestTwoEmptyDisksOfFirstShardKeepCatalog` | Read |
| Catalog | A node was paused while a column or a `Distributed` table was replaced. | `TestRequestAfterDDLUsesIt` | Read |
| Catalog | A restarted shard takes a reload although it has missed a pending drop. | `TestSyncOnClusterWaitsForPendingDrop` | New for the insert |
| Automatic fork | Two disks and the registry are lost after a drop. | `TestOneJournalWithoutRegistryWaitsForOperator` | Read |
| Automatic fork | The same after `REMOVE TTL` | `TestTwoDisksAndRegistryLost` for the wait, `TestAbandonedTTLRemovalDeletesNoRow` for the TTL | Read |
| Automatic fork | An old disk and a snapshot of the registry | `TestOldDiskWithMatchingRollbackIsSalvaged`, `TestAbandonedDropKeepsRowsInsertedAfterFork` | Read |
| Two processes | A node runs twice, and one peer has the new address. | `TestOlderProcessOfNodeExits`, `TestPausedOriginalResumesAfterClone` | Read |
| Assumed loss | Over 32 missed drops; a second assumed loss | `TestEveryMissedDropIsLoggedBeforeInserts` | Read |
| Assumed loss | DDL on both branches. The values of an abandoned table or column now stay in files. | `TestSalvageAfterDDLOnBothBranches`, `TestAssumedLossNeedsSecondFlagForCatalog`, `TestAssumedLossKeepsDDLThatAnotherShardKnows` | Read |
| Assumed loss | `REMOVE TTL` is given up. | `TestAbandonedTTLRemovalDeletesNoRow` | Read |
| Assumed loss | Salvage under a varying partition key, after a retry and a drop | `TestSalvageDoesNotDoubleRowsThatADefaultHasMoved` | Read |

**Not guarded.** The tests of power loss use a file system in memory. None cuts the power of a real one under load, as the script did.

**The scripts themselves.** Seventeen ran again, with `ReplicatedMergeTree` where they name no engine, and none showed a new bug. Their failures were the accepted differences of this table, or a refusal or a wait that ended the script.
Two never reached their fault: that for divergent coordinators cannot set up its revisions, and in that for two processes one of them no longer listens. Of the five cases of an assumed loss, only the missed drops and the second loss ran.
