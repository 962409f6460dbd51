# OTHER-32: the report of a restore omitted its own republication

**Found by** `TestRestoreReportSurvivesLeaderChange`, once under the race detector. After `--from-parts`, the report said that the registry had been current,
and lacked the warning about part files. The restore itself was correct.

**Cause.** A replica computed the start of the command from the age that the request stated. That start was late by the transit time, so after a redirect, or in
the request for evidence, it could follow the republication. With the restore requests delayed by 0.5 s and those for evidence by 1 s, the test failed in 5 of 5 runs.

**Fix.** A command has a random ID, which the votes carry with its flags. A republication keeps the IDs with which it was decided, and belongs to those commands
at any age. The delayed test passes in 5 of 5 runs. The age remains only for a republication that was decided without the command. Such a concurrent one can still be omitted.

**Failed attempt.** bba1de6 added the route probe to the age ([HANG-29](HANG-29.md)). A sender cannot measure the transit of its own request.

**Cost.** One ID in three peer messages, which is part of protocol version 6.

**Test.** `TestRestoreReportDoesNotDependOnTransitTime` failed in 20 of 20 runs without the comparison of IDs. It also requires that the next command reports no republication.
With 12 test processes on 2 cores, it and `TestRestoreReportSurvivesLeaderChange` each passed 180 of 180 runs.
