# WRONG-92: revision() was accepted as deterministic

**Found by** a review of the functions that depend on the build. `ADD COLUMN x UInt32 DEFAULT revision()` was accepted, and so was that call in a key.
A release with another protocol revision would have changed the older rows. No value has changed: 7db1556, 9e569eb and this build return 54460.

**Cause.** `revision` did not mark its result as dependent on the environment. `version`, `timezone` and the functions of the session and the node do.

**Fix.** `ADD COLUMN`, `ORDER BY` and `PARTITION BY` refuse it with code 36. The compiler still treats it as a constant. Marking it there was rejected on paper,
because a stored key or TTL with the call would no longer open. A TTL still accepts it.

**Cost.** `CREATE TABLE ... AS` a table with such a key is refused too. A release that raises the revision must keep 54460 for stored expressions.

**A sibling.** The embedded time zones ([CRASH-03](CRASH-03.md)) also belong to the build. An update that changes past offsets needs the treatment of [LOSS-07](LOSS-07.md).

**Tests.** `TestRefusedStatementsChangeNothing` fails in four cases without the fix. `TestStoredExpressionsKeepValuesOfFormat2` requires 54460 in a stored key and default.
