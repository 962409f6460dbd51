# More data than memory

## Problem

Every drain and rebuild so far had fitted into the page cache. A node of the design has 2 TB.

`go run ./bench real-size --rows 200000000 --cgroup DIR` gives each node two cores and a cgroup of 2 GiB, which includes its page cache. A replica then has 8.4 GB.
The machine was an otherwise idle virtual one with 32 Zen 3 CPUs. All replicas share its disk, so a rebuild is limited by the rate at which that disk copies.

## The rebuild

A fetch read each part three times. The sender verified the whole file while the link was idle, and then read it again to send it. The receiver wrote all
of it, and then read it back, because verification starts at the footer. In the page cache that costs little.

| One run each | Before | After | 6b17f032, on another such machine |
| --- | ---: | ---: | ---: |
| The disk: write, read, copy, MB/s | 2,260, 2,271, 1,088 | 1,809, 2,416, 975 | 2,267, 2,307, 977 |
| Loopback, MB/s | 1,711 | 1,928 | 1,551 |
| About 200 parts, as the drain left them: seconds, and MB/s | 16.0, 526 | 10.3, 823 | 14.4, 589 |
| Reads from the disk by the sources, and by the receiver, over the size | 1.51, 0.46 | 1.03, 0.00 | 1.07, 0.00 |
| Two parts, after `OPTIMIZE`: seconds, and MB/s | Stopped at the run's time limit | 8.5, 979 | 13.6, 614 |

A rebuild now takes 60 to 100% of the disk's rate of copying. The last run was slower in its drain too, which is not traced.

| Option | Assessment |
| --- | --- |
| The sender does not verify | It would not find its own corruption, and every fetch from it would fail until the scrub did. |
| The receiver does not verify | Nothing would cover the sender's second read, the link or a resumed file. |
| Both verify in step with the transfer (chosen) | The sender sends each 2 MiB once it has verified them. The receiver gets the footer first, and verifies each segment when it has arrived. |

- A sender can now find corruption after it has sent the header. It ends the stream, and the receiver keeps the verified bytes for the other replica.
- The early copy of the footer is compared with the file at the end. A receiver that finds it corrupt still reads the rest, so that the sender gets to its own check.
- The requester asks for that copy, so nodes of 76083bc work with either side.

A slow or distant link was not measured. One part is one TCP stream.

## The drain

| The same three runs | |
| --- | --- |
| Time to current, s | 72.8, 74.6, 99.7 |
| Million rows/s | 2.80, 2.73, 2.06 |
| CPU-seconds per million rows | 1.61, 1.59, 1.75 |
| Live insert p99, ms | 310, 335, 929 |
| Query p99, ms | 1,449, 1,947, 930 |
| Peak memory of a node, MB | 1,219, 1,305, 1,176 |

In the last run every replica had exactly the acknowledged rows, after both rebuilds. The first two reached a time limit before that check had ended.

[The drill of 60 million rows](drain-cpu.md) took 1.14 to 1.45 CPU-seconds on such a machine, but it prepares its inserts and merges less deeply.
No run without the cgroups was made, so the cost of the memory limit is not isolated.
