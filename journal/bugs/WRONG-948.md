# WRONG-948: an ALTER of the source changed earlier rows of a view, for unusual names

**Found by** a model that wrote none of the code, by reading, and then on real processes.

**How it showed.** A view read the tuple field `price.net`. After ``ADD COLUMN `price.net` ``, its earlier rows had the default of that column. `MODIFY COLUMN` of a name with a backslash changed them too, and so did a further array of a `Nested` column that the view read whole.

**Cause.** An archive precedes an `ALTER` only if the view reads a changed column. That check omitted added and dropped columns, and searched the formatted query for the name without its escapes.

**Fix.** It searches for the escaped first part of the name, and includes tuples and dotted names that appear or disappear. A first version required every part for a changed type, and a second tester found that this missed a `Nested` column that is read whole. A false match only costs an archive.

**Test.** `TestChangeOfSourceKeepsEarlierRowsOfView`.
