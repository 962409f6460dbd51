# CRASH-816: a paused replica kept the condition of a failed `DELETE`, unreported

**Found by** a model that wrote none of the code, as a tester, on real processes.

**How it showed.** A replica resumed during the retry of a refused `DELETE`. It kept the first condition, with an e-mail address, for 30 minutes, while the retry had `is_done` and no `latest_fail_reason`.

**Cause.** The request to discard the condition was sent once, with a timeout of 1 s. The report compared the time of the file with that of the retry, and the file had arrived later.

**Fix.** The request is repeated for the nodes that have not answered. Any condition that the catalog lacks after 10 s is reported, whatever its time.

**Test.** `TestConditionOfFailedDeleteIsErasedOnPausedReplica`; the changed report has no test of its own.
