# Independent check of the analytical SQL

The subject is 5ad33e9a: window functions, grouping sets, `ASOF JOIN`, the JSON functions and `EXPLAIN`. The checker wrote none of it.

## Method

About 260 statements in the style of ad reports ran on 3 shards of 3 replicas, and on ClickHouse 26.7. The table had 600 rows with
`Nullable`, `LowCardinality`, `Decimal`, enum and array columns, and two columns computed by JSON functions. The statements combined the
features with subqueries, joins, `IN`, `LIMIT BY`, `DISTINCT`, totals and outer filters. 113 of them also ran through clickhouse-go on the
native port, where the row counts and all 53,634 integer and string values equalled those of HTTP.

## Defects

| Statement | Before | Now | Test |
| --- | --- | --- | --- |
| `rank` or `dense_rank` over a `ROWS` frame, usually a named window that a running sum shares | Peers had one rank, as in standard SQL | The row number, as in ClickHouse | `analytics.sql` |
| `percent_rank` or `cume_dist` with a frame | Ignored the frame | Refused, as in ClickHouse, unless it is `RANGE` over the whole partition | `TestAnalyticalRefusals` |
| `lag(cost, 1, 0)` of a `Decimal(12, 2)` | Refused, because the common type is `Decimal(18, 2)` | Accepted if the scale and the storage are the same | `analytics.sql` |
| `JSONExtract` of `"2"` as an enum | The member with the value 2 | No value, as in ClickHouse | `analytics.sql` |
| `EXPLAIN` of the target of a `Distributed` table | No scope was required, although its subqueries read the table | Code 36, as for the `SELECT` | `TestTargetOfDistributedTableRequiresScope` |
| `SELECT * FROM (EXPLAIN ...)` | A syntax error | Refused by name | `parser_test.go` |

The grammar of `TestAnalyticalQueries` missed the first two because it gives ranking functions no frame.

## Differences that stay

- ClickHouse omits the row of the set `()` when no aggregate function is used, also when only an outer query drops the aggregate:
  `SELECT count() FROM (SELECT k, count() FROM t GROUP BY GROUPING SETS (k, ()))` counts one row less than the subquery returns. Copying
  that would make a result depend on column pruning, so it is a documented difference.
- ClickHouse rounds `simpleJSONExtractFloat` differently from its own `toFloat64`, and refuses a UUID in braces. Both are now documented.
- `ASOF JOIN ... USING` of times in two zones gives `b.time` the zone of the left side. Every `USING` does, and `docs/sql.md` says so.
- `ORDER BY k, toString(k)` after `ROLLUP(k, toString(k))` has equal rows, but ClickHouse does not sort them by the second key.
- `argMax` chooses another of several equal maximums. ClickHouse does not define which.
- Some statements that ClickHouse refuses have a result, such as a `Nullable` element of a JSON path, or `RANGE 300 PRECEDING` over a `UInt8`.

## Faults and limits

The large table had 3 million rows, and each node had the default 2 GiB. No node ended unless it was killed.

| Case | Result |
| --- | --- |
| `KILL QUERY` during sliding `topK` and `quantileTDigest` | Code 394 at once |
| A growing `groupArray`, a sliding `sumDistinct`, a window over 10^9 rows or `system.numbers` | Code 241. The coordinator's resident memory peaked at 2,084 MiB over all cases. |
| `CUBE` of 12 keys, `ROLLUP` of 899 keys | Stopped by `max_execution_time`, at most 0.6 s late. The `CUBE` of 600 rows gave its 2,048,030 groups. |
| `CUBE` of 69 keys | Code 167 |
| SIGKILL of the working replica during a `CUBE` of 7 keys, and during a streamed `ASOF JOIN` | The same checksums as without the fault |
| `INSERT ... SELECT` of a running sum | The sum equals one computed with arrays |
| JSON of 1,000,000 levels; of 500,001 elements | Invalid; the right length |
| `JSONExtract` into 50 GB of `FixedString`, in a query and in a `DEFAULT` | Code 69 before the allocation |
| A window in a `DEFAULT`, a key, `VALUES`, `KILL QUERY` or `SHOW` | Refused by name |
| `EXPLAIN` of `INSERT` or `DROP` | Refused by the parser |

Roles were checked in the code only: `EXPLAIN` passes the same user and role to the executor as `SELECT`.

## Changes that 5ad33e9a made to tests

- The exception for `toInt8('12345')` in `TestFunctions` is right. It matches one error text, and `docs/functions.md` listed that refusal before.
- `ROLLUP` and `CUBE` `WITH TOTALS` of no rows were left out of `analytics.sql`. The values are equal, but the reference writes the totals before the
  header, as for a plain `GROUP BY`. Both cases are back, with a `UNION ALL` that supplies a row.
