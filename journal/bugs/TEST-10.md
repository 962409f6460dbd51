# TEST-10: new tests depended on timing

**Found by** a review of the tests. Only the first row was seen to fail, on 2 overloaded cores.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestOverlappingFallbackAttemptsWithDerivedDefaultCountOnce` | Its attempts shared a batch only under load, so it showed that part of [LOSS-51](LOSS-51.md) by chance. | All its inserts overlap. It failed in 5 of 5 runs without fba60a2. |
| `Test…NotStopWindowClock` (two) | One probe that exceeds 1 s stops the clock for a minute, which is also the timeout of the test. | Each trial resumes the clock with an insert. Both tests fail if the probe never succeeds. |
| `TestExpectedFailureRetryDuringSalvageIsDoubled` | All five trials can miss the race. | It was then skipped. The deterministic tests of [WRONG-07](WRONG-07.md) have replaced it. |
| `TestExpectedFailureRetryAfterRefusedAdmissionIsDoubled` | The upload can still be in the socket buffers. | It repeats its inserts until one is refused. |
| `TestOutageOfSourceDoesNotDoubleInsertSelect` | The start of the nodes can take the whole window of 15 s. | The retries continue during the start, and the window is 30 s. |
| `TestStagingMarkerIsSyncedInOrderWithItsFiles` | It did not wait for the rename. | It syncs the replicas. |
| `TestDropIsRefusedUntilGroupHasLoggedForcedGeneration` | Its own timeout gives the expected code too. | It requires the text of the refusal. |
| `TestDryRunMatchesRestoreOverCutLink` | An election during the stop can leave the relay an older journal. | The leader stops last. |
| `TestRestoreRunsOnNodeThatReachesAbsentVoter` | The relay requests one report, with a timeout of 2 s. | It repeats a restore that still waits for a voter. |
| `TestExpectedFailureShardThatWasDownNeedsSecondAbandonDDL` | A node that knows no leader yet refuses with another error. | It waits for the leader, and inserts there. |

Row counts after a restart now retry retryable errors. `TestRowsExpireWithTheirLatestTTL` covers tables of format 1 again.

**Independent check.** Each test of the table ran against a mutant of the product, except that of the salvage, which belongs to [WRONG-07](WRONG-07.md).

| Test | Mutant | Failed runs |
| --- | --- | --- |
| Overlapping fallback attempts | A batch compares only the first block ID. | 5 of 5 |
| Window clock (two) | A failed staging stops the clock without a probe. | 2 of 2 each |
| Refused admission | The retry has a longer window, so the wrong result disappears. | 1 of 1 |
| Outage of the source | Refusals are not logged. | 1 of 1 |
| Staging marker | No sync follows its removal. | 5 of 5 |
| Forced generation | No group is checked. | 3 of 3 |
| Dry run over a cut link | It uses no relay. | 1 of 1 |
| Absent voter | Every second restore skips the relay. | 0 of 2, and 1 of 1 after the repair |
| Second `--abandon-ddl` | A reservation ignores `FenceVersion`, so the refusal disappears. | 1 of 1 |

`TestRestoreRunsOnNodeThatReachesAbsentVoter` had become weaker. It now repeats a failure only if a report can have timed out.
The test of `--abandon-ddl` accepted any refusal with the word "version", which a transient one has too. It now requires the text of the known issue.
