# WRONG-211: two shards stored the same offsets, and results had no mark

**Found by** a model that wrote none of the code, by reading the manual, which described it as a limit. A test on real processes then showed it.

**Cause.** A forced restore gives up a batch, the stream moves, and the producer sends the batch to another shard. A second forced restore adopts a disk that has it.
`status` was `CRITICAL` only until `RESUME STREAMS`, and results counted those rows twice without a mark.

**Fix.** Results are marked while a shard has offsets that belong to another, and then while `doubled_ranges` has a range that no later `SKIP STREAM` has passed. `status` is `DEGRADED` meanwhile, and names the step.
That state follows from the existing entries of the catalog, so the doubled ranges that v0.4 has recorded are reported too.

| Option | Result |
| --- | --- |
| Hand the parts of the adopted history to salvage | Not built. A void frees no offsets, so salvage would return the batch as one that this history has consumed. It needs a lookup in the other shard, whose batches can have other boundaries. |
| Refuse reads | An operator needs them to find and remove one copy. |
| A mark until a statement of the operator | Chosen |

**Left.** Reads that forbid stale results, and so `INSERT ... SELECT`, still answer with both copies. While streams are paused after `--abandon-ddl`, the mark begins only with `RESUME STREAMS`.

**Cost.** A leader visits the streams of its shard once for each version of the table. The mark also keeps `insert_queue = 0` waiting, as that of a pending salvage does.

**Test.** `TestDoubledOffsetsMarkResultsUntilSkip`, which failed on the previous build.
