# Column encodings

## Problem

A byte of a new part is sent twice and written three times, and written three more times by the merge. At an estimated
7 ms of CPU for each MB and copy, plus 4 ms for each merged copy, one byte per row costs 33 ns. The whole system has
2,000 ns per row. So an encoding must be judged by its own time and by its bytes.

All figures are for `ads.events` from `internal/clients/workload`, on one core of an AMD EPYC at about 2.8 GHz. Other jobs
loaded the machine, and equal runs differed by up to 2x, so ranges are given where several runs exist.

## Our encodings against LZ4 and Zstandard

`BenchmarkBlockCompression`: one sorted granule, all 18 columns, three runs. The total is computed from the medians as
one encoding, three merges (decode and encode) and 33 ns per byte.

| Method | Bytes/row | Encode, ns/row | Decode, ns/row | Total, ns/row |
| --- | --- | --- | --- | --- |
| LZ4 (`pierrec/lz4`) | 67.2 | 322-341 | 24-25 | 3,650 |
| Zstandard, fastest level | 51.7 | 499-683 | 120-132 | 4,600 |
| Packing, dictionaries and symbol tables | 47.6 | 111-129 | 24-29 | 2,110 |

Whole stages, with the alternatives that remain as `part.Compression` (10,000-row parts, merged 100 at a time):

| Choice | Build, ns/row | Bytes/row | Merge, ns/row | Merged bytes/row |
| --- | --- | --- | --- | --- |
| Automatic | 169-219 | 47.5 | 224-245 | 41.1 |
| Zstandard for strings | 255-286 | 45.6 | 325-395 | 40.4 |
| Only string dictionaries | 118-142 | 120.9 | 192-284 | 104.0 |

Zstandard for strings saves about 50 ns in bytes and costs about 500 ns. It is chosen automatically only where it halves
the size of symbol compression, or saves a further fifth of the raw size.

## Stored bytes

One million rows, merged. ClickHouse 26.7 got the same rows and the declared codecs, and ran `OPTIMIZE FINAL`.

| Columns | New part | Merged | ClickHouse |
| --- | --- | --- | --- |
| Three random 64-bit IDs | 24.00 | 24.00 | 24.11 |
| `page_url` | 11.44 | 6.22 | 10.68 |
| `bid_micros`, `cost_micros` | 3.52 | 3.52 | 7.24 |
| `publisher_id` | 2.01 | 2.01 | 2.84 |
| `viewability` | 1.26 | 1.26 | 3.11 |
| `latency_ms` | 1.14 | 1.13 | 1.83 |
| `creative_id` | 1.44 | 0.79 | 2.65 |
| Sort key and date | 1.32 | 0.49 | 0.41 |
| Three low-cardinality strings, `is_invalid` | 1.18 | 1.15 | 1.70 |
| Hidden insert column | 0 | 0.51 | |
| Total | 47.5 | 41.1 | 54.6 |

That is 0.75x. **The goal of 0.7x (38.2 bytes) is missed.** 24 bytes are incompressible, and on the rest the ratio is
0.56x. By an estimate from the generator's distributions, only entropy coding of nearly every column would reach 38. It
was not built, because queries now decode these columns in about 1 ns per value.

## The hidden insert column

A part of one insert omits it. In a merge of 80 inserts that arrived in time order it takes 0.53 bytes per row, or
1.3%. Over 20 alternating runs the merge took 129 ns/row with it and 127 without at best, and 212 and 189 at the median.
Inserts with interleaved times would need up to log2(count) bits.

## Strings

| Design | Result |
| --- | --- |
| A dictionary for each block | This is nearly what a new part has: 11.4 bytes for `page_url` |
| All distinct values in a segment dictionary | Rejected by reasoning: a point query would load about 13 MB, and a column just above the size limit would lose everything |
| Repeated values in the dictionary, up to 4 MiB; the others as literals in their block | Chosen: 6.2 bytes |

Symbol compression (FSST) lets a reader decode only the strings that it needs. Training takes longer than building a
part, so a process keeps one table for each column and replaces it only when a new one is 6% smaller on another sample.
A column's first MiB uses Zstandard and needs no training (`insert-fixed-cost.md`).

## Steps

| Change | Before | After |
| --- | --- | --- |
| Compression lanes in registers instead of arrays, with 16-bit positions | 95 ns/row of Build | 57 |
| One pass over all codes of a block in place of a loop for each string, and fixed-size copies of short strings | 84 ns/row to read `page_url` | 26 |
| Precomputed packing schedules in place of a branch for each stripe | 2.1 ns to read a 14-bit `Int64` | 1.5 |
| Hash table sized once and probed in batches; a hash with wide length classes | 58 ns/row of Build | 28 |

The first and last rows are shares of profiles, taken around one commit that made both changes.

Wrong guesses:

- I expected the first compressor to take 7 cycles per symbol. It took about 26. I then suspected that the host disables
  speculative store bypass; a histogram microbenchmark (0.39 ns per element when unrolled) refuted that.
- Zstandard was first chosen whenever it was a third smaller. Short hexadecimal URLs lie at that threshold, and then lose
  random access and compressed merges for a few bytes. A test of merges exposed it.
