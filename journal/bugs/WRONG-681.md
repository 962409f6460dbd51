# WRONG-681: a copy that has applied only the last DELETE returns the rows of an earlier one

**Found by** a model that wrote none of the code, by reading the fix of [WRONG-569](WRONG-569.md), and then on real processes.

**How it showed.** A table is restored under another name, has a `DELETE`, takes the original name by `EXCHANGE`, and has a second one. A restore of the first backup applies only the second, as documented.
After the table had twice been backed up and restored, `INSERT ... SELECT` from that copy was accepted, and the row of the first `DELETE` returned. Without the second `DELETE`, it was refused.

The same cause refused good copies: after a return to an older backup, each copy from a later one got code 36, and "restore it again" did not help.

**Cause.** A restored table kept only the last `DELETE` of each earlier table. As a requirement, that stood for all earlier ones, which a restore can skip. As a proof, it stood only for itself.

**Fix.** It keeps ranges of statements. A backup adds the one from the first `DELETE` of its table, and each applied record the one since its predecessor. Adjacent ranges are joined, so the definition grows only with gaps.
The ranges of the target must lie within those of the copy. The field replaces `earlier_deletes`, which no release has had.

**A wrong first draft** took every version within a range for applied. A clone has other statements under the versions of the same table, so a `DELETE` after the backup must still be among the applied records.

**Tests.** `TestStatementsOnThreeShards/skipped`, `TestFindUnappliedDelete`.
