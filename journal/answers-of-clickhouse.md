# Matching ClickHouse where its rule is an accident

**Problem.** Twenty statements succeeded with another value, type or name than in ClickHouse 26.7. About 170 neighbouring statements were compared to find each rule.
`test/differential/testdata/special_cases.sql` holds the results. Five further statements keep their answer, which the docs list.

| Case | Choice | Tried or considered |
| --- | --- | --- |
| The order of a `LEFT JOIN` | Each unmatched row is emitted between its neighbours. A right side of up to 1 MiB is copied once, after a row of defaults. For a larger one, each chunk is. | Always copying each chunk: 1.87 s against 1.37 s before, for 20 million left rows of which half match, on loaded cores. With the single copy, it is 10 to 19% slower than before. |
| Two columns of a subquery with one name | The first, or the second if either is a constant | "The last if one is a literal" failed on 5 of 13 neighbours. Constants must pass through subqueries, and `materialize` is none. ClickHouse contradicts itself under `GROUP BY`, which is documented. |
| `argMaxIf` of a tuple | `assumeNotNull` after the aggregation | Another accumulator changes the state that shards of the previous release send. |
| A scalar subquery of one tuple | Only its fields become nullable | A `Nullable(Tuple)` constant matched the types, but `IN`, `has` and `[t]` then failed, although they had worked. |
| An array added beside `n.a` | An ordinary `DEFAULT` over `n.a`, so that `n.a` cannot be dropped first | A new stored field would wait for the cluster format, and a drop of `n.a` would change saved rows. |
| Times after 9999 | Only the text is clamped | Clamping `toYYYYMM` would make a filter disagree with the partitions of older keys. |
| Letters of two sizes | Folded if they map back, and for the capital sharp s | Folding all made the Kelvin sign match `k`, which it does not in ClickHouse. |
| A parameter with a fraction or a time of day that its type lacks | Refused unless that part is zero | ClickHouse also refuses `.000`, which loses nothing. |

**The cost of the order.** `BenchmarkLeftJoin`, in ms on one loaded core, three alternating runs:

| Right side | Unordered (76083bc) | Ordered | Ordered, with the lookup path |
| --- | --- | --- | --- |
| 1,000 unique keys | 231 to 254 | 259 to 309 | 184 to 207 |
| 200,000 unique keys | 498 to 532 | 584 to 613 | 473 to 518 |
| 1,000 keys with two rows each | 322 to 348 | 396 to 415 | 365 to 399, by the general path |

A left join with unique keys, or with `ANY`, has each left row once, so it passes the left columns on without a copy and needs no list of pairs.
A flag for plans whose order cannot matter was not built: it needs a list of the aggregates that ignore order, a field in the plan, and a second way to emit rows.

Scalar corrections take function version 4. `LowCardinality` in a result type changes no vector, so shards of two releases can differ in it: `TestCorrectedTypesKeepValuesAcrossBuilds`.
