# The cost of merging in a drain

This entry describes commit 4651145. Its [selection of merges](../merge-selection.md) and its [faster merge](../kernel-port.md) are in the product.

## Problem

Merging was 31% of a server's CPU time in the drain. The aim was a third of its CPU time and bytes until current.
**It was missed: the CPU time halved, partly through other changes, and the bytes did not fall.**

All figures are from one 32-core AMD EPYC at a load average of 50 to 300, on which equal runs differed by up to 2x.

## How many rows must be merged

The servers combine the backlog into first parts of 26,000 rows on average, so the reference drain makes about 2,400. At most 290 can
stay unmerged, which leaves 88% of the rows to be merged once. The old policy already merged each row at most once. So no selection saves more
than about a tenth of the bytes. To merge nothing, first parts would need over 200,000 rows, and a node has only 110,000 in flight.

| Option | Outcome |
| --- | --- |
| Concatenate the encoded sources as separately sorted runs | Not built. It lowers the part count, but a query searches as many runs as before, and the bytes are written twice. |
| Merge only the keys, and keep the other blocks with a row map | Not built. Each granule that a query reads would then need one of every source. |
| Skip the search for repeated URLs in the first merge | Not built. It is 11 of 61 ns per row, but a part that never merges again would stay larger. |
| 8 or 16 sources | No cheaper than 32 beyond the noise, and 42.9 or 42.1 bytes per row against 41.2 |
| **End a run at one segment, and merge it at once** | Chosen |

100 such parts fill three segments. Each segment then reads every dictionary, and decodes the granules at both ends of each source's share
for a few of their rows. The old code took 179 and 186 ns per row for 100 parts of 30,000 rows, and 144 and 147 for 32. Their unequal sizes also
never gave the gain of 80, so they waited for pressure.

| Simulated drain of 2,400 such parts | Share of rows merged | Mean parts | Peak parts |
| --- | ---: | ---: | ---: |
| Up to 100 sources | 93% | 221 | 281 |
| One segment | 99% | 67 | 128 |

The first version merged 50 million rows of 42 in a drill on a saturated disk. Under pressure, a run of an earlier result and 99 small parts
was not twice as costly as the segment behind it, and so won as the earlier run. A full segment now beats a costlier run that contains its start.

## Result

Nanoseconds per row in three runs. "Start" is 9e569eb. "Without" is f9549e3 with the selection and the faster merge reverted, so it has the vector kernels
and direct writes. The last two rows ran alternately, and the others at the same time.

| Sources | Start | Without | With |
| --- | --- | --- | --- |
| `events`, 32 x 30,000 | 176, 178, 202 | 148, 137, 164 | 116, 109, 126 |
| `events`, 100 x 100 | 1,211, 1,287, 1,301 | 1,153, 1,240, 1,234 | 757, 895, 938 |
| `orders`: unique keys of 145 bits, arrays, unique strings | 251, 224, 303 | 232, 201, 268 | 178, 147, 194 |
| `cities`: the same, sorted by a string and a float | 224, 366, 233 | 194, 315, 216 | 144, 240, 171 |
| `metrics`: three numbers in key order | 30, 30, 35 | 26, 25, 29 | 21, 20, 22 |
| `events`, 100 x 30,000 | 203, 150, 157 | 170, 124, 156 | 127, 89, 116 |
| `events`, 10 x 1,000,000 | 117, 113, 101 | 176, 73, 74 | 134, 54, 56 |

`lodestone drill --reference --parts 300 --backlog-rows 40000000 --prepare-mib 2800 --node-cores 2` with stages of 1 s, alternately, with all processes on 4 CPUs
and the data on a tmpfs. The merges' CPU time is from `perf`, over three replicas and with the kernel. It was not measured on separate machines.

| Figure | Start | Without | Only the policy | With |
| --- | --- | --- | --- | --- |
| CPU time of merges, s | 42.4, 44.6, 42.6 | 27.4, 29.2, 32.0 | 28.5, 24.0, 25.3 | 21.4, 22.8, 18.8 |
| Merged by one replica, GB | 1.65, 1.69, 1.63 | 1.64, 1.46, 1.56 | 1.69, 1.72, 1.74 | 1.67, 1.72, 1.68 |
| Time to current, s | 33.3, 32.6, 31.9 | 21.3, 24.1, 24.3 | 22.2, 19.0, 20.6 | 19.0, 19.2, 16.7 |
| Parts at the end | 223, 140, 150 | 145, 233, 164 | 99, 95, 90 | 113, 100, 76 |
| Dashboard p99, ms | 311, 295, 220 | 464, 447, 826 | 463, 415, 412 | 385, 407, 354 |
| Stored bytes per row | 41.8, 41.9, 42.0 | 41.8, 41.9, 42.0 | 42.0, 41.8, 42.0 | 41.7, 41.7, 41.8 |
| Peak memory of a node, MB | 919, 934, 899 | 1,239, 1,288, 1,221 | 1,164, 1,111, 1,123 | 986, 1,040, 996 |

Costs:

- **Bytes written** until current rise by 2 to 18% against "Without", because fewer first parts remain.
- **Stored bytes** of equal merges agree within 0.2% with and without these changes.
- **Later merges.** The results have 1 million rows in place of 2.6 million. One more pass of 100 reaches the largest part size from either.
- **Memory.** A merge adds up to 200 KiB for each of 128 sources, and 8 MiB of small sources. It no longer holds sort words or a numeric value column for a whole segment.
