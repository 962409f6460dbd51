# TEST-204: the history check excused too much after a void

**Found by** a reading of the checker. Each row has a recorded history in the unit tests that the check now rejects.

| Allowance | Also excused | Now | Exception that it models |
| --- | --- | --- | --- |
| The bound of voided rows, for views, growth, deletes, changed columns and Kafka | The count of any void, in any shard, paid for the rows of any batch. | `areVoided`: a batch must have been at risk in that disaster, and each disaster, which has one shard, pays only for such batches. | `--void-missing` gives up exactly the rows that it counts. |
| `mayBeUndone` | Every batch during a disaster that only voids parts of other tables | Only `--assume-lost` and `--from-parts` | Those flags |
| Reads of streams | After a void, only the final reads were compared, and only by their sum. | Every read. A record must also be in a partition that the command has named. | Voided offsets stay consumed. |
| Restored copies of streams | After a void, nothing was compared. | The same rule. A record without a consumed offset is never excused. | The same |
| Code 36 for a batch | Any repeat after any void | The batch was at risk in that void. | The same |
| Vanished Kafka messages | Any, after a void | Only those that a read returned during that disaster | The same |
| Replaced partitions | Any count and version, after a void | At most the voided count is absent, and the version is current. | The same |
| Code 647 | Any `BACKUP` in a run with a disaster, even before it | The table has streams, a forced restore has begun, and the message names a partial batch, or a pause that no `RESUME STREAMS` has ended. | A backup of uncertain offsets is refused. |
| Slow inserts | The rule for 300 ms was gone since 333b2ffa, but any later or unknown attempt could still bring expired rows back. | None can after a success, unless a fork or a loss of journals can have taken its record. | P2: for a day, no repeat writes expired rows again. |
| `canLackQueueReport` | Any marked read of one replica of a table with a queue that took 2 s | A fault of another shard, or of the reading node, lasts or has ended within 10 s. | [The mark](../../docs/insert-queue.md#reads) while a shard does not report its queue |

**One allowance is new.** `history -disasters "parts voided" -duration 100s -round-duration 3s -writers 12 -seed 621` reported 27 stale marks. The five that were examined were reads of one replica of shard 1, in tables with a queue, after a void in shard 2.
[The manual](../../docs/insert-queue.md#reads) requires that mark. `clearSalvageMarks` now accepts it, for a disaster only until its end, and judges such a read as unmarked.

**Left.**

- Clients do not learn the shard of a batch in those tables. A void in one shard can still pay for a batch that another shard has lost in the same seconds.
- `mayBeUndone` still excuses, in those tables, an insert at risk after its holder has returned, and every earlier one after `--from-parts`. The final reads of streams and Kafka, and the permanent tables, have no such excuse.
- A history's `FREEZE` always forbids a stale result, so none checks a marked one.
- The two histories that lost fewer rows than `--void-missing` had reported ([TEST-693](TEST-693.md)) remain untraced. Two more runs of that disaster, with the seeds 621 and 7012, did not show it. The second never got its count, as that file describes.

**Tests.** `TestVoidExplainsOnlyRowsOfItsDisaster`, `TestCheckStreams`, `TestCopyOfStreamIsComparedAfterVoid`, `TestRefusedBackupNeedsPauseOrPartialBatch`, `TestVoidBoundsRowsThatReplacementLacks`, `TestCheckKafka`, `TestCheckLimitsEachException`.
