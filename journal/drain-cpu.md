# The CPU time of a drain, and large nodes

## Problem

The targets were half the CPU time of 76083bc for each row, 0.65 of its time to current on one disk and 0.5 on a tmpfs, and 3 times the rate with 8 cores as with 2.
**After a second round, the disk's CPU time is at 0.47 to 0.55 and its time at 0.58 to 0.69, so neither target is met in every run. The tmpfs and eight cores miss theirs.**
[A third round](merge-and-build-cpu.md) made merges and builds cheaper. The second round's own gain is about 4% of the write path in one pair of profiles, which is less than the variation between runs. The sections up to "The first round" describe it.

## Against 76083bc and b1667da

`lodestone drill --reference --pin --parts 300 --steady 1s --degraded 1s --outage 1s --prepare-mib 4300 --seed 1`, each build with its own drill, alternately, on a
virtual machine with 32 Zen 3 CPUs that ran nothing else. The runs with 2 cores a node had 10 CPUs. Each series had one untimed pair first. All rows were verified.

| Figure | 76083bc | 89c42e37 on the disk, cbd65aef on a tmpfs | Ratio in each pair | Target |
| --- | --- | --- | --- | ---: |
| Disk: CPU-seconds per million rows | 2.03, 1.90, 2.05 | 0.95, 1.03, 1.07 | 0.47, **0.55, 0.52** | 0.50 |
| Disk: time to current, s | 21.1, 19.7, 21.7 | 12.4, 13.6, 14.0 | 0.58, **0.69**, 0.65 | 0.65 |
| Disk: stored bytes per row | 41.5, 41.5, 41.6 | 41.5, 41.6, 41.6 | | |
| Disk: parts when current | 209, 257, 216 | 106, 119, 104 | | |
| Disk: dashboard p99, ms | 753, 768, 985 | 227, 224, 286 | | |
| Disk: live insert p99 in the drain, ms | 173, 102, 176 | 54, 53, 65 | | |
| Disk: peak memory of a node, MB | 934 to 963 | 687 to 704 | | |
| tmpfs: CPU-seconds per million rows | 2.08, 2.10, 1.90 | 1.33, 1.12, 1.20 | **0.64, 0.54, 0.63** | 0.50 |
| tmpfs: time to current, s | 21.7, 21.7, 20.1 | 15.3, 12.3, 12.8 | **0.71, 0.57, 0.64** | 0.50 |
| tmpfs, `--node-cores 8`: time to current, s | | 6.7, 6.8, 5.5 | **2.3, 1.8, 2.3** times as fast as 2 cores | 3.0 |
| tmpfs: stored bytes per row | 41.7, 41.8, 41.7 | 41.6, 41.7, 41.6 | | |
| tmpfs: dashboard p99, ms | 678, 467, 396 | 207, 251, 183 | | |
| tmpfs: live insert p99 in the drain, ms | 60, 41, 43 | **74, 131, 47** | | |
| tmpfs: peak memory of a node, MB | 928 to 962 | 709 to 718 | | |

The untimed pairs had the ratios 0.42 and 0.52 on the disk, and 0.46 and 0.47 on the tmpfs. The host was contended in the tmpfs series: the CPUs waited for it for up to 79 s in a run.
On an uncontended host, without
76083bc beside it, 0b6a557f took 1.55, 0.94 and 0.81 CPU-seconds and 15.9, 10.1 and 8.8 s in three consecutive runs, with a live p99 of 53, 34 and 30 ms.
So the machine varies by more than any change below.

The first working version, b1667da, has the same reference drill, but its clients always name their shard, which one shard does not notice. One run of each build in this
order, on a tmpfs and 8 CPUs of a Zen 5 that other jobs saturated:

| | b1667da | c026d8e4 | 76083bc | 20a83397, before this round |
| --- | ---: | ---: | ---: | ---: |
| Time to current, s | 21.5 | 12.0 | 21.9 | 11.2 |
| CPU-seconds per million rows | 1.67 | 1.13 | 2.05 | 1.01 |
| Stored bytes per row | 41.6 | 41.7 | 41.6 | 41.6 |
| Dashboard p99; live insert p99, ms | 763; 247 | 295; 84 | 432; 55 | 245; 51 |

## Roofline

