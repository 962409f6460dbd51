# LOSS-208: a retry was told that its rows are saved, although a forced restore had lost some

**Found by** a model that wrote none of the code, by reading the manual, which described it as a limit.

**Cause.** A retry without a token, of uncertain age, got code 117 whether or not the earlier insert was whole. A repeated batch of a stream got code 235 whether or not a void
had removed its rows. Clients continue after both.

**Fix.** `Verdict.HasLostRows` makes both refusals code 36, with the step to take. A partition that a known drop or expiry has removed does not count as lost.
After `--from-parts` no record knows a drop, so such a retry gets 36 too.

| Rejected | Because |
| --- | --- |
| Writing the lost partition of the insert, as v0.3 did | If it is a new, equal insert, that stores half of it. |
| Writing the voided partition of the batch | The manual tells operators to send those rows with a token, so they would count twice. |

**Other boundaries.** Such a batch has no record of its own. At the first overlap after a void, the leader scans its block ID index once, outside its mutex, for the batches within voided ranges (`stream.VoidedBatches`).
Each overlap then looks up those that share offsets with it, so a salvage or a drop takes effect without another scan. Code 36 names the lost offsets. Beside a void, `next_offset` no longer passes the segments of other shards, which would hide theirs.

| Rejected | Because |
| --- | --- |
| Code 36 for every overlap after a void | Its producer sends those rows with a token, which doubles the ones that were not lost. |
| The offsets in the void's entry | A stored field of unbounded size, which earlier voids lack |
| Code 36 for consumed offsets without any record | Batches without rows have none, and neither have dropped ones. Their producer would return dropped rows. |

**Left.** The record is lost if no journal and no file has it, as when a leader adopts the registry's checkpoint. Those offsets then get 235, by the last row above.
Only the offsets of the batch are examined, so `next_offset`, like `system.streams`, can pass lost ones that the producer has not sent. A node of v0.4 ignores the fields, and answers as before.

**Cost.** None on a successful insert. An overlap waits for the scan, once for each void and leading process, and gets code 242 after 5 s. The scan was not timed on a large index.

**Tests.** `TestRetryWithoutTokenIsToldOfLostPartition`, `TestHeldBatchReturnsOffsetsWithoutRows`, `TestOverlapNamesVoidedOffsets`, and the scenario `voided-batch-returns` with the mutation `stream-lost-offsets`.
The history check accepts the new refusals only for a batch that a void can have hit. `TestExpectedFailureOverlapHidesVoidedRowsWithoutRecord` shows what is left.
