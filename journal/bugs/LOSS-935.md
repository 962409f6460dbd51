# LOSS-935: a table that an isolated pair had missed started an empty history

- **Found by:** A model that wrote none of the code, on real processes, in a test of the fix of [LOSS-202](LOSS-202.md).
- **How it showed:** In a cluster of two shards, s1r2 and s1r3 froze. A copy of s1r3 and s1r1 created a table, saved 50 rows in it and stopped, and the registry was wiped. The resumed pair learned of the table from shard 2 and took inserts. A sequential read had 10 of 60 acknowledged rows.
- **Cause:** [Isolation](../isolated-replicas.md) is state of a group, so a group that was created after the pause was `verified` and not isolated. And `mayHaveMissedReplacement` took two empty journals for a group that had not started, although the catalog recorded its start.
- **Fix:** A group that a running node creates inherits `Host.IsIsolated`, which the catalog's voter reports too. The rule also counts `Evidence.IsStarted`.
- **Cost:** One more case of the documented wait: both replicas are isolated, the third is absent, the registry is damaged, and the catalog records the start. A table that has not started never waits, so `CREATE TABLE` does not.
- **Test:** `TestTableThatIsolatedPairMissedWaitsAfterWipe`, which fails without the fix.

## What remains

A node without tables has no group that could record the isolation, so the same faults still fork the first table of a cluster. `TestExpectedFailureIsolatedPairWithoutTablesMissesFirstTable` shows it. A fix needs isolation state of the host, with a confirmation that ends it. None was attempted.

By reading, two more cases escape: the pair's catalog has the table but not yet its start, or another group of the node has had a leader before the node learns of the table.
