# LOSS-309: no documented RESTORE returned the rows of a view whose Kafka table has a password

**Found by** a model that wrote none of the code, by restoring a view with `ENGINE` as the error advised. It returned no rows.

**Cause.** The Kafka table is refused, a view needs its source, and its own table was selected only with it.

**Fix.** Without that source, the view returns as a table under its name, with its rows and offsets. Existing backups need nothing else.
Restoring the Kafka table without a password was rejected: no statement sets one, and dropping the view to create it again would drop the rows.
Other views still need their sources, because a table in their place would silently stop following them.

**Cost.** None.

**Test.** `TestRestoredTableResumesAtOffsetsOfBackup`.
