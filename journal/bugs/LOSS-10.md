# LOSS-10: an export changed values, or could not be loaded

**Found by** an independent test of the operator's tools.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After an export and a load, `MATERIALIZED now()` and UUID columns had new values. | `SELECT *` omits them, and no insert could supply them. | ClickHouse's two settings for this now accept 1, and the runbook uses them. Native input that has such a column is refused without the setting. | `TestExportKeepsMaterializedValues` |
| `SHOW CREATE TABLE` of a table from 7db1556 was refused. | It printed settings and codecs that were stored without effect, and that `CREATE TABLE` refuses now. | They are omitted. | `TestUnfinishedOperationsComplete` |
| A decimal above its precision could be exported, but not loaded. | `INSERT ... SELECT` did not check the range. | See [WRONG-14](WRONG-14.md). | |

Simply accepting the values would have caused wrong answers: reads skip partitions on the assumption that `date MATERIALIZED toDate(time)` holds in every row.
An insert that supplies such a column therefore computes it too, and fails if they differ. Rewriting `MATERIALIZED` to `DEFAULT` in the exported definition needs no setting, but
breaks every insert without a column list.

**Cost.** An export without the first setting still omits the columns, as in ClickHouse.
