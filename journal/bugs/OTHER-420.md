# OTHER-420: an archive failed permanently beside a DROP COLUMN of a target

**Found by** a model that wrote none of the code, once, by hand: a `FREEZE` of one target got code 47 while another target dropped a column. A loop of both statements repeated it in 1 of 14 runs.

**Cause.** The archive lists the columns of each target from the catalog at its start, and its query resolves them in the present one.

**Fix.** A failure after a change of the target's columns is retryable, so the archive repeats that step with the new ones. Nothing was lost, and it costs nothing.

**Test.** `TestShortcutsChangeNoAnswer` puts a slow view before that target. It failed in 3 of 3 runs of v0.4.
