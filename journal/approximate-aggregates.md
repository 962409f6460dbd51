# Algorithms of the approximate aggregates

## Problem

Every `uniq` variant was one adaptive sample of up to 65,536 hashes, and every approximate quantile one random sample of up to 32,768
values. A rank error of 0.4% is small at the median and useless in a tail: five runs of `quantileTiming(0.999)` over 6 million
heavy-tailed values gave 765 to 1,201, where 1,010 is exact. `uniqHLL12` for the 1,440 minutes of a day failed with code 241.

## Choice

- **`quantileTiming`** has ClickHouse's thresholds, rank rules and bucket values. 400 random queries over 7 argument types and 0 to 300,000
  rows had equal results. At exactly 5,672 rows, ClickHouse's own result depends on whether states were merged (5,104 or 5,109 at level 0.9
  of 0 to 5,671). We return the exact one. ClickHouse's histogram has 64-bit counts, 22.7 kB. Ours has 16-bit counts, and allocates the high bits at the first carry.
- **`uniqHLL12` and `uniqCombined`** are one HyperLogLog, with 2^12 and 2^17 registers. Ertl's estimator needs no bias tables. A group keeps its
  hashes until they would outgrow the registers. The switch depends only on the distinct count, so the order of merges cannot change a result.
  A register takes a byte in memory, so that an update is one `max`, and 6 bits when encoded.
- **`quantileTDigest`** has ClickHouse's size rule and interpolation, but 64-bit means. With its 32-bit means, ClickHouse returns 00:00:00 for
  the single time 2020-01-01 00:00:07. A histogram of logarithmic buckets would merge in any order, but its error is relative to the value, which is
  useless for times. It was not built.
- **`uniq` and `quantile`** keep their algorithms and state types. They are at least as accurate as ClickHouse's, and the manual promises exact results
  up to 65,536 and 32,767 values. The price is an encoded state of about twice (64-bit hashes) and up to four times (32,768 values against 8,192) ClickHouse's size.

## Accuracy

Root mean square of the relative error in percent, over 100 groups of consecutive integers. Before, all three functions gave the figures of `uniq`.

| Distinct values | `uniq` | ClickHouse | `uniqHLL12` | ClickHouse | `uniqCombined` | ClickHouse |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1,000 | 0 | 0 | 1.27 | 1.54 | 0 | 0 |
| 11,000 | 0 | 0 | 1.48 | 2.17 | 0.19 | 0.20 |
| 330,000 | 0.48 | 0.48 | 1.53 | 1.63 | 0.23 | 0.25 |
| 330,000, as strings | 0.45 | 0.48 | 1.85 | 1.63 | 0.23 | 0.25 |
| 3,000,000 | 0.45 | 0.49 | 1.51 | 1.71 | 0.27 | 0.32 |

Root mean square of the rank error in rows, over 50 groups of a million values, and five runs on the heavy tail:

| | Level 0.5 | 0.99 | 0.999 | Heavy tail; exact is 1,010 |
| --- | ---: | ---: | ---: | --- |
| `quantileTDigest`, before | 2,922 | 550 | 180 | 693 to 1,100 |
| After | 16 | 6 | 1 | 1,007.8 to 1,009.3 |
| ClickHouse | 12 | 4 | 1 | 1,007.7 to 1,009.8 |
| `quantileTiming`, after and in ClickHouse | | | | 1,009 |
| `quantile` | 3,065 | 555 | 212 | 780 to 1,433 |
| ClickHouse | 4,989 | 1,042 | 306 | 652 to 1,070 |

## Size

Bytes for each group of 200,000 rows, from `BenchmarkApproximateFunctions`. Memory includes a twentieth of the accumulator's buffers.
ClickHouse's memory was not measured.

| | Memory before | After | Encoded before | After | ClickHouse |
| --- | ---: | ---: | ---: | ---: | ---: |
| `uniq` | 899,729 | 768,032 | 400,496 | 400,496 | 199,900 |
| `uniqHLL12` | 899,729 | 4,144 | 400,496 | 3,079 | 2,651 |
| `uniqCombined` | 899,729 | 131,120 | 400,496 | 98,311 | 81,993 |
| `quantileTiming` | 262,177 | 7,076 | 199,884 | 5,718 | 22,689 |
| `quantileTDigest` | 262,177 | 25,057 | 200,238 | 5,919 | 5,042 |

The old figures omit a table of up to 4 MiB for removing duplicates, which each `uniq` accumulator kept and did not account. An
aggregation has up to 256 of them. The tables now come from a pool for the duration of a call. A test compares the accounted bytes with the live heap.

## Speed

Nanoseconds a row for a whole query over 20 million generated rows on one thread: the range of three alternating runs, on a shared machine.
`sum` shows the cost of the rest of the query. Quantiles are of 3,000 distinct integers.

| | One group: before | After | ClickHouse | 101 groups: before | After | ClickHouse |
| --- | --- | --- | --- | --- | --- | --- |
| `sum` | 5–5 | 5–5 | 1–2 | 9–10 | 7–9 | 3–8 |
| `uniq` | 7–9 | 5–7 | 3–4 | 32–37 | 36–42 | 88–93 |
| `uniq`, 60,000 distinct | 31–45 | 34–43 | 12–13 | 42–48 | 40–63 | 79–89 |
| `uniqHLL12` | 5–7 | 5–7 | 4–6 | 27–35 | 12–16 | 9–10 |
| `uniqCombined` | 5–8 | 6–7 | 3–8 | 30–45 | 57–66 | 75–87 |
| `quantile` | 6–8 | 6–8 | 5–11 | 22–25 | 21–24 | 10–12 |
| `quantileTiming` | 6–7 | 12–12 | 8–9 | 20–23 | 16–18 | 12–25 |
| `quantileTDigest` | 7–8 | 39–42 | 26–40 | 22–25 | 47–49 | 26–40 |
| `quantileTDigest`, arbitrary floats | 9–11 | 48–54 | 27–31 | 27–32 | 52–59 | 27–29 |

The old quantiles skipped almost every row of a large group, which is why they were fast and wrong. A t-digest sorts every value. Its radix sort
makes one pass for each byte in which the values differ, so arbitrary floats cost more than integers. With a million groups of 20 rows,
`quantileTDigest` went from 77–88 ns to 212–247 (ClickHouse: 152–183), `quantileTiming` from 72–82 to 97–111 (40–54), and `uniqHLL12` from 162–190 to 115–118 (313–388).

Wrong guess: doubling the buffer of `uniq` instead of tripling it would save memory for free. With doubling and the new bound of 1.5 times the sample,
101 groups took 44 to 46 ns a row against 31 to 38. The buffer triples again. With the bound alone, the table shows up to about a tenth more time, in
overlapping ranges. The benchmark shows none (24 to 28 ns, against 25 to 35), and a bound of 2 times was no faster there (25 to 28).
