# WRONG-211: two shards stored the same offsets, and results had no mark

**Found by** a model that wrote none of the code, by reading the manual, which described it as a limit. A test on real processes then showed it.

**Cause.** A forced restore gives up a batch, the stream moves, and the producer sends the batch to another shard. A second forced restore adopts a disk that has it.
`status` was `CRITICAL` only until `RESUME STREAMS`, and results counted those rows twice without a mark.

**Fix.** Results are marked while a shard has offsets that belong to another, and then while `doubled_ranges` has a range that no later `SKIP STREAM` has passed. `status` is `DEGRADED` meanwhile, and names the step.
That state follows from the existing entries of the catalog, so the doubled ranges that v0.4 has recorded are reported too.

| Option | Result |
| --- | --- |
| Hand the parts of the adopted history to salvage | Not built. A void frees no offsets, so salvage would return the batch as one that this history has consumed. It needs a lookup in the other shard, whose batches can have other boundaries. |
| Refuse all reads | An operator needs them to find and remove one copy. |
| A mark until a statement of the operator | Chosen first. Reads that forbid stale results have no mark, so they still counted twice. |
| That mark, and code 369 for those reads | Chosen |

The mark and the refusal also cover the pause after `--abandon-ddl`, in which a shard cannot tell doubled offsets from those of a lost handover.

**Left.** The archive of a view does not wait, as it does not for held inserts: drops and the TTL would stop. It keeps both copies, so its target needs the correction too. A leader or a reading replica of v0.4 answers as before.

**Cost.** A leader visits the streams of its shard once for each version of the table. The mark also keeps `insert_queue = 0` waiting, as that of a pending salvage does.
`INSERT ... SELECT` and `REPLACE PARTITION` cannot read the table until the operator's statement.

**Tests.** `TestDoubledOffsetsMarkResultsUntilSkip`, which failed on the build before each step, and the scenario `abandoned-handover-marks-results` with the mutation `stream-doubled-while-paused`.
