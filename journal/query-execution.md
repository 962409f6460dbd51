# Query execution and its speed

## Problem

The target is half of ClickHouse's time (geometric mean of 20 queries, at 1 and 8 threads) in Go without SIMD, and
dashboards over hundreds of unmerged parts beside 30,000 old ones.

## Design

A query is a list of steps over uniquely named columns, so a subquery is a prefix of the list and "what runs on the
shards" is a split point. Workers push granules of 8,192 rows through the steps. Statistics give each operand of the
filter one of three verdicts, and "always" means that its column is not read at all.

## Measurements

Unless stated: 50 million generated rows of `ads.events` in 7 parts, page cache warm, executor called in the process,
milliseconds at 1 / 8 threads. The machine (32 virtual cores of an AMD EPYC) was shared, with a load of 5 to 130, and
the same binary varied by up to 50%. A change under about 20% is not established by these figures.

The first complete version had a geometric mean of 92 / 27, against ClickHouse's 276 / 62. Three queries were slower
than ClickHouse: Q02 (817 / 165 against 374 / 118), Q11 (438 / 132 against 362 / 91) and `url_like` (1922 / 266 against
1815 / 258).

### Many groups (Q02: 7.1 million unique keys; Q11: a group for most of 3.6 million rows)

A third of the time was in growing the hash table, and most of that was page faults.

| Step, each on top of the one above | Q02 | Q11 | Peak MiB of Q02 |
| --- | --- | --- | --- |
| One table for one thread; for more, workers merge at once into 64 shared tables | 817 / 165, and 584 in a second run | 438 / 132 | 265 / 340 |
| Write new slots before reading them (one page fault, not two) | 525 / 162 | 331 / 101 | 256 / 314 |
| `MADV_HUGEPAGE` on arrays of 512 KiB or more. **Removed.** | 469 / 162 | 343 / 111 | 256 / 313 |
| 256 partitions hold blocks of states; each builds its table once, at output, in a reused table | 497 / 119 | 265 / 70 | 117 / 127 |
| The same, now as the best of 4 runs and not the median | 425 / 137 | 280 / 70 | 117 / 127 |
| Load the slots of 128 keys ahead for every table beyond level 1, not only beyond level 2 | 445 / 104 | 241 / 67 | 117 / 126 |
| Workers skip their own lookups while 7 of 8 rows are new groups; counters are reused | 330 / 67 | 185 / 49 | 117 / 130 |

Wrong guess: I expected huge pages to remove the fault cost. The kernel did hand them out (`thp_fault_alloc` was 809
afterwards), but the time did not move beyond the noise, so the system call and its risk to resident memory went.

On a real node with 716 MB for queries, 20 million unique keys in a shard still hit the limit, because pending blocks
past their budget were merged into tables that then stayed. A partition now turns the merged table back into blocks. I
did not repeat that run; a test shows 3 million rows in 690,000 groups within 60 MB.

### LIKE (`url_like`)

Half of the time copied the segment's frequent URLs into each granule and searched them again. The first condition on
a string column is now evaluated once on the segment's dictionary, and per granule only on the literals: 2049 / 278 to
802 / 127. That comparison also contains any changes to the decoder from the same quarter of an hour. The
dictionary is evaluated by the task that splits the segment. Doing it lazily in the first granule task would make 7 of
8 workers wait for it; I reasoned that and did not measure it.

### Small changes without an established gain

Moving calls out of the inner loops of dictionary translation, direct indexing, `uniq` and `quantile`; a PCG generator
for sampling; testing 8 flags of `sumIf` at once. Together, over the 8 queries that they touch, in two alternating runs
on one thread: 109 to 101, and 110 to 103. Merging large states without keys in parallel pairs did not change `uniq` at 8
threads (59 to 62). They stay because none adds state.

### Not built

- Row numbers for late materialization of `ORDER BY ... LIMIT`. Feeding the nth key back to the scan, and reading the
  best granules first, already takes Q09 to 131,072 rows read and 2 ms, against ClickHouse's 387.
- Key ranges from the sparse index for numbers. The exact minimum and maximum of each granule exclude all but the
  granules at a boundary. The index is used for strings, which often have no stored bounds.

## Result

`go run ./bench query --rows 35000000` at commit 0aeb310: real servers through HTTP, 8 cores, the systems alternating,
medians of 5, machine load about 9. Time over ClickHouse's:

| | 1 thread | 8 threads |
| --- | --- | --- |
| Geometric mean of 20 | 0.30 | 0.37 |
| Worst: `uniq_users` | 0.92 | 0.94 |
| Second worst | 0.53 (Q11) | 0.66 (Q08) |
| Best: Q09 | 0.01 | 0.11 |

At 50 million rows in the process, not alternating and under a load above 100: 78 / 22 against 290 / 65.

`uniq_users` reads 8 incompressible bytes a row. It spends about 3 ns a row: 0.9 on the hash, 0.5 on the threshold test
and 0.5 on reading and checksums. Each thread also fills a sketch of its own, which is why it scales badly. The other full
scans that I profiled spend a sixth to a third of their time in bit unpacking.

`go test -bench . -cpu 2 ./internal/statements/query`: Q03 takes 15 ms and Q04 16 ms over 300 parts of 10,000 rows beside 30,000
excluded parts, with warm statistics. Over 333 shards that all share the same 2 cores they take 95 and 76 ms.

## Correctness

Beside the recorded cases in `internal/statements/query/testdata`, a throwaway generator made nested SELECTs with joins, unions,
`ARRAY JOIN`, `DISTINCT`, `LIMIT BY` and totals, which ran on 3 shards and on ClickHouse 26.7. Of the first 2,500, 176 were
skipped because ClickHouse printed the totals of an empty result before its header, 6 differed in the keys of the totals
row (now a documented difference), and 1 was refused by mistake (fixed). A second 2,500 without totals had no difference.
