# CRASH-817: the log and the status kept a value of an erased row

**Found by** a model that wrote none of the code, as a tester, on real processes.

**How it showed.** The expression of a projection or of a view failed for one row. Its value was in the log, also in v0.4, and in the new problem of the status, which named no table and outlasted the `DELETE` by 30 s.

**Cause.** Those errors quote the value, and were logged whole.

**Fix.** The log and the status have only the code of a permanent error of a projection, an archive or a statement that removes data. The status names the projection and its table, and a delete ends the delay after a failure. Logs that were written earlier still have such values.

**Test.** `TestFailingProjectionIsNamedWithoutValuesOfItsRow`; the archive was checked only by the script of the tester.
