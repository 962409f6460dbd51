# What one client, merge or disk can take from a node

Load tests found several ways to exhaust a node. The figures are single runs with three nodes of 2 cores and 2,048 MiB, on shared
CPUs. Options without figures were rejected by argument.

## Files that a query retains

A file was deleted once every snapshot from before its retirement had ended. One export at 200 kB/s so retained 470 MiB of a table of
22 MiB, and inserts failed.

| Option | Result |
| --- | --- |
| A snapshot counts a reference on each file | Each query would touch 30,000 counters under a mutex. |
| Snapshots share counted versions of each partition, and a version counts its files | Chosen: 31 MiB, as on the replica without a reader. |
| Also release the partitions whose derived bounds exclude the filter, at the start of the scan | Not enough. The first test failed: the bounds have a margin of a day, and exist only for calendar keys. |
| Also use the exact ranges of the columns of the partition key | Chosen. The ranges of other columns would make `WHERE user_id = 5 LIMIT 1` read every footer. |

A scan releases whole partitions, not single files.

## Merge memory

Ordering needs one granule of keys from each source. 100 rows with keys of 15 MiB took all three replicas above 3,000 MiB.

| Option | Peak | `OPTIMIZE` |
| --- | ---: | ---: |
| Merge groups of sources into scratch files first, up to 160 MiB of keys and indexes for each pass | 1,941 MiB | Not done after 120 s |
| Also let cursors keep only the granule sizes of a segment, and not its index, which widens the first passes. Chosen. | 1,892 MiB | 85 s |

The peak follows the runtime's soft limit: a heap profile of the first option had 467 MB live. The sparse index stores whole keys
uncompressed, 90 MB for a segment here, and loading it again took a third of that option's CPU time. Truncated index keys would end
that, but change the part format.

A column that the sources lack did not count toward the size of a segment. Now that it does, a merge that adds 3.5 GB of `DEFAULT`
strings to 600,000 rows peaks at 696 MiB. In three alternating runs of `BenchmarkRun`, measuring the sources cost less than the
noise: 100 parts of 10,000 rows took 132 to 183 ms before, and 103 to 173 ms after.

A merge of ordinary rows does not wait for the shared budget, because a waiting merge of long keys would stop all merges behind it.

## Connections

| Option at the limit | Result |
| --- | --- |
| Stop accepting, or refuse the new connection | Connections that send nothing would lock out every client, and the health checks. |
| Close the connection that has been idle longest | They would displace the pools of real clients. |
| Close the oldest of the unused or of the idle connections, whichever are more | Chosen. |

The peer port applies the same limiter to connections until their handshake ends.

## Passwords

After a reload, 200 clients with an old password delayed another user's insert by 13.9 s. A reload now keeps the verified digests
of unchanged accounts: 0.01 s. A queue for each user would still have delayed the logins with the new password, so logins with equal
credentials share one bcrypt computation instead.

## The journal

Pebble repeats a failed flush without a delay, and `Open` waits for it: 30,724 log lines in 15 s on a full disk. An I/O error in the
background now ends the process, also during the start. Treating only errors that Pebble marks as corruption as damage was
rejected, because a table file of the wrong size is a plain error. So the format, comparer and merger are checked before `Open`.

## etcd members with different data

etcd's `InitialCorruptCheck` waits for each peer at a start, and the alarm of `CompactHashCheck` stops all writes. Neither covers an
existing etcd cluster. The status instead compares the revisions of two rounds of linearizable reads. It does not detect members with
equal revisions and different values.
