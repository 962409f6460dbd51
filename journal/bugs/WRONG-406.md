# WRONG-406: Settings of a subquery were accepted and ignored

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** `insert_stream` in a subquery, or in the first branch of a union, consumed no offset, so a retry doubled the rows. `read_rejected_inserts` there read the table itself,
so a comparison of the two found no absent row.

**Cause.** The list of settings that have one value in a statement lacked them.

**Fix.** A subquery that sets a stream or `read_rejected_inserts = 1` gets code 48. One with `read_rejected_inserts = 0` reads the table.

**Test.** `TestStreamOfSubqueryIsRefused`.
