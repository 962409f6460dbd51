# WRONG-576: a retry doubled a row that a new default of its Null table had moved to another view

**Found by** a model that wrote none of the code, by reading the fix of [WRONG-524](WRONG-524.md), and then on real processes. No release has it: v0.4 gave code 117.

**How it showed.** Two views with one target divide the rows by `is_high DEFAULT id >= 5`. To change that default, the `Null` table and its views are created again, with the same queries.
The new views have the old tokens, and the retry of the row 7 was stored by the view that had had no rows.

**Cause.** The hash that stands for the division of the rows covered only the text of the queries.

**Fix.** It also covers the name, type and default of each column that a query reads, directly or through a default. Other columns are left out, so a retry can still complete an insert after `ADD COLUMN`.

**Cost.** An insert into a `Null` table with several views formats those definitions for each; not measured.

**Test.** `TestNullTableHasOrdinaryIdentity/defaults`.
