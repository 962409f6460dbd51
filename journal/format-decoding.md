# Decoding input rows

## Problem

An insert must cost at most half of ClickHouse's CPU, sorting and merges included. The aims for decoding alone, in
rows of `ads.events` (17 columns) per second on one core, were 15 million for Native, 8 million for RowBinary,
3 million for CSV and 2 million for JSONEachRow. At 3 million, a CSV field has 20 ns.

## Design

These choices were made up front and not measured against alternatives.

- A decoder sees a 128 KiB window and parses one row. If the window ends inside the row, the row is rolled back and
  parsed again after a refill. No scanner keeps state across a boundary, and the price is one repeated row for each window.
- Fixed-width values go to a byte slice by row index with one eight-byte store, whatever their width. There is no
  branch on the type, no slice header to update and nothing to roll back.
- A scanner handles only the usual spelling of a value. On anything else the field goes to the general parser, which
  also words the error. `FuzzScanner` checks that both give the same value.
- JSON compares the bytes before each value with those of the previous row, instead of parsing the key.
- Vectors and windows come from pools. An insert of 10,000 rows makes 26 to 78 allocations.

## Steps

Millions of rows per second with 10,000 rows, as the median (best, worst) of 25 alternating runs of `BenchmarkRead`.
Each step includes the previous ones. The machine was shared, and one binary varied by 2x within a minute, so
differences under 5% are noise: RowBinary did not change in steps 2, 4 and 5.

| Step | CSV | TSV | JSONEachRow | RowBinary |
| --- | --- | --- | --- | --- |
| 1. The design above | 1.94 (3.80, 1.71) | 1.94 (3.84, 1.74) | 1.41 (2.87, 1.25) | 5.16 (8.11, 2.94) |
| 2. Unsigned integers skip three calls of dispatch | 2.25 (4.16, 1.95) | 2.30 (4.15, 2.03) | 1.47 (2.75, 1.34) | 4.89 (7.96, 2.93) |
| 3. Short strings are copied as 64 bytes; quoted CSV uses `bytes.IndexByte` | 2.62 (4.83, 2.15) | 2.43 (4.03, 2.12) | 1.54 (2.69, 1.37) | 5.71 (9.82, 4.38) |
| 4. The JSON string loop has no call for an escape | 2.56 (4.64, 2.08) | 2.38 (4.24, 1.96) | 1.62 (3.09, 1.46) | 5.69 (9.98, 4.21) |
| 5. A predicted key is compared as two words | 2.52 (4.22, 2.17) | 2.40 (4.26, 1.94) | 1.72 (2.95, 1.57) | 5.65 (7.36, 4.31) |

Step 2 gained 16% for CSV, step 3 16% for CSV and 17% for RowBinary, and steps 4 and 5 about 5% each for JSON.
Step 4 matters because ClickHouse escapes every slash of a URL. The best runs meet the aims and the medians, under
load, do not. Native needed no step: a single run gave 66 million rows per second, and 21 million in LZ4 frames, so
decompression and the checksum are two thirds of its cost. Both are library code.

**A wrong guess:** that the general parser was fast enough for the types that `ads.events` lacks. `BenchmarkReadType`
showed 460 ns for a `Date`, which went through the search for month and weekday names. Scanners for four more types
gave, in millions of CSV values per second (median):

| | Date | DateTime64 | Decimal | Bool |
| --- | --- | --- | --- | --- |
| General parser | 2.2 | 6.3 | 4.6 | 8.1 |
| Scanner | 27 | 14 | 13 | 23 |

The wider switch may cost `ads.events` a little: CSV measured 2.73 before and 2.33 after, while Native, which did not
change, moved from 37 to 32 in the same runs. UUID, IPv4 and enums still take the general parser, at 120 to 220 ns.

## Not tried

Finding all delimiters of a window first and then parsing column by column would predict branches better, but without
SIMD it adds a pass over the input. Text input builds plain strings for `LowCardinality` columns, because the part
encoder hashes them anyway.
