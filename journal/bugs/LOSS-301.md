# LOSS-301: a DELETE whose condition needs over 256 MiB made its table unreadable

**Found by** two models that wrote none of the code, by reading and on real processes.

**How it showed.** `DELETE ... WHERE has(range(first, last), 7)` succeeded beside one large range. Every later query got code 241.

**Cause.** The check had the memory of a query, and scans and rewrites a fixed limit. They passed that error on, although they kept a row for any other.

**Fix.** [The check is the evaluation itself](../stored-expressions.md), so the statement is refused. A row that exceeds the limit later is kept and reported, which also repairs existing tables.

**Cost.** The check runs on three replicas. **Tests.** `TestStatementsCheckTheStoredRows`, `TestUncheckedRowsAreKeptAndReported`, `TestStoredFeaturesOpen`.
