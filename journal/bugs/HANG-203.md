# HANG-203: with one replica down, the source of a view refused DELETE and drops

**Found by** a model that wrote none of the code, by reading the manual, which documented it.

**How it showed.** `DELETE`, `TRUNCATE`, the drop of a recent partition and the backup of a target got code 242 until the replica returned. So one dead disk blocked an erasure.

**Cause.** An archive waited for all three replicas, on [the belief](../materialized-views.md) that an ordinary fork can abandon what only two have. It cannot: without `--assume-lost`, `Decide` adopts
only a history with every entry that two replicas have journaled. The model had shown only that an archive must wait for *some* sync.

**Fix.** From cluster format version 5, each step needs two replicas of each shard, and one of those writes the rows. It waits for the third as long again as the two took, at least 1 s, unless that is suspected.
The replica that has missed an archive is in the state of an old disk, for which the rules existed: a query names the table version at which it was planned, and a replica serves it only after it has logged that.

**Cost.** If both replicas with the archive are lost before the third has caught up, the forced restore loses its rows in the target. Those include up to 30 minutes of inserts from before the third went down.
So the periodic archive and that of the TTL still wait for all three, and so does one that `--abandon-ddl` has interrupted.

**A key of the target that fails.** One row for which `PARTITION BY` or `ORDER BY` of the target failed made every archive fail, and so every drop and `DELETE` of the source. The insert now computes such a key, and fails as in ClickHouse.
It decides that from the target's present definition, so it covers existing views. A key that cannot fail, such as `toYYYYMM(day)` or `id % 16`, costs one lookup for each view and batch, which was not timed.

A row that is stored already still blocks the archive, until the operator copies the target and drops it with its view. `status` names the error. Storing the row under a default key was rejected: reads skip partitions and granules by their keys, and would miss it.

**Tests.** `TestInsertFailsForKeyOfTarget`, `TestStatementsArchiveWithoutOneReplica`, `TestRunOnQuorum`, and `TestViewCountsEachInsertOnce`, which required the refusal before.
