# SETTINGS in a nested UNION, and ONLY JOIN

**Found by** a review of the parser (LEAD-07), and reproduced by an independent test of the clients.

**Symptom.** In a subquery, `a UNION ALL b SETTINGS limit = 3` applied the setting to both branches. `t ONLY LEFT JOIN b` ran as a left join of a table with the alias `ONLY`.

**Cause.** The parser moved the settings of the last branch to every union, where ClickHouse does so for the outermost query only. It did not know `ONLY`, the old spelling of `ANTI`.

**Fix.** Only the query of a statement takes the settings of its last branch. The settings of a branch also apply to the common table expressions that it shares. `ONLY` is `ANTI`.

**Cost.** `ONLY` needs `AS` to be an alias. A setting that holds for a whole statement, such as `read_scope`, is refused in a nested last branch.

**Tests.** `internal/statements/query/testdata/planning.txt` has ClickHouse's answers, for 1 and 4 shards; these cases fail without the fix. `TestQueryPlans` generates variants against ClickHouse.
