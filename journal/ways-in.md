# The cost of each way in

## Problem

Each cell of `bench ingest` was to reach 2x ClickHouse, also over the native protocol, which the benchmark lacked. Three cases of `bench insert-cost` were to cost half of 76083bc.

## Result

**All three cases miss half at the median, 200 tables by far. The mean of 6x is missed, and a million rows in one Native block are at the edge of 2x.**
Both tables are from 3 CPUs of a Zen 5 machine that other work kept busy, with a shared disk.

`go run ./bench insert-cost --binary BUILD --filter '100-rows|gzip|200-tables$'`, in CPU ms for each insert, alternately:

| Case | 76083bc | 6b17f032 | Ratio in each pair |
| --- | --- | --- | --- |
| `100-rows` | 3.94, 4.05, 4.36 | 2.46, 2.44, 1.92 | 0.62, 0.60, 0.44 |
| `gzip-json` | 45.58, 48.06, 34.91 | 24.88, 22.10, 21.32 | 0.55, 0.46, 0.61 |
| `gzip-json-dedup` | 44.70, 42.55, 37.02 | 29.53, 23.37, 23.18 | 0.66, 0.55, 0.63 |
| `200-tables` | 10.95, 11.66, 9.97 | 10.73, 9.60, 10.13 | 0.98, 0.82, 1.02 |

`go run ./bench ingest` at 6b17f032, once. The geometric mean of the 46 cells is 5.72.

| Rows | Rows per insert | Native | Native protocol | RowBinary | CSV | JSONEachRow |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `ads.events` | 100 | 8.05 | 9.98 | 15.09 | 14.17 | 16.14 |
| `ads.events` | 1,000 | 12.26 | 11.14 | 11.67 | 13.74 | 16.34 |
| `ads.events` | 10,000 | 6.27 | 9.00 | 8.63 | 8.34 | 8.21 |
| `ads.events` | 100,000 | 4.26 | 3.88 | 4.31 | 4.10 | 4.83 |
| `ads.events` | 1,000,000 | **1.90** | 2.04 | 3.00 | 3.10 | 4.37 |
| Narrow | 10,000 | 9.31 | 6.29 | 9.34 | 9.95 | 9.88 |
| Wide | 10,000 | 6.92 | 6.38 | 6.55 | 6.56 | 5.93 |
| 1 kB strings | 10,000 | 3.55 | 2.19 | 3.89 | 3.37 | 3.62 |
| 30 partitions | 10,000 | 5.00 | 5.77 |  |  |  |
| 30 partitions | 100,000 | 4.33 | 3.81 |  |  |  |
| 200 tables | 1,000 | **0.92** | **0.96** |  |  |  |

At 20a83397, Native had 1.61 with 100,000 rows, 1.79 with a million and 1.05 with 200 tables, in one run. The cheaper merges and staging of [the drain](drain-cpu.md) came in between.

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
