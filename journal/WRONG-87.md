# WRONG-87: the load of a backup used up the count window of live inserts

**Found by** an independent test of the operator's tools. With `replicated_deduplication_window = 100`, a load of 120 dropped inserts came between an insert without a token
and its retry, which was doubled.

**Cause.** The insert clock counted every block of an entry, also those that it had counted when a client first sent them.

**Fix.** A load marks its blocks as uncounted. The mark is a new field, so that stored entries give the clock that they gave before.
Salvage still counts unless the rows were voided ([LOSS-57](LOSS-57.md)), and so does the load of rows that an abandoned branch or a `--from-parts` has lost.

**Cost.** One optional field for each block of an entry.

**Test.** `TestLoadDoesNotAdvanceCountWindow` fails without the fix. `TestBackupLoadsOnceBesideEqualInsert` had relied on loads to end its windows.
It now ends them with inserts, and also requires a duplicate after a load.
