# Merge selection

## Problem

The drain adds 6,000 parts to one partition and must end with at most 300. Each merge pass costs about 200 ns and 41
written bytes per row on every replica, so the flood should be merged once. A slow or idle partition must still settle to
a few parts.

## Policy

The gain of a merge is its size divided by its largest source. New parts need a gain of 80. The demand halves at an age of
30 s for parts of 1 MiB, later for larger ones, and falls to 2 as the part count goes from 200 to 300.

## One wide pass or tiers

`BenchmarkPolicies` simulates one partition with two concurrent merges at 6 ns per byte. A cell is write amplification,
then the mean and the peak part count. A narrow width is a tiered policy.

| Policy | 6,000 parts in 30 s | 7,200 in 120 s | 10 inserts/s for 2 h | One 8 KB insert per 10 s for 12 h | Sizes from 2 KB to 8 MB |
| --- | --- | --- | --- | --- | --- |
| Width 4 | 2.95; 66, 120 | 2.92; 190, 239 | 7.10; 29, 71 | 26.3; 4, 5 | 4.85; 223, 280 |
| Width 10 | 1.96; 62, 114 | 1.96; 79, 140 | 4.38; 34, 63 | 19.7; 4, 6 | 3.42; 230, 268 |
| Width 30 | 1.36; 141, 236 | 1.66; 93, 137 | 2.93; 36, 68 | 14.2; 5, 7 | 2.54; 255, 303 |
| **Width 100** | **1.00; 121, 198** | **1.00; 98, 182** | **2.82; 74, 188** | **11.1; 6, 9** | **2.85; 259, 391** |
| Width 100, age scale 3 s | 1.00; 121, 198 | 1.53; 81, 181 | 4.18; 31, 84 | 35.0; 4, 5 | 2.63; 111, 232 |
| Width 300, target 900 | 1.00; 263, 399 | 0.97; 182, 326 | 1.93; 126, 366 | 7.7; 7, 12 | 1.75; 684, 1000 |

Width 100 is the narrowest of these that merges a flood once, and 100 parts of 10,000 rows fill one segment. A 300-way
merge also takes 340 ns/row against 230. The price is twice the mean part count of width 10 in a fast flood. After an idle
day every load ends with at most 4 parts.

The simulation has no queries, so both policies also ran in the real servers, as two values of `Policy.MaximumWidth`:
`lodestone drill --reference --pin --parts 300 --query-rate 4`, side by side on disjoint cores of a quiet machine, three runs.

| Figure | Width 100: one pass | Width 10: tiers |
| --- | --- | --- |
| Time to current, s | 25.8, 32.4, 22.8 | 35.9, 45.5, 33.6 |
| CPU-seconds per million rows | 2.19, 2.24, 1.76 | 2.57, 2.72, 2.01 |
| Dashboard query in the drain, median, ms | 94, 149, 75 | 176, 219, 121 |
| The same, p99 | 517, 582, 353 | 573, 837, 470 |
| Live insert p99 in the drain, ms | 152, 570, 187 | 157, 585, 184 |
| Stored bytes per row | 41.7, 41.7, 41.9 | 42.9, 42.7, 42.9 |
| Peak memory of a node, MB | 937, 1,003, 946 | 726, 790, 707 |

I expected tiers to buy faster queries with their CPU time. They lost on queries too. The cores are saturated, and both ended
with 236 to 298 parts, so the likely reason is that the second pass only delays the first. Tiers win only on memory.

`Select` takes 0.07 ms on 30,000 equal parts, and 6 ms on 30,000 of mixed sizes.

## Segments and the largest part

