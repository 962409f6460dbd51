# WRONG-815: a stale read of rejected inserts returned the rows of the table

**Found by** a model that wrote none of the code, as a tester, on real processes.

**How it showed.** With the registry missing, a query with `read_rejected_inserts = 1` returned all 200 rows of the table, and not 0. The runbook inserts such a result again, which would double the table. v0.4 has the bug.

**Cause.** The stale path built its own options, and omitted that one.

**Fix.** It passes the option on, and applies no missed drop to the rejected inserts.

**Test.** `TestStaleReadOfRejectedInsertsHasNoRowOfTable`.
