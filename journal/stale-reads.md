# When a read may be stale

## Problem

With a healthy registry and only a lagging replica of a shard up, a query returned 50 dropped rows and none of 100 saved ones. HTTP set
a header. The native protocol had no mark at all.

## Options

| Option | Outcome |
| --- | --- |
| Keep the default, and add a native mark | Rejected: most clients ignore both marks, and the tables hold billing data. |
| Never answer stale by default | Rejected: reads must continue while the registry is missing or stale. |
| Ask the replication state machine whether the registry is valid | Rejected: a replica without a quorum need not have read the registry. |
| Let the replica read the registry itself | Chosen. |

The check runs only after every replica has failed to confirm a read. Queries share it, and reuse its result for 1 s. The last round waits
2 s for a leader, which is longer, so a cached result cannot refuse a read just after the registry was lost. The journal's position is taken
before the registry is read, or a working leader would make the registry look stale.

## Cost

A registry that takes over 2 s to read counts as unreachable, and so does one that the node is cut off from. The answer is marked in both
cases. A replica that is older than a rolled-back registry cannot see the rollback, and refuses the read.
