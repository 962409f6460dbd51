# A check of the tests and promises that have changed since 2a0647d9

A model that wrote none of the code read the changes of existing tests, checkers and manuals up to b331733e. The rule: no test gets looser or disappears without a successor
that is as strict, and no promise gets weaker, apart from a refusal in place of a wrong result. A verdict is by reading unless it names a run.

## The history check

| Change | Verdict |
| --- | --- |
| A queued success of an expiring or dropped view batch counted as unknown | **Too loose, and removed.** One loss of journals anywhere in a run excused every such expiring batch, also one that the view had counted before. |
| Code 36 for an overlap after a void | Sound. It needs a void that can include an earlier batch with the first named offset, and absent rows are still bounded by the void's count. |
| The refusal of forgotten rows after any loss of journals | It hides no loss: that attempt stores nothing, and earlier ones keep their outcomes. It is also accepted after a loss of two journals, where a needless refusal would pass. |
| `canLackQueueReport` is gone, and `FREEZE` has default settings | Stricter. The two histories that it accepted are now violations. |
| Voids are matched with the losses of all reads | Stricter |

That allowance hid a real loss. On real processes, a new queued insert was acknowledged and rejected, no view counted it, and the next drop of its partition removed the only copy.
b5bd84bc has undone that rejection ([WRONG-201](bugs/WRONG-201.md)), so a queued success is a promise again. `TestLossOfJournalsExcusesNoQueuedBatch` fails with the allowance.
A run that loses journals can again report the open part of that bug, a queued retry that the view counts twice.

## The simulator

| Change | Verdict |
| --- | --- |
| `--assume-lost` beside an isolated pair | Accepted. It still needs a damaged disk, and names only that. The operator trusts a reported isolation after any 5 s without etcd, so only `isolationScenarios` detect a needless wait. |
| `findUnjournaledCommit` | Accepted. The flag was already passed there, for two damaged disks, and the oracle must know the entry. |
| `retry-after-short-freezes` | As strict. A long freeze now ends the epoch, and so no longer reaches the mutated rule. Its scenario remains. |
| Scenarios that wait for the loss record | As strict. Without the wait, the missing record would block the handover, and hide the mutated rule. |
| Edited mutations | Each removes the same rule as before. |

These mutations were run, and detected: `window-excludes-freezes`, `restarted-voters-need-clock-proof`, `verified-voter-needs-no-clock-proof`, `running-process-needs-no-witness`,
`forks-in-sequence-double-no-offset`, `stream-paused-bind`, `staged-name-shows-void` and `isolated-pair-needs-registry`.

## Changed and removed tests

