# WRONG-306: a DELETE succeeded and kept a row that its WHERE selects

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** `DELETE ... WHERE toUInt32(text) > 100 OR day = 1` kept a row of day 1 whose text was `'n/a'`.

**Cause.** The check was a query, which decided the condition from the partition. The delete evaluated it, and silently kept the row that failed.

**Fix.** [The check is the evaluation itself](../stored-expressions.md), so the statement fails, as in ClickHouse. The old check also ignored `IN PARTITION`, and refused a statement for a row of another partition.

**Option not taken.** Deleting every row of a range for which the condition always holds would make the result depend on how a replica has merged its parts.

**Not repaired.** A finished delete has erased its condition, so nothing can find the rows that v0.4 has kept. The changelog says to repeat such statements.

**Cost.** The check runs on three replicas. **Test.** `TestStatementsCheckTheStoredRows`.
