# Changing a column without a rewrite

Migrations rename columns, add enum values, widen integers and change defaults while loaders run. ClickHouse rewrites parts for most of that. Here a rewrite
would have to reach every replica, every detached part, the insert queue, salvage and backups, and a retry across the change must count once.

## A wider type

| Option | Result |
| --- | --- |
| A new column ID with a default that converts the old column | The old column could never be dropped, and its ranges would not prune. |
| Rewrite the parts | A second long-running mutation, and backups would still need a conversion. |
| **Keep the ID, and convert at the read** | Chosen. A part names its own types, and a merge writes the current one. |

So only a conversion that is total and keeps every value is accepted: a read cannot fail, and ranges convert with their values. A key can only get more enum values or
`LowCardinality`, because its bytes order the parts and name the partitions.

The content hash of an insert covers the bytes of its values. A column is hashed in the oldest of `Column.EarlierTypes` that holds the supplied values, so a retry has
the hash of its first attempt.

A delete is compiled with the types of its own version, because `x + 1` or `toString(x)` can differ after the change.

## A changed default

A part that lacks an added column computes it at each read. ClickHouse uses the current default, so old rows change with it, unless they were merged. Replicas merge at different times, so that
would make them disagree. `Column.PartDefault` keeps the expression of `ADD COLUMN`, with the IDs and types of its inputs.

## A rename

Parts and hashes use IDs, so only inserts by name are affected.

| Option for an insert that uses the former name | Result |
| --- | --- |
| Skip the field, as ClickHouse does for JSON | Loses values silently, and gives the retry another hash. |
| Refuse it | Stops every loader until it is deployed again. |
| **Store it in the renamed column** | Chosen. `Table.FormerNames` holds until another column takes the name. |

## Refusals

| Refused | Reason |
| --- | --- |
| Giving a recently used name to another column, in a table that deduplicates by content | The same bytes would be other values, and a retry would be stored again. |
| A change that the partition of a row depends on | A retry could reach another partition than its first attempt. |
| A change of an input of `DEFAULT now()` and the like, in such a table | Their values are part of the identity. |
| A change of a column that an unfinished delete reads | Replicas apply it at different times. |
| Moving a column, or making it `MATERIALIZED` | An insert without column names would change its meaning. |
| Removing the deduplication window with which a table was created | Block IDs depend on it. A window can be added, and an `insert_fallback_token` then acts as a token. |
| Changing `insert_queue` | Rows can be waiting in the queue. |
