# One node that calls all others

## Status and DDL

On an idle cluster of 999 nodes, `status` reported running coordinators as down. Its node opened a TLS connection to every other one within 2 s, while its
checks of the coordinators had 1 s. The notification of a DDL statement did the same within 1 s.

| Option | Connections of the caller, at 999 nodes | Outcome |
| --- | ---: | --- |
| One node of each shard answers for its replicas | 333 | Rejected: most of the handshakes remain. |
| Fewer concurrent calls | 998 | Rejected: a frozen zone then costs one timeout for each batch. |
| **The first 32 nodes directly, and a relay for each further 32** | 63 | Chosen, as `foundation/fanout`. |

A relay returns only responses, and the caller asks each remaining node itself. Errors therefore keep their meaning, and a relay of 76083bc, which lacks the
method, needs no special case. A cluster of up to 35 nodes makes the same calls as before. `TestLoadGrowsWithNodeCount` bounds the nodes that one node calls at 45 of 300.

**Cost.** A frozen relay delays the first request by 1.5 timeouts. With 120 nodes and TLS, one run: `status` took 0.14 s, and 5.1 s with a frozen relay, which it
alone reported. `CREATE DATABASE` then took 1.7 s. `status` no longer tests the link from its own node to each of the others.

**Open.** A statement on a table still waits for each shard's leader with a call of its own. Beside many nodes of 76083bc, the calls are direct.

## Queries

A query over 333 shards took 2.5 s on almost no data. The experiment has 999 executors in one process on one shared core, with TLS, and reads one row of each shard.
The first handshakes delayed the answers beyond 400 ms, so the coordinator started each shard on all three replicas. After 30 s, the pool had closed every connection.

| Three coordinators, one query each | Change | Before | After |
| --- | --- | --- | --- |
| First query: new connections | The 400 ms grow by 2 ms for each further target | 996, 996, 878 | 332, 332, 332 |
| Its time, s | | 2.9, 2.9, 1.4 | 1.0, 0.8, 0.6 |
| After 31 idle seconds: new connections | The last connection to a node lasts 5 minutes | 948, 922, 931 | 0, 0, 0 |
| Its time, s | | 1.8, 1.5, 1.6 | 0.06, 0.05, 0.05 |

**Cost.** With 333 shards, a frozen replica delays the first query by 1.1 s instead of 0.4 s.

### Relays for queries

A node's first query still needed a handshake for each shard, and a load balancer that spreads rare queries over 999 nodes always pays for them.
Real processes with TLS shared four cores of a busy machine, and ran the two dashboard queries on almost no rows. CPU milliseconds for each query, from one run of 24 coordinators:

| Shards | Coordinator: first query | Its next one | All nodes: first query | Its next one |
| --- | ---: | ---: | ---: | ---: |
| 10 | 22 | 6 | 82 | 42 |
| 40 | 80 | 11 | 253 | 105 |
| 48 | 127 | 17 | 392 | 170 |
| 49, through relays | 37 | 9 | 321 | 147 |

So a shard costs its coordinator 2 to 2.6 ms without a connection, and 0.3 ms with one. At 333 shards that is 0.7 to 0.9 CPU-seconds on one node. The shard's own 3 ms are spread
over its three machines: compilation and pruning, the confirmation by both followers, and waking threads. I had suspected those, and left them alone.

| Option | Outcome |
| --- | --- |
| Keep connections to all shards open | Rejected: their count grows with the square of the nodes. |
| A cheaper handshake, without the post-quantum key exchange | Not tried: it would weaken TLS, and the cost would still grow with the shards. |
| Fixed relays, which are always connected | Rejected: each would take part in a third of all queries. |
| **√n relays, which each shard chooses differently** | Chosen. A node calls at most 2√n others, and every query connects √n relays to their groups. |

A relay coordinates its group with the usual failover. If it fails, or a shard has large states, the coordinator reads that group directly, so errors and the exchange need no
second form. `TestRelaysBoundCallsOfCoordinator` counts 9 calls of the coordinator at 100 shards.

**Open.** Streamed rows, subqueries that run during planning, and tables with several references are read directly. A cancelled stream still closes its connection.

## Start and idle time

With the cluster file of 999 nodes, TLS and no table, a node that cannot vote used 0.13 CPU-seconds in its first 2 s, and then 0.6 to 0.8% of a core.
Its profile of 20 s had four samples, and showed nothing to remove.
