# The page cache in a flood: additions

Commit 4651145 added this text to [the entry](../page-cache.md). It describes that commit, whose work is not in the product.

## A write cache

Staged parts still took new pages: their `write` was 18% of the servers' time on three 2-core machines, and that of merged parts 5.5%.
On two of those machines, for 160 MiB in files of 2 MiB with an fsync of each file and its directory, in CPU time of the whole machine:

| Operation | ms per MiB |
| --- | --- |
| Write a new file | 5.9, 5.4 |
| Remove a cached file, and write a new one | 1.4, 1.6 |
| Overwrite a cached file | 0.56, 0.25 |
| Write a new file with `O_DIRECT` | 0.56, 0.44 |
| Read: cached; with `O_DIRECT`; into new pages | 0.19, 0.19; 0.12, 0.06; 3.4, 3.1 |

| Option | Result |
| --- | --- |
| Recycle the files of merged parts | Measured only in the table above, where it is no cheaper than direct I/O. A backup's hard link, or a `cp` in progress, would see the file change. |
| Direct writes from a fixed arena, which also serves the reads (`storage/writecache`) | Kept. No file ever changes, and the syncs are the same. |

Staged parts of at least 128 KiB use it, and the output of merges in a flood. When it is full, new parts use the page cache: the cached ones are
merged next, so evicting them would make every read miss.

One shard with 60 million rows and the reference load without a loss or seeded parts, on the same three 2-core machines, in the order of the columns, three times:

| | Page cache | Cache of 512 MiB | Cache of 256 MiB |
| --- | --- | --- | --- |
| `limits.memory_mib` | 2048 | 4096 | 2048 |
| Time to current, s | 52.9, 42.4, 45.9 | 47.5, 43.0, 39.8 | 43.8, 48.5, 42.2 |
| CPU-seconds per million rows | 2.40, 1.92, 1.98 | 2.03, 1.88, 1.79 | 1.91, 2.08, 1.87 |
| Share of file writes in the first 30 s | 15.7% | 9.6% | 7.5% |
| Share of file reads | 4.3% | 4.5% | 4.6% |
| Dashboard p99, ms | 836, 1,131, 1,186 | 898, 833, 1,017 | 778, 786, 1,041 |
| Live insert p99 in the drain, ms | 211, 323, 335 | 240, 301, 327 | 270, 378, 281 |
| Peak memory of a node, MB | 867, 923, 874 | 1,336, 1,319, 1,502 | 1,118, 1,110, 1,131 |

The mean CPU time fell by 7 to 10% and the mean time by 5 to 8%, **which is less than the spread of the runs.** The profiles show the gain more reliably. The
replicas' rows were not verified in these runs. The larger cache shows no gain beyond that spread for its memory, so the size is at most 128 MiB for each core.

**Wrong guess: that the writes would fall to a tenth.** The first use of an arena page costs as much as a new page of the page cache. That is about 1.5 s for
512 MiB, once for each process, and each run had new processes. At first merged parts filled the whole arena; they are now evicted before a page is used
for the first time. The smaller cache overflows into the page cache instead. Touching the arena at the start would move that cost into a cold start, and was not built.
Neither was receiving straight into the arena: each remaining copy is about 1% of the server's time.

## Why larger machines stay half idle

One shard on machines with 8, 6 and 6 cores, 30 million rows, one run each. The two builds had different machines.

| Connections | `limits.memory_mib` | 9e569eb, s | 1eba9d8, s |
| ---: | ---: | ---: | ---: |
| 32 | 2048 | 15.6 | |
| 32 | 12288 | 14.5 | 17.5 |
| 128 | 2048 | 11.6 | 12.6 |
| 128 | 12288 | 12.9 | 12.2 |

**Wrong guess: the memory limit.** With 32 connections the drill is a closed loop, and its rate is 320,000 rows for each insert latency. In goroutine
dumps nearly all inserts waited for one of about three batches in the shard, and those for their transfer or commit. With 128 connections each node received 130 MB/s
and sent 75, while plain TCP from the generator into the three reached 52, 175 and 191 MB/s. The limit is the tunnelled network of these machines.

That now holds for 2 cores too. 1eba9d8 took 18.4 s there, and 18.2 s with 96 connections. The server used 0.8 cores, the network 0.7, and 0.4 were idle.
The default of `limits.memory_mib` follows the machine for the sake of queries and the index cache; the drain does not gain from it.
