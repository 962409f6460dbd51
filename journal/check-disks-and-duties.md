# A check of failing disks, deliveries and duties

**By** a model that wrote none of the code, on real processes at 98a3f368. It covers b2d538b9, 4dbeeb87, 88612ad0, 865e2fb3, b149c692, ece0f983 and dd9af23c. No run lost or doubled a row.

## Found

| Bug | Cause |
| --- | --- |
| Without a registry, a read with `read_rejected_inserts = 1` returns the rows of the table, marked stale. Also in v0.4. | `createStaleSnapshot` does not pass `SelectsRejected` on. |
| If one link of the first node drops packets, a `DELETE` is done after 13 to over 100 s (median 43 s of 15), instead of 1 s. | Its failing attempts run most of the time, and count as progress, so another node takes over only by chance. |
| On a disk of 100 MiB, a replica that has fetched down to the journal's reserve exits at a flush. It starts again. Also in v0.4. | A tenth of that disk is less than the journal's logs and one flush. |

## Passed

| Area | Runs |
| --- | --- |
| Deliveries | Four histories of about 2,000 inserts with retries, drops and deletes, under cut links, pauses, kills and wipes. Two had a view, and two had nodes of v0.4. |
| Failed file calls | Read, open, rename, link, unlink, stat, list and write errors on two or three replicas at once. Failed activations, syncs and journal writes end the node, as documented. Afterwards the replicas were equal, deletes finished, and no stray file remained. |
| Descriptors | Shortages on all three replicas for 60 s of load. No node exited. |
| Exhausted disks | Without bytes or inodes for inserts: delivery, drop, start after a wipe, `TRUNCATE`. Without inodes a `DELETE` waits and a `FREEZE` fails. |
| HANG-01 | The staged files of a killed writer went within 72 s, beside a build of 100 s, which then committed. |
| Seals | Shard 1 was cut off, in one or both directions, and returned. Inserts resumed after 33 to 40 s, and the view was exact. |
| Stale reads | Twelve queries after missed drops, with projections, queues and column changes, and after a missed replacement. A missed `DETACH` or `ATTACH` is not applied. A shard killed just after its copy once showed neither old nor new rows. All were marked. |
| One replica | Reads and `FREEZE` are marked beside a dead or paused shard, and `INSERT ... SELECT` is refused. |

## Changed tests

Each removed expected failure has a replacement that requires the right result, and both replaced scripts still fail on a build without their fix. Three tests accept more:

- The history check allows the stale mark on any read of one replica of a table with a queue that took 2 s, even if all shards were up.
- The history's `FREEZE` is now sequential, so no history has a marked one.
- `testInterruptedReplacement` now reads only after the copy is dropped. It read beside the abandoned copy before.

## Not tried

A permanent bad sector in the only copy of a pack, which by reading takes all its parts out of use. Concurrent unpacking, whose check of free space claims nothing: a `DELETE` left 26 free inodes
of a reserve of 150, but tmpfs also counts links. Descriptor shortages beside cut links. Power losses. A `TRUNCATE` got code 242 from the size guard for 20 s on overloaded nodes, and that did not repeat.
