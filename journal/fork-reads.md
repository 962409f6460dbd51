# The checker's non-linearizable reads after a fork

## Question

With the fault `fork`, the external checker reports code 117, `DEGRADED` and non-linearizable reads. Are those reads wrong answers?

## Method

A copy of the checker listed the held inserts at its end, replayed those of the affected table, and read the table again. Seeds 501 and 505, for 60 s each.

## Result

All 27 reports were in the table that gets `DETACH` and `DROP PARTITION`. Each was the absence of a batch that was acknowledged during a fork, and none was a doubled, changed or returned row.
Salvage held that table's inserts as `retried` or `detached`, and `status` named them. `lodestone salvage replay` returned 24 of the batches. The partitions of the other three had been dropped later.

So the reads are [the documented result of `--assume-lost`](../docs/guarantees.md#reads), which the checker's model lacks: it expects every salvage to finish without an operator.
One run with `three_journals` reported only code 117.
