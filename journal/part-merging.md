# Building and merging parts

## Problem

Each row is built once and merged on three replicas, so a nanosecond in the merge counts three times. A merge must take
hundreds of sources of any size in bounded memory. The aims were 5 million rows/s for Build and 10 million for merges.

Figures are for `ads.events` on one core of an AMD EPYC, measured at 2.8 GHz, with other jobs on the machine. Measured
limits there: copying 10-20 GB/s; a dependent cache miss 180 ns and an independent one 11 ns, from a working set of 8 to
16 MB; a cached `pread` 0.8 µs plus 20 GB/s; a gather inside the L1 cache 0.6 ns per value.

## Design

A row-by-row heap merge keeps a decoded block of every column of every source, and was rejected by that arithmetic: 100
sources take 130 MB, and long strings take gigabytes. The merge is vertical instead. It radix sorts the keys of a window,
keeps the prefix that no unread row can precede, and then writes one column of one segment at a time through the same
writer as Build. Peak memory of the process, for 300 sources: 403 MB with 100,000 rows each, and 96 MB with 2.8 GB of
9 KB strings (both repeat some source files).

## Steps

| Change | Build, ns/row | Merge of 100 x 10,000 rows, ns/row |
| --- | --- | --- |
| First correct version | 311 | 467 |
| String kernels without data-dependent branches (`column-encodings.md`), and the next row | 188 | 199 |
| Alone: strings stay compressed through the merge (20 alternating runs, 80 sources) | | median 274 to 212, best 189 to 129 |
| Sort reads integer keys in place and collapses runs of equal keys | sort: 15.8 to 13.0 | no measurable change (195) |
| Alone: load one row of each half cache line before a gather (30 alternating runs) | | median 238 to 229 |

**Compressed merges need one symbol table, but any node builds parts.** So a node adopts the highest-ranked table that it
sees in a merge, and after the first merge all three build with the same one. No message is needed. Sources with another
table are recompressed; if no table covers half of the rows, the merge decodes.

**`sync.Pool` did not keep the merge's buffers.** The benchmark showed 1.3 MB of allocation per merge, but a node in the
drill allocated 1,260 MB in 6 s, because several collections pass between two merges. An explicit list with an idle
timeout cut that to 409 MB, and the node's peak memory from 1,069 to 699 MB (one run each).

## Result

Three runs each, at a load average of about 60 on 32 cores.

| Stage | ns/row | Bytes/row |
| --- | --- | --- |
| Build, 100 rows | 454-511 | 79.9 |
| Build, 600 rows | 241-266 | 56.7 |
| Build, 10,000 rows | 169-219 | 47.5 |
| Build, 100,000 rows | 145-212 | 43.4 |
| Build, 1,000,000 rows | 375-392 (264 on a quieter machine) | 40.6 |
| Merge, 100 x 100 rows | 1,884-2,405 (875 quieter; 40% is system calls) | 50.1 |
| Merge, 30 x 10,000 | 175-185 | 42.6 |
| Merge, 100 x 10,000 | 224-245 | 41.1 |
| Merge, 300 x 10,000 | 335-345 | 40.9 |
| Merge, 10 x 1,000,000 | 170-192 | 40.2 |

Build reaches about 5 million rows/s. **Merges reach 4 to 6 million, and miss the aim of 10.**

## Stages beside their limits

Cycles are shares of profiles at 188 (Build) and 199 (merge) ns/row. The limits are estimates from the measurements above.

| Stage | Cycles/row | Bytes/row touched | Limit, cycles | The limit's basis |
| --- | --- | --- | --- | --- |
| Build: sort | 60 | 12 in, 4 out | 25 | 3 radix passes, and packing the key |
| Build: find distinct strings | 85 | 62 | 35 | One hash and probe per row |
| Build: compress strings | 165 | 34 in, 10 out | 80 | 12 symbols of about 20 instructions |
| Build: gather | 65 | 80 | 30 | 18 gathers in cache |
| Build: bounds, packing, checksums, rest | 150 | 80 in, 47 out | 60 | 3 cycles per value |
| Merge: read | 35 | 47 | 10 | A copy from the page cache |
| Merge: order | 110 | 12 | 45 | 4 radix passes |
| Merge: find distinct strings | 80 | 12 | 35 | 0.6 probes and comparisons that miss the cache |
| Merge: gather | 150 | 100 | 65 | 1.6 cache lines at 11 ns, and the permutation |
| Merge: unpack, bounds, pack, rest | 180 | 47 in, 41 out | 90 | 5 cycles per value |
| Query: read an integer column | 1-5 | 0-8 | 1 | The copy and the store |
| Verify a part in memory | 7 | 47 | 7 | Memory bandwidth |

The merge's profile is flat, and it slows most when neighbors evict its columns from the shared cache: about 320 ns/row
inside a drill at a load average of 77. The next step would be to decode only the frames that one output tile needs, so
that gathers stay in the L2 cache. I estimate 15%, for resumable decoders of every encoding, and did not build it.
