# Porting the analytical queries of 4651145

Reports need running totals, subtotals, attribution and JSON fields. [The shelved entry](unreleased/analytical-queries.md) has the designs.
They were ported without [spilling](query-spilling.md), which followed, `sumMap` and `windowFunnel`.

## What merged cleanly and was wrong

The patch had conflicts in 12 files. Its generated differential test passed at once, also with 2,400 queries of another seed. The defects were
found by reading the later changes of the planner, and by about 190 written statements.

| Later change | Effect on the port | Fix |
| --- | --- | --- |
| A filter moves to the right side of every inner join | An `ASOF JOIN` would choose among the filtered rows | It stays after that join |
| An expression without columns counts as constant | So did `count() OVER ()` and `grouping(1)` | They count as variable |
| `GatherResults` takes a context | The sort of a sliding quantile ignored cancellation | Frames get the context |
| `argMaxIf` of a tuple is not nullable | Its window form had another type | Refused |

Three defects were in 4651145 too:

- Two names of one column in a subquery were one key, so `ROLLUP(a, b)` lacked a level. They are now two columns.
- `1 + 1` as a key of `GROUPING SETS` became 0 in other sets. ClickHouse keeps a constant.
- `JSONExtract` read a `Decimal` exactly. ClickHouse reads a number with a fraction through a `Float64`.

## Where ClickHouse has no answer to follow

| Case | ClickHouse 26.7 | Choice |
| --- | --- | --- |
| `RANGE n FOLLOWING` beside NULL or NaN keys | Includes those rows in the frame of a number, in one direction only | Refused when such a key occurs. A refusal by type would hit every float. |
| `GROUPING SETS ((toYear(day), day), (toYear(day)))` | Differs from its own result without the optimizations of `GROUP BY` keys | That other result |
| NaN on the right of an `ASOF JOIN` | Can match | No match |
| `ROLLUP ... WITH TOTALS` of no rows | The embedded engine returns no output, not even a header | Not compared |

## Mixed builds

One check looks at the steps that the shards would get. A window always runs on the coordinator, so it needs no finalization.
Refusing by syntax would have been as short, but would also refuse subtotals of an aggregated subquery. Moving the new steps to the
coordinator would send it every row of the table.

## CPU time

2 million rows on one shard, `max_threads = 1`, on a busy machine. Each figure is the mean of three runs in a row, from the process's CPU time.
The results were equal. Nothing was tuned.

| Query | Lodestone, ms | ClickHouse 26.7, ms |
| --- | ---: | ---: |
| `JSONExtractInt`, 87 bytes | 1,607 | 527 |
| Three JSON functions of one document | 3,057 | 1,400 |
| `simpleJSONExtractInt` | 567 | 160 |
| `ROLLUP` of 2 keys | 130 | 83 |
| `CUBE` of 3 keys | 370 | 97 |
| Three `GROUPING SETS`, one with 200,000 groups | 427 | 130 |
| `row_number`, 200,000 partitions | 363 | 650 |
| Running `sum`, 1,000 partitions | 693 | 297 |
| `max` of 101 rows | 793 | 213 |
| `ASOF JOIN`, 2 million rows on each side | 1,957 | 2,037 |
| `EXPLAIN`, mean of 300 | 0.3 | 2.9 |

`CUBE` aggregates every row for each of its 8 sets, where ClickHouse merges the states of the finest groups.
