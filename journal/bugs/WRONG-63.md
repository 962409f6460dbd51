# WRONG-63: a new column was computed with the functions of 9e569eb

**Found by** an independent test of the fixes. After `ADD COLUMN`, older rows had another value of the same default than new rows, such as 1 and 2 for `arraySum(arrayConcat([false], [id]))`.

**Cause.** To keep [saved values](LOSS-07.md), a part that lacks a column used the uncorrected functions for every column, also for one that 9e569eb had never seen.

**Fix.** `ADD COLUMN` records `function_version` in the column's definition. A column without it keeps the older functions.

**Cost.** One optional field in the catalog.

**Test.** `TestAddedColumnUsesCurrentFunctionsForOlderParts`.
