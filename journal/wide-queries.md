# Queries that the engine was not tuned to

The design and its measurements are those of commit 4651145. [The port](#the-port) has what changed in the product, and [the last section](#the-held-out-set-at-b331733e) the present figures.

## Problem

The 20 queries of `bench query` take 0.38x ClickHouse's time, but the engine was tuned to them. An outside set of web analytics
queries took 1.7x its CPU time. The weak kinds were many aggregates over one column, string lengths, regular expressions, group keys
that are functions of other keys, and many or long keys.

## Method

`bench wide` has its own table and 55 queries, written with those kinds in mind. The SHA-256 of the names put 27 in a tuning set and 28
in a held-out set, which first ran after the last change below. The kinds were known, so only the queries were unseen.

The table has 5 million rows, and each system got the same 3 cores of a shared machine with a load of about 70. One binary varied by up to
40% between runs, and ClickHouse beside it varied with it. A change under 20% is not established.

## Each change

CPU milliseconds of the tuning queries that the change addresses, with the ratio to ClickHouse in the same run. Two figures are two runs.
The first three changes were first measured in one build, and so were the last three. They address different queries.

| Change | Query | Before | After |
| --- | --- | --- | --- |
| Keys that are functions of other keys are computed after grouping | `address_labels` | 1,986 (3.64) | 435 (1.06) |
| `sum(x + c)` and the like follow from `sum(x)` and `count(x)` | `padded_widths` | 92 (2.32) | 13 (0.24) |
| A backtracker before package `regexp` | `agent_versions` | 2,755 (3.06) | 2,041 (2.16) |
| | `matching_articles` | 1,789 (2.59) | 932 (1.59) |
| Placeholders for strings that are only measured | `referrer_length_by_channel` | 236, 245 (2.10, 1.94) | 90, 81 (0.78, 0.84) |
| | `url_bytes_by_site` | 213, 197 (1.90, 1.89) | 168, 204 (1.58, 1.62) |
| Their symbol lengths are summed with AVX-512 | `url_bytes_by_site` | 140, 154 (2.18, 1.81) | 105, 120 (0.88, 0.78) |
| String lookups prefetch the slot, the offset and the bytes, also for dictionaries | `top_referrers` | 1,175, 1,152 (1.09, 1.15) | 499, 597 (0.79, 0.68) |
| The backtracker skips a failed leading repetition, and searches for a literal prefix | `agent_versions` | 2,204 (2.07) | 737 (0.59) |
| | `matching_articles` | 1,345 (1.96) | 954 (0.99) |
| The cutoff of `ORDER BY ... LIMIT` compares strings directly | `first_tokens` | 172, 192 (3.76, 3.24) | 101 (0.99) |
| Moments stay in registers; `min` and `max` use the vector loop | `activity_moments` | 78 (1.33) | 48 (0.50) |

## Choices

- **Linear sums** are rewritten only for integers, where the result is equal modulo 2^64, and only if two of them share a variable. For
  one sum the rewrite would add a count to every group. Floats would round differently, and decimals can raise an overflow.
- **The backtracker** has no record of visited states. It gives up after 16 steps for each byte, and package `regexp` repeats the search, so the
  time stays linear. A search that ends has never revisited a state on its own path, so its match is the one that `regexp` finds.
- **Placeholders** are strings with the right length and any content. A column of lengths would be cleaner, but would change the plan
  that shards receive and the types that pruning sees. Storing the decoded lengths would save the sum, and cost space and insert time.

## What failed

- I expected the backtracker alone to fix extraction. `[A-Za-z]+/` was quadratic in each word until the leading repetition was skipped.
- I expected summing symbol lengths to be much cheaper than decompression. In Go it was not.
- **Prefetching integer keys**, as for strings: `address_prefixes` took 1.04 and 1.00 with it, and 0.87 and 0.92 without. Removed.
- **Worker tables of at most 2^17 groups** instead of 2^19: `address_labels` went from 0.92 and 0.79 to 0.69 and 0.75, and
  `longest_sessions` from 0.71 and 0.66 to 0.52 and 0.57. But 160,000 evenly used keys went from 368 and 336 ms to 563 and 455. Not adopted.

## Result

CPU time over ClickHouse's. The builds alternated on the held-out set. The later one also has spilling to disk, which was added at the same time.

| | Before (02d81cf) | After |
| --- | --- | --- |
| Tuning set, geometric mean, one run | 0.94 | 0.60 |
| Held-out set, geometric mean | 0.94, 0.97, 1.01 | 0.60, 0.63, 0.65 |
| `first_directories`, the worst before | 15.7, 12.6, 13.4 | 1.50, 1.55, 1.69 |
| `visitor_paths`, the worst after | 0.86, 1.03, 0.94 | 1.61, 1.74, 1.94 |

`visitor_paths` has a group for almost every row, and became slower. Spilling is the probable cause; that was not isolated.
This benchmark is kinder than the outside set, 1.0x against 1.7x before the changes, and the outside set was not run again.

## The port

Linear sums use the substitution of `factorAggregates`. Neither rewrite applies to the definition of a projection, whose keys and calls are stored, and linear sums
stay as written on a table with projections, so that they still match.

The held-out set over 2 million rows, on four cores of a busy machine, with the builds alternating. CPU time over ClickHouse's:

| | Before the port | After |
| --- | --- | --- |
| Geometric mean | 0.94, 1.06 | 0.67, 0.70 |
| `first_directories`, the worst | 10.2, 12.4 | 1.90, 2.27 |
| `site_flows`, the second worst after | 1.28, 1.78 | 1.74, 1.61 |

That set had already been run in 4651145, so it is no longer unseen.

## The worst kind

`first_directories` extracts a group with an anchored pattern, and spent 60% of its time there: 15 steps of the backtracker for each row, and a second search after the match.
The builds alternated, on 2 million rows and three busy cores. CPU time over ClickHouse's:

| Change | Before | After |
| --- | --- | --- |
| Pointers between instructions, direct tests of `^` and `$`, no record of bounds without an open choice | 2.12, 1.79 | 1.97, 1.70 |
| Also: a literal of up to 8 bytes is one comparison, `x+` is one step, and an anchored replacement searches once and reuses its bounds | 1.95, 1.84, 1.84 | 1.33, 1.25, 1.37 |

I expected the first row to suffice. The cost was the count of steps, not the cost of each. This query was profiled, so it no longer counts as held out.

## The held-out set at b331733e

**The geometric mean of 0.84 misses the target of 0.8, and two queries miss 2x at the median.** 3117d35a has the same mean.

`taskset -c 0-7 bench wide --binary BUILD --dir DIRECTORY --rows 2000000 --seed 101 --sets held-out`, on an otherwise idle virtual machine with 32 AMD EPYC CPUs. Each build loaded its rows once, and then the builds alternated.
All 28 answers passed the comparison with ClickHouse in every run. CPU time over ClickHouse's, with every query that exceeded 1.5 in a run:

| | 3117d35a | b331733e |
| --- | --- | --- |
| Geometric mean | **0.84, 0.84, 0.83** | **0.87, 0.83, 0.84** |
| `site_flows` | **2.30, 2.34, 2.51** | **2.45, 2.27, 2.19** |
| `first_directories` | 1.94, 1.87, **2.07** | **2.01, 2.01**, 1.72 |
| `text_volume` | 1.81, 1.89, 1.90 | 1.97, 1.86, 1.95 |
| `sort_parameters` | 1.94, 1.92, 1.97 | 1.92, **2.01**, 1.84 |
| `top_searches` | 1.70, 1.62, 1.57 | 1.47, 1.50, 1.49 |
| Elapsed time over ClickHouse's, geometric mean | 0.74, 0.75, 0.74 | 0.74, 0.74, 0.72 |

The manual had 0.7, from [the port](#the-port), on four busy cores. That build was not run again, so the cause of the difference may be the code, the machine or the number of threads.
The default of 5 million rows and the set `reports` were not run.
