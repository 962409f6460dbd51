# LEAD-14: a drill fetched 2.62 times the bytes that were lacked

**Found by** one 40-shard drill on a busy machine, with `--coordinators 5 --live-rate 5000 --lag-rows 50000 --loss rollback --restore auto`.

**Method.** A patched build logged each fetched file with its epoch, and the rows of its range that the replica held when the transfer began. The runs had the
same flags and fewer seeded parts, and the last two a smaller backlog. Other work shared the cores.

| Shards, cores | Ratio | Lacked | Fetched from earlier epochs | Fetched from the current epoch | Of those, already held |
| --- | --- | --- | --- | --- | --- |
| 10, 25 | 0.97 | 31.3 MB | 30.3 MB | 0 | 0 |
| 10, 4 | 1.04 | 47.2 MB | 47.7 MB | 7.5 MB | 0 |
| 40, 6 | etcd timed out before the loss | | 0 | 8.0 MB in 280 files | 0.8 MB in 111 files |

**Explanation.** `lacked_bytes` is fixed before the restore, but `fetched_bytes` grows until all replicas are in sync. An insert waits for two replicas, so a starved third one
fetches new rows too, and the ratio counts them. No catch-up after a restore fetched a row that the replica held, and no file was fetched twice. The ratio of 2.62 itself was not reproduced.

**Left open.** A replica requests a part 0.5 to 1 s after its entry. If the insert's own transfer is slower than that, both deliver it, which is the likely cause of the last column.
That costs one more copy of a new part. Waiting for the first transfer would let a frozen sender delay the repair. [An old disk](OTHER-09.md) is the other case.

**On 120 machines.** One drill had a ratio of 1.33 over only 32 MB: one shard fetched 7 MB more than it had lacked, and another 4 MB without having lacked any. Two later ones, in which a replica of each shard lagged, had 1.07 and 1.00.
At 1.07 the excess was 135 MB in one shard, which took 29 s to get in sync during the drain. That fits the explanation above, but those files were not logged.
