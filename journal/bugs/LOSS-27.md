# LOSS-27: a crash between the renames into salvage/ split an insert

**Found by** an independent test of crashes during salvage. After 2 of 6 renames, 20 of 60 rows were replayed, and the other files were deleted.

**Cause.** The restarted replica cut the entry again, missed the moved files, and took the insert for one that it had never held whole.

**Fix.** A part of the entry that is in `salvage/` at the start shows that the decision was made, so the others follow it. The files of an insert that really is incomplete
are kept as `salvage-incomplete`.

**Cost.** Those files stay until an operator deletes them.

**Test.** `TestInterruptedMoveToSalvageIsCompleted`.
