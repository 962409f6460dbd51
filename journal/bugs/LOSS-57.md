# LOSS-57: the return of voided rows restarted their deduplication window

**Found by** an independent test of the operator's tools. The window of an insert without a token had ended, and its part was lost and voided.
After `ATTACH BACKUP`, a new, equal insert was discarded as a duplicate. The salvage of a voided file had the same effect.

**Cause.** A load marked only dropped rows as reloaded, and salvage none. All others took the present clock.

**Fix.** The leader marks each replayed insert that has a voided record, so that it keeps the clock of that record. Treating a voided file as a dropped one
was not chosen: a load would then refuse every partition that has newer rows, and salvage would remain wrong.

The first version of the fix hid such rows from the check for rewritten partitions in other shards, so an older backup loaded beside them.
They now count as a client's there. As in [WRONG-87](WRONG-87.md), their salvage does not advance the insert count.

**Cost.** One more read of the block ID index for each replayed insert without a token.

**Test.** Both cases of `TestReturnOfVoidedRowsKeepsTheirWindow` fail without the fix. `TestLoadDetectsRewriteThatReturnedAfterVoid` fails with its first version.

**Rows that a backup had returned before.** A later independent test voided such rows, and their second load still restarted the window: only the record of a client counted as voided.
That of a load now counts too. The second load keeps its mark of an unknown age ([WRONG-88](WRONG-88.md)) and its version of an expiry.
`TestReloadedRowsKeepTheirWindowAfterVoid` fails without this change.
