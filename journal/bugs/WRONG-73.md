# WRONG-73: two tuple fields with one flattened name got the same CSV value

**Found by** an independent test of the queries and formats, against ClickHouse 26.7. With a column `a.b` beside `a Tuple(b UInt8)`, both got the last of their two values.

**Cause.** CSV has a column for each field of a tuple, and the tuples are assembled by those names.

**Fix.** Input that supplies such a name is refused. Input for the other columns loads.

**Cost.** Those columns need another format. A header cannot tell them apart.

**Test.** `TestCSVRefusesEqualFlattenedNames`.
