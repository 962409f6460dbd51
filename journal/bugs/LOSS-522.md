# LOSS-522: system.streams showed the offsets of another stream under the name of a view

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** A producer sent offsets 0 to 4 to the view of the second `Null` table of a target. Under that name, `next_offset` was absent, or 100 from a stream of the `Null` table. A producer that resumes there skips records.

**Cause.** An insert into a view is one into its target, without the prefix of the `Null` table, but the listing used that prefix.

**Fix.** The listing resolves a name as an insert does. Only a view that takes no inserts shows the streams of its `Null` table.

**Cost.** None.

**Test.** `TestNullTableHasOrdinaryIdentity/streams`.
