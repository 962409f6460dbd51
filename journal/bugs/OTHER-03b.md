# OTHER-03b: A restore failed for a table that a node had dropped, or did not have yet

**Found by.** An independent check of client histories, and `TestUnfinishedOperationsComplete` under load.

**Symptom.** `lodestone restore` exited with 3 on a healthy cluster during a `DROP TABLE`, and sometimes just after the migration from 7db1556.

**Cause.** Nodes receive DDL at different times, and the first refusal of a node without the replica was final. A restore that committed the migration also
did not notify the other nodes.

**Fix.** Such a request is repeated for 10 s. It ends as soon as the table is dropped, and that table is left out of the report. The restore of the catalog
notifies the nodes before it returns. The restore of one shard notifies only that shard ([HANG-44](HANG-44.md)).

**Cost and limits.** A node that cannot start its replica is reported 10 s later.

**Tests.** `TestRestoreSkipsTableThatIsDroppedMeanwhile` and the scenario `restore-notifies-nodes`. Both fail without the fix.
