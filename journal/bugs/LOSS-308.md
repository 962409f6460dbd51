# LOSS-308: A retry into a Null table gets a permanent error, and one view never gets its rows

- **Found by:** A model that wrote none of the code, by scripts with clickhouse-go and with `ADD COLUMN`.
- **How it showed:** A retry with another order in a `Map`, or with the same bytes after `ADD COLUMN`, got code 117, also when a crash had left only one view with its rows.
- **Cause:** Each view identified its insert by an unordered hash of its own result. Nothing hashed what the client had sent.
- **Fix:** The insert into the `Null` table is hashed like any other, and the views save their rows under those hashes. A record of v0.4 has only the old hash, so such a retry of an insert from before finalization is still refused. [The decision](../null-table-identity.md) has the options.
- **Cost:** See the decision.
- **Test:** `TestNullTableHasOrdinaryIdentity` (`test/statements`), `TestNullTableRetriesAcrossUpgradeFromVersion4` (`test/compatibility`)
