# LOSS-37: loads skipped the values of a column, and client.command doubled rows

**Found by** an independent test of the fixes of [LOSS-15](LOSS-15.md), [LOSS-16](LOSS-16.md) and [WRONG-14](WRONG-14.md).

| Input | Cause | Now |
| --- | --- | --- |
| pandas' `split` JSON with a misspelled name in `columns` | The name was skipped, where 9e569eb had used its position | Refused if the list is as long as that of the insert |
| A Parquet or Native map, or a JSON array of objects, for columns such as `geo.country` | It was an unknown field | Refused |
| `geo.country` for a Tuple column `geo`, outside CSV | The same | Refused, unless a header also has `geo` |
| `client.command("INSERT ...")` of clickhouse-connect into a `MergeTree`, after a lost response | The driver repeats the request without telling the application | Code 319 if the node has seen that `query_id` |

The `query_id` as a token would cover every node, but a program that reuses one ID would lose equal inserts. The node therefore refuses, and only the first request of a
connection whose ID is a UUID among those of its last 1,024 such inserts.

**Cost.** Those loads need another shape or a column list. A JSON row with both `geo` and `geo.country` is refused too. A program that reuses one UUID as its `query_id`
gets code 319 once on a new connection.

**Limit.** The repeat is still stored again if it reaches another node, a restarted one or a used connection. A token prevents that.

**Tests.** `TestValuesOfColumnsAreNotSkipped` and `TestRepeatedCommandIsStoredOnce` fail without the fix. `TestExpectedFailureOfCommandRepeatedOnOtherNode` shows the limit.
