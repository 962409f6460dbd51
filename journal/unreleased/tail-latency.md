# The slowest insert under faults

This entry describes commit 4651145. That work is not in the product.

**Problem.** A slow disk cost nothing on a follower, but stalled inserts for 3.5 s on a leader. On separate machines the steady p99 was above 100 ms.

**Method.** One shard and three coordinators on seven cores of a shared machine. Ten inserts of 280 KB and 2.5 queries arrive each second, at the
nodes in turn, and the fault lasts 15 s. The slow disk is ext4 on a loop device over a FUSE file that passes 5 MB/s and 50 operations a second. The
other data is in memory. A run has 150 inserts, so its p99 is the second slowest. A stall is at least the 0.1 s between two inserts.

## A leader's disk

**Wrong guess: the quorum waits for the leader's sync.** Any two replicas form it, and a leader whose file system was frozen kept a p99 of 43 ms.
Goroutine dumps showed the cause: the group's event loop renames each staged file, and waited in `rename` in 10 of 90 samples.

| Option | Assessment |
| --- | --- |
| Rename in the background | Not built. Readers rely on the names, and the loop also syncs the directory and writes the journal. |
| The leader resigns when its syncs are slower than the followers' | Not built. A blocked loop cannot resign, and slow syncs alone do no harm. |
| The node's timer tells the followers after 200 ms, and they take over | Chosen |

The followers do so only if neither has had a slow sync within 5 s, so three busy disks do not pass the leadership around. Their campaign does not wait
for the blocked replica, whose vote and promise could take 2.3 s. A preferred replica gets the leadership back only after 30 s without a slow sync.

| | Before | After |
| --- | --- | --- |
| Longest stall, s | 1.61, 2.22, 1.91 | 0.52, 0.52, 0.52 |
| Insert p90, ms | 767, 750, 501 | 20, 24, 20 |
| Slowest insert after the first 5 s, ms | 1,523, 2,141, 1,819 | 39, 27, 27 |
| Slowest query, ms | 1,812, 1,928, 2,108 | 663, 511, 807 |

The simulator found that a pre-vote can overtake the leader's message, which delayed the takeover for 5 of 200 seeds. The pre-vote now repeats it.

A fragment on a replica with a slow disk is also started on a second one after 400 ms. That is meant for reads that miss the page cache, which
these runs did not have. Queries still try the slow replica first. A block ID lookup that waits for the disk does not count as blocked.

## Packet loss

nftables dropped packets between the servers at random. The loss of a message's last packet costs Linux's minimum retransmission timeout, 200 ms.
Linux 6.15 lets a socket lower it.

| 1% loss | Insert p99, ms | Slowest, ms |
| --- | --- | --- |
| 200 ms | 248, 240, 220 | 327, 243, 232 |
| 20 ms (chosen) | 50, 222, 123 | 50, 232, 220 |

The sockets of etcd's members keep the default. With 5% loss the p99 was 365 ms and the longest stall 0.39 s, in one run. A shorter timeout also
makes an idle connection return to slow start sooner, and can repeat a packet that was only delayed. Loopback shows neither cost.

## An etcd member's disk

| Slow member | Insert p50, ms | p99, ms | Longest stall, s |
| --- | --- | --- | --- |
| A follower | 13, 9 | 358, 175 | 0.31, 0.19 |
| The leader | 130, 144 | 328, 332 | 0.28, 0.26 |

No insert failed, and nothing was changed. A node leaves a member only when a call takes over 250 ms, and a slow etcd leader stays the leader.

## The steady p99

It was not reproduced reliably. With 30,000 parts, TLS and the data in memory, the drill measured 57 ms on 9e569eb and 53 ms on c72f855. On the
shared disk, at a load average above 100, it measured 70 ms before the scheduler and 120 ms after it. Each is one run.

In memory, most slow inserts recur at whole seconds, as the drill's queries and metric samples do. In a further run its generator, which shared one core with the coordinators, saw 18 of 300
inserts above 32 ms, and the nodes' own histogram had 1 of 301. Most of that tail is therefore outside the nodes' insert path.

For 120 machines two causes remain likely, and neither is confirmed: retransmission timeouts, and the connections that a node had to open because each
insert went to another of 40 shards. Rows now stay in the receiving node's shard.
