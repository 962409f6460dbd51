# WRONG-206: results that lacked rows after a forced restore were not marked

**Found by** a model that wrote none of the code, by reading the manual, which described it as a limit. The history check then showed it after the fix of [WRONG-202](WRONG-202.md).

**Cause.** The mark said only whether a leader had confirmed the position. A first fix marked results, but left reads with `select_sequential_consistency = 1` alone, because a refusal
would stop `INSERT ... SELECT` until a dead machine is replaced. It had one flag for two states: rows that an operator has given up, and rows that a present disk has.

**Fix.** In a shard that has given up rows, the leader's confirmation tells them apart (`protocol/replication/completeness.go`).

| State | Default read | Sequential read, `INSERT ... SELECT`, subquery of `DELETE`, `REPLACE PARTITION` | `SYSTEM SYNC REPLICA` |
| --- | --- | --- | --- |
| A replica that was assumed lost is still absent | Marked | Answers: the flag has given up those rows | Returns |
| A replica has pending files, or answers and has not applied the loss | Marked | Waits, then is refused | Waits |
| A replica holds a file | Marked | Waits, then is refused | Code 341 |
| In a grown table, `--from-parts` has voided parts, and earlier files are pending or held | Refused | Refused | As above |

A replica now reads its held files before its first report, and the pending files of one that stops answering still count. `is_in_sync` and `status` no longer call a replica with held inserts in sync, which restores P4.
The archive of a view is exempt, because salvage waits for it, and then holds what it has missed. The first version forgot that an archive and `OPTIMIZE` also send the request
of `SYSTEM SYNC REPLICA`, so a held insert stopped drops. `TestArchiveDoesNotWaitForHeldInsert` found that.

**The last row.** With the first three, `history -disasters "journals and registry" -duration 70s -round-duration 6s -writers 4 -seed 7002` still had 14 violations. The read that was traced was a marked one,
which the check judges as unmarked, because `--from-parts` promises every saved row. The operator had asked to keep the rows, and 283 inserts were held.

| Option | Result |
| --- | --- |
| Let the check accept such a marked read | Built and removed. The result can lack a whole shard that no flag has given up, and most drivers ignore the mark. |
| Replay `moved` inserts without a command | Not enough: 104 of the 283 were held only as `incomplete`. |
| Store that the operator has kept a part, and approve its replay | It would make the reads complete, but needs a field in tombstones and checkpoints. Not built. |
| Refuse, as during the pending salvage after `--from-parts` | Chosen. It needs only the lowest epoch of the held files. |

With the refusal, two runs of that seed had no violation, but their timing gave no shard the disaster twice. A third, whose driver was changed to choose shard 1 twice, held moved inserts, and had none either.

**Cost.** Two fields in a reply and one in a report. A shard that has never been forced runs no new check, and `SYSTEM SYNC REPLICA` makes two more confirmations only in one that has.
In such a shard, a held file from before the loss stops those statements until an operator decides. Later ones did too ([HANG-691](HANG-691.md)). A discard needs all three replicas.

**Across an election.** The pending files of a replica were known only from its reports, so a new leader forgot those of one that was down. [WRONG-690](WRONG-690.md) had the same effect without an election.
So had a returning replica that stopped after it had journaled the loss, and before it had applied it: it counted as rejoined, and had reported no file yet. That was found by reading.

The leader now logs which replicas have finished their salvage since the last loss, and which have reported files (`manifest.SalvageProgress`). Results are marked until all three have finished.
The logged files of a replica that is down refuse sequential reads, as its last report does.

| Option | Result |
| --- | --- |
| Hold back the logged `Progress` of such a replica | No new field, but merges and the lists of discards rely on that value. |
| Log only the replicas with files | The entry that shows a replica as rejoined can precede that one. |
| Log both sets on the leader's timer | Built first. A crash of all three just after `SYSTEM SYNC REPLICA` had returned revived the refusals, which the new test showed. |
| Log both sets at once, and end the refusals only when that entry is applied | Chosen |

It costs a few entries for each returning replica, and only in a shard that has given up rows. Before finalization a new leader still forgets the files.

**Left.** A read with `read_scope = 'replica'` does not notice held inserts in the queue of another shard. `BACKUP` and `FREEZE` omit held inserts, as their documents say.

**Tests.** `TestElectionKeepsPendingSalvage`, `TestReplicaThatHasOnlyJournaledLossKeepsMark`, `TestHeldInsertRefusesStatementsThatNeedEverySavedRow` and `TestSequentialReadWaitsForSalvageOfOtherReplica`, which failed on the previous build,
`TestReadsWaitForRowsThatFromPartsHasHandedToSalvage`, `TestArchiveDoesNotWaitForHeldInsert`, `TestAssumedLostReplicaReturnsItsRowsOnce` and `TestOldDiskDoesNotUndoDiscard`.
The rules of the history check are unchanged. Its operator, and the tests that inspect a table beside held inserts, now accept the refusal of `SYSTEM SYNC REPLICA`, and then read without the setting.
