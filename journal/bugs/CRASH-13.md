# CRASH-13: ATTACH BACKUP kept every insert record in memory

**Found by** an independent test of the operator's tools. With `memory_mib = 256`, the load of 1,000,000 inserts of two partitions each reached 634 MiB.

**Cause.** A load, a salvage and the check for rewritten partitions read the insert records of all files before they used one.

**Fix.** They hold about [36,000](TEST-09.md) records at a time. For each such chunk, a scan of all files finds the other partitions of its inserts, and omits the inserts of earlier chunks.
Each insert is thus still one log entry, in the same order.

Dividing the inserts by a hash of their block IDs was rejected on paper: every batch would read many more source files, and write many more parts.

| Inserts | Peak RSS before | After |
| --- | --- | --- |
| 400,000 | 313 MiB | 247 MiB |
| 600,000 | 418 MiB | 252 MiB |

Each figure is one run with `memory_mib = 256`. The two loads of 600,000 ran at once on a busy machine, and took 159 s before and 106 s after. The full size was not run again.

**Cost and limits.** Up to two scans of all records for each chunk, which is quadratic, like the reading of whole source files for each batch. Like any merge, a batch keeps 4 bytes for
each record of its sources. The partitions of [a renumbered insert](LOSS-13-backup.md) have generations of their own, so a later backup of it can load them in separate entries.

**Tests.** `TestMemoryDoesNotGrowWithInsertCount` fails without the limit. `TestEachInsertIsWholeInOneBatch`, `TestComparisonCoversEveryChunk` and
`TestScanErrorYieldsNoPartialInsert` cover the boundaries of chunks.
