# WRONG-53: an outage of the source ends the window of INSERT ... SELECT

**Found by** an independent test of the core. A shard that `INSERT ... SELECT` reads is down for a whole window. The next retry without a token is doubled.

**Cause.** As in [WRONG-52](WRONG-52.md).

**Fix.** Without its source a retry has no rows to look up. The node instead logs a hash of the query and its parameters in each shard that the insert can reach.
Refusals that are at most a window apart form one period, which ends a window after the last. If it began within the window of saved rows, the same query with equal rows
gets code 117 during the rest of the period: it is a retry or a new insert, and nothing tells which. Other statements and other rows are not affected.

Stopping the clock was not chosen, because a client that keeps failing would make the shard discard the new, equal inserts of all others.

**Cost.** The error of the query waits for that report, for at most 5 s. A failing statement adds an entry for each sixtieth of the window, and at most one a second.
A shard keeps 256 periods, and further statements share one, so any `INSERT ... SELECT` with equal rows can then get code 117.
The periods are part of the log, so `--from-parts` forgets them.

**Tests.** `TestOutageOfSourceDoesNotDoubleInsertSelect` fails without the fix, and also restarts the target shard. `TestRefusalsMakeOnlyTheirOwnRetryAmbiguous` has the boundaries.

**What remains.** A refusal writes no part file, so after `--from-parts` a history with refusals equals one without them, in which the equal insert is new.
A retry is then doubled: `TestExpectedFailureFromPartsForgetsRefusedRetries`. [WRONG-86](WRONG-86.md) has the refusals that are never logged.

**A failed attempt.** For one window after `--from-parts`, a prototype refused each `INSERT ... SELECT` whose rows equal older ones in the adopted files. The retry then got code 117.
So did a statement that had never run before, because a part file names no statement. After every such restore, periodic jobs with equal results would get that permanent error, even if none had failed.
