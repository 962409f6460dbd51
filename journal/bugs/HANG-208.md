# HANG-208: idle dictionaries keep memory, and concurrent queries each load one

**Found by** a model that [checked deletes and reports](../check-deletes-and-reports.md).

**Cause.** Only another dictionary or 15 idle minutes removed a cached one, so up to a quarter of the memory for queries was lost to a query that then got code 241.
Each statement, and each fragment on another shard, that missed the cache read the whole dictionary itself.

**Fix.** Before the node preempts or refuses a query, it evicts unused dictionaries, the least recently used first. Those that miss the same state of a dictionary wait for one load, and the next takes over if that fails.
A statement that was restarted for memory waits for older ones, so they do not wait for its load. Nor does a write wait for the load of a query.

**Measurement.** Two shards of nodes with 512 MiB had a dictionary of 300,000 keys. Five times, its source changed and 16 clients sent a query. All nodes together took 49.7 CPU-seconds before, and 3.9 after, in one run each.
A query that then needed the whole memory left 39 MB of dictionaries before, and none after.

**What remains.** Statements that see different states of a source still load one each. Those of a dictionary that does not fit the cache now load it one after another.

**Tests.** `TestUnusedDictionariesYieldMemoryToQueries` and `TestConcurrentStatementsShareLoadOfDictionary`.

**A regression of that fix,** found by a tester on real processes: while a node fetched a dictionary from a coordinator that had frozen, its other queries with that dictionary waited for 30 s.
Only the fragments of the same coordinator now wait for a fetch: `TestOnlyFragmentsOfOneHolderWaitForItsFetch`.
