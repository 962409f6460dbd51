# OTHER-534: beside a refused view, an ALTER could add a wrong column, and not drop one

**Found by** a model that wrote none of the code, by reading, and then after an upgrade from v0.4. A target had two defaults that read an aggregate. `DROP COLUMN` of the first was refused, and `ADD COLUMN` of a third succeeded.

**Cause.** An `ALTER` passed if the check gave the same error before and after, and the check stopped at the first column.

**Fix.** The check names every column, and an `ALTER` passes if it adds no cause. The notice of `status` has them all.

**Test.** `TestRefusedDefinitionsKeepTheirRowsAndAreReported`.
