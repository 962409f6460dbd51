# OTHER-12: guards did not protect five kinds of expression

**Found by** an independent test of the fixes of [OTHER-06](OTHER-06.md), [WRONG-16](WRONG-16.md) and [WRONG-18](WRONG-18.md), which caused the first four.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `z = 1 AND c * k > 0` did not protect the column `100 / c` of a subquery | A condition that can fail stayed behind each earlier one | A copy of it moves on, which accepts the rows for which it fails |
| `is_valid AND c / k > 1` failed over `ANY JOIN` | That join disabled all guards | The same copy replaces that exception |
| `if(k != 0, rand(intDiv(1, k)), 0)` failed | The random column preceded its conditional | An argument that can fail is not evaluated |
| `WITH TOTALS HAVING` on `sum(rand())` with `AND` got code 48 | Each operand was a step | Those filters are merged first |
| `ON s != 'none' AND (toUInt32(s), k) = ...` failed | A tuple or an array cannot be NULL, so it had no guard | Rejected rows get the default key |

A condition can both need a guard and be one, so no single position is right for it. The copy is made only after an `INNER ANY JOIN` or a computed column that can fail.

**Cost.** Such a condition is evaluated twice, and the copy skips no granules. It finds failing rows by bisection, with up to two evaluations for each row if all fail; not timed.
`rand(intDiv(1, k))` without a guard succeeds, where ClickHouse fails.

**Tests.** `internal/statements/query/testdata/guards.txt` has ClickHouse's answers, and fails without the fix. `TestQueryPlans` generates variants.
