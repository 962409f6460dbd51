# WRONG-570: A reused name of a view took the tokens of another Null table

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** The view of `clicks` was dropped, and a view of `shows` took its name and target. With a new view, `clicks` stored its retries again. An insert into `shows` with the token and values of one into `clicks` was dropped as a duplicate.

**Cause.** The name of a view selected a dropped scope whatever its `Null` table, because that is how a `Null` table is renamed.

**Fix.** If the earlier `Null` table still exists, it keeps the scope, and the new view gets its own. Sharing the label would have kept the false duplicate.

**Cost.** To pass tokens and streams to a `Null` table of another name, the earlier one must be dropped before the view is created. Views that are dropped before cluster format version 5 have no recorded scope, so their name still decides.

**Test.** `TestNullTableHasOrdinaryIdentity/reused`.
