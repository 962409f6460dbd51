# TEST-476: The copy of a paused process exited instead of the original

**Found by** one failure of `TestPausedOriginalResumesAfterClone` in a whole run of CI.

**Cause, from the logs.** The test paused the original about 0.15 s after etcd had become ready. Since [CRASH-408](CRASH-408.md), a process registers only once its catalog is confirmed, which it polled every 100 ms.
The copy therefore found no registration to supersede. The original resumed 0.7 s later, found that of the copy, and superseded it. No peer had counted the copy, so the survivor had the newest journal, and nothing was lost.

**Fix.** The poll takes 10 ms. A process that freezes before its first registration cannot be ordered, with any interval, so the tests of duplicate processes now wait for the registrations before their first fault.
Their assertions are unchanged.

**What remains.** `TestExpectedFailureProcessThatFrozeBeforeRegistrationEndsItsCopy` shows that order on the tables of two processes.
