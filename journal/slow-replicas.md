# Moving builds and scans off a slow replica

## Problem

On 120 two-core machines the median one was 27% idle in a drain, and the slowest had none. They lost up to 55% of their time to other tenants, and a merge took up to 20 times as
long there as on the fastest. Loaders that keep their order collect at the slowest shard, and a query waits for its slowest fragment.

In 55 s, one such replica held its two slots for 33 s to build parts, 26 s to scan and 25 s to merge. It was 20 million rows behind with its merges. Only those are its own work.

The relay already chose the replica with fewer outstanding bytes. Most of an insert's time is the commit, which the three share, so the slow one still got a fifth of the builds.
Scans were placed by the coordinator's replica index alone.

## Options for the signal

| Signal | Assessment |
| --- | --- |
| Idle time from `/proc/stat` | It is the host's in a container, and equal loads still leave scans on the slower processor. Not built. |
| Lateness of the heartbeat timer | It sees stolen time, but no queue for the slots and no slow memory. Not built. |
| Slot occupancy alone | A slow replica that only merges has about the occupancy of a fast one that does everything. Not built. |
| **Slot time for each merged byte, times one plus the demand for slots** | Kept. The three replicas run the same merges, so this is a benchmark that costs nothing. The second factor stops a herd. |

A coordinator of 40 shards runs a query about once a minute, so it cannot know the loads. The replica that it asks names a faster one instead, which costs one round trip.
The relay's probe of two replicas already existed, and now prefers one that names no other.

## Measurements

40 shards on 120 two-core machines, with a median of 12 to 14% stolen time. `drill load --reference --loss none --steady 5s --backlog-rows 40000000` on 160 seeded parts.
One executable ran all variants in turn, on a new cluster each time. These runs did not verify their rows.

| | Without | With it | With it, and without the relay |
| --- | --- | --- | --- |
| Time to current, s | 74.8, 79.5, 80.2 | 71.1, 67.5, 73.8 | 71.2, 82.1 |
| CPU-seconds per million rows | 3.00, 3.09, 3.03 | 2.81, 2.79, 3.01 | 3.17, 3.28 |
| Dashboard p50, ms | 997, 1,028, 1,019 | 641, 766, 684 | 887, 856 |
| Dashboard p99, ms | 3,240, 2,930, 2,864 | 2,246, 2,466, 2,268 | 3,116, 9,558 |
| Live insert p99, ms | 593, 698, 713 | 692, 707, 671 | 1,391, 1,456 |
| Failed attempts | 25, 124, 117 | 0, 0, 105 | 237, 1,260 |

The gains of scans and of builds were not measured apart. The slowest machine of one shard then spent 6 s on builds and none on scans, against 27 s and 20 s.

**Wrong guess: that this would raise the plateau.** It stayed at about 30 million rows/s in all variants, and the gain is in the tail. Some shard always had two slow machines.
The coordinators and generators lost up to 55% of their time too.

**The relay needs this.** Without it, the reference drill took 126 s with the relay and 108 s without, in one run each, because a slow shard then also builds all its parts.

## Costs

- A heartbeat has about 15 more bytes.
- The faster replica reads parts that its caches may lack.
- A replica has no signal before its fourth merge of over 512 KiB. The measurements were made with a signal from the first.
