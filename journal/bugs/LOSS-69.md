# LOSS-69: a lagging node made clickhouse-go omit the value of an added column

**Found by** an independent test of the core, which paused one node during `ADD COLUMN cost`. After its success, `AppendStruct` with a cost of 100 on that node
saved 0 without an error, in 8 of 8 trials.

**Cause.** The driver sends only the fields that the server names: in the header of a native insert, or in `DESCRIBE` over HTTP. Both came from the node's own copy of the catalog.

**Failed attempt.** Refusing each native insert that `ADD COLUMN` overtakes broke `TestAlterDuringInsert`. A second `Send` of that batch would also have omitted the value.

**Fix.** Both first read the table's version from one shard. If that is newer, or takes over 0.5 s, the node confirms the catalog. If the catalog is unavailable,
a query of the table decides, so that drivers still work then.

**Cost.** One request to a leader for each `DESCRIBE`, and for each native insert without a column list. Both wait up to 0.5 s while that shard has no leader, and 3 s more
without the catalog. A node that cannot query the table answers with code 242.

**Limit.** A node that reaches no leader, no catalog and no valid registry still names its own columns, because reads must continue there. System tables and `SELECT ... LIMIT 0` always do.

**Tests.** `TestLaggingNodeDescribesAddedColumn`, `TestLaggingNodeSendsAddedColumnInHeader` and `TestDescribeIsAsAvailableAsRead` fail without the fix.
