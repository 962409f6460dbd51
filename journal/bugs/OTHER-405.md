# OTHER-405: two valid statements got permanent errors

**Found by** a model that wrote none of the code, on real processes.

| Statement | Cause | Fix | Test |
| --- | --- | --- | --- |
| `FREEZE` of a view's target beside a frozen replica got code 394 | It returned the cancellation of its archive. | Code 242, as for DDL | `TestArchiveThatTimesOutIsRetryable` |
| `DELETE ... IN PARTITION` failed for a row of another partition | Its check was a query of the whole table. | [The new check](../stored-expressions.md) | `TestStatementsCheckTheStoredRows` |

**Cost.** None.
