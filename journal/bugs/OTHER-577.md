# OTHER-577: an input table refused an added default that reads another column

**Found by** a model that wrote none of the code, on real processes, while writing the test of [WRONG-576](WRONG-576.md). v0.4 has it too.

**How it showed.** `ALTER TABLE input ADD COLUMN host String DEFAULT domain(url)` on a `Null` table got code 48, "stores no rows". A constant default was accepted.

**Cause.** The check of stored rows resolved the name as that of a stored table, which failed before its exception for input tables.

**Fix.** It resolves the name as a description does.

**Cost.** For an input table, one confirmation of the catalog.

**Test.** `TestNullTableHasOrdinaryIdentity/defaults`.
