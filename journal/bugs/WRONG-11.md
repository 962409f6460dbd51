# WRONG-11: DROP TABLE IF EXISTS hid a pending drop

**Found by.** An independent test of DDL and TTL.

**Symptom.** A repeated drop of a `Distributed` table and its new `CREATE` succeeded while a shard was cut off. That shard then saved an insert in the
former target.

**Cause.** A statement that found no table, and the creation of a `Distributed` table, awaited no shard.

**Fix.** The catalog's state lists the dropped names, derived from the history. `CREATE TABLE`, `DROP TABLE`, `DROP DATABASE` and `TRUNCATE ... IF
EXISTS` await the shards and the target of each earlier drop of their name.

**Other attempts.** Awaiting all shards was rejected: `DROP TABLE IF EXISTS` of a name that was never used would fail whenever a shard is down.

**Cost and limits.** Such a statement on a formerly dropped name needs two nodes in each shard of that table. The list grows by one element for each
drop.

**Tests.** `TestStatementAwaitsEarlierDropsOfItsName`, which fails on 9e569eb.
