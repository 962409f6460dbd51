# OTHER-42: two tables with equal qualified names failed every scrape

**Found by** an independent test of the operator's tools. With the table `b.c` in the database `a`, and `c` in `a.b`, `/metrics` returned 500 on every node.

**Cause.** Both had the label `a.b.c`, and the Prometheus library refuses two series with equal labels.

**Fix.** The label has the database in backquotes if its name has a dot or a backquote.

**Cost.** The series of such databases get a new label. `status` and the logs keep the plain name.

**Test.** `TestMetricsOfTablesWithEqualQualifiedNames`.
