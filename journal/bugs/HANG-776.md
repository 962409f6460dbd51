# HANG-776: the search for keys of dropped tables kept a coordinator busy

**Found by** a model that wrote none of the code, as the CPU time of 4,000 idle tables.

**Cause.** `ListTables` asked for the first key of each table, with a limit of 1 on the range of all later tables. etcd visits the whole range to count its keys, so the work was quadratic.
By reading, a search that exceeds its 15 s starts again, so the keys that a rollback has brought back could stay too.

**Fix.** A request returns 1,000 keys. Above 32,000 keys it covers only the UUIDs with the same first two digits. The coordinator [fell from 1.6 cores to 0.06](../limit-leads-catalog.md#idle-tables).

**Test.** `TestListTablesVisitsEachKeyFewTimes`.
