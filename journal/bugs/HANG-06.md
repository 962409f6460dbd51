# A fetch waited for a stalled disk, or restarted at byte 0

**Found by** independent tests of power loss and of load.

**Symptom.** A replica stayed incomplete while one peer's disk was stalled. With sources that paused for 3 s in every 12, it fetched 2.6 times a part's size and kept nothing.

**Cause.** Only missing heartbeats ended a fetch, and each end deleted the incomplete file.

**Fix.** A fetch ignores heartbeats, and fails when no byte has arrived for 5 s. Consecutive failures extend that to 30 s, for a slow peer with the only copy. A sender reports progress
while it verifies a file. An interrupted download resumes from any peer whose file has the same checksum, as in commit 4651145. The paused sources now send 1.0 times the size.
A snapshot and the offer of a salvage copy fail after 30 s without a byte.

**Cost.** Leaving a paused peer takes 5 s or more, and took 2 s. An interrupted download keeps its disk reservation, and does not survive a restart. The fetch messages have new fields.

**Tests.** `TestFetchLeavesPeerWithStalledDisk`, `TestSlowVerificationReportsProgress` and `TestInterruptedFetchResumesOnlyFromTheSameBytes` fail without the fix.
