# Vector kernels and the tiled merge

## Problem

In 76083bc no loop of ours used vector instructions, and a merge sorted a whole window and gathered whole columns. The shelved commit 4651145
had solved both, but it also changes placement and stored formats. Two pieces were ported from it, and neither changes a stored format.

| Piece | Before | After |
| --- | --- | --- |
| Kernels: `simd`, `codec`, `sortkey`, LZ4 and Native decoding | 35a6b76a | 4d618515 |
| Merge: batches between sampled keys, tiles, small sources in one read | edcb1bfc | 01840641 |

## Gains and costs

All figures of this section are from a shared 32-core Xeon with AVX-512, at a load average of 100 to 230. The builds ran alternately, and were made before
the two commits were rebased. CPU time in ns per row of `ads.events`, as the best, the median and the worst of 8 runs:

| Work | Before | Kernels | Kernels and merge | Kernels, AVX2 only | Kernels, portable | Bytes per row, in all |
| --- | --- | --- | --- | --- | --- | ---: |
| Build 96 different parts of 10,000 rows | 198, 231, 241 | 141, 149, 164 | 141, 146, 156 | 161, 183, 206 | 187, 206, 247 | 47.40 |
| Merge 32 parts of 30,000 rows | 188, 212, 220 | 132, 144, 152 | 110, 118, 131 | 156, 168, 182 | 184, 201, 208 | 41.12 |
| Merge 100 parts of 100 rows | 757, 837, 1,103 | 659, 727, 786 | 524, 609, 627 | 675, 776, 902 | 731, 853, 876 | 49.68 |
| Read every column of the merged part, as a query does | 62, 65, 71 | 46, 50, 55 | 45, 51, 53 | 55, 60, 63 | 59, 66, 69 | |

So most of the kernels' gain needs AVX-512 with VBMI2, GFNI and VAES. The portable code, which arm64 runs, is about as fast as before. It was not run on arm64.

| Wall time, ns per row | Before the piece | After it |
| --- | --- | --- |
| Kernels: decode Native in LZ4 frames | 93, 98, 97, 97, 97 | 73, 70, 73, 71, 75 |
| Kernels: decode Native | 46, 42, 46, 41, 44 | 36, 38, 40, 37, 39 |
| Kernels: decode JSONEachRow, which has no kernel | 679, 645, 699, 720, 614 | 598, 693, 775, 615, 725 |
| Merge: `events`, 100 x 30,000 | 212, 191, 198 | 170, 164, 178 |
| Merge: `orders`, with unique keys of 145 bits, arrays and unique strings | 234, 219, 234 | 196, 197, 193 |
| Merge: `cities`, the same, sorted by a string and a float | 266, 247, 250 | 220, 216, 224 |
| Merge: `metrics`, three numbers in key order | 52, 44, 46 | 32, 28, 29 |

A reduced drill with every process on 4 shared CPUs, for seeds 1 to 3: `lodestone drill --reference --parts 300 --backlog-rows 10000000 --node-cores 2
--steady 2s --degraded 1s --outage 1s --lag-rows 300000 --prepare-mib 700`.

| Figure | Before | Kernels | Kernels and merge |
| --- | --- | --- | --- |
| CPU-seconds per million rows | 2.34, 2.53, 2.22 | 1.88, 1.91, 2.29 | 2.10, 2.09, 2.21 |
| Time to current, s | 7.1, 7.5, 6.6 | 5.5, 5.7, 7.3 | 6.4, 6.3, 6.9 |
| Peak memory of a node, MB | 560, 543, 541 | 540, 541, 549 | 470, 483, 445 |
| Dashboard p99, ms | 185, 133, 234 | 133, 128, 223 | 151, 146, 172 |
| Stored bytes per row | 44.1, 43.2, 44.3 | 44.1, 44.1, 43.7 | 44.4, 42.9, 44.5 |

**This drill shows no gain in time from the merge piece**, only in memory. Its noise exceeds that gain, and it ends at 300 parts, when many rows are unmerged.
That presumably moves the stored bytes too: equal merges agree within 0.2%. The full reference drill was not run for this entry.

Memory: a symbol table grows by 4 KiB. A merge adds up to 200 KiB for each of 128 sources, and 8 MiB of small sources. It no longer holds sort words or a numeric
column for a whole segment. A merge of 32 x 30,000 rows allocates 1.36 MB in place of 1.17, and one of 100 x 100 rows 1.68 MB in place of 0.72.

## Checks

- **Across builds.** For each piece, it and 76083bc built and merged 523 parts of 78 random tables: all 39 types of `vectortest`, random sort keys, NULLs, strings of
  several hundred kB, and the three compressions. Each build verified the other's parts and merged them. Rows, sparse indexes and granule bounds agreed, and the total sizes
  were within 0.01%. Not all files are byte-identical, which the format does not promise. `TestBuildsReadAndMergeEachOthersParts` does the same through SQL, over an upgrade
  and a rollback, and repeats every insert without a token to check its hash.
