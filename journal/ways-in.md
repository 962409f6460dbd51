# The cost of each way in

## Problem

Each cell of `bench ingest` was to reach 2x ClickHouse, also over the native protocol, which the benchmark lacked. Three cases of `bench insert-cost` were to cost half of 76083bc.

## Result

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
