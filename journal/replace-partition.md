# REPLACE PARTITION that no reader sees half done

Each shard logs a catalog entry at its own time, and the copy of a day can take minutes. A reader must get all old rows or all new ones, across shards.

| Option | Result |
| --- | --- |
| Drop, then insert | Readers see an empty or partial day, and a failure leaves it so. |
| Block readers during the copy | A dashboard stops for minutes. |
| Insert hidden rows into the partition itself | Every merge, drop and recovery rule would need to know hidden inserts. |
| Copy into detached parts, then drop and attach | The attach would also show the rows that the user had detached. |
| **Copy into a hidden partition, then show it** | Chosen. Replication, merges, recovery and backups treat it as any partition. |

A first entry records the pending replacement. Each shard inserts its source rows into the partition `copy-<version>-<id>`, which reads omit. A second entry drops the partition,
spares that copy, and marks it as shown. It also sets `LastDropVersion`, so a query is planned again if its shards are on both sides of it.

A statement that removes or hides rows of the partition in either table cancels the replacement, because the shards could have copied different states. So does its timeout, if the node that runs it fails.

The costs: the rows are copied, where ClickHouse links files, and the copy does not merge with later inserts into the partition. A source or target of a materialized view is refused, because the view
would count the copy as inserted rows.