Two rules of [4651145](unreleased/merge-cost.md) were added later. A run of at least 8 parts merges as soon as it fills one segment, and a background merge
[ends at 4 GiB](unreleased/part-size.md). The first rule alone had been [rejected](kernel-port.md#not-ported), because 100,000-row inserts then merged 2.9 times in place of 1.9.
The second removes most of that. The tables above are from before both.

| Simulated, with the limit of 4 GiB | Without the segment rule | From 8 parts (chosen) | From 20 parts |
| --- | --- | --- | --- |
| 2,400 combined parts in 40 s | 0.93; 221, 281 | 0.99; 67, 128 | 0.99; 67, 128 |
| 100,000 rows every 2 s for 6 h | 1.92; 45, 83 | 2.14; 39, 74 | 1.92; 45, 83 |

A backfill's batch can have more than the 52,000 rows that 20 allows, so 8 stayed.

`lodestone drill --reference --parts 300 --backlog-rows 30000000 --loss none`, alternately, with every process on 4 CPUs of a busy machine and the data on a tmpfs:

| Figure | Without the segment rule | With it |
| --- | --- | --- |
| Merged by one replica until current, GB | 0.81, 0.81, 0.96 | 1.18, 1.20, 1.16 |
| Parts when current | 243, 219, 267 | 107, 59, 107 |
| CPU-seconds per million rows | 1.46, 1.40, 1.56 | 1.59, 1.24, 1.52 |
| Time to current, s | 14.4, 13.5, 14.7 | 14.8, 11.6, 14.4 |
| Dashboard p99, ms | 460, 466, 471 | 326, 255, 336 |

**The rule saves no bytes and no CPU time until current.** It merges 37% more by then, at the same CPU time within the noise, so less work remains after the clock. Queries gain a third.

## What failed

- With one demand for all sizes, the flood's own 80 results merged again just as it ended: amplification 1.89. New parts
  above 8 MiB now need a gain that no run can have, so they wait for age or pressure.
- Skipping a whole run after examining it left short runs of small parts between merged ones. When merges fell behind,
  amplification was 1.36. The scan now skips only parts too large to start a cheaper run.
- Without a fixed cost for each merge, the cheapest merge under pressure was always a few tiny parts.
- **Still weak:** when sizes span three orders of magnitude, no run has a high gain, so the partition stays near the
  pressure limit and peaks at 391 parts. The test's bound for this load was 300 and is now 400. Scaling the age by the mean
  size instead of the largest gave 235 parts on average instead of 259, but raised the amplification of the trickle from 11
  to 15, and was dropped.

## Uneven batches

In a drain of 180 million rows for each of 40 shards, the rate fell from 41 to 28 million rows/s, and the CPU time for a row rose by half. A replica had 250 parts after its first 20 million rows.
The segment rule asked for a gain of 8, so one batch of over 131,000 rows kept all its neighbors out of a segment. Those parts raised the pressure until a merge of 35 finished segments qualified before they did.
It ran for 20 s, and the leader paced the inserts meanwhile. The 60 million rows of the reference drill end before that. Some of that drain had [a rule](time-tables.md#rules-for-batches) that made large batches more frequent.

The rule now asks for 8 parts and an effective width, which is the square of the total size over the sum of the squared sizes. The simulated batches have exponentially distributed sizes.

| Rule | 50,000 rows on average, for 180 s | 100,000, for 60 s | Sizes from 2 KB to 8 MB |
| --- | --- | --- | --- |
| A gain of 8 | 1.41; 278, 524 | 0.92; 264, 343 | 2.45; 257, 355 |
| A width of 8 | 1.47; 122, 252 | 0.91; 239, 356 | |
| A width of 6 | 0.99; 116, 233 | 1.26; 193, 318 | |
| **8 parts and a width of 4** | **0.99; 116, 233** | **0.99; 81, 151** | 2.65; 223, 339 |

The other loads are unchanged. The count of 8 keeps equal inserts of 200,000 rows from an extra pass. A short flood now merges nearly every row once, where it used to leave a tenth for later.

Live inserts had the same fault at 500,000 rows a second. A hundred of them fill no segment, and a few that have combined halve the gain, so they waited for pressure.
A run of 100 parts with an effective width of 50 now merges at once. For 80 such inserts a second, that changed 1.16; 208, 276 to 1.00; 102, 192, and no other load.

## Large batches

Batches of over 130,000 rows rarely fill a segment with 8 parts, so some stay between the segments. That costs nothing in a short flood. In a long one they raised the pressure, until finished segments merged again.
Above 150 parts, half a segment of batches now merges at once. The simulated floods have 1.7 million rows and 10 live inserts a second.

| Rows in a batch | 60 million rows, with both rules | 180 million, before | After |
| --- | --- | --- | --- |
| 50,000 to 150,000 | 0.99; 47, 87 | 1.00; 111, 213 | 1.00; 111, 213 |
| 50,000 to 250,000 | 0.91; 53, 108 | 1.35; 139, 272 | 0.98; 128, 239 |
| 100,000 to 300,000 | 0.81; 61, 131 | 1.35; 210, 335, and 5.7 s until 300 parts | 0.96; 139, 247 |

That was not measured in real servers. A count of 4 and a width of 3 for every partition raised the amplification of 200,000 rows every 4 s from 1.84 to 2.10. The same above 100 parts raised that of 80 live inserts a second from 1.00 to 1.53.

## Deferring a flood's merges

A partition may have 300 parts, and a drain leaves about 100. In commit 106fc121 the leader plans no merge during a flood until the partition has 246 parts, and then merges the newest segment, which is still in the write cache.
Only adjacent parts merge, so the planner cannot pick the small ones. By the count of parts, that spares a fifth of the rows.

`lodestone drill --reference --parts 300 --steady 1s --degraded 1s --outage 1s --prepare-mib 4300`, alternately, with every process on 4 CPUs of a busy machine, on its disk and with AVX2:

| Figure | Merging at once (kept) | Deferring |
| --- | --- | --- |
| Time to current, s | 27.2, 26.6, 23.5 | 23.6, 31.5, 24.1 |
| CPU-seconds per million rows | 1.33, 1.32, 1.22 | 1.26, 1.52, 1.26 |
| Parts when current | 144, 93, 135 | 253, 166, 255 |
| Dashboard p99, ms | 266, 223, 257 | **405, 876, 466** |
| Stored bytes per row | 41.65, 41.59, 41.64 | **41.96**, 41.67, **41.94** |
| Peak memory of a node, MB | 670 to 689 | 785 to 836 |

The expected gain, 3 to 4% of the CPU time, is below the noise, and the costs are not. The work also only moves behind the clock. The second run ended with 166 parts, probably because a stall let the rate fall below that of a flood.
