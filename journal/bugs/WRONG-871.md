# WRONG-871: `salvage replay --all` doubled the rows of a view

**Found by** a model that wrote none of the code, by reading. A test on real processes then had 4 rows in the view for an insert of 2.

**Cause.** A forced restore from an old disk gives up an insert into the source of a view, and its archive in the target. When a disk with both returns, they are held as `counted` and `archive`.
One command replayed both: the archive returned the rows to the view, and the view counted the insert again. Only the order in the runbook prevented that.

**Fix.** A replay that selects an `archive` insert of a target and a `counted` insert of one of its sources is refused before it writes anything, unless it has `--skip-views`. The message names the order.

| Option | Result |
| --- | --- |
| Replay the archive, and skip the views for the others | An archive does not name its inserts. The view would lack those that it does not have. |
| Replay only the inserts | The view would lack those that the source had dropped after their archive. |
| Refuse | Chosen. Each half then has its own condition in the runbook. |

**Left.** Two separate commands can still count an insert twice, if the operator omits `--skip-views` although the target has its rows ([WRONG-212](../unfixable-cases.md#after-a-forced-restore)).

**Cost.** A replay lists the held inserts of the sources and targets of views once more.

**Test.** `TestInsertOfMissedArchiveIsHeld`, which failed on the previous build.
