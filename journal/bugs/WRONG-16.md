# Four wrong answers of joins

**Found by** an independent test of the queries, against ClickHouse 26.7.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `ANY INNER JOIN ... WHERE day = x` gave 0 rows for 100 | No filter moved before this join, which kept one row of any day | A condition on one side moves to that side |
| `Bool` joined with `UInt8` matched every nonzero value, and a `UNION` turned them into 1 | The common type is `Bool`, and `CAST` normalizes | The planner uses the implicit conversion of `if`, which keeps the value, now also within arrays and tuples |
| `count(c.*)` counted unmatched rows | Any asterisk was dropped | A qualified one is expanded |
| `db.t.id` named the aliased side of a self-join | Only `t.id` preferred the table without an alias | Both do |

A first version made the common type `UInt8` within arrays. That left `arrayConcat([true], [2])` wrong, so the conversion itself was corrected.
Saved rows and keys keep the old values (`expr.Options.IsVersion2`).

**What differs.** ClickHouse's optimizer also moves a condition on a computed column of a subquery, or the common part of an `OR`, before an `ANY` join. Lodestone joins first,
as the query is written. The manual lists that.

**Cost.** A union or `USING` key of type `Bool` can hold a value above 1, as in ClickHouse.

**Tests.** `internal/statements/query/testdata/planning.txt` has ClickHouse's answers, for 1 and 4 shards; these cases fail without the fix. `TestQueryPlans` generates variants against ClickHouse.
