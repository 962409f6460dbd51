# CRASH-05: small inserts expanded past the memory limit

**Found by** independent tests of the core and of the limits: six inputs, from 1.2 KB, took a node of 2 GiB past 4 GiB, and one made it panic. The last six rows
below are from reading the rest of the insert path.

**Cause.** An insert was charged for its input or its compact values, and not for what they become.

| Expansion | Fix |
| --- | --- |
| A build or a forward expands dictionaries | Buffered rows count at their expanded size. |
| One-row blocks | Each buffered vector counts 96 bytes more. |
| A batch stayed in memory after its conversion | It is kept only if it is at most 1.5 times its charge. |
| Padding and NULLs of wide types, also in skipped columns | The row formats reserve their rows and each padded value, and end a batch by that size too. |
| An enum or a short string is converted | `cast.EstimateResultBytes` divides the batch, and is reserved. |
| Each NULL for a column that is not nullable became a copy of the first value | It copies the smallest, after a reservation. |
| The rows of each partition counted the whole dictionary in their build | A vector that uses little of its dictionary is copied. |
| `INSERT ... SELECT` copied each block before any charge | `AppendCopy` divides and reserves it. |
| Expressions in `VALUES`, and their conversion | They are charged to the insert. |
| The intermediate values of a partition key | They are charged to the insert. |
| Parsed types | They count 16 times their name. A header may have 1 MiB of them. |

A parser describes every error as bad input, so the refusal is kept apart. Otherwise a lack of memory would have become a permanent error, and a loader would discard valid rows.

**Cost.** Inserts of long `LowCardinality` values spill earlier, and fewer are forwarded. A row above a quarter of `limits.memory_mib` is refused. The time was not measured.

[CRASH-17](CRASH-17.md) covers the arrays of an unfinished row.

**Tests.** `TestExpandedRowIsRefusedBeforeItIsAllocated`, `TestExpandedRowsAreSavedInBoundedMemory`, `TestResultOfQueryIsReservedBeforeItIsCopied`,
`TestExpressionsOfValuesUseInsertMemory`, `TestPartitionKeyUsesInsertMemory`, `TestLackOfMemoryInsideValueIsRetryable` and `TestLackOfMemoryInsideExpressionIsRetryable`.
