# OTHER-920: `SYSTEM SYNC REPLICA` failed for files that were held for a moment

**Found by** `TestLastCopyWithAbandonedDeleteReturnsAfterVoid`, once, in a run of all tests beside other load.

**Cause.** Three replicas replayed the same insert after a void. The staged files of the two that lost were held until their first review, and the leader knew of that for at least 250 ms. A sync in that time got the permanent code 341.

**Fix.** A sync waits for 3 s before it fails for held inserts, as reads do.

**Test.** None is deterministic. The named test has the case.
