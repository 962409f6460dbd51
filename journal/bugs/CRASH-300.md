# CRASH-300: unfinished deletes exhausted the memory of all replicas

**Found by** a model that wrote none of the code, with a memory cap on real processes.

**How it showed.** With one replica down, each `DELETE` of a million IDs kept 32 MiB. After about 60 the other two were killed, and then the third at each start.

**Cause.** Each compiled condition stayed in memory, outside every budget, until its delete had finished on all nodes. A reader needed all of them at once.

**Fix.** Compiled conditions share an eighth of `limits.memory_mib`. One that does not fit is compiled for one file, turned into a bitmap of rows, and discarded.
The budget is returned when a condition becomes garbage, because scans keep it after the cache has dropped it. That path is slow, so a node refuses a large condition that is unlikely to fit.

**Siblings.** `system.mutations` read the files of all unfinished deletes at once. `RESTORE` compiled every delete since its backup, and now shares the budget.

**Options.** An LRU cache would miss at every granule, because readers visit the conditions in a cycle. A refusal alone does not help the nodes that v0.4 has left with too many.
Applying the deletes in batches needs a file to record a version below that of the table, which its footer cannot.

**Cost.** With 1,024 MiB and a node down, the fifth `DELETE` of a million 64-bit IDs gets code 252. A replica with 50 such deletes of v0.4 and five partitions finished them in 48 s, with a peak of 524 MiB;
v0.4 held 1,650 MiB. That time grows with the count of files.

**Tests.** `TestOnlyConditionsWithinBudgetStayCompiled`, `TestUnfinishedDeletesStayWithinMemoryBudget`, `TestAnyMergeScheduleAppliesEachDeleteToEarlierInserts`.
