# A slow leader hands over

## Problem

A leader that ran for 5 ms in each 300 ms kept its group, because a peer counts as unreachable only after 400 ms. Four loaders fell from 20 to 6.0 and 6.1 inserts a second,
with a median latency of 0.6 s. The same fault on a follower cost nothing. [HANG-39](bugs/HANG-39.md) is the same problem with a disk.

## Options

| Signal | Assessment |
| --- | --- |
| A shorter heartbeat timeout | A busy machine already exceeds 400 ms. Not built. |
| Followers time the leader's messages | They cannot tell its delay from their own or the network's. Not built. |
| The lateness of the node's timer | A leader in a drain is late because of its own work, and that would follow the leadership around the shard. Not built. |
| That lateness, less the CPU time that the process has used meanwhile | Kept. A process that keeps one core busy measures 0. It costs one `getrusage` for each tick. |

The rule compares what two replicas would add to an insert. The journal counts only where another leader would avoid it: with two followers the leader's sync is not awaited, and with a dead third replica every leader needs it.

## What the simulator corrected

- The time since a follower was last *not* faster counted the second in which an idle leader has no tick, so a starvation of 0.6 s caused handovers. It now counts from the first observation.
- The slow leader won the election that it had caused. It now abstains until it hears of a leader, for at most 2 s and four of its syncs.
- The successor waited 300 ms for the slow leader's vote and up to 2 s for its promise, while a third replica began to campaign. With two verified voters it now waits 50 ms for each, up to the next tick.
- A planned handover waits up to 1 s for the inserts in flight. This one does not, because a retry at the successor is faster.

## Result

Three processes on four shared cores, on tmpfs, 18 s of the fault:

| Build | Inserts a second, of 20 | Median latency | Longest time without an acknowledgement |
| --- | --- | --- | --- |
| Before, 2 runs | 6.0, 6.1 | 607, 611 ms | 0.9 s, again and again |
| After, 2 runs | 20.0, 20.0 | 5, 6 ms | 0.8 and 0.9 s, once |

The election took 136 ms. A drill with all processes on two cores made no such handover, and one with `--fault slow-leader` made one, with a longest stall of 0.5 s.
If the slowness follows the leadership all the same, each replica hands over at most once in 30 s.
