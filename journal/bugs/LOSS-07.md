# LOSS-07: The upgrade changed the values of an added column

**Found by.** An independent test of the documented limits.

**Symptom.** In rows older than their column, a default with `toDateTimeOrNull` became NULL, and one with `cityHash64` changed.

**Cause.** A part that lacks a column computes it at each read, and 9e569eb had corrected about 30 functions.

**Fix.** Those functions are a part of the stored format. For a column that 7db1556 added, such parts use the values of 7db1556
(`function/version1.go` and `IsVersion1`). The list comes from the differences between the two builds in functions, casts and text parsing. New rows
and queries use the current functions.

**Other attempts.** A refusal to start was rejected, because data that a release stored must open.

**Cost and limits.** The former implementations stay. A cluster that has run 9e569eb gets the original values back in the parts that are not merged
yet; those that 9e569eb merged keep its values. A later correction of a function needs the same treatment.

**Tests.** `TestColumnsOfFormat1KeepTheirValues` has 38 results recorded from 7db1556, of which 36 differ on 9e569eb.
`TestExpectedFailureMergedPartKeepsValueOfChangedFunction` shows the limit, with a built part that has the value of 9e569eb. A part does not record whether a merge or an insert supplied a value, so recomputing could change saved ones.
