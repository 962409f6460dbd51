# WRONG-87: the load of a backup used up the count window of live inserts (some cases are open)

**Found by** an independent test of the operator's tools. With `replicated_deduplication_window = 100`, a load of 120 dropped inserts came between an insert without a token
and its retry, which was doubled.

**Cause.** The insert clock counted every block of an entry, also those that it had counted when a client first sent them.

**Fix.** A load marks its blocks as uncounted. The mark is a new field, so that stored entries give the clock that they gave before.
Salvage still counts unless the rows were voided ([LOSS-57](LOSS-57.md)), and so does the load of rows that an abandoned branch or a `--from-parts` has lost.

**Cost.** One optional field for each block of an entry.

**Test.** `TestLoadDoesNotAdvanceCountWindow` fails without the fix. `TestBackupLoadsOnceBesideEqualInsert` had relied on loads to end its windows.
It now ends them with inserts, and also requires a duplicate after a load.

**Open.** A later independent test found that `--from-parts` counts loaded inserts at the position of their load, because only the log has the mark.
An attempt left the records with a `SourceVersion` out of that count. It recognized the retry, but discarded a new equal insert whose window those inserts had ended
before their drop, so `TestFromPartsCountsLaterInsertsThatWereLoaded` failed. A replay clears the index and the clock that order the two cases, and `SourceVersion` shares the field of that index.
`TestExpectedFailureFromPartsCountsEarlierInsertsThatWereLoaded` shows this case, and `TestExpectedFailureReplayOfLostRowsAdvancesCountWindow` shows salvage and the load of lost rows.

A second attempt left the load of lost rows uncounted. It discarded a new equal insert whose window the lost inserts had ended: `TestLoadCountsLaterInsertsThatWereLost` had 3 of 4 rows.
A lost insert follows the inserts before the fork and can precede those after it, so no single count is right for both. That also holds for salvage.

A third attempt added a count of replayed blocks to the clock, and gave code 117 to an insert whose window only those had ended. In the manifest's test, it refused the retry after
a salvage and after a load. It also refused a new equal insert, so `TestLoadCountsLaterInsertsThatWereLost` failed, and a year on the clock did not end that refusal: only other inserts do.
It changed the stored checkpoint and every block ID record, and `--from-parts` still doubled the retry. It was not kept.
