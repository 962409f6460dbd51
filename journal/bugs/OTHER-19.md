# OTHER-19: the drill omitted the cause of a crash

**Found by** a drill of 333 shards, in which one node exited. The report had the last 30 lines of its log, which were part of a stack, and the drill then deleted its temporary directory.

**Fix.** If the Go runtime has reported a crash in the process's latest run, the drill and `cluster up` show the first lines of that report.

**Test.** `TestExitCauseStartsAtCrashOfLatestRun`.
