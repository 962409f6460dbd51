# WRONG-62: a conversion to a common type kept the time zone of its source

**Found by** an independent test of the queries, as wrong values from a `UNION` of times in different zones. A comparison with ClickHouse over pairs of date and time types found the other shapes.

| Shape | Effect | Cause |
| --- | --- | --- |
| A filter over a `UNION` whose common type has no zone | `toDate(x) = '2027-03-01'` matched `2027-02-28 15:00:00` of a branch in Tokyo. | The planner converted with `CAST`, which keeps the source's zone if the target names none. The filter then moved into the branch. |
| `JOIN ... USING` with such a common type | The key and the columns of the sides had their old zone. | The same |
| `CASE x WHEN`, `coalesce` and `ifNull` with two branches and a constant choice | The result had the zone of the chosen branch. | They shared a shortcut that ClickHouse has only for `if` and `multiIf`. |

**Fix.** The planner's conversion gives exactly the common type, and the shortcut is limited to `if` and `multiIf`. Keys, TTLs and defaults that are compiled
with the functions of format 2 keep the shortcut, because saved rows depend on them. Arrays, maps, `greatest` and the keys of `JOIN ... ON` were right.

**Failed attempt.** ClickHouse is no direct oracle where types differ only in the zone. It evaluates the steps after a `UNION` in the zone of each branch, so `x` and `toString(x)`
show different times. The key of a `RIGHT JOIN ... USING` does that too, and a function of the right key of an inner join gets the left key's zone. Lodestone uses the zone of
the column's type. The test gives ClickHouse a sort and a limit after the `UNION`. `IN` and `has` differed only as the documents say.

**Cost.** A filter over a `UNION` of `DateTime` and `DateTime('Asia/Tokyo')` no longer selects the rows that ClickHouse selects.

**Test.** `TestCommonTypesOfTimes` fails without the fix in each of the three shapes.
