# LOSS-14b: salvage deleted the last copy of rows whose retry had moved

**Found by** an independent test of the documented limits. Under a `now()` partition key, a retry after a fork lost one of two parts. The holder returned with the
original, and 10 of 20 rows remained, without a file.

**Cause.** A replay in other partitions was a duplicate while any row of the retry existed. The simulator's oracle excused exactly that.

**Fix.** Deduplication has a verdict of its own for that case. Salvage keeps the files as `salvage-conflict`, and `status` reports them. Replaying them could double the rows that exist.

The oracle now excuses an absent row only if its replay was refused for a checked reason and its file was kept. It still accepts that a drop removes a row
whose complete retry had moved into the dropped partition, because the row then existed once, in that partition.

**Cost.** An operator must resend the rows.

**Test.** The scenario `replay-beside-incomplete-moved-retry`, with the mutation `salvage-keeps-moved-rows`.
