# The largest part, and large merges beside small ones

This entry describes commit 4651145. Its [size limit](../merge-selection.md) is in the product, and its third lane is not.

## Problem

A shard's day of the reference load is 200 GB. Merges of up to 32 GiB built parts of 22 to 30 GiB from it. Such a merge takes
5 to 20 minutes, needs as much free space on all three replicas at once, and four fetches of that size take 16 minutes or more at 100 MB/s.

The leader also planned nothing in a partition with two pending merges of any size. Behind two large ones, a partition grew by
a part for each insert, until inserts were refused at 5,000.

## Pending merges

Merges of up to 256 MiB and larger ones are now counted separately, as a replica runs them. With two large ones pending, the
leader plans only small ones. The simulator's scenario `large-merges-are-pending` covers it.

That did not suffice on real nodes, which also gave merges of many sources of up to 32 MiB to the workers for small merges. Two of 700 MB took both workers,
and one-row inserts raised their partition to 3,643 parts and another to 3,443. With a third lane for such merges, the peaks were 255 and 110 (one run each).
The lane costs one more worker of 128 MiB on two cores.

## The size

`BenchmarkPartSizes` simulates that day and an idle one, with the separate counts and one worker for large merges. Pairs are for large
merges at 100 and at 25 MB/s.

| Limit | Largest part, GiB | Bytes merged / inserted, when settled | Mean parts | Peak parts | Settled parts |
| --- | ---: | --- | --- | --- | --- |
| 2 GiB | 1.9 | 2.96, 2.93 | 140, 146 | 314, 315 | 109, 112 |
| **4 GiB** | 3.7 | 3.00, 3.00 | 110, 115 | 207, 210 | 52 |
| 8 GiB | 7.4 | 3.00, 3.00 | 95, 100 | 180, 183 | 26 |
| 16 GiB | 15.2 | 2.98, 2.97 | 86, 96 | 173, 270 | 13 |
| 32 GiB, as before | 30.4 | 3.92, 3.89 | 86, 98 | 208, 329 | 7 |

I expected each halving to save writes. Only the first does: it removes the fourth pass, and three passes reach any size from 2 to 16 GiB.
Both 4 and 8 GiB keep the partition well below 300 parts at either speed. 4 GiB was chosen because the output of both pending
merges then fits into the 10 GiB at which `lodestone status` warns. By arithmetic, a merge takes at most 3 minutes at 25 MB/s, and so do four fetches.

The price is 52 parts for a settled day in place of 7, so a lookup by key reads up to 7 times as many granules. That was not
measured at this size. A scan reads the same segments. A partition above 256 GiB gets a limit of 1/64 of its size, up to 32 GiB, so that
a monthly partition does not stay above 300 parts. `OPTIMIZE` keeps the limit of 32 GiB.
