# Finding wrong answers by comparison

## The problem

A review listed 19 statements for which 7db1556 returned another answer than ClickHouse 26.7, without an error. The
differential test passed, because its grammar had been written from the implementation. The key of `USING` was always the
first column and never qualified. An array was never the second argument of a hash, and no string was invalid UTF-8.

## Options

| Option | Result |
| --- | --- |
| One more grammar rule for each reported case | Kept for queries, with each part of the case as a choice. For functions it has the first grammar's defect: it tests the signatures that its author thought of. |
| For each registered function, draw edge values until the call compiles | Found function cases without any rule. But it took 218 s on 3 cores for 29,500 equal comparisons, because few random argument lists are valid. |
| Mutate one argument of the last valid call | 62 s for 56,600, also on a busy machine. Kept, as `TestFunctions`. |

## What the tests find in 7db1556

Seed 1. `TestQueries` ran against the executable of 7db1556, on one shard. `TestFunctions` runs in the test's process, so it was
compiled with 35df120, which only moves and renames that code.

| Failing cases | `-factor 1` | `-factor 10` |
| --- | --- | --- |
| `TestQueries` | 61 of 400 | 546 of 4,000 |
| of these, `USING` | 7 | 92 |
| `*` beside an alias | 5 | 30 |
| `ARRAY JOIN` | 10 | 71 |
| an alias in a lambda | 6 | 35 |
| totals | 28 | 230 |
| literals before `::` | 2 | 28 |
| `WITH FILL` and NaN | 3 | 60 |
| `TestFunctions` | 43 of 3,964 | 442 of 40,771 |
| of these, `OrNull` and `OrZero` of dates and times | 24 | 222 |
| UTF-8 lengths and letter case | 4 | 29 |
| hashes | 0 | 20 |
| `arraySlice`, `isDistinctFrom` | 0 | 8 |

A few of the 442 were differences that are now documented. Even the larger run missed `least(1, 2, nan)`, `substringUTF8` from before
the start, and `dateTrunc` before 1970: each needs several particular values at once. The first two got grammar rules, and all
three are in `internal/sql/expr/testdata/values.txt`.

Products of written choices, run on both engines, found what neither generator did: the `WITH` of an outer SELECT hid a subquery's
column, `a AS b, b AS a` gave one column twice, `^` matched again after each match of `extractAll`, and `WITH FILL TO -2` on a `UInt32`
wrapped to 4 billion rows. They also found two regressions of the first fix: `GROUP BY a.id` no longer covered the `id` of `USING`, and
`ARRAY JOIN t.a` left the field an array.

## Dates from text

The first guess was that ClickHouse has one strict parser and `parseDateTimeBestEffort`. In 26.7, `toDateTime` and `CAST` use the
best-effort parser, but `toDateTimeOrNull` uses the strict one: `'202403'` is March 2024 for the first and 3 January 1970 for the second.
We had used the parser of inserted data for all of them. `textvalue.TimeSyntax` now selects one.

The first version also copied the refusals, such as that of `toDateTime('0')`. A stored `DEFAULT toDateTime('0')` would then not
compile. A conversion that raises errors therefore still accepts the syntax of inserted data.

## What is not copied

ClickHouse has results that are accidents: `toDecimal32OrNull('1.2.3', 2)` is 1.23, `toDateTime('1.5')` depends on the current year,
`varPop` of NaN is 0, and a join's runtime filter changes the totals of a subquery. The manual lists the differences that a user can meet, and
`undefinedCalls` excludes the scalar ones from the test.

## Data written with the old functions

Pruning uses the stored minimum and maximum of the columns that a filter names. It never matches a filter with a key
expression, and reads a partition ID only for `toYYYYMM`, `toYYYYMMDD` and `toDate` of a date or time column, which did not change. A sort key's
expression is a stored hidden column, so merges keep their order. As a check, 7db1556 wrote 100,000 rows with changed functions in both keys.
The new build added 1,000 and merged them. Three filters on the key expressions then gave the same counts and sums as over `numbers`.

## After the fixes

| Test | Seeds | Equal results | Failures |
| --- | --- | --- | --- |
| `TestQueries`, on 1 and 4 shards | 21 to 23 | 9,534 | 0 |
| `TestExpressions` | 21 to 23 | 26,625 | 0 |
| `TestFunctions` | 31 to 33 | 68,945 | 10 |

Four of the 10 were the time zone of `arrayPushFront`, which was then fixed, and one is documented. The other five remain, such as
`range(false, toNullable(2))` and a comparison of a time with `'1.5'`. A new seed with a large factor can therefore fail on such a call.
