# Clauses that were accepted and misread

## Problem

The same statements and inputs were sent to a cluster and to ClickHouse 26.7. These succeeded here with a wrong result:

| Input | Result here |
| --- | --- |
| `INSERT ... FORMAT CSVWithNames SETTINGS insert_deduplication_token = 'x'` | The clause was skipped as a title line. |
| `DROP PARTITION 2024-01-01`, partitioned by year | Dropped 2022. |
| `additional_table_filters` on the first branch of a `UNION` | Sums of 7 and 7, against 7 and 10. |
| `TTL toStartOfDay(x)` for a time in 2120 | Deleted at once. ClickHouse does that too. |

## Decisions

**`ALTER` on a `Distributed` table.** This was read from the code, and not run on ClickHouse.

| Option | Outcome |
| --- | --- |
| Change the target, as before | A column that is added there first makes the target's `ADD COLUMN IF NOT EXISTS ... DEFAULT` do nothing. |
| Give the table its own columns | Exact, but inserts and queries would need a conversion between two definitions. Not built. |
| Accept only what the target already has | Chosen. A migration that alters the target first is unchanged, and the other order gets an error. |

**Overflow in a TTL.** `toStartOfDay` has no wide result, so widening the arithmetic does not reach it. Replacing each call by
`if(argument is in range, call, argument)` triples the expression at each level. A separate guard for each call does not, and was chosen.
Guards stop at a function of several times, such as `least`, where a late argument need not be the result.

**Empty lines in one column.** They were skipped as untidy input, but ClickHouse reads them as NULL or an empty string. They now follow
the rule for lines of only separators. The cost is that a stray empty line in such a file is a row.
