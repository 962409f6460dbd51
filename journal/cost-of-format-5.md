# What the fixes of format 5 cost the main job

`lodestone drill --reference --pin --parts 3000 --steady 2s --degraded 1s --outage 1s --prepare-mib 4300 --seed 1`, each build with its own drill, alternately, on a virtual machine of 32 AMD EPYC cores that ran nothing else.
The candidate is a5e56ade, which has all fixes but the last few of the checks. Every run verified its rows.

| Figure | 81409328 | a5e56ade |
| --- | --- | --- |
| Time to current, s | 22.14, 17.85, 17.48 | 18.29, 17.59, 17.13 |
| Writes resume, s | 0.19, 0.10, 0.09 | 0.08, 0.11, 0.11 |
| CPU-seconds for a million rows | 1.72, 1.40, 1.36 | 1.45, 1.40, 1.36 |
| p99 of live inserts during the drain, ms | 97, 97, 87 | 109, 94, 72 |

The difference is inside the range of the old build, whose first run waited most for the host's CPUs. One shard with 3,000 parts cannot show the cost of [LOSS-207](bugs/LOSS-207.md), which grows with the checkpoints that etcd must take at once.
The files of the other bugs have their own costs.