`go run ./bench roofline -- --pin --parts 300 --steady 1s --degraded 1s --outage 1s --prepare-mib 4300 --seed 1` with `GODEBUG=cpu.avx512f=off`, on that Zen 5 at 3.5 GHz and its disk.
In ns for each row over all servers, kernel included. The runs took 1.13 and 1.05 CPU-seconds per million rows. A second pair took 2.15, beside a stalled disk, and 1.21.

A limit is the least work of the stage, which `bench/roofline.go` lists, at the best measured cost of each operation. In cycles for a byte: copy 0.18, XXH3 0.04, HighwayHash 0.41, loopback 1.65,
direct write and sync 0.41. A pass over a cached value takes 0.87, and a synced append 345,000. The limits assume no cache miss, and a core without a busy hardware thread beside it.

| Stage | 20a83397 | c026d8e4 | Limit | Ratio | Why it stays above twice the limit |
| --- | ---: | ---: | ---: | ---: | --- |
| Merge: columns | 194 | 196 | 70 | 2.8 | A third is the search for repeated URLs, whose table and strings exceed the L2 cache. It saves 5 bytes a row. No other function has over 7%. |
| Merge: order | 45 | 47 | 10 | 4.8 | It decodes the keys, copies and packs them, sorts their runs and expands those to two permutations. No step takes over 3 ns on a replica. |
| Merge: files | 36 | 26 | 22 | 1.1 | |
| Build: columns | 138 | 126 | 38 | 3.3 | Over half is the URL: finding repeats, and symbols without AVX-512. The rows have left the cache while they waited for their batch. |
| Build: sort | 14 | 14 | 3 | 5.5 | A radix pass counts and scatters, which costs several gathers. |
| Hash | 69 | 70 | 39 | 1.8 | |
| Receive | 54 | 56 | 25 | 2.3 | The limit counts LZ4 as a copy and CityHash as XXH3. They take 24 and 9 ns, and the client chooses them. |
| Decode | 44 | 46 | 8 | 5.9 | Each string's length gives the position of the next. The partition key and two defaults take 12, and two copies through buffers 10. |
| Stage: transfers | 63 | 61 | 45 | 1.3 | |
| Stage: files | 63 | 60 | 17 | 3.5 | Each part needs three renames, a truncation and two syncs on each replica, and a closed loop of 32 connections gives it 60,000 rows. |
| Log: nodes | 106 | 107 | 6 | 19 | The limit is only the syncs. Each message and handoff of an entry wakes a thread with cold caches. |
| Log: coordinators | 128 | 106 | 3 | 38 | The same in etcd. About a third of it is heartbeats, metrics and the runtime, which follow the time and not the rows. |
| Sum | 954 | 915 | 286 | 3.2 | |
| Queries; the Go runtime; the rest | 51; 69; 31 | 26; 61; 31 | | | The queries gained from their cache of aggregate states. |

## Changes of the second round

None changes a stored byte or a message.

| Change | Gain | Cost |
| --- | --- | --- |
| A merge reads each flush of 256 KiB back at once, and so needs a ring of 4 MiB in place of a segment. A staged part is verified without a copy. | Merge files 36 to 26 ns. With the next row and a stack for the buffers of builds, page faults fell from 78 to 59 ns in a drain of 30 million rows. A node's peak is 700 MB, against 836 to 923 in the first round. | A merged part of over 4 MiB is no longer in the write cache. |
| The sources of a merge lose their protection in the write cache when it ends, and merges gain weight as the cache fills. | On 120 machines, 4% of a server's time was buffered writes after the cache had overflowed. A later profile, of other machines, still had 1.6%. On one machine the weight changed no time beyond the noise: 15.9, 10.1, 8.8 s with it, and 11.0, 9.3, 8.7 s in the runs after each. | A long query can read a merged source from the disk. |
| A merge releases its core while it writes. | Not measured alone. On 120 machines merges had held their slots for about twice their CPU time. | The merge time that [finds slow replicas](slow-replicas.md) no longer includes those writes. |
| The scalar compressor prefetches its next strings. | A build takes 6 to 10% less, with both versions at once on one core. With AVX-512 nothing changes. | |
| A coordinator has a timer slack of 300 µs. | Its CPU time fell from 3.63, 3.42, 4.16 s to 3.24, 2.89, 3.54 s in drains of 30 million rows. | A timer of etcd can be that late. The median live insert stayed at 14 ms. |
| A further batch starts from 2 MiB on idle cores, in place of 4. | 8 cores: 6.2, 5.4, 5.6 s against 9.9, 5.6, 6.1, in a trial without the condition on the build's share, which is now a quarter | 5% more CPU time while three cores are idle |

