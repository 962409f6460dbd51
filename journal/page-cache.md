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
| `O_DIRECT` for new parts | Not built. Merges and queries read them within seconds, so it needs a cache of our own. |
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
