# LOSS-66: `status` was healthy on a replaced node without parts

**Found by** an independent test of the operator's tools, also on 9e569eb. `status --wait --address NODE` exited with 0 just after that node had started on an empty disk
in shard 6: in 11 of 15 trials with 200 tables. Replacing three disks in turn, each after exit code 0, lost 750,000 of 1,500,000 rows.

**Cause.** The collection listed the tables before `Catalog.CheckHealth` had fetched the catalog, so it evaluated none. In shards 1 to 5, the node's unverified vote made the status `DEGRADED`.
A node that had missed a `CREATE TABLE` omitted that table in the same way.

**Fix.** `observeTables` lists the tables after the check of the catalog. If they have changed, it collects the reports again, so that no table is judged by reports from before its creation.
A check that cannot fetch or confirm the catalog was already a problem of the status.

**Cost.** A second round of reports if the list of tables changes during a collection.

**Tests.** `TestStatusEvaluatesTablesThatCatalogCheckFetches` and `TestStatusRepeatsReportsOnlyAfterChangeOfTables`.
