# WRONG-300: ten causes of wrong SQL answers

**Found by** a model that wrote none of the code, by comparing queries on three shards with ClickHouse 26.7. 26 cases of plain use succeeded with another result.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A view's target had the zone of its source until an archive, so filters and days were wrong. So had an `ALIAS` and the default of `dictGetOrDefault`. | `CAST` keeps the zone of its argument, and the planner only overwrote its record of the type. | `requireCastType` gives an expression exactly the type. No code overwrites a type. |
| A projection computed days in the zone of its key, and answered for offsets of 45 minutes from ten-minute keys, and for Monrovia before 1972. | It assumed that 900 s divides every offset, and listed exceptions. | [A proof from the offsets of both zones](../proven-rollups.md#projections). The key gets the column's type first. |
| Six accepted views depended on the batches. `sum(price * 2)` of a `Decimal` was refused. | The check was a list of exceptions. | [A list of proven forms](../proven-rollups.md#views). A view multiplies each row. |
| An `ALIAS` changed sums, subtotals and `arrayJoin`. | The binder replaced it by its expression before the rewrites. | It is an identifier until it enters a step, so a filter on it still reaches the scan. |
| `anyLast` returned an earlier insert. | [WRONG-302](WRONG-302.md) | |
| `quantileMerge` took the level of its state. | It copied all omitted parameters. | It copies only those that the encoding or the function needs. |
| With `read_rejected_inserts`, every lookup in a dictionary gave the default. | The setting applied to all reads of the statement. | The source of a dictionary is exempt. It then shares no snapshot, and skips the cache. A subquery that turns the setting on, which was ignored, is refused. |
| `JSONExtract` read `90.0` as 90 ticks. | The float was printed as an integer. | Function version 5. Stored expressions of version 4 keep their values. |
| A constant key had no subtotal without an aggregate function. | ClickHouse removes it only with one. | The same rule. |

The same report had four smaller differences:

| How it showed | Fix |
| --- | --- |
| `POPULATE` counted the superseded rows of a `ReplacingMergeTree`. | It is refused for a source that combines rows. `status` names existing views. |
| A summed `Int64` or `UInt64` wrapped, because the range check followed the sum. | A second sum, of floats, shows the wrap. |
| An insert filled a renamed column under a name that an `ALIAS` had taken. | The alias ends the former name. |
| A `FREEZE` got code 47. | [OTHER-420](OTHER-420.md) |

**Cost.** `FINAL` over 6 million rows and 3 million keys with two 64-bit sums, on 4 shared cores, as the fastest of 7 runs in three alternating pairs: 205, 186 and 207 ms before,
and 238, 269 and 241 ms after. A sum of 128 bits was tried first: 383 and 581 ms beside 173 and 263, and 482 beside 438 on a busier machine. A query that skips the combining is unchanged.
A projection no longer answers for the few zones in which it was right without the proof, such as hours for the days of `America/Goose_Bay`. An upgrade keeps its states unless it calls the corrected `JSONExtract`.

**An attempt to recover that cost** was dropped. An aggregate function counted the wraps itself, in a second array that it allocated at the first one, and had a tuple of the sum and that count as its state.
The three nodes' CPU milliseconds for the same query, as the least of 7 runs in four alternating rounds on 3 shared cores: 431, 422, 356 and 408 for v0.4; 698, 695, 523 and 707 with the floats;
560, 542, 553 and 654 with that function. It recovered about a third of the gap, because the counts still travel with the states between threads. Shards of v0.4 lack the function,
and a `Nullable` column cannot have a tuple, so the floats would have had to stay beside it.

**A choice.** The exact cast first made a target's `day DEFAULT toDate(hour)` read the column's zone, unlike ClickHouse and v0.4. [WRONG-530](WRONG-530.md) reversed that.

**Left.** The function `sum` wraps at 64 bits, as in ClickHouse, so a view that passes 2^63 within one archive stores the wrapped total without an error. An archive that failed instead could never finish. [WRONG-532](WRONG-532.md) corrects it before a conversion to a wider type.

**Tests.** `TestExactAnswers` (against ClickHouse), `TestShortcutsChangeNoAnswer`, `TestOnlyProvenFormsOfAggregatesAreAccepted`, `TestStoredExpressionsKeepValuesOfFormat4`,
`TestRefusedDefinitionsKeepTheirRowsAndAreReported`, the lookup in `test/queue`, and the two [property tests](../proven-rollups.md#the-property-tests).
