# The losses and wrong answers that v0.4 documented as limits

A model that wrote none of the code read the manual, the journal and the tests of v0.4, and listed each case that loses rows, gives a wrong answer, ends a process or discloses data.
A documented limit is no fix, so this table has the present outcome of each. It summarizes the linked files, and nothing was rerun for it. An ID without a link has no file of its own.

*Indistinguishable* means that the cited file argues that the case equals a harmless one, so that no rule of the server can separate them. *Not yet attempted* means that the journal records no attempt since v0.4.

| ID | Case | Outcome | Test |
| --- | --- | --- | --- |
| [LOSS-200](bugs/LOSS-200.md) | After two forced catalogs and a void, a merged file lacks an insert, whose replay or retry succeeds without its rows. | **Fixed.** Voids of earlier releases are not repaired. | The scenarios `abandoned-merge-lacks-insert` and `extracted-file-lacks-insert` |
| [LOSS-201](bugs/LOSS-201.md) | While a shard is down or slow, an insert that reuses a token for other values is acknowledged, and stays outside the table. | **Fixed** by default. It remains in a table that [asks for the queue](queue-opt-in.md), if no replica with the token answers. | `TestOnlyRequestedQueueTakesInserts`, `TestExpectedFailureResultLacksAcknowledgedInsertWithReusedToken` |
| [LOSS-20](bugs/LOSS-20.md) | An old disk and an old image of etcd's memory fork a shard while its only current replica is down. | **Fixed** by a wait, [also if the third replica was cut off](isolated-replicas.md). An image that is under 10 s old is [indistinguishable](unfixable-cases.md#equal-to-a-harmless-history). | `TestOldDiskWaitsAfterRevertOfEtcdMemory`, and the scenario `isolated-replica-and-memory-image` |
| [LOSS-18](bugs/LOSS-18.md) | After a wipe, two replicas start on old copies of their disks while the third is behind. Later inserts are lost. | **[Indistinguishable](unfixable-cases.md#equal-to-a-harmless-history)** from a restart after a wipe. A witness in another shard was not built. | `TestEmptyOrOldDiskDoesNotOutvoteHolder` for the case with an empty disk |
| [LOSS-202](bugs/LOSS-202.md) | The older of two processes of a node prevails once etcd has forgotten it, and acts like an old disk. | **Fixed** by its exit, or by [a wait](isolated-replicas.md) if one peer was cut off throughout. It is [indistinguishable](unfixable-cases.md#equal-to-a-harmless-history) if the old process has heard that peer. It is **open**, and not yet attempted, if the replacement never reaches etcd, if etcd returns on old data directories, or [in a cluster without tables](bugs/LOSS-935.md). | `TestFrozenProcessExitsAfterWipeAndRestartOfShard`, `TestPeerThatMissedReplacementWaitsAfterWipe`, `TestExpectedFailureConnectedPairMissesReplacement` |
| [LOSS-15](bugs/LOSS-15.md), [LOSS-36](bugs/LOSS-36.md) | After a reset, clickhouse-connect sends only the rest of a file, which is stored. | **[Indistinguishable](unfixable-cases.md#defects-of-a-driver)** on a used connection, or if the rest starts with the column names. The other cases are refused. | `TestResetUploadOfClickHouseConnectSavesAllRows`, `TestRowOfPossibleRemainderIsNoHeader` for the refusals |
| [LOSS-68](bugs/LOSS-68.md) | clickhouse-go loses flushed rows under `WithCloseOnFlush()`, or at a second `Send`. | **[Indistinguishable](unfixable-cases.md#defects-of-a-driver)** for that option, without a token, if the first node fails before it has shared the `Flush`, and if the remainder then repeats the shared rows. Otherwise **fixed** by a refusal on every node, also after a complete attempt. It compares [a sample](bugs/LOSS-68.md#each-attempt-has-its-own-record) of the rows, so a remainder that differs only outside that is saved. | `TestRepeatedSendIsRefusedByOtherNode`, `TestRemainderWithEqualFirstRowIsRefused`, `TestRemainderOfInterruptedRetryIsRefused`, `TestExpectedFailureRemainderWithEqualRowsIsSaved`, `TestGoDriverDiscardsErrorOfCloseOnFlush`, `TestGoDriverOmitsFlushedRowsFromSecondSend` |
| [LOSS-307](bugs/LOSS-307.md) | Two `Null` tables with one target share their streams, so a producer skips records. | **Fixed** for new views, and by a refusal once a table has claimed the stream. **An attempt failed** for a second producer that sends first: its refusal also stopped the right producer. | `TestNullTablesOfVersion4RefuseStreamOfOther`, `TestExpectedFailureNullTablesOfVersion4ShareStreams` |
| [LOSS-203](bugs/LOSS-203.md) | A `DELETE` in a test cluster applies to later restores of the original's backups. | **Fixed** | `TestDeleteRecordsOfThreeClusters/histories` |
| [LOSS-204](bugs/LOSS-204.md) | The first batch of a stream fails and a later one is saved. No gap shows, so the producer skips it. | **Fixed** by a refusal, from finalization on. A producer that begins above 0 has to declare that. | `TestLaterBatchWaitsForFirst` |
| [LOSS-205](bugs/LOSS-205.md) | An incremental backup succeeds on a damaged base, and cannot be restored. | **Fixed** | `TestStatementsOnThreeShards/incremental` |
| [LOSS-206](bugs/LOSS-206.md) | A truncation of Kafka's log goes unnoticed after `SKIP STREAM` or a forced restore. | **Fixed** | `TestTruncationAfterSkipPauses` |
| [LOSS-207](bugs/LOSS-207.md) | Two journals are lost while a checkpoint is partial. The shard needs a flag that can fork it. | **Fixed** | The scenario `restore-without-replica-and-lost-holders` |
| [LOSS-208](bugs/LOSS-208.md) | A retry without a token, or of a stream's batch, is told that it is saved, although a forced restore has lost some of its rows. | **Fixed** by a refusal, also for a batch with other boundaries. It remains if the journals with the batch are lost too: its offsets are then **indistinguishable** from those of dropped rows. | `TestRetryWithoutTokenIsToldOfLostPartition`, `TestHeldBatchReturnsOffsetsWithoutRows`, `TestOverlapNamesVoidedOffsets`, `TestExpectedFailureOverlapHidesVoidedRowsWithoutRecord` |
| LOSS-209 | The size guard of drops takes a shard that is silent for 2 s as empty. | **Fixed** with [LOSS-310](bugs/LOSS-310.md) | `TestDropGuardCountsEveryRow` |
| LOSS-210 | Distinct equal inserts without tokens count once in a `Replicated` table: 500, -500 and 500 sum to 0. | **[Indistinguishable](unfixable-cases.md#inserts-upgrades-and-clones)** from a retry. [Tables without `ENGINE`](content-identity-package.md) no longer deduplicate. | `TestExpectedFailureDistinctEqualInsertWithoutTokenCountsOnce` |
| [LOSS-13](bugs/LOSS-13-backup.md) | `ATTACH BACKUP` takes a new insert without a token for an equal dropped one of uncertain age, and skips rows. | **Fixed** by a refusal of that load. So is the second load if both were frozen and dropped ([WRONG-910](bugs/WRONG-910.md)). | `TestLoadBesideEqualInsertOfUncertainAgeIsRefused`, `TestStatementsOnThreeShards/uncertain` |
| [LOSS-211](bugs/LOSS-211.md) | A first row of strings such as `type,x` is taken for a header, and a line of only separators is skipped. | **Partly.** That row is refused. The line is still skipped, because it equals the empty row of a spreadsheet. | `TestLineWithColumnNameIsNotAlwaysHeader` |
| [LOSS-212](bugs/LOSS-212.md) | After a void, a staged last copy is deleted because its first block ID was never logged. | **Fixed** by a hold, also for a file that is staged after the void | The scenarios `last-copy-follows-unlogged-block` and `last-copy-is-staged-after-void` |
| [LOSS-07](bugs/LOSS-07.md) | Parts that v0.2 has merged keep changed values of an added column. | **[Indistinguishable](unfixable-cases.md#equal-to-a-harmless-history)** from values that a client supplied | `TestColumnsOfFormat1KeepTheirValues` for unmerged parts |
| [WRONG-200](bugs/WRONG-200.md) | One `--abandon-ddl` gives up a `DELETE`, and a second brings it back. Replicas keep the deleted rows. | **Fixed** after finalization, for a finished delete by a refusal ([WRONG-450](bugs/WRONG-450.md)). If the second command is interrupted, or the abandoned catalog is gone, the logs of the shards replace it. That attempt fails if another delete has finished in between, or a shard has no leader. | `TestReinstatedDeleteReachesMergedParts`, `TestReinstatedFinishedDeleteHoldsMergedParts` |
| [WRONG-201](bugs/WRONG-201.md) | A view counts the retry of a dropped or expired insert again, after a `RESTORE` or the loss of all journals. | **Partly.** [A `RESTORE`](bugs/WRONG-201-restore.md) is fixed, except from backups of v0.4. After lost journals the retry is refused, also beside an intact registry or in a restored table. **An attempt failed** for a queued one: it rejected new inserts too. After a `TRUNCATE`, or beside newer rows, it is **[indistinguishable](unfixable-cases.md#after-a-forced-restore)** in the present format. | `TestStatementsOnThreeShards/counted`, `TestViewDoesNotCountRetryAfterLossOfJournals`, `TestExpectedFailureViewCountsRetryAfterTruncateAndLossOfJournals` |
| [WRONG-202](bugs/WRONG-202.md) | After `ADD SHARDS` and a second forced restore, `--keep-unproven` counts a retried token twice. | **Fixed** | `TestSecondForcedRestoreListsMovedTokens` |
| [WRONG-203](bugs/WRONG-203.md) | A retry that overtakes its queued copy after `ADD COLUMN` stores other values. | **Fixed** | `TestRetryDoesNotOvertakeQueuedCopy` |
| [WRONG-204](bugs/WRONG-204.md) | `RESTORE` revives deleted rows if the newest records of deletes are lost and the table is gone. | **Fixed** for lost records. To a cluster that never had the table, an older copy of the whole destination is indistinguishable from a current one. | `TestDeleteRecordsOfThreeClusters/ends` |
| [WRONG-913](bugs/WRONG-913.md) | A table that `RESTORE` has not created replaces another, and returns deleted rows. | **Fixed** by a refusal for a returning original, and for a table that was filled from a restored copy. It remains for a `DELETE` in a table that a query has filled: the catalog does not know that two such tables have the same rows. | `TestStatementsOnThreeShards/original`, `TestStatementsOnThreeShards/filled`, `TestExpectedFailureDeleteOfFilledTableIsNotChecked` |
| [WRONG-205](bugs/WRONG-205.md) | A `DELETE` silently keeps a row for which its condition fails. | **Fixed:** the statement is refused, or the row is reported. | `TestUncheckedRowsAreKeptAndReported` |
| [WRONG-206](bugs/WRONG-206.md) | After `--assume-lost`, and beside held inserts, results lack saved rows without a mark. | **Fixed** by a mark or a refusal. Across an election that needs cluster format version 5. | `TestElectionKeepsPendingSalvage`, `TestAssumedLostReplicaReturnsItsRowsOnce`, `TestHeldInsertRefusesStatementsThatNeedEverySavedRow` |
| [WRONG-207](bugs/WRONG-207.md) | An old disk replays an insert that the operator has discarded. | **Fixed** by a wait or a hold. A discard from before finalization is still forgotten with the last disk that has its record. | `TestOldDiskWaitsForOnlyRecordOfDiscard`, `TestDiscardOutlivesDisksThatHaveRunIt`, `TestOldDiskHoldsInsertAfterLostRecordOfDiscard` |
| WRONG-208 | `2027030410`, meant as `YYYYMMDDhh`, is stored as a time in 2034. | **[Indistinguishable](ambiguous-input.md)** from a Unix time, by its value | `TestExpectedFailureHourOfTenDigitsIsUnixTime` |
| [WRONG-42](bugs/WRONG-42.md), [WRONG-51](bugs/WRONG-51.md) | clickhouse-connect returns a cut result as whole or as empty. | **[Indistinguishable](unfixable-cases.md#defects-of-a-driver)** for the server: only the driver sees the cut. | `TestOnlyLastChunkEndsBetweenBlocks` for a cut without a proxy |
| [LOSS-37](bugs/LOSS-37.md), [WRONG-35](bugs/WRONG-35.md), [WRONG-97](bugs/WRONG-97.md) | Two drivers repeat an `INSERT` after a lost reply, which doubles it without a token. | **[Indistinguishable](unfixable-cases.md#defects-of-a-driver)** from a new insert, except for clickhouse-connect's repeat on a new connection to the same node | `TestRepeatedCommandIsStoredOnce` for that exception |
| [WRONG-86](bugs/WRONG-86.md) | A retry without a token is doubled after overload has refused it for a whole window. | **[Indistinguishable](unfixable-cases.md#equal-to-a-harmless-history)** for the shard. A prototype in the refusing node refused new inserts too. | `TestOnlyTokenOutlastsWindowOfRefusedAdmission`, `TestRetryThatShardNeverSawIsNewAfterWindow` |
| [LOSS-51](bugs/LOSS-51.md), [WRONG-07](bugs/WRONG-07.md), [WRONG-45](bugs/WRONG-45.md), WRONG-209 | A retry without a token is doubled if an omitted `DEFAULT now()` has changed, or if it is encoded again after `DROP COLUMN`, in another format, or after `MODIFY COLUMN`. | **[Indistinguishable](unfixable-cases.md#equal-to-a-harmless-history)** in the first two cases. **[Two attempts failed](bugs/WRONG-45.md#an-empty-field-in-csv-and-then-in-tsv)** for the empty field of CSV and TSV: one discarded a distinct insert, and a refusal cost 10% to 19% more CPU time, a second shard, and distinct inserts. **[Fixed](bugs/WRONG-209.md)** by a refusal after `MODIFY COLUMN`, from finalization on, and through three more such statements or 15 other changes. | `TestInsertWithOtherValueOfDefaultIsNew`, `TestInsertWithoutValueOfDroppedColumnIsNew`, `TestExpectedFailureRetryInTSVOfEmptyCSVFieldIsDoubled`, `TestRetryWithOtherValuesIsRefusedAfterLaterChanges` |
| [WRONG-210](bugs/WRONG-210.md) | A retry with a token is stored again after `DROP PARTITION`, and in the other table after `EXCHANGE` or `RENAME`. | **[Indistinguishable](unfixable-cases.md#inserts-upgrades-and-clones)** from a reload after a drop. **Fixed** by a refusal for an hour after `EXCHANGE` and `RENAME`, from finalization on, within [bounds](bugs/WRONG-210.md#the-bounds) that keep reloads working. | `TestRetryWithTokenAcrossRenameIsRefused`, `TestExpectedFailureRetryWithTokenIsStoredAgainAfterDrop` |
| [WRONG-211](bugs/WRONG-211.md) | After two forced restores, two shards can store the same offsets of a stream. `doubled_ranges` only lists them. | **Fixed** by a stale mark, and a refusal of the reads that forbid stale results. Both last until an operator has corrected the rows. | `TestDoubledOffsetsMarkResultsUntilSkip` |
| WRONG-212 | `--keep-unproven`, `--omit-unproven` and replays can publish part of an insert, a refused one, or dropped rows. | **[Indistinguishable](unfixable-cases.md#after-a-forced-restore)**. Without the operator's flag the shard refuses or holds. One command that was certain to be wrong is [refused](bugs/WRONG-871.md). | `TestFromPartsStopsAtInsertThatLacksPartition`, `TestFromPartsHoldsRefusedInsertThatWasNotUnstaged`, `TestRestoreFromPartsKeepsExpiredRowsDropped` |
| [WRONG-213](bugs/WRONG-213.md) | An insert of unknown outcome appears hours later, by salvage. | **Fixed** by a hold. After a forced restore or an uncertain epoch start it is **[indistinguishable](unfixable-cases.md#after-a-forced-restore)**. | The scenario `unacknowledged-insert-after-trim`, `TestExpectedFailureUnacknowledgedInsertAppearsAfterFork` |
| [WRONG-81](bugs/WRONG-81.md), [WRONG-98](bugs/WRONG-98.md) | The retry of an insert that v0.3 has saved under a fallback token can be doubled. So can an asynchronous one across mixed builds. | **[Fixed](fallback-token-origin.md#attempts-that-76083bc-has-saved)** by a held insert for the salvage, unless a default that derives from `now()` has changed. **Fixed** by [refusals until finalization](fallback-token-origin.md#two-refusals-until-finalization) after the window, and for the asynchronous insert. A retry that outlasts the whole upgrade is still stored again. | `TestSalvageHoldsFallbackInsertThatPreviousReleaseCanHaveSavedAgain`, `TestFallbackTokenOfPreviousReleaseIsRefusedInOtherBytesAfterWindow`, `TestAsynchronousRetryIsNotDoubledAcrossBuilds` |
| [WRONG-20](bugs/WRONG-20.md), WRONG-214 | `--from-parts` returns rows that expired under v0.1. Before finalization, a leader of v0.3 keeps unproven rows without asking. | **[An attempt failed](bugs/WRONG-20.md#changes-of-the-ttl-under-v01)** for v0.1: it held saved rows that had not expired. **Fixed** for v0.3, beside which an upgraded node [refuses the flags](bugs/WRONG-214.md). `lodestone restore` skips a node of v0.3, which still accepts them. | `TestExpectedFailureRowsThatExpiredUnderFormat1AreNotDoubted`, `TestForcedRestoreIsRefusedBesideVersion3` |
| [WRONG-105](bugs/WRONG-105.md) | An omitted `Date32` is 1970-01-01, where ClickHouse often has 1900-01-01. | **Fixed** for columns from cluster format version 5. Older ones keep their values. | `TestAbsentDate32IsMinimumDate` |
| [WRONG-215](bugs/WRONG-215.md) | A `SummingMergeTree` shows a key with zero sums depending on the plan. `ReplacingMergeTree` breaks ties by value. Date functions wrap out of range. | **Fixed** for the zero sums. The ties stay, because inserts into different shards have no order. Dates wrap in ClickHouse too, and 3 of 112 such calls differ. | `TestZeroSumsDoNotDependOnPlan`, `TestOmittedKeyFailsNoExpression` |
| [WRONG-216](bugs/WRONG-216.md) | `SELECT *` on a node that was briefly unreachable lacks a column that was just added. | **Fixed**. | `TestAsteriskOnLaggingNodeHasAddedColumn`, `TestLaggingNodePlansWithCurrentColumns` |
| [CRASH-200](bugs/CRASH-200.md) | A clone with the original's host names, or of a directory of v0.3, ends the original's nodes on the same etcd. | **Fixed** by a refusal of the clone, from finalization on, if all three nodes of the shard run. With one down, the copies equal a replacement that runs with that node. DDL in the clone before its refusal still makes the catalog wait. | `TestRunningShardRefusesUndeclaredClone`, `TestExpectedFailureUndeclaredCloneEndsIncompleteShard` |
| [CRASH-14](bugs/CRASH-14.md) | A frozen, replaced process resumes after a wipe and restarts, and its replacement exits. | **Fixed** with [LOSS-202](bugs/LOSS-202.md), apart from what remains of that | `TestFrozenProcessExitsAfterRestartOfPeers` |
| [LOSS-25](bugs/LOSS-25.md) | Before the upgrade from v0.3 is finalized, a crafted `INSERT ... SELECT` can make another insert count as a duplicate. | **Fixed** by a refusal on upgraded nodes. A record from before finalization matches by its sums until its window ends. | `TestRetryCountsOnceAcrossBuildsAndFinalization` |
| CRASH-201 | The catalog has Kafka passwords in clear text. One key on every machine gives full access for ten years. | **Deferred.** A key for each node, and passwords outside the catalog, are features, which this release does not add. | `TestExpectedFailureCatalogHasKafkaPasswordInClearText` |
| [CRASH-202](bugs/CRASH-202.md) | After an erasure is done, values remain in symbol tables, old dictionaries, the query log, held files and the condition of a failed delete. | **Partly.** The query log and the condition of a failed delete are fixed. Held files, and a condition of unknown outcome, are reported. An attempt on the symbol tables slowed the build of every part by 20% to 45%, and was not kept. Old dictionaries are not yet attempted. | `TestDeleteErasesValuesFromQueryLog`, `TestConditionOfFailedDeleteIsErased`, `TestExpectedFailureSymbolTableKeepsPieceOfDeletedRows` |
| [CRASH-203](bugs/CRASH-203.md) | Memory can exceed its accounting: a query with a limit of 683 MiB took its process to 1,900. | **Fixed** as far as the node stays near its soft limit, under a real cap. One query can still hold about twice its account while a buffer is copied. [Two related leads](limit-leads-memory.md) are fixed too. | `TestGarbageIsCollectedBeforeLargeAllocation` |
| [OTHER-40](bugs/OTHER-40.md) | In `manual` mode, the restore request of an isolated replica repairs later damage. | **Fixed** while the former leader runs. Otherwise the repair still takes place, and loses nothing. | `TestRestoreRequestOfIsolatedReplicaDoesNotRepairLaterWipe`, `TestExpectedFailureRestoreRequestRepairsLaterWipeAfterRestartOfLeader` |
| [HANG-22](bugs/HANG-22.md) | After a crash during `CREATE TABLE` and a wipe, three intact disks need `--assume-lost`. | **A wait.** An attempt to end it lost a saved batch. | `TestExpectedFailureCrashBeforeFirstConfirmedCatalogNeedsFlag`, `TestCrashAfterLossOfJournalIsNoEvidence` |
| [TEST-04](bugs/TEST-04.md) | A shard that was down during `--abandon-ddl` needs that command again. | **A refusal**, and no fix was attempted. Its higher version can also be DDL that the catalog has lost since, which only an operator may give up. | `TestExpectedFailureShardThatWasDownNeedsSecondAbandonDDL` |

"None" means that the journal names no present test of the case. For the cases that remain, older files name tests that have since been renamed.
The manual has the present tests of [the drivers](../docs/clients.md#defects-of-drivers), of [retries without a token](../docs/clients.md#retries-that-are-stored-twice) and of [the fault model](../docs/protocol.md#fault-model).
