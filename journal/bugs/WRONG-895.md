# WRONG-895: a lagging node read a stored table as the Null table that had its name

**Found by** a test for the remainder of [WRONG-216](WRONG-216.md), on real processes.

**How it showed.** A node is paused while a `Null` table is dropped, a `MergeTree` table takes its name, and an insert is acknowledged. A `SELECT` that reached the node as it resumed
succeeded without a row, in 3 of 3 runs.

**Cause.** Shards refuse the plan of an outdated definition, but the read of a `Null` table reaches none.

**Fix.** That of WRONG-216, with its cost: the statement confirms the catalog, and compares the UUID and the version of the table.

**Test.** The last case of `TestLaggingNodePlansWithCurrentColumns`.
