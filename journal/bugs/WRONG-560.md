# WRONG-560: the check of restored deletes computed a view's defaults in another zone

**Found by** a model that wrote none of the code, by reading, beside [WRONG-530](WRONG-530.md). With `day DEFAULT toDate(at)` in the target of a view, the check of
[rows that are sent again](../../docs/backups.md#rows-that-are-sent-again) saw another day than the view derives. It could accept a deleted row, or refuse another.

**Cause.** `view.DeriveRows` completed the rows as a direct insert does, in the zone of the column.

**Fix.** It computes the defaults in the zone of the view's result where the planner does, and then the keys in that of the column.

**Cost.** One compilation of the target for each block, only with such a column and while the target enforces restored deletes.

**Test.** `TestDeriveRowsComputesDefaultsInZoneOfView`.
