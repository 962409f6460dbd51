# LOSS-68: clickhouse-go reported success without the flushed rows of a batch

**Found by** an independent test of the clients. After one wipe of the registry, `Send` returned nil, and 3 of 4 rows were absent. The node had refused them with code 242.

**Cause.** Two behaviors of `conn_batch.go` in clickhouse-go 2.51:

- A second `Send` starts a new insert with only the block that was not flushed. The node saved that under the token of the batch, and then refused the whole batch with code 117.
- With `WithCloseOnFlush()`, each `Flush` is an insert of its own. `Flush` discards its error and its rows, and returns nil. Under a token this needs no fault:
  the second `Flush` has other rows under the same token, and its code 117 is discarded.

**Fix.** A node remembers the row counts of the last 1,024 native batches of this driver that have a token and have not succeeded. It refuses, with code 117, a batch of the same
user, table and token that has fewer rows, if that is empty or is one block of the size of the last. If the first attempt was cut, the block can have any size.
A retry with all rows never has fewer, so it is never refused.

The first version recorded an attempt only at its end. An independent review noted that a half-open connection delays that end, and with the driver a second `Send`
then saved 1 of 4 rows and returned nil. The node now records the counts after each block.

An independent test then evicted the entry of an open batch with 1,030 other unsaved batches, and its second `Send` saved 1 of 4 rows. The node now also records the counts when a read error
ends the attempt, and each record makes the entry the newest (`TestReadErrorRecordsBatchAsNewest`). 1,024 later batches still evict it, also while its connection is half-open.

**Cost.** A program that reuses the token of a failed batch for such a smaller batch gets code 117, and needs a new token.

**Limit.** The second `Send` still succeeds without a token, or if the node had received no more rows than the repeat has, and both begin with the same row.
`WithCloseOnFlush()` still loses the rows of a failed `Flush`.

## Other nodes

From cluster format version 5, the three replicas of a shard that the batch's key selects hold its counts in memory. A node sends them before it reports a failure, and 20 ms after a block, unless the data has ended by then.
Each batch reads them from two replicas while its rows arrive. The shard's log was not used, because its outage is the usual reason for the failure. A message to every node was rejected on paper:
under overload, each refused batch would call the whole cluster.

**Cost.** Each native batch of this driver with a token or stream makes two or three small calls, and waits up to 500 ms if two of those replicas have just frozen. It was not measured.
**Left.** The first node can die, or the second `Send` can start, before the counts are sent. Two of the three replicas can restart or be unreachable, and 1,024 later batches evict the entry.

`TestRepeatedSendIsRefusedByOtherNode` and `TestRemainderIsRefusedAfterCrashOfFirstNode` fail without it.

An independent test then lost rows in two ways, with a crash 2 s after the first `Flush`:

- Each block restarted the timer, so a loader that flushed every 2 ms never shared its counts: 50 of 100,050 rows. The timer now runs on, and sends the latest counts.
- A remainder was not smaller than the flushed part: 100 of 200 rows. The counts now have a hash of the first row, and one block with another first row is refused after an interrupted attempt.
  A hash of the first block would not match a full retry in one block. Maps are left out, because Go orders their entries at random, and attempts with other fields are not compared.

A third test repeated a failed `Flush`, which begins a new insert, and saved 600 of 1,000 rows. Every rule had assumed that a remainder is one block. After an interrupted attempt, they now apply to any number (`TestRemainderWithSeveralBlocksIsRefused`).

**Cost.** A batch that keeps sending blocks makes those calls every 20 ms. After a cut or an abort, a retry with fewer rows or another first row gets code 117 until the entry is evicted, also in a stream.
`TestLargeRemainderIsRefusedAfterCrashDuringFrequentFlushes` fails without the fix.

A fourth test found three cases:

- **A regression, fixed.** A node that had received only a remainder recorded it as the first attempt, and refused the whole batch. It now waits for the replicas' counts at the first block (`TestAbortedRemainderDoesNotBlockWholeRetry`). Before finalization it has none.
- **A loss.** Only the largest attempt was recorded. If that was complete, the rules for an interrupted retry did not apply: 500 of 1,000 rows.
- **A refusal.** A node kept its entry of an aborted batch when another node saved the retry.

## Each attempt has its own record

One record for each token could not tell an attempt from its own earlier blocks, and had needed a guard for each case above. It is replaced by a list of up to eight attempts with random IDs, which nodes merge in any order.

- An interrupted repeat of a complete attempt makes the row count of that one binding. A corrected batch with fewer rows is still accepted after complete attempts alone.
- A remainder, and each attempt that a whole one has followed, is marked as settled, and refuses nothing. The replicas keep those marks after the batch is saved, so the node of an aborted attempt learns of that. Such entries are evicted first.
- The hash of the first row is now one for each row with the index 0, 1, 2, 4, 8 and so on: 21 rows of a million. A hash of every row was not built. It would have to be known at each possible end of the earlier attempt, and would hash each batch a second time.

**Cost.** Those hashes, which were not measured. A retry that changes a sampled row after an interruption gets code 117, and so does a corrected, smaller batch whose own attempt was interrupted. Both need a new token.
**Left.** A remainder that is not smaller, and equals the flushed rows in the sample. If it equals all of them, it is the request of a whole batch: `TestExpectedFailureRemainderWithEqualRowsIsSaved`. Before finalization, a node still keeps its own entry.

An independent test then lost 900 of 1,000 rows without a fault: an `EXCHANGE` failed the first `Send`, and the key had the UUID of the earlier table. It now has the name (`TestRepeatedSendIsRefusedAfterExchange`).
A record thus outlasts the drop of its table, and refused the reordered rerun of an aborted job in a new one. It now counts for another table for ten minutes (`TestAttemptIntoOtherTableExpires`); a later second `Send` is saved. If the two tables have different shard counts, other replicas can hold the key, and only the first node refuses.
The same test found 4 of 2,150 saved batches recorded as interrupted, because the record of a `Flush` had arrived after the removal. A saved attempt now stays, settled (`TestRecordThatFollowsSaveRefusesNothing`).

`TestRemainderOfInterruptedRetryIsRefused`, `TestRemainderWithEqualFirstRowIsRefused` and `TestAbortedBatchRefusesNoReloadAfterItsRetry` fail without it. `TestAttemptsRefuseEachRemainderAndNoWholeBatch` checks 3,000 random histories.

## Why the server cannot close it

Let a batch consist of the flushed block A and the last block B. If the connection is reset before any node reads A, the cluster receives only B, exactly as from a program whose batch is B.

`Flush` ends with `b.release(b.closeQuery())`, `b.block.Reset()` and `return nil`. An exception, a closed connection and a timeout all take that path, so no response to the rows reaches the program.
A refusal before the rows does reach it, but a fault can begin after `PrepareBatch`, as in the test. The option is not sent, so the node cannot refuse it, and the next block is an ordinary insert on another connection.

`Close` after `Flush` ends the data with the same packet as a `Send` without buffered rows, so the flushed rows are saved. A retry with all rows then gets code 117.

**Tests.** `TestRepeatedSendWithoutFlushedRowsIsRefused` and `TestSendReportsTokenConflictOfCloseOnFlush` run the driver, and fail without the fix. `TestBatchListRefusesOnlyRemainders` covers the rule.
`TestGoDriverOmitsFlushedRowsFromSecondSend` and `TestGoDriverDiscardsErrorOfCloseOnFlush` show the limits.
`TestRepeatedSendIsRefusedWhileFirstConnectionIsHalfOpen` fails with the first version. `TestCloseSavesFlushedRowsAndAbortDiscardsThem` covers `Close`.
