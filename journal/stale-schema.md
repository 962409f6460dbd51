# Inserts on a node that lacks the latest DDL

**Problem.** DDL succeeds when two nodes of each shard have it. Under a one-way partition, the history check saw the third
answer a valid query with a permanent "unknown column". Following that path showed a worse case: such a node skips the new
column of a `JSONEachRow` insert as an unknown field, and acknowledges the rows without its values.

| Option | Result |
| --- | --- |
| A lease on the catalog, without which a node refuses | Not built. Every insert of the cluster would depend on shard 1. |
| Refuse every insert whose table version is behind its shard's | Not built. Each `DROP PARTITION` would fail the inserts in flight. |
| Confirm the catalog when a field was skipped | Not built. Loaders that always send extra fields would depend on shard 1. |
| Read the schema from the insert's own shard, only when a field was skipped or the input was refused | Built first, and removed. An insert that named a column which had been dropped and added again lost its values, and one into a moved `Distributed` name reached the old table. Queries needed a guard of their own for `SELECT *`. |
| The shard refuses a request that was planned before the last change of columns or names | Chosen. It costs one comparison, and `DROP PARTITION` does not trigger it. |

After that refusal the node confirms its catalog, and plans a query again. The input of an insert is gone by then, so the node keeps the
decoded rows only if they lack nothing: the insert listed its columns and all remain, or columns were only dropped, or only added while no
field was skipped. Otherwise it returns code 242. Failing every insert would be simpler, but a native client holds a batch open for
seconds, so each `ALTER` would fail most live inserts.

Input that does not parse also confirms the catalog first. While the catalog is unavailable, bad data therefore gets a retryable error.
