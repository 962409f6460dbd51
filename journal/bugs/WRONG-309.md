# WRONG-309: A retry into a Null table is stored again once its view has another name

- **Found by:** Three models that wrote none of the code, by scripts, and a design review by reading.
- **How it showed:** After `RESTORE ... AS`, or `DROP VIEW` and `CREATE` under another name, every retried token doubled its rows.
- **Cause:** The stored token contained the present name of the view.
- **Fix:** It contains a label that the target keeps, and that `RESTORE` and a replacing view inherit. The label of a view of v0.4 is its name, so those tokens match. Before finalization, a `RESTORE` that renames such a view is refused. A table that v0.4 has restored under another name has no record of the former one, so its older tokens still do not match. [The decision](../null-table-identity.md) has the options.
- **Cost:** About 150 bytes for each view in the definition of its target.
- **Test:** `TestStatementsOnThreeShards/tokens` (`test/backups`), `TestNullTableHasOrdinaryIdentity/renamed`, `TestNullTableRetriesAcrossUpgradeFromVersion4`
