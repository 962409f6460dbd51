# TEST-02: tests that failed now and then

**Found by** repeated runs of the whole suite, some of them at a load average above 1,000 on 32 cores.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestPromisesHoldUnderFaults` | An overloaded node took its own timeout for an outage of etcd. | [OTHER-04](OTHER-04.md) |
| `TestUnfinishedOperationsComplete` | A restore did not wait for a replica that was starting. | The restore waits. |
| `TestStaleReadHasPendingColumn`, `TestReplicaBehindRestoredRegistryAnswersStale` | The fixture returned before the schema was logged. | The fixture waits. |
| `TestCatalogIsWritableWithoutFirstShard` | By the code, it retried an insert without a token into a `MergeTree`, which stores it again. | The insert has a token. |

At that load three other tests failed in their first `CREATE TABLE`, and were left as they are. The single earlier failures of `TestDrillPhasesRunAlone` and of a failover test did not recur, and are not traced.