- **Assembly.** Each of the five fuzz tests ran for 90 s on slices that adjoin an inaccessible page, with 8,000 to 225,000 inputs. None failed. The storage tests also pass with
  `GODEBUG=cpu.avx512f=off` and with `GODEBUG=cpu.avx2=off`.

## Not ported

| Option | Reason |
| --- | --- |
| [Ending a merge at one segment](unreleased/merge-cost.md), which [followed later](merge-selection.md#segments-and-the-largest-part) | It stands without the scheduler, and I expected to take it. In the simulated drain it lowers the mean part count from 221 to 67, for 6% more merged bytes. But a steady load of 100,000-row inserts (one in 2 s, for 6 h) then merges each row **2.9 times in place of 1.9**, which 4651145 had not simulated. The other five loads do not change. |
| Doubling the string vectors of row formats | It took a third off decoding 1 kB strings, but leaves up to half of a vector unused, and was not checked against today's memory limits. |
| The part cache with two queues and small blocks; reading only the lengths of strings | They share files with these pieces, but serve queries, and have no caller or no measurement here. |

One change was added: `File.Close` also drops a preloaded source, so that nothing cached outlives it.

## Measurements of 4651145

The rest was measured when the code was written, against 9e569eb, on a shared 32-core Zen 5 at a load average of 40 to 300. Differences below 3 ns are noise.
The aim for the kernels was half of the 1,200 cycles from receiving a row to encoding it. It was missed: a build took 0.6 of the time, and those stages in a server about 0.8.

### The kernels

Each kernel has one portable version and one in Go assembly. Bit packing, LZ4 and floats need AVX2. The others use AVX-512, whose
masks replace the scalar tail of a loop and the branches on a string's length. Both versions write the same bytes. Fuzz tests compare
them on slices that start or end at an inaccessible page. On their first run they found a store under a 64-bit mask in a loop of 8 lanes.

### Each kernel by itself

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

### Symbol matching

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

### Tried and dropped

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

### What remains

The server's profile is now flat, and its kernels take longer than in a benchmark. A row's 133 bytes are written by the decompressor, copied
to vectors, hashed, copied with other inserts and gathered. An insert is larger than the L2 cache, and waits between these steps.
The two copies cost about 40 ns per row, and allocation with its page faults another 40. LZ4, at 30 to 40, waits for the loads of its matches.
The frames' CityHash costs 12, about half of it in a function that the library does not inline. Decoding symbols is still scalar.

### Each change to the merge

`BenchmarkRun` with 32 parts of 30,000 rows, unless stated. The variants ran at the same time on one core, as in `part-merging.md`.

| Change, each by itself | Change in time, for each run |
| --- | --- |
| Sort in batches between sampled keys; decode tiles of 32,768 rows from resumable streams; gather by 16-bit indexes | -4%, -10%, -11%, -3% |
| Of that, the tiles (measured after the next two rows) | -2%, -7%, -4%, -8% |
| Pack keys and find their runs with AVX-512 | -3%, -8%, -6%, -7% |
| Strings: the first occurrence is the ID; count by entry; prefetch 32 lines ahead; copy a dictionary whole | -13%, -9%, -5%, -12% |
| Copy 16 consecutive rows at once | 0%, -2%, -1%, -2%; -9% in one run with rows in key order |
| No branch on the length of a short array (`orders`) | -2%, -7%, -6% |
| Read a source of up to 128 KiB at once (100 parts of 100 rows) | -25%, -29%, -28%; with 1,000 rows -11%, -10%, -11% |
| Dropped: tiles of 2 granules | +5%, +4%, +1%, +5% |
| Dropped: tiles of 6 granules, sort batches of 32,768 rows, writes of 128 KiB | Each within 3%, in both directions |

I expected the tiles to be the large gain, because a third of the profile looked like waiting for memory. Their first version, with 32-bit indexes, gained
nothing on `ads.events`. A test in C showed why: a gather from 37 ascending streams takes 0.3 to 0.4 ns per value whether they span 32 KB or 4 MB.
Huge pages for the whole heap changed the time by +1%, -8% and -3%, and were not pursued.

### Roofline of the merge

Nanoseconds per row for 32 x 30,000 from the page cache, without the write and the read back: the fifth percentile of each step's times. The limits are estimates from
0.3 ns for a gathered value, 0.05 ns for a vector pass over one, 11 GB/s for a copy, and 11 ns for an independent cache miss.

| Step | Start | Now | Limit | The limit's basis |
| --- | ---: | ---: | ---: | --- |
| Order | 18.8 | 11.4 | 4 | 3 radix passes over 0.4 runs, 4 scalar passes over the rows, and the decoding of 3 keys |
| Three random IDs | 11.1 | 7.3 | 5 | Two copies of 24 bytes, and 3 gathers |
| `page_url` | 37.7 | 20.6 | 13 | One miss (slot, comparison or literal), and two copies |
| The other 15 columns | 42.8 | 21.5 | 9 | A gather and 3 vector passes each, and two copies of 11 bytes |
| Total | 110.4 | 60.8 | 31 | |

The order and the narrow columns remain above twice their limit. The order also copies each batch's keys, and derives two permutations from it. The
narrow columns pay a header and several calls for each frame of 256 values, on both sides.
