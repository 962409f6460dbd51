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

## The later fixes

The same drill, against 3117d35a, which ended the work on speed. Each series had a new machine, one untimed pair, and three alternating pairs. Every run verified its rows.
The third series was repeated because the host was contended. Only WRONG-934, which concerns stale reads of views, has changed the product after bf3e7bf7.

| Candidate; seed | Time to current, s: 3117d35a | Candidate | CPU-seconds for a million rows: 3117d35a | Candidate | Seconds that the CPUs waited for the host: 3117d35a | Candidate |
| --- | --- | --- | --- | --- | --- | --- |
| b331733e; 1 | 13.4, 13.5, 13.8 | 13.1, 13.6, 13.2 | 0.97, 1.01, 0.99 | 1.00, 0.99, 0.98 | 0, 1, 0 | 1, 0, 0 |
| 60517a94; 2 | 13.7, 13.7, 13.1 | 13.8, 13.1, 14.5 | 1.06, 1.03, 0.94 | 1.04, 0.93, 1.10 | 1, 0, 34 | 0, 9, 4 |
| bf3e7bf7; 3 | 19.8, 17.2, 17.8 | 13.0, 22.3, 20.6 | 1.01, 1.05, 1.22 | 1.00, 1.31, 1.36 | 1, 1, 43 | 0, 63, 88 |
| bf3e7bf7; 3 | 13.9, 17.4, 17.6 | 16.5, 14.4, 14.3 | 1.11, 1.16, 1.17 | 1.09, 1.03, 1.06 | 14, 8, 8 | 24, 5, 3 |

Writes resumed after 0.07 to 0.14 s with 3117d35a, and after 0.07 to 0.13 s with the candidates, apart from one run with 0.27 s. No drill on separate machines has run since 2788604b.
