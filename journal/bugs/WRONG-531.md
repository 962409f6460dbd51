# WRONG-531: an upgrade changes the derived rows of a view that calls a corrected function

**Open.** **Found by** a model that wrote none of the code, in a rolling upgrade from v0.4. `JSONExtract('90.0', 'DateTime64(3)')` in a view, or in a default of its target, gave 90 ms before the upgrade
and 90 s after it, for the same insert. Archived rows keep the former, and so do direct inserts into the target. The new value is ClickHouse's.

**Cause.** The derived rows are a part of the plan of a query, which has one function version, and each shard compiles it with its own. Only the views of input tables use `View.FunctionVersion`.

**Options.** A version for each expression of a plan needs a new field that shards of v0.4 would ignore.

**Test.** `TestExpectedFailureUpgradeChangesDerivedRows`.
