# Expression kernels without SIMD

Go does not vectorize, so a simple loop costs about one to two cycles for each row. The figures are nanoseconds for each
row of an 8,192-row block, from `go test ./internal/sql/expr -bench Evaluate` and throwaway benchmarks, on one core of a shared AMD EPYC
machine. Other load moved unchanged kernels by up to 2x between runs, so only larger differences mean much.

## Substring search

`url LIKE '%/sports/article-a%'` on URLs of about 60 bytes:

| Option | ns/row |
| --- | --- |
| `regexp` for each row | 82 to 125 |
| `bytes.Contains` for each row | 37 to 48 |
| `bytes.Index` over the whole block | 31 to 34 |
| `bytes.IndexByte` over the whole block for the byte of the needle that is rarest in a 2 KiB sample (chosen) | 8.8 |

Searching the whole block gained little by itself, against expectation. The needle starts with `/`, which every URL has four
times, so `bytes.Index` leaves its fast path. The gain comes from choosing the byte.

## Other changes, each by itself

| Expression | Before | After | Change |
| --- | --- | --- | --- |
| `ILIKE '%/SPORTS/%'` | 2,018 | 31 | Fold the block 8 bytes at a time and use the search above, instead of `regexp` |
| `IN` with 6 integers | 16.9 | 1.7 | A table indexed by the key, instead of the hash table |
| `toDate(t, 'America/New_York')` | 9.1 | 2.1 | One offset for a block without a transition |
| `toHour(t)` | 10.6 | 3.8 | The same, and reciprocal multiplication |
| `multiIf` of string constants | 8.9 | 5.8 | Reuse the dictionary that it returns |
| `domain(url)` | 70 | 53 | One table lookup for each byte |
| `x < c`, the loop alone | 0.67 to 0.90 | 0.38 to 0.55 | One range test for all six operators, unrolled 8 times |

Generalizing the UTC loop of `toDate` to any offset may have cost time: 0.7 before and 1.2 after, within the noise. Ingest spends 5.7 ns
for each row on `toDate` and the partition key together (`go test ./internal/sql/layout -bench .`), so a shortcut that derives the
partition from the minimum and maximum of a block was not built.

A profile of whole queries showed the conversion of a mask to row numbers, and tests of one-byte flags. `flag = 1` with that
conversion (`-bench SelectRows`), three alternating runs:

| Version | 1% selected | 50% selected |
| --- | --- | --- |
| One store and one addition for each row | 0.67 to 0.84 | 1.3 to 1.8 |
| A table of positions for each 8 rows | 0.83 to 0.90 | 0.75 to 1.2 |
| Also comparing 8 flags in one word (chosen) | 0.47 to 0.65 | 0.85 to 1.1 |

A comparison on a dictionary runs once for each value and costs 0.4 to 0.6 for the gather.
