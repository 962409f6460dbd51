# The CPU time of merges and builds

## Problem

Of [915 ns for each row](drain-cpu.md#roofline), merges took 270 and the build 140. On 120 machines the merges were a fifth of a server's time. The aim was a third less for both
together, with no more than 41.7 stored bytes per row. **It was missed: they take about 18% less with AVX2, and about 8% less with AVX-512.** No format changed.

## Method

A Zen 4 at a load average of 50 to 120, on which equal runs differ by 30%. So both versions of a benchmark ran at the same time on one core, and each reported its own CPU time.
The sources of the merges were in a write cache, with interleaved event times, and the builds took their inserts from memory that had left the cache. `GODEBUG=cpu.avx512f=off` gave the AVX2 figures.
The data sets are those of `BenchmarkRun`. A cell is the new time divided by that of 7895585f, in three runs.

| | ns for each row before, with AVX2 | AVX2 | AVX-512 |
| --- | ---: | --- | --- |
| Merge `events`, 32 x 30,000 | 104 to 114 | 0.81, 0.78, 0.81 | 0.90, 0.88, 0.88 |
| Merge `events`, 100 x 10,000 | 119 to 149 | 0.81, 0.87, 0.83 | 0.88, 0.88, 0.92 |
| Merge `events`, 100 x 1,000 | 188 to 213 | 0.92, 0.89, 0.90 | 0.95, 0.94, 0.97 |
| Merge `orders`, 32 x 30,000 | 158 to 169 | 0.83, 0.82, 0.82 | 0.87, 0.89, 0.89 |
| Merge `metrics`, 32 x 30,000 | 20 to 21 | 0.95, 0.93, 0.93 | 0.99, 0.97, 0.98 |
| Build `events`, 30,000 | 160 to 163 | 0.81, 0.80, 0.86 | 0.99, 0.96, 0.97 |
| Build `events`, 10,000 | 138 to 141 | 0.86, 0.86, 0.84 | 0.96, 0.99, 0.96 |
| Build `orders`, 30,000 | 226 to 234 | 0.74, 0.78, 0.76 | 0.98, 0.98, 0.91 |

Merged bytes per row agree within 0.1%. Those of a build vary by 1% between any two processes, which train different symbol tables.

## Each change

One pair of runs for each size, with AVX2.

| Change | Merge of 32 x 30,000; 100 x 10,000 | Build of 30,000; 60,000 |
| --- | --- | --- |
| The loops that hash, insert, compare and copy strings prefetch a fixed distance ahead, in assembly. Slots are in buckets of one vector, which halves the table. Codes between equal dictionaries are not translated. | 0.83; 0.85 | 0.93; 0.88 |
| The scalar symbol compressor copies its input with that loop, and finds the ends of its codes with another. | | 0.89; 0.83 |
| A merge decodes its sources in the write cache, and pins them there. | 0.96; 0.94 | |
| Runs of sort words with AVX2, and the sum of a block's string lengths in a function of its own | 0.95; 0.97 | |

Two more are known only from profiles of a drain, in ns for each row over three replicas. The reservation's wrapper had hidden the view through which a merge reads its output back: 7 to 1.
`SplitStrings` took 13 without AVX-512, and now has one AVX2 version for both kinds of processor. Its gain was not measured.

**Wrong conclusion of the last round: that AVX2 loops over strings gain little, because they wait for memory.** They waited because the prefetches came in bursts of 32 between the loops.

A bucket compares 8 tags, so more values collide than with single slots. They now go to a map, where they used to lose their repeats. `TestEveryRepeatGetsTheIDOfItsFirstOccurrence` has hundreds of them.

## Large merges on two cores

A merge of over 256 MiB passes columns to a helper while a slot is idle. The helper takes them from the last one down and the merge from the first one up, so neither needs an estimate of their costs.
Ten parts of 100,000 rows took 53, 44, 52 and 72 ms against 74, 61, 73 and 86, with 0 to 8% more CPU time. The order and the URL column bound that gain.
Whole segments on several cores would scale further, for about 140 MB each, and were not built. A merge of 80 parts of a million rows takes 157 ns for each row on one core, of which 18% reads and parses each source's dictionary again for every segment.

## Tried and dropped

| Option | Result |
| --- | --- |
| [Merging only the surplus of a flood](merge-selection.md#deferring-a-floods-merges) | It costs query latency and stored bytes. |
| The helper in builds | 100,000 rows took 13.1, 11.5, 11.8 and 12.6 ms against 14.0, 12.4, 15.5 and 13.0, and 13% more CPU time on average. The sort precedes the URL column, and the two are most of a build. |
| Profile-guided optimization, from three nodes in a drain | Merges and builds: 0.98 to 1.01. The nodes of two drains took 1,622 and 1,616 ns for each row against 1,637 and 1,657, and the last of those had 95 more in the kernel's writes. A build with an empty cache took 480 CPU-seconds, and a usual one about 370. |
| Huge pages for the buffers | 0.85 to 0.91 in the benchmarks, after `MADV_COLLAPSE`. It was not taken further, because [three](drain-cpu.md#each-change) [earlier](large-inserts.md) [trials](kernel-port.md) lost such a gain to the first use of each page. |
| The lanes of the scalar compressor in assembly | 18.7 ns against 20.3, and no better with 8 lanes than with 6. I had expected 40% less. |
| Tiles of 2 or 6 granules, in place of 4 | 1.03 to 1.04; 0.97 to 0.99, with an L2 cache of 1 MiB. Zen 3 has half of that. |
| Prefetching the keys of a batch | 0.98 to 1.03 |

| Not built | Reason |
| --- | --- |
| Matching literals only against the sources' dictionaries, whose union fits into the L2 cache | By an estimate from the distribution, 1.5 more bytes for each row |
| Bit packing with a shift for each lane size | By its count of instructions, 3% of a merge |
| Keeping the CPU slot during a read of an insert whose bytes have arrived | No layer of a stream reports that yet. |

## What stands in the way

The profile of a merge is flat. Of 94 ns for 50 sources of 20,000 rows, copies take 10, the gathers 15, packing and unpacking 8, checksums 5, and the search for repeated URLs 9.
In a build of 20,000 rows, 22 of 125 ns copy rows that have left the cache while they waited for their batch, and 20 compress URLs.
