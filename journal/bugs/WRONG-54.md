# WRONG-54: a query read one table at two positions

**Found by** an independent test of the core. A query that names a table twice (`UNION ALL`, a self-join, an `IN` or scalar subquery) could return or copy part of a concurrent insert.

**Cause.** Each reference opened its own snapshot. Each also resolved its name anew, and `skip_unavailable_shards` could omit a shard for one reference only.

**Fix.** A name is resolved once. The first read whose result is consumed pins its replica and state (`shared_state.go`), and later reads accept no other state.

- The replica retains the snapshot under a lease (`lease.go`), because a merged part can span the first position. The lease has its own stream, since a `LIMIT` closes that of the read.
  It takes no scan slot. It ends with the statement, with its connection, or after 30 s without renewal.
- Until a result is consumed, failover is unchanged. Afterwards another replica opens its files up to the pinned index, and must show the same table version and row digest.
  The digest covers each partition's block range, row count and sum of attempt IDs, so merges do not change it. A position would change with every election.
- If no replica can show that state, the query gets the retryable code 369. A shard is omitted for all references or for none.

**Failed attempts.** None.

**Cost.** One more round trip and connection for each remote shard of a table that is named twice. A table in an `IN` or scalar subquery pays that too, because those run before
the references are counted. The files of such a snapshot stay on disk until the statement ends. The loss of the pinned replica fails the query if the others have
merged a later insert into the pinned rows, or dropped some. Other queries are unchanged. The fragment has new fields, in peer protocol 5.

**Reads by node.** `clusterAllReplicas` and `read_scope = 'replica'` pin one state of each node. At first that was independent of the pin of its shard. Now a node without a pin
takes that of its shard, and a shard without one takes that of its nodes. If those have shown different states, none matches them all, and the query gets code 369.
A statement without a read by shard still shows each replica's own state.

Beside four inserting clients, a comparison of the two counts was wrong in 236 and 232 of 300 queries on 2fafad6, and in none now. With the shard read first, none was refused.
With the nodes read first, 60 and 53 of 300 got code 369 in two runs. `TestNodeAndShardReferencesSeeOneState` and `TestNodeAndShardReferencesFailWithoutEqualState` fail without this change.

**Tests.** `TestTableNamedTwiceIsReadAtOnePosition` on real processes, and `TestReferencesSeeOneState`, fail without the pins. `shared_state_test.go` also covers failover and the end of
a lease, and `TestRowDigestIdentifiesRowsOnEveryReplica` the digest.

**Review.** An independent check found the two tests of reads by node stricter than the expected failure that they replaced, and saw their seven mixed queries fail with the change reverted.
