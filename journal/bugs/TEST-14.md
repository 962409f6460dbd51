# TEST-14: a salvage test failed on the files of a failed attempt

**Found by** the full suite, at a load average of about 400.

**Symptom.** `TestSalvageSkipsDroppedPartitionsAndConflictingTokens` found two `salvage-incomplete` files beside the expected ones. All rows were exact.

**Cause.** By the log, the holder was killed with the staged files of a ticket that no entry names. Its set-up retries failed inserts, which can leave such files.
After a fork they are detached under that reason, as the runbook says.

**Fix.** The set-up waits until the holder has no staged file. The assertions are unchanged.
`TestSalvageKeepsAndReportsRowsThatItCannotDecide`, `TestSalvageKeepsDetachedRowsUntilAttach` and `checkSalvageAfterRetries` had the same fault, and now wait too.

**Reproduction.** With the second replica paused and one more insert in progress before the fork, 10 of 12 runs of these four tests failed without the wait, and none with it.
