# Vector kernels

This entry describes commit 4651145. That work is not in the product.

## Problem

Receiving, decoding, hashing, sorting and encoding took about 1,200 cycles for a row of `ads.events`, against a limit of 245, and
no loop of ours used vector instructions. The aim was half. **It was missed:** a build alone takes 0.6 of the time, and the five
stages in a running server about 0.8.

All figures are from a shared 32-core Zen 5 at 3.2 GHz, with a load average of 40 to 150. One binary varied by 2x, so the
benchmarks show the best and the median of alternating runs, and differences below 3 ns are noise.

## Design

Each kernel has one portable version and one in Go assembly. Bit packing, LZ4 and floats need AVX2. The others use AVX-512, whose
masks replace the scalar tail of a loop and the branches on a string's length. Both versions write the same bytes. Fuzz tests compare
them on slices that start or end at an inaccessible page. On their first run they found a store under a 64-bit mask in a loop of 8 lanes.

## Results

| Benchmark, ns per row: best, median, worst | Before (9e569eb) | After | AVX2 only | Portable |
| --- | --- | --- | --- | --- |
| Build 10,000 events | 133, 210, 226 | 84, 120, 139 | 109, 154, 226 | 108, 144, 220 |
| Build 10,000 orders: unique keys, arrays, unique strings | 171, 263, 323 | 117, 158, 206 | 137, 207, 282 | 164, 223, 307 |
| Build 10,000 metrics: sorted numbers | 11, 15, 19 | 9, 12, 14 | 9, 14, 17 | 11, 15, 20 |
| Build 4 inserts of 10,000 events that have left the cache | 175, 217, 301 | 108, 141, 204 | | 157, 214, 265 |
| Read Native in LZ4 frames | 64, 73, 98 | 41, 49, 81 | | 56, 69, 107 |
| Read a 14-bit `Int64` from a part | 1.0, 1.5, 2.0 | 0.6, 0.9, 1.3 | | 1.3, 1.5, 2.0 |

Orders and metrics are the tables of the merge benchmark. Before any change to the merge itself, the kernels took a merge of 32 parts from
207 and 157 ns per row to 169 and 128. Its output stayed at 41.15 bytes per row.

In the drain of 20 million rows (`bench roofline`; everything on 3 cores, files in memory), in ns per row. The later binary also has
changes to files, scheduling and merges. Sending has no new kernel, and shows how the machine's load moved.

| Stage | Before | After |
| --- | --- | --- |
| Receive | 85, 74, 92 | 84, 81, 70 |
| Decode | 71, 58, 91 | 63, 69, 56 |
| Hash | 22, 14, 26 | 23, 22, 19 |
| Sort | 26, 24, 26 | 21, 23, 19 |
| Encode | 246, 184, 269 | 195, 200, 168 |
| Sum | 450, 354, 504 | 386, 395, 332 |
| Send | 111, 89, 132 | 96, 107, 81 |

## Each change by itself

`BenchmarkBuild` of 10,000 rows with one change disabled, as the best of 42 runs. With all it takes 74 ns per row, and took 121 before.

| Change | Gain, ns per row | Cost |
| --- | ---: | --- |
| Bounds, deltas, runs and other loops over lanes | 12 | |
| Symbol matching | 10 | 4 KiB for each symbol table |
| Bit packing | 5 | The schedules grow from 16 to 24 bytes a move |
| Hashing and comparing strings | 4 | |
| A radix sort that drops each sorted digit, in Go | 4 | |
| Scaling `Float32` | 3 | |
| Gathers from 32 entries by permutation, and prefetching a column in order | 1 | |

| Change, with its own benchmark | Before | After |
| --- | --- | --- |
| The day and the partition from the bounds of close times, ns per row | 6.6 | 1.2 |
| LZ4 without branches on the optional length bytes, with the string splitter: ns per row of Native, two runs | 73, 58 | 42, 44 |
| A second LZ4 loop with 16-byte copies: best and median | 41, 57 | 39, 53 |
| Doubling the string vectors of row formats: ms for 10 MB of 1 kB strings | 13.4, 11.4, 11.3 | 8.9, 7.8, 8.7 |
| A batch of a million rows stays whole: CPU-seconds per million rows in `bench ingest` | 2.11, 2.26, 1.81 | 2.02, 2.78, 1.65 |

Doubling leaves up to half of a vector unused, where a fifth was. The last change removes a copy that was at most 4% of that cell's profile,
which is below the noise of the cell.

## Symbol matching

The scalar compressor takes one step for each symbol, through two dependent loads. The vector one finds the match at all 64
positions of a window with byte permutations, and then follows the matches by pointer doubling. A permutation indexes only 128
bytes, so a Bloomier filter of three such tables maps a prefix to its candidate. In ns for a 61-byte URL, best and median:

| Version | Time |
| --- | --- |
| Scalar | 41, 48 |
| One vector for each string | 31, 34 |
| A batch as one text, with masks to hold a position that has left the window | 1.3 times the previous row |
| The same, with an identity as the second table of the permutation | 27, 29 |
| In five passes (chosen) | 25, 27 |

I expected 14 ns from the count of instructions. I believe that the chains of dependent instructions fill the scheduler first; the machine
has no counters to confirm that.

## Tried and dropped

| Option | Result |
| --- | --- |
| `VPGATHERDD` and `VPGATHERDQ` | 0.71 and 0.88 ns for a cached value, against 0.47 and 0.50 in Go |
| A scalar gather without bounds checks | 0.42 and 0.49. From memory, every version took 1.3 and 2.1 or more; after a prefetch in order, Go took 0.8 and 1.2. |
| Decompressing a frame in steps of 128 KiB, to stay in the L2 cache | 40, 59 ns per row (best, median) against 41, 57; nothing beyond the noise in the drill |
| Finding repeated strings while combining inserts, so that they are never copied | 91, 111 against 93, 103. The copy shrank, and the hash table slowed down by as much. |
| Prefetching in that copy, in the sort and in small hash tables | 102, 116 against 96, 115 |
| `MADV_HUGEPAGE` around large vectors | No change in the benchmarks; building in the drill took 257 and 226 against 184 and 178 |

A benchmark that read one LZ4 body repeatedly showed 35 ns per row, and one with 16 bodies 58 to 73: the branch predictor and the
cache had learned the body.

## What remains

The server's profile is now flat, and its kernels take longer than in a benchmark. A row's 133 bytes are written by the decompressor, copied
to vectors, hashed, copied with other inserts and gathered. An insert is larger than the L2 cache, and waits between these steps.
The two copies cost about 40 ns per row, and allocation with its page faults another 40. LZ4, at 30 to 40, waits for the loads of its matches.
The frames' CityHash costs 12, about half of it in a function that the library does not inline. Decoding symbols is still scalar.