| Tried and dropped | Result |
| --- | --- |
| Merges copy runs of up to 8 rows without a branch, in place of gathering them | 2 to 7% slower in five of six runs. I had expected 6% faster. |
| No translation of codes between equal dictionaries | No change |
| The leader holds a large commit for 20 or 30 ms, or until others arrive, while its cores are busy | 12 to 16% fewer appends, and no gain in CPU time or time |
| A batch waits three times as long, for 90% of its clients | 15% fewer batches. They already had 7 of a node's 11 connections. |
| Timer slack in nodes | The runtime's monitor thread takes 3% of a core in each process. With slack for all threads, the total was 1.10, 1.02, 1.08 against 1.08, 0.98, 1.16. With slack for that thread alone it was 1.09, 0.99, 1.00, but only a privileged process can address it, and the threads that it starts inherit the slack. |

## What stands in the way

- **On one disk, the disk.** Three replicas write 260 bytes for each row. At 30 million rows that was 1.2 GB/s, with the nodes idle for a quarter of the time. Only a third replica that
  does not write the small parts would lower it, by a sixth. Every fresh row of a flood would then have two durable copies.
- **Eight cores are not short of a pipeline.** I had taken the single transaction in flight for the limit. An insert's 25 ms are 8 for the build, 6 to 7 for the commit, 2.4 for staging and 0.8
  for the reservation, but the servers already use 18 to 20 cores. A row costs 1.45 to 1.6 µs there. The build of a row takes 230 ns against 180, probably because cores are
  hardware threads, and the parts are half as large, because 32 connections have to keep several builds running. Even 24 busy cores would give 16 million rows/s, against 6 to 7 million with 2 cores on an uncontended host.
  So a second transaction in flight, and a build on several cores, were not built.
- **CPU time is flat.** A third is per batch and per second, and a closed loop bounds the batch. In a merge no function has over 7%, and in a build only the copies have over 10%.

## The first round

The time on one disk was met in two of four runs, and the other three targets were missed.

### Result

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

### Each change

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

### Eight cores

On a tmpfs, 8 cores for each node took 8.0 s and 2 cores 11.3 s. Goroutine dumps showed two limits, and neither was a mutex or the journal.

| Limit | Change | Time to current, s |
| --- | --- | --- |
| Each node ran one batch of the backfill, and its build on one core took half of that batch's time. | A further batch starts while three cores are idle and builds take a third of the time. | 7.0 and 6.4, with a simpler rule |
| The leader planned one merge in each tick of 100 ms, which is 10 million rows/s, and paced the inserts to that. | It plans as many full segments as it has merge workers. | 7.1, 5.3, 5.2, 5.1 and 5.2 with both |

The first of those five runs had a contended host. Smaller parts cost about 0.1 CPU-seconds per million rows, which is why a node whose batches wait for the network keeps large ones.
The speedup is now 2.1. The 32 connections form a closed loop, and half of a batch's time is its reservation and its commit, with one transaction in flight.
Four times the memory changed nothing.

### The steady p99

A rise from 22 to 31 ms in 76083bc to 35 to 49 ms in 71c930cf had been reported. **Its cause was not found.**

| Steady insert p99, ms | 76083bc | 71c930cf | 265ab3a8 |
| --- | --- | --- | --- |
| The runs above, 5 s | 30, 29, 22, 26, 35, 31, 28 | | 24, 21, 18, 42, 23, 46, 21 |
| 10 s, 300 parts | | 24, 26 | 24, 23 |
| 10 s, 30,000 parts | | 33, 32 | 18, 44 |

Such a run has 50 or 100 inserts, so its p99 is about its slowest one.

### Other ways in

`bench insert-cost`, in CPU milliseconds for each insert in all six processes, from one run of each build on 4 busy CPUs. The aim was half of 76083bc, and each case misses it.

| Case | 76083bc | 6d9552b5 | Profile of the nodes |
| --- | ---: | ---: | --- |
| 100 rows | 3.63 | 2.27 | Not taken |
| 10,000 rows of gzip JSON without a token | 46.4 | 43.6 | Inflating 38%, parsing 18%, merges 14%, staging 13%, builds 7%. Even free inflating would miss the aim. |
| The same, deduplicated by content | 47.7 | 46.6 | Not taken |
| 1,000 rows into one of 200 tables | 6.07 | 6.45 | Flat. The largest item is Zstandard for strings, at 7%. etcd has a fifth of the total. |
