# Two processes of one node

## Problem

A node is moved by copying its disk, the old process runs too, and only one peer has the new address. Each peer counted whichever process
had connected first, so both copies led, each with one peer. At 7db1556, 363 of 560 sequential reads lacked an insert that had just been
acknowledged. etcd still ordered the writes, but a read is confirmed without it.

## Options

| Option | Outcome |
| --- | --- |
| An etcd lease for each node | Not built. A node could not start, or serve confirmed reads, during an outage of etcd. |
| A start time | Not built. A wrong clock blocks the only process of a node. |
| A counter on disk or in etcd | Not built. After a wipe with an empty disk the only process gets 1, while its peers remember 5, or a snapshot brings 5 back. Each repair needs a rule for when a higher number is dead. |
| A peer supersedes a process by itself when it counts another | Not built. A delayed first frame of a dead process would end the live one. |
| **A process lists the random IDs of those that it supersedes** | Chosen. A process that ended before another started cannot know its ID, so no rollback can end or block the only process. |

A process learns those IDs from its key in etcd, and from peers that had counted another process before it. It registers only after it has
bound its ports. Otherwise a mistaken second start on the same machine would end the running process and then fail itself.

The lists travel in a link's first frame and when they change, so an idle heartbeat is still one byte of payload. The nodes of a cluster
read the keys at most 30 times a second in total (calculated). A watch would be silenced by the rollbacks that matter here.

## Result

The same scenario gave 0 wrong reads of 1,178, in one run. `TestOlderProcessOfNodeExits` replaces a test that required the *first* process
to remain the replica.

## What remains

[WRONG-33](bugs/WRONG-33.md) has since fixed the first and the last of these.

- The older process and one peer can confirm old reads while both are cut off from the newer process, the other peer and etcd.
  If one of the two reaches etcd, that ends at its next check: within 1.5 s up to ten shards, and 0.15 s for each shard above that.
- "Newer" is the order in which the processes learn of each other. If etcd has lost the older one's key and no peer has counted both, the older
  one can supersede the newer. It is then an old disk in a process that has not restarted.
- Two processes that supersede each other at once both exit.
