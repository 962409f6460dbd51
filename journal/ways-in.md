# The cost of each way in

## Problem

Each cell of `bench ingest` was to reach 2x ClickHouse, also over the native protocol, which the benchmark lacked. Three cases of `bench insert-cost` were to cost half of 76083bc.

## Result

This section is of 44c242ea. [A later one](#the-46-cases-at-b331733e) has the present figures of `bench ingest`.

**All three cases miss half at the median, 200 tables by far. Four cells miss 2x, and the geometric mean of 4.73 misses 6x.**
Both tables are from a virtual machine with 32 Zen 3 CPUs and one disk that ran nothing else. Its CPUs waited for the host for about a second at most in a run.

`taskset -c 0-7 go run ./bench insert-cost --binary BUILD --seed N --filter '100-rows|gzip|200-tables$'`, in CPU ms for each insert. The builds alternated, with seeds 101 to 103 and
the benchmark program of 44c242ea.

| Case | 76083bc | 44c242ea | Ratio in each pair | Median latency, ms: 76083bc; 44c242ea |
| --- | --- | --- | --- | --- |
| `100-rows` | 3.87, 3.56, 3.29 | 1.95, 2.16, 1.98 | **0.504, 0.61, 0.60** | 13 to 15; 9 to 10 |
| `gzip-json` | 56.62, 40.16, 41.72 | 22.01, 21.39, 21.81 | 0.39, **0.53, 0.52** | 88 to 133; 62 to 64 |
| `gzip-json-dedup` | 54.62, 45.60, 45.29 | 26.90, 25.72, 27.21 | 0.49, **0.56, 0.60** | 101 to 123; 68 to 72 |
| `200-tables` | 8.16, 8.12, 8.87 | 6.23, 7.90, 7.56 | **0.76, 0.97, 0.85** | 21 to 22; 20 to 21 |

The two ratios below half come from a slow first run of 76083bc, which was also the first run on the machine.

`go run ./bench ingest --seed N` at 44c242ea, for N from 101 to 103. `--filter` split the cells over four sets of 8 CPUs, which ran at the same time. A cell has the median, and the worst run in
parentheses. Every count and checksum equaled ClickHouse's.

| Rows | Rows per insert | Native | Native protocol | RowBinary | CSV | JSONEachRow |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `ads.events` | 100 | 8.92 (8.87) | 7.79 (7.50) | 8.98 (8.89) | 10.29 (10.05) | 9.37 (9.09) |
| `ads.events` | 1,000 | 11.14 (10.27) | 10.07 (8.40) | 10.13 (9.64) | 10.10 (10.05) | 10.73 (9.85) |
| `ads.events` | 10,000 | 7.51 (7.07) | 6.51 (5.59) | 6.77 (6.37) | 7.75 (6.90) | 5.89 (5.84) |
| `ads.events` | 100,000 | 3.75 (3.72) | 3.28 (2.42) | 3.04 (3.03) | 3.83 (3.75) | 3.46 (3.29) |
| `ads.events` | 1,000,000 | **1.79** (**1.78**) | **1.61** (**1.33**) | 2.82 (2.59) | 3.24 (3.20) | 3.55 (3.46) |
| Narrow | 10,000 | 6.84 (6.59) | 6.06 (5.77) | 6.13 (6.04) | 7.67 (7.57) | 6.37 (6.10) |
| Wide | 10,000 | 4.84 (4.72) | 4.78 (4.64) | 4.98 (4.74) | 5.94 (5.54) | 5.34 (4.97) |
| 1 kB strings | 10,000 | 2.79 (**1.95**) | 2.01 (**1.95**) | 2.58 (2.56) | 2.08 (2.02) | 2.99 (2.78) |
| 30 partitions | 10,000 | 3.28 (3.22) | 3.88 (3.25) |  |  |  |
| 30 partitions | 100,000 | 4.66 (4.41) | 4.42 (3.90) |  |  |  |
| 200 tables | 1,000 | **1.48** (**1.28**) | **1.31** (**1.23**) |  |  |  |

The geometric mean of the 46 medians is 4.73, and those of the runs are 4.77, 4.75 and 4.76. The 35 cells over HTTP have 5.01. Stored bytes are 0.73x to 0.80x ClickHouse's for
`ads.events`, 0.62x to 0.64x for narrow and wide rows, and 0.90x to 0.94x for 1 kB strings.

**A busy machine overstated the mean.** One run of 6b17f032 on 3 busy CPUs of a Zen 5 had 5.72, with 1.90 and 2.04 for a million rows in Native and the native protocol, but 0.92 and 0.96 for 200 tables.
Its median ratios to 76083bc in the four cases above were 0.60, 0.55, 0.63 and 0.98. On that machine 20a83397 had 1.61 in Native with 100,000 rows, where 6b17f032 had 4.26, 1.79 with a million and 1.05 with 200 tables,
in one run. The cheaper merges and staging of [the drain](drain-cpu.md) came in between.

## The 46 cases at b331733e

**The geometric mean of the 46 medians is 4.50, which misses 6x, and seven medians miss 2x.** 3117d35a has 4.50, and four such medians.

`bench ingest --binary BUILD --seed N --filter GROUP`, for N from 101 to 103, on an otherwise idle virtual machine with 32 AMD EPYC CPUs and one disk. The builds alternated, 3117d35a first, without a warm-up round.
Four sets of 8 CPUs ran at the same time, and each took the next of 16 groups of cases, with a new cluster for each group. Every count and checksum of a completed case equaled ClickHouse's.

| Seeds 101, 102, 103 | 3117d35a | b331733e |
| --- | --- | --- |
| Geometric mean of the run | 4.33, 4.40, 4.58 | 4.58, 4.51 (43 cases), 4.37 |
| Seconds that the CPUs waited for the host, in total | 2, 212, 22 | 8, 368, 2 |
| Stored bytes over ClickHouse's: `ads.events` | 0.74 to 0.81 | 0.73 to 0.80 |
| Narrow and wide rows | 0.62 to 0.64 | 0.62 to 0.64 |
| 1 kB strings | 0.91 to 0.96 | 0.90 to 0.96 |

The host was busy during seed 102, and the run of b331733e reached its timeout of 203 s before its last three cases had ended. They are marked "none", and their median is the mean of two runs.

b331733e, with the three seeds in each cell:

| Rows | Rows per insert | Native | Native protocol | RowBinary | CSV | JSONEachRow |
| --- | ---: | --- | --- | --- | --- | --- |
| `ads.events` | 100 | 9.32, 11.02, 8.71 | 9.08, 9.68, 6.90 | 12.11, 7.48, 7.92 | 9.86, 10.81, 8.22 | 10.99, 9.65, 7.06 |
| `ads.events` | 1,000 | 8.37, none, 9.54 | 7.25, 7.03, 8.28 | 9.30, 10.13, 9.54 | 8.67, 7.89, 8.86 | 9.65, 9.76, 9.08 |
| `ads.events` | 10,000 | 7.34, 6.49, 5.19 | 6.73, 5.76, 5.78 | 5.39, 5.49, 6.72 | 6.27, 5.58, 3.75 | 7.13, 6.42, 6.88 |
| `ads.events` | 100,000 | 2.75, none, 3.83 | 2.80, none, 3.36 | 2.88, 2.44, 3.32 | 2.98, 3.32, 3.53 | 3.51, 3.32, 3.52 |
| `ads.events` | 1,000,000 | 2.39, 2.32, **1.95** | **1.70**, 2.10, **1.82** | 2.92, 2.72, 2.31 | 2.89, 3.52, 3.39 | 3.55, 3.22, 3.40 |
| Narrow | 10,000 | 9.05, 8.69, 9.48 | 6.50, 6.32, 5.99 | 7.59, 9.07, 8.58 | 8.72, 7.30, 9.69 | 7.64, 7.16, 7.55 |
| Wide | 10,000 | 4.44, 4.45, 4.37 | 4.42, 4.73, 4.62 | 5.44, 5.08, 5.62 | 5.46, 5.47, 4.82 | 4.81, 5.73, 5.30 |
| 1 kB strings | 10,000 | **1.72**, **1.73**, **1.51** | 2.53, **1.98**, **1.40** | **1.48**, **1.47**, **1.60** | 2.44, **1.69**, **1.72** | 2.56, 2.85, 2.33 |
| 30 partitions | 10,000 | 4.91, 4.27, 3.25 | 3.37, 4.80, 3.40 |  |  |  |
| 30 partitions | 100,000 | 4.30, 3.76, 6.09 | 3.61, 4.29, 4.85 |  |  |  |
| 200 tables | 1,000 | **1.31**, **1.24**, **1.17** | **1.23**, **1.15**, **1.26** |  |  |  |

3117d35a:

| Rows | Rows per insert | Native | Native protocol | RowBinary | CSV | JSONEachRow |
| --- | ---: | --- | --- | --- | --- | --- |
| `ads.events` | 100 | 7.60, 8.56, 8.62 | 8.17, 7.62, 8.35 | 9.68, 9.47, 8.50 | 9.99, 9.18, 9.63 | 9.95, 7.33, 13.21 |
| `ads.events` | 1,000 | 8.35, 8.04, 9.69 | 8.38, 7.86, 8.68 | 9.43, 9.51, 10.79 | 9.84, 4.76, 10.60 | 9.17, 9.86, 9.97 |
| `ads.events` | 10,000 | 6.19, 6.69, 4.83 | 5.92, 4.76, 6.27 | 6.29, 6.94, 5.47 | 5.67, 5.99, 5.85 | 6.01, 6.59, 5.80 |
| `ads.events` | 100,000 | 2.52, 3.29, 3.02 | 2.70, 2.96, 3.20 | 2.96, 3.04, 2.53 | 2.97, 3.26, 3.00 | 3.63, 3.64, 3.26 |
| `ads.events` | 1,000,000 | **1.40**, 2.15, 2.12 | 2.14, **1.92**, 2.04 | 2.76, 2.65, 2.83 | 3.28, 3.52, 3.63 | 3.19, 3.38, 3.11 |
| Narrow | 10,000 | 7.50, 5.28, 9.00 | 6.19, 5.75, 7.53 | 8.51, 8.57, 9.49 | 8.55, 8.79, 8.56 | 6.84, 8.01, 8.09 |
| Wide | 10,000 | 4.64, 5.09, 4.69 | 5.12, 4.32, 4.07 | 3.66, 4.74, 4.66 | 4.94, 4.79, 5.58 | 4.93, 4.87, 5.38 |
| 1 kB strings | 10,000 | **1.66**, 2.66, 2.49 | 2.26, 2.49, **1.56** | **1.53**, **1.35**, **1.84** | **1.81**, **1.98**, 2.73 | 2.51, 2.66, 2.72 |
| 30 partitions | 10,000 | 4.87, 3.59, 4.35 | 3.75, 3.55, 4.72 |  |  |  |
| 30 partitions | 100,000 | 3.75, 4.82, 3.36 | 3.60, 4.25, 4.16 |  |  |  |
| 200 tables | 1,000 | **1.08**, **1.33**, **1.11** | **1.04**, **1.19**, **0.90** |  |  |  |

The means of the two builds do not differ by more than their runs do. Both are below the 4.73 of 44c242ea, which was not run again, so the cause may be the code, the machine or the split into groups.

**1 kB strings now miss 2x in four of five formats, and in Native b331733e may be slower than 3117d35a:** the medians are 1.72 and 2.49, and the ranges overlap. That was not profiled.
Every run of those rows, in both builds, paid for `OPTIMIZE FINAL`.

## Each change

[gzip JSON](inflate.md) has its own entry. Where CPU times on the shared machine varied by more than the gain, the table has a count.

| Change | Gain | Cost |
| --- | --- | --- |
| The live lane waits for the clients of its last batch, from six concurrent small inserts | Parts for each insert of 100 rows: 0.148 to 0.125. 76083bc makes 0.244. | Such an insert can wait one more batch time, up to 20 ms. |
| Inserts of up to 32 KiB always use the live queue | 0.125 to 0.078, which is 13 of the 16 connections in each batch | A flood of them shares its batches with live inserts. It keeps the memory of the bulk lane. |
| etcd batches start at multiples of 20 ms, after one of three groups | 200 tables, in three runs at the same time on 8 idle CPUs each: 8.28, 7.97, 8.00 ms to 7.42, 6.49, 6.90. etcd's share fell from 1.9 to 1.2, and the median latency from 22 to 20 ms. Nothing on three saturated cores. | An append on such a node waits 10 ms on average. |
| The hash of a native block streams its encoding | A million rows: 233 to 40 ns for each row, in profiles | None |
| A spilling insert slices a large block instead of copying it | Up to 117 ns for each row, in profiles | One more run for each such block |
| The most recent Zstandard encoder, and reused goroutines for peer calls | Not measurable. A node keeps as many encoders as run at once, instead of eight. | None |

| Tried and dropped | Result |
| --- | --- |
| Waiting only for connections that send without a pause | 0.171 parts for each insert, which is worse. A client's pool leaves some connections idle, and any of those ended the wait. |
| `GOGC=400` | 100 rows 2.41, 2.44, 2.34 ms against 2.47, 2.45, 2.34. 200 tables 8.55, 8.36, 8.49 against 8.28, 7.97, 8.00. |
| No spare processors, to save wakeups | 100 rows 2.44, 2.37, 2.31. 200 tables 9.44, 9.10, 8.17, and a higher p99. |

**Wrong guess: that closed-loop clients of small inserts already shared their batches.** They formed two groups that alternated. Their volume also lay at the boundary between the
lanes, so they filled two queues, and each waited for clients that had gone to the other.

## What remains

| Case | Why |
| --- | --- |
| 100 rows | A batch cannot exceed the connections. About 0.6 ms of 1.8 in a profile is HTTP, hashing and the forward, in over a hundred functions with cold caches. |
| 200 tables | An insert is one part and one entry. Of 10.9 ms in a profile on busy cores, etcd has 2.3, three files 1.7, the state machines, links and journals 1.8, the Go runtime 1.2, the build 0.9 and HTTP 0.8. Half the cost needs parts and entries that tables share. |
| A million rows in one Native block | Three such blocks exceed the insert memory of a node of 2 GiB, so each is spilled and merged. The benchmark then charges a merge of all rows on three replicas, a quarter of the total, because 8 parts are over twice ClickHouse's 3. |
