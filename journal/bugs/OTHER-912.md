# OTHER-912: The check of copied positions refused the asterisk of another table

**Found by** a model that wrote none of the code, on real processes. It was a regression of the fix of [WRONG-820](WRONG-820.md).

**How it showed.** After a change of columns, `INSERT INTO t SELECT * FROM staging WHERE id NOT IN (SELECT id FROM copy)` got code 36.

**Cause.** The fields were compared with every restored copy that the statement read.

**Fix.** They are compared only with a copy that the `FROM` clause or a join of their branch can read. A view, a `WITH` item and a table function count as reading it, and a qualifier of the asterisk is ignored.
Those statements still need a list of columns.

**Test.** `TestStatementsOnThreeShards/positions`.
