# The CPU time of a drain, and large nodes

## Problem

The targets were half the CPU time of 76083bc for each row, 0.65 of its time to current on one disk and 0.5 on a tmpfs, and 3 times the rate with 8 cores as with 2.
**The time on one disk was met in two of four runs, and the other three were missed.**

## Result

`lodestone drill --reference --pin --parts 300 --steady 5s --degraded 1s --outage 1s --prepare-mib 4300 --seed 1` on an otherwise idle virtual machine with
32 Zen 3 CPUs, which lack AVX-512. The builds ran alternately, and the runs with 2 cores a node had 10 CPUs. The host was contended from the third run on the disk to the fourth.
Both builds had merged 171 to 184 million rows on the three replicas when they were current.

| Figure | 76083bc | 265ab3a8 | Ratio in each pair |
| --- | --- | --- | --- |
| Disk: CPU-seconds per million rows | 2.24, 2.18, 2.18, 2.53 | 1.19, 1.14, 1.45, 1.35 | 0.53, 0.52, 0.67, 0.53 |
| Disk: time to current, s | 23.2, 22.7, 22.6, 26.3 | 14.7, 14.2, 18.6, 17.5 | 0.63, 0.63, 0.82, 0.67 |
| tmpfs: CPU-seconds per million rows | 1.90, 2.56, 1.69 | 1.02, 1.33, 1.05 | 0.54, 0.52, 0.62 |
| tmpfs: time to current, s | 18.9, 25.7, 17.0 | 10.8, 13.9, 11.2 | 0.57, 0.54, 0.66 |
| tmpfs, `--node-cores 8`: time to current, s | 12.4 | 5.2 | 0.42 |
| Disk: live insert p99 in the drain, ms | 83, 76, 109, 78 | 62, 58, 75, 185 | |
| Disk: dashboard p99, ms | 715, 757, 657, 679 | 342, 375, 436, 581 | |
| Disk: peak memory of a node, MB | 932 to 960 | 836 to 923 | |
| Stored bytes per row | 41.5 to 41.7 | 41.6 to 41.7 | |

## Each change

Equal runs differ by more than most of these gains, so they are from profiles (`perf record -e cpu-clock -C`), in ns for each row over all servers.
The profiles are of 20 million rows on a busy Zen 5, where everything takes up to 1.4 times as long, unless a row says Zen 3.

| Change | Gain | Cost |
| --- | --- | --- |
| [A keyed hash for tokens](token-digests.md) | Hashing 280 to 80 | 10 bytes in an entry for each insert |
| [Direct writes](write-cache.md) | Files 490 to 235, against 76083bc | Up to 128 MiB for each core |
| Builders in a stack instead of a `sync.Pool`, and receiving into the write cache | Build 210 to 170, staging 200 to 160, and 200 MB less memory. They were not measured apart. | A builder stays for 5 s. |
| [Recycled files](write-cache.md#recycled-files) | About 10 | Disk space for 2 s |
| AVX2 loops over integers | Zen 3: seven functions took 90. The one that is still among the largest takes 15. | 270 lines of assembly |

**Wrong guess: that the machines had AVX-512.** I tuned on a Zen 5, and could not explain why the idle machine gained less, until its profile showed the portable loops.

| Tried and dropped | Result |
| --- | --- |
| Huge pages for the Go heap | The page faults rose from 85 and 135 ns to 254 and 298, and no stage became faster. |
| AVX2 loops that hash, compare, copy and split strings | 85 to about 70 ns, which is 1% for 200 lines of assembly. They wait for memory. |
| A further batch whenever one core is idle, on 2 cores | No gain in time, and 0.11 CPU-seconds per million rows more |

| Not built | Reason |
| --- | --- |
| CBOR without reflection | All of it is about 12 ns. |
| One journal sync | The second is about 8 ns, and [detects a damaged log](bugs/LOSS-21.md). |
| Decoding, verifying and merging without their copies | About 10 ns each, and a pass that replaces a copy still pays its cache misses. |
| A third replica that fetches only merged parts | Estimated at a tenth. Every fresh row of a flood would have two copies, and the third replica could serve no current read. |

## What remains

Zen 3, on the disk, 60 million rows, in ns for each row:

| Stage | Time | Why it stays |
| --- | ---: | --- |
| Merges, on three replicas | 330 | [Each replica merges](merge-placement.md). A third is the search for repeated URLs. |
| Build | 180 | Without AVX-512, symbols are matched by scalar code. |
| Receive, decompress and decode | 106 | LZ4, CityHash and three copies |
| Hashes | 56 | Two hashes over the input and over the values |
| Send and stage | 118 | The kernel's copies, verification and syncs |
| etcd and its client | 116 | 1,250 appends, each with many wakeups in four processes |
| State machine, journal, HTTP and the Go runtime | 119 | The same |
| Dashboard queries | 58 | |

## Eight cores

On a tmpfs, 8 cores for each node took 8.0 s and 2 cores 11.3 s. Goroutine dumps showed two limits, and neither was a mutex or the journal.

| Limit | Change | Time to current, s |
| --- | --- | --- |
| Each node ran one batch of the backfill, and its build on one core took half of that batch's time. | A further batch starts while three cores are idle and builds take a third of the time. | 7.0 and 6.4, with a simpler rule |
| The leader planned one merge in each tick of 100 ms, which is 10 million rows/s, and paced the inserts to that. | It plans as many full segments as it has merge workers. | 7.1, 5.3, 5.2, 5.1 and 5.2 with both |

The first of those five runs had a contended host. Smaller parts cost about 0.1 CPU-seconds per million rows, which is why a node whose batches wait for the network keeps large ones.
The speedup is now 2.1. The 32 connections form a closed loop, and half of a batch's time is its reservation and its commit, with one transaction in flight.
Four times the memory changed nothing.

## The steady p99

A rise from 22 to 31 ms in 76083bc to 35 to 49 ms in 71c930cf had been reported. **Its cause was not found.**

| Steady insert p99, ms | 76083bc | 71c930cf | 265ab3a8 |
| --- | --- | --- | --- |
| The runs above, 5 s | 30, 29, 22, 26, 35, 31, 28 | | 24, 21, 18, 42, 23, 46, 21 |
| 10 s, 300 parts | | 24, 26 | 24, 23 |
| 10 s, 30,000 parts | | 33, 32 | 18, 44 |

Such a run has 50 or 100 inserts, so its p99 is about its slowest one.

## Other ways in

`bench insert-cost`, in CPU milliseconds for each insert in all six processes, from one run of each build on 4 busy CPUs. The aim was half of 76083bc, and each case misses it.

| Case | 76083bc | 6d9552b5 | Profile of the nodes |
| --- | ---: | ---: | --- |
| 100 rows | 3.63 | 2.27 | Not taken |
| 10,000 rows of gzip JSON without a token | 46.4 | 43.6 | Inflating 38%, parsing 18%, merges 14%, staging 13%, builds 7%. Even free inflating would miss the aim. |
| The same, deduplicated by content | 47.7 | 46.6 | Not taken |
| 1,000 rows into one of 200 tables | 6.07 | 6.45 | Flat. The largest item is Zstandard for strings, at 7%. etcd has a fifth of the total. |
