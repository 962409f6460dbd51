# When a read may be stale: additions

Commit 4651145 added this text to [the entry](../stale-reads.md). It describes that commit, whose work is not in the product.

The check runs only after every replica has failed to confirm a read. Queries share it, and reuse it until 1 s after its start. The last round waits

## A timeout is no outage

At first any error of that read, or a duration over 2 s, counted as unreachable. An overloaded replica therefore answered stale beside a healthy
etcd, which the history check caught. Overload is also when confirmations time out, so the two conditions were not independent.

| Option | Outcome |
| --- | --- |
| A longer timeout | Rejected: more load exceeds any, and every read in a real outage would wait for it. |
| Take one "no leader" or one refused connection for an outage | Rejected: overload causes elections in etcd, and a reconnection has up to 1.2 s of backoff. |
| Require 20 refusals in sequence from every member, 100 ms apart | Chosen. Load only delays a count. Once an outage is known, one refusal from each member confirms it. |

Silence becomes a refusal when gRPC has given up the connection, after 10 s without a byte and an unanswered ping of 2 s, and then a new one,
after 5 s. The read also omits the lineage now, whose renewal after a wipe needs writes and could fail by itself. A result used to live for 1 s
from the end of its check, so a slow check could report damage that had long been repaired.

The first read in an outage of etcd waits 2 s, and in a silent one reads get a retryable error until gRPC has given up: 18.0 and 18.6 s with every member paused. Both apply only to a shard
without a leader. A replica that is older than a rolled-back registry cannot see the rollback, and refuses the read.
