# Duties that one node had, although any could perform them

**Problem.** [HANG-303](bugs/HANG-303.md) and [HANG-308](bugs/HANG-308.md) were two cases of one mistake: work was tied to a fixed node so that it is done once, and stopped with that node.

**Method.** Every loop that a node starts was read, and every comparison with shard 1, replica 0 or the leadership outside the state machine.

**Decision.** `foundation/takeover` has one rule. The candidates have ranks, and each acts once it has seen the duty without progress for its rank times a step. After an attempt its clock starts again.
The candidates for the cluster are the 15 nodes of the first five shards, in the order s1r1, s2r1, ..., s1r2. Those shards are the catalog's voters, so no other node could commit anything without them.
The candidates in a shard are its leader and then its followers. All these duties were already safe to repeat.

| Duty | Was | Is | Step |
| --- | --- | --- | --- |
| Deliver the insert queue | The leader | The shard | 2 s |
| Remove an abandoned seal | Shard 1 | The cluster, after 20 s | 2 s |
| Cancel an expired replacement, drop a canceled copy | Shard 1 | The cluster | 2 s |
| Finish deletes and expiries | The first node | The cluster | 5 s |
| Repeat the record of a delete in a backup destination | Shard 1 | Part of the former | 5 s |
| Supply the condition for that record | Shard 1 | The node itself, then any candidate | None |
| Finish an abandoned archive | The first node | The cluster, after 20 s | 5 s |
| Start the periodic archive | The first node | The cluster | 20 s |

**Options.**

| Option | Why not |
| --- | --- |
| Every node acts | 999 nodes would propose one entry at once, and each would ask all others about a delete. |
| A lease in etcd | The duties must continue without a registry. A holder that reaches etcd but not its work would keep the lease. |
| Act if the earlier candidates do not answer | It misses a node that answers, but has a full disk or one broken link. That was HANG-303. |

**Wrong guess.** That the catalog shows all progress. An archive or a rewrite can take an hour without an entry, so all 15 nodes would join it, and each would send its steps to every node.
For those two duties, a candidate first asks the others whether one is inside an attempt (`engine/long_duties.go`). An attempt that hangs therefore keeps the duty until its timeout.

**Left as they are.**

| Duty | Node | Why |
| --- | --- | --- |
| Record that a deduplication window has passed | Shard 1 | It needs an answer of every shard, so also of shard 1, whose three nodes each try. |
| Record a new shard in the catalog | Its first replica | It needs all three nodes of that shard. |
| Begin an expiry, record a forced restore, balance streams, consume from Kafka | Each leader | They pass on with the leadership. A leader that reaches its followers and etcd, but no voter or no broker, keeps them. The status reports all but the balancing. |
| Drop the staging tables of an interrupted `RESTORE` | The node of the statement, at its next start | No other node can tell a dead statement from one that runs for hours behind a broken link. The tables only take space. |
| Compare the keys of the coordinators for a metric | Shard 1 | It is a sample for monitoring, and `lodestone status` checks the coordinators from any node. |
| Bind a released stream | Every node of its shard | It needs that shard. |
