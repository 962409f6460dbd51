# WRONG-745: after the insert queue was disabled, reads lacked the inserts that salvage returned to it

**Found by** a model that wrote none of the code, as a tester, on real processes. No release has the bug.

**How it showed.** `restore --assume-lost` gave up queued inserts, `insert_queue = 0` succeeded, and the lost replica returned. Until the delivery, unmarked and sequential reads had 210 of 300 rows.

**Cause.** The statement took an empty queue as final, and reads then stopped looking at it. Salvage returns an insert to the partition in which it was, and its end removes the stale mark.

**Fix.** The last step of the statement is refused with code 341 while a shard reports `MayLackRows`. The queue takes no new inserts meanwhile.

**Option.** Report the queue with every fragment of every table. That would cost the tables that never had one.

**Cost.** Such a table's reads and statements wait for its queue until the lost replica has rejoined, on any disk.

**Test.** `TestReadsAreMarkedWhileLostQueuedInsertsCanReturn`.
