# OTHER-818: a failing query log lowered the health only under steady queries

**Found by** a model that wrote none of the code, as a tester, on real processes.

**How it showed.** With a statement every 2.5 s, none of 42 calls of `status` named a query log that could store nothing.

**Cause.** A flush without records counted as a success, in [the new report](../failing-work.md).

**Fix.** After a failure, such a flush appends an empty line to the file, and reports that result.

**Test.** `TestFailingWorkOfNodeLowersHealthUntilItSucceeds`, which now sends one statement.
