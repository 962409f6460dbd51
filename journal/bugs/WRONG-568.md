# WRONG-568: a reissued delete spares a part whose column was widened

**Found by** a model that wrote none of the code, by reading the fix of [LOSS-500](LOSS-500.md), and then shown on real processes. No release had it.

**How it showed.** The kept catalog had widened a column, and had a `DELETE` on it. A part that the abandoned generation had merged kept the matching rows, and the delete finished.

**Cause.** `ListMissingColumns` also lists a column that a part stores with a narrower type.

**Fix.** A part is spared only if it does not store the column at all.

**Cost.** None.

**Test.** `TestReinstatedDeleteReachesPartWithNarrowerColumn`.
