# Columns above 4 GiB

## Problem

String and array offsets have 32 bits. `groupArray` over 4.4 GB of strings returned HTTP 200 with wrong elements in 563 of 20,000 groups.
Sorts, joins and hash tables each had a size check of their own. Aggregate states had none, and neither had a gather that repeats rows.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| A further check in the aggregates | The next holder of a vector would lack it again. |
| 64-bit offsets | Doubles the offset traffic of every scan and insert, for a case that needs more than 4 GiB of query memory. |
| An error result on every append and gather | Changes every kernel. |
| One checked conversion in `column`, which panics with a sentinel | One comparison for each call. |

`column.ToOffset` panics with `ErrOffsetOverflow`, and the handler that already confines a panic to its query reports code 241. Bulk operations
check before they allocate, so the tests need a few megabytes. Decoders of input and merges have lower limits of their own.
