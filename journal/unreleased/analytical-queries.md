# Windows, subtotals and JSON

This entry describes commit 4651145. [Most of it was ported later](../query-port.md).

Dashboards need running totals, attribution and subtotals. The aim was ClickHouse's answers with every existing aggregate function,
without a second implementation of each.

## Frames

An accumulator can add rows and merge states, but cannot remove a row. Aggregating each frame anew is quadratic, and is what times
out in ClickHouse below. So the method depends on the frames of a batch:

| Frames | Method |
| --- | --- |
| A row is in at most 32 frames on average | Each frame is a group, and adds its rows. |
| The start is fixed | One running state. |
| Others | A segment tree with leaves of 16 rows, one accumulator for each level. |
| Distinct counts and quantiles, whose result costs as much as their state | Counts of occurrences, and a Fenwick tree of ranks. |

A queue of two stacks needs fewer merges than the tree, but several interface calls for each row, and quadratic memory for
states that grow. It was not built.

These are single runs over 2 million generated rows on one shared core, with the sort. They show only large differences.

| Query | First version | Now | ClickHouse 26.7 |
| --- | --- | --- | --- |
| `row_number`, 200,000 partitions | 0.42 s | 0.51 s | 0.54 s |
| Running `sum` | 1.25 s | 0.57 s | 0.16 s |
| `avg` of 7 rows | 0.72 s | 0.39 s | 0.16 s |
| `max` of 1,001 rows | 1.62 s | 0.78 s | 0.24 s |
| `sum`, `RANGE 10000 PRECEDING` | 2.00 s | 1.38 s | 1.70 s |
| `sum` to the end of the partition | 1.78 s | 1.39 s | Above 5 s |
| Running `uniqExact` | 0.41 s | 0.45 s | 0.53 s |
| Running `medianExact` | 1.28 s | 1.39 s | Above 5 s |
| `ASOF JOIN`, 2 million rows on each side | 1.26 s | 1.04 s | 0.51 s |
| `JSONExtractInt`, 90 bytes | 2.58 s | 1.27 s | 0.42 s |

The first running state returned one result for each call, and allocated for each. It is now copied once for 16 rows, and the other
rows are added in bulk. The gain of `avg` and `max` is from reused buffers alone.

## Subtotals

Merging the states of the finest groups on the coordinator would read each row once. But it needs all those groups in one place, and so
its own version of spilling. Instead a step before the aggregation repeats each block for each set, without copying it. The price is one
aggregation of every row for each set. The other design was not built or measured.

## JSON

The first version called `json.Valid`, and then checked in a second pass what ClickHouse also refuses: integers beyond 64 bits and
unpaired surrogates. One validator for both halved the time. A fuzz test compares it with `json.Valid`.

## Wrong guesses that the differential test found

- `JSONExtract('true', 'Int64')` is 1, but `JSONExtractInt('true')` is 0.
- `sumMap` drops a zero sum only if the values are not nullable.
- `simpleJSONExtractInt` gives 0 on overflow, and does not wrap.
- With `GROUPING SETS`, ClickHouse's optimizer computes an absent key from the others: `toString(x)` becomes `'0'`, so a subtotal looks
  like a group. We keep the answer that it gives without those optimizations.
