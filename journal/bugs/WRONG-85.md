# WRONG-85: the sweep deleted dropped records within their window

**Found by** an independent test of the upgrade. 2,000 inserts without a token were stored by an earlier release, and then frozen, truncated and retried.
A load with `allow_non_empty_tables = 1` doubled 7 to 23 of them.

**Cause.** The record of an earlier release stores no window, so the sweep deleted it right after the drop. The retry then took a new origin ID, and the load took it
for a distinct insert. The records of replays and of `--from-parts` store no window either.

**Fix.** The sweep keeps every record of an insert without a token for the window of the table.

**Cost.** Those records stay in the index for one window, as the others do.

**Test.** `TestSweepKeepsRecordWithoutWindowForWindowOfTable` fails without the fix.
