# WRONG-44: two fixes of the planner changed right answers

**Found by** an independent test of the fixes of [WRONG-16](WRONG-16.md) and [WRONG-17](WRONG-17.md), against ClickHouse 26.7.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `count(t.*) FILTER (...)` skipped NULLs | The asterisk was expanded, as ClickHouse does without `FILTER` | `count` drops any asterisk before `FILTER`. Other functions keep theirs. |
| `hostName(), count() ... GROUP BY ALL` returned no row for no input | `hostName()` was always a key | It is a constant if one node reads the source |

Over several shards `hostName()` differs between rows. It stays a key there, so no input gives no group. The fixes have no cost.

**Tests.** `internal/statements/query/testdata/guards.txt` has ClickHouse's answers, and fails without the fix. `TestQueryPlans` generates variants.
