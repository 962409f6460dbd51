# The page cache in a flood

**Problem.** One shard of the reference drill on three 2-core machines took 85.7 s and 5.0 CPU-seconds per million rows. In
the profile, `write` to part files was 24% of the nodes' CPU, more than building parts (14%) or the rest of merging (14%).
Merges fell behind and needed 18 s after the last acknowledgement.

`dd` of 500 MiB with fsync on one of those machines, in CPU time of the whole machine:

| Write | ms per MiB |
| --- | ---: |
| Into pages that the guest has not used, or freed 8 s before | 2.8 to 3.9 |
| Into pages freed just before | 0.6 |
| Over cached pages | 0.2 |
| `O_DIRECT` | 0.3 |

The guest returns free pages to its host after 2 s, so it is the growth of the page cache that costs, not the write. A
physical machine should not show this.

| Option | Result |
| --- | --- |
| `O_DIRECT` for new parts | Not built. Merges and queries read them within seconds, so it needs [a cache of our own](#a-write-cache). |
| Drop a merged part's pages during a flood, so that new parts reuse those of its sources | Kept |
| One small-merge worker for each core, which stops yielding to inserts above 150 parts | Kept. Pages are reused only if merges keep up. |

With both, the 40-shard drill cost 3.5 CPU-seconds per million rows, and the last shard was current 4 s after the last
acknowledgement. **That does not isolate their gain:** the machines, the shard count and other code differed too, and the
two changes were not measured apart. The price is that the first query reads a part merged in a flood from the disk. The
dashboard p99 was 2.3 s in the first run and 6.1 s in the second, where a query waits for the slowest of 40 shards; how much
of that is this change is unknown.

A later attempt to isolate the drop on 2-core machines failed: my patch that disabled it did not apply. The two runs of what was
one build took 62.9 and 59.0 s, which shows the noise. An earlier pair on the same machines gave 74.0 s and 4.15 CPU-seconds per
million rows with the drop, and 81.7 s and 4.38 without, but differed in the merges' priority too.

On the development machine, with one core for each node and 30 million rows, in alternating runs:

| | Drop | Keep |
| --- | --- | --- |
| Time to current, s | 16.7, 18.2, 19.9 | 15.7, 17.4, 18.7 |
| CPU-seconds per million rows | 1.76, 1.96, 2.11 | 1.69, 1.91, 2.01 |
| Dashboard p99, ms | 395, 336, 360 | 262, 289, 333 |

There the drop loses about 5%. Other jobs free pages on that machine all the time, so its writes may not pay for new ones.

On three sets of 2-core machines, with 40 million rows and one run of each build on each set:

| | Drop | Keep |
| --- | --- | --- |
| Time to current, s | 35.7, 30.4, 37.9 | 37.0, 37.9, 38.5 |
| CPU-seconds per million rows | 2.75, 2.31, 3.06 | 2.82, 3.06, 3.01 |
| Dashboard p99, ms | 792, 632, 1,073 | 607, 528, 690 |

The drop was faster on each set, by 2 to 20%, and two of those gains are within the noise. It made the slowest query 20 to 55%
slower. It stays, because time to current matters more.

## The pages of the merge's output

The merged part still took new pages for its whole size before it gave them back, because it was verified at the end. That
was 18% of the servers' time for rows of 1 kB, at 2 ms per MB.

| Option | Result |
| --- | --- |
| `O_DIRECT` for the output and its verification ("Try direct I/O for the merges of a flood", 4e15eb8) | Dropped. The merges' CPU time fell by 8%, which is 2% of the drill, but each MB waited for the disk twice. Time to current was 31 s against 16 s, in one run each on a shared disk. |
| Verify, sync and drop each segment before the next is written (b60ec6f) | Kept. Writes cost 0.4 ms per MB in the profile. The totals of `large-inserts.md` moved by less than their spread. A merge of 32 GiB in a flood also no longer evicts the whole cache. |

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