| Test | Verdict |
| --- | --- |
| `TestReinstatedFinishedDeleteHoldsMergedParts` | Stricter. It always repeated the `DELETE`, and now requires the exact rows of both orders. |
| `TestReplacePartition` | Stricter: it no longer waits for its `DELETE`. |
| `TestHeldBatchReturnsOffsetsWithoutRows` | As strict. Code 36 with the lost offsets replaces 235, which hid them. |
| `TestOverloadOfShortQueriesLeavesHalfOfSlots` | 2a0647d9 lacked it. **It is looser than in v0.4**, whose bound on latency was 1 s, and is now [3 to 1.4 s](check-query-admission.md#replaced-tests). |

| Removed; `...` is `TestExpectedFailure` | Successor |
| --- | --- |
| `...IsolatedReplicaAcceptsRevertOfEtcdMemory` | `isolated-replica-and-memory-image` adds 12 s and cuts etcd. **The removed history, which lasts 23 ms, still forks**, so it is back as `...RecentImageOfEtcdMemoryIsAccepted`. |
| `...CompleteAttemptHidesInterruptedRetry` | `TestRemainderOfInterruptedRetryIsRefused` |
| `...OmittedKeyFailsExpression` | `TestOmittedKeyFailsNoExpression` |
| `...OverlapHidesVoidedRows` | `TestOverlapNamesVoidedOffsets`, `...OverlapHidesVoidedRowsWithoutRecord` |
| `...PeerThatMissedReplacementCountsFrozenProcess` | `TestPeerThatMissedReplacementWaitsAfterWipe`, and three expected failures of LOSS-202 |
| `...RemainderWithEqualFirstRowIsSaved` | `TestRemainderWithEqualFirstRowIsRefused`, `...RemainderWithEqualRowsIsSaved` |
| `...ReplayStagedAfterVoidIsRemoved` | The scenario `last-copy-is-staged-after-void` |
| `...RestoreRequestOfIsolatedReplicaRepairsLaterWipe` | `TestRestoreRequestOfIsolatedReplicaDoesNotRepairLaterWipe`, `...RestoreRequestRepairsLaterWipeAfterRestartOfLeader` |
| `...RetryWithOtherValuesIsDoubledAfterSecondAlter` | `TestRetryWithOtherValuesIsRefusedAfterLaterChanges`, `...RetryWithOtherValuesIsDoubledAfterFifthModifyColumn` |
| `...RetryWithTokenIsStoredAgainAfterDropOrExchange` | `...RetryWithTokenIsStoredAgainAfterDrop`, and the tests of [WRONG-210](bugs/WRONG-210.md) |
| `...StaleReadOfOldDiskCountsResentBatchTwice` | `TestStaleReadOfOldDiskDoesNotCountResentBatchTwice` |
| `...TableThatWasNotRestoredReturnsDeletedRows` | Two subtests of `TestStatementsOnThreeShards`, `...DeleteOfFilledTableIsNotChecked` |
| `...UndeclaredCloneEndsNodesOfOriginal` | `TestRunningShardRefusesUndeclaredClone`, `...UndeclaredCloneEndsIncompleteShard` |
| `TestFallbackTokenOfPreviousReleaseMatchesOnlyItsBytesAfterWindow` | `TestFallbackTokenOfPreviousReleaseIsRefusedInOtherBytesAfterWindow` |
| `TestOnlyShardThatIsDownMarksReadOfReplica` | `TestUnknownBacklogCausesNoStaleResultWithValidRegistry`, `TestOneShardAnswersBesideStoppedShardsWithEmptyQueues` |

## Adapted reproductions

Each of five scripts of old bugs stops at a documented refusal, and its adapted copy passes. All ten were run.

| Script | Refusal | The copy |
| --- | --- | --- |
| A failing salvage, a conflict of tokens, equal inserts on two branches | 369 for a sequential count beside pending or held inserts ([WRONG-206](bugs/WRONG-206.md)) | Requires the same counts from a default read, which must be marked |
| Stale reads of a grown table | 242 for a drop whose size a stopped shard cannot measure | Lifts the limit of that drop, and has the same assertions |
| The runbook's restores | 36 for a deleted row that is sent again | Follows the present runbook. It is stricter: it accepts no refusal, and counts all rows. |

## Promises

| Weaker than in v0.4 | In place of |
| --- | --- |
| A shard with one node down can need an operator after a wipe, if both others were isolated. One pause can cause that ([HANG-951](bugs/HANG-951.md)). | A fork. It is a wait, but harmless histories have it too. |
| A directory destination needs hard links. | Two backups that shared a path ([LOSS-921](bugs/LOSS-921.md)). A single backup is refused there too. |
| Inserts can get 242 during `DROP VIEW`, `MODIFY QUERY` or a change of a column of a view. | Changed rows of the view |
| Code 36 for a token of the table that had the name; 48 and 117 for some fallback tokens before finalization | Doubled rows |

A read of one replica, or a `FREEZE`, beside a stopped shard with a possible queue is refused again, as in v0.4, unless the registry proves that queue empty. 2a0647d9 marked it stale.

## The remaining cases of LOSS-202

| [Case](isolated-replicas.md#what-remains) | Verdict |
| --- | --- |
| The pair hears only each other | The argument holds for a pair that keeps running. A frozen pair knows more, and waits since 25dee223. Two running replicas receive what they receive in an outage of etcd beside a dead node, and the wipe erases the only other trace. |
| etcd returns on old data directories | **It holds only for what nodes read today.** Old directories need a restart of the coordinators, and an outage of the network does not. |

A coordinator could report its start beside its clock, and an isolated pair could wait after one. That would cost an operator where one node is dead, both others were isolated, and the coordinators have restarted.
It was not built, and would not cover an external etcd.
