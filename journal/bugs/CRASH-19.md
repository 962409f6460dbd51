# CRASH-19: a joining coordinator took a removed member ID, and exited

**Found** once, when a coordinator exited while it joined an ensemble. Its log was not kept, and 240 trials did not repeat it. Reading the code then gave a cause of
such an exit, which a mock peer reproduces. Nothing proves that the first exit had this cause.

**Cause.** etcd takes the ID of a joining member from the list of the first peer that answers. The coordinator waited until every answering peer listed the new ID.
A lagging peer that began to answer just after that check supplied the removed one, and etcd stopped.

**Fix.** The coordinator compares etcd's ID with the one that it has added. If they differ, it stops etcd, deletes the new log, and joins again, in at most five attempts.

**Cost.** None in an ordinary join. A crash between that start and the deletion leaves a log with the removed ID. [Erase the directory](../../docs/runbook.md#one-coordinator-lost) then.

**Test.** `TestJoiningCoordinatorIgnoresOutdatedMemberList`.
