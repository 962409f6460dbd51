# WRONG-531: an upgrade changes the derived rows of a view that calls a corrected function

**Found by** a model that wrote none of the code, in a rolling upgrade from v0.4. `JSONExtract('90.0', 'DateTime64(3)')` in a view, or in a default of its target, gave 90 ms before the upgrade
and 90 s after it, for the same insert. Archived rows keep the former, and so do direct inserts into the target. The new value is ClickHouse's.

**Cause.** The derived rows are a part of the plan of a query, which has one function version, and each shard compiles it with its own. Only the views of input tables use `View.FunctionVersion`.

**Fix.** The planner binds a view's query, and each default and key of a table, with its own version. A call that version 5 has changed gets the name `JSONExtract@`, whose empty time zone
v0.4 ignores, and which this release compiles with version 4. A coordinator sends its function version, and a shard runs a plan without one, which is of v0.4, with version 4.
A `Rollup` stores `function_version` from cluster format version 5. `MODIFY QUERY` renews it, after an archive of the earlier rows.

The same mistake made `FINAL` separate rows whose stored sort keys are equal, and could move a row to another slice of an archive. Projections need no version: they
cache the values of queries, and their ID changes with those.

**Options.** A new field or function for the version would be ignored or refused by shards of v0.4. Version 4 for all queries until finalization would still need such a name afterwards.

**Cost.** The cached states of a view with such a call are computed again. `expr.QualifyByVersion` must list each later correction. `status` names no view with an earlier version.

**Test.** `TestViewsKeepFunctionVersionThroughUpgrade`.
