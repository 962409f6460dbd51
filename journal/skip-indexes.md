# Bloom filters, aliases and nested columns

Schemas for logs and traces declare skip indexes, and look up one trace among all rows. Every column already has ranges for each granule, which serve `minmax`.

| Place of a bloom filter | Result |
| --- | --- |
| Built at the first query, in the cache | No change of the format, but a large table evicts its own filters, and then each query builds them again. |
| In the index of the segment | Every query would load more than 1 MB for each segment. |
| One block for each granule | A lookup reads 128 blocks in each segment, which are all of the filter. |
| **Blocks that hold the same buckets of all granules** | Chosen. A lookup reads about 4 KiB for each value and segment. All granules of a segment have the same number of buckets. |

The writer of a part builds the filters, so inserts, merges, deletes and restores need no code for them, and the checksums cover them. It evaluates no SQL, so
an index of an expression has no filter. A query uses one only if converting the constant gives the only value that can equal it. That excludes floats, which have two zeros, and a `FixedString`
constant for a `String`, which ignores padding.

An `ALIAS` is kept beside the columns, so storage, hashes and recovery never see one. A query replaces it by its expression. Projections and materialized views cannot read one, because
their stored results would not follow a change.

`Nested` is the arrays that ClickHouse flattens it to. Sizes are checked only for columns that were created with the check, so an existing loader is not refused after an upgrade.

The OpenTelemetry exporter's view stores `min` and `max` of a `DateTime64` in a `DateTime`. That conversion was refused, because it wraps outside 1970 to 2106, where the result can depend on
how rows are divided into inserts. It is now accepted, because the exporter does not start without it.
