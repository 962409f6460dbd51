# WRONG-105: A materialized view wrapped dates and times that ClickHouse saturates

**Found by** a comparison with ClickHouse 26.7 outside the range of `DateTime`. `min` of the `DateTime64` values 1960-01-01 and 2020-01-01 went into a
`DateTime` column as 2096-02-06, and in ClickHouse as 1970-01-01. Views without an aggregate, and `Date` columns, differed alike.

**Cause.** A view converted its results with `CAST`, which wraps in both systems. The conversion of a view in ClickHouse saturates.

**Fix.** A result of a view saturates, at any depth. That keeps the order, so `min` and `max` are exact for every division into inserts. A default of the target
still wraps, as in ClickHouse. No release has such views. The `Date32` 1970-01-01 east of UTC becomes the `DateTime` 0, where ClickHouse wraps to 2106.

**The absent `Date32`.** ClickHouse gives a `Date32` 1900-01-01 if a column list or a view omits it, or if the row is older than the column. It gives 1970-01-01 for an omitted,
empty or NULL field of the input, and in every function, join and aggregate that was tried. Lodestone always gave 1970-01-01.

Old parts compute the value when they are read, so the fix needs a version for each column. A column without an expression had no use for its function version. From cluster format version 5,
DDL records version 5 for one that is new or becomes a `Date32`, and `layout.NewAbsentValues` follows that. The default of older parts already keeps its own version across `MODIFY COLUMN`.
Existing columns keep 1970-01-01, also for new inserts. No hash changes, because an absent value is not hashed: `(id) VALUES (1)` still equals the JSON row `{"id":1}`, and the first of them decides the date.
By reading, `ATTACH BACKUP` of a part that lacks the column, into a table that was created again, gives the date of the new table.

An independent test found 1970-01-01 in an omitted or added array of a `Nested` structure. A new one now records version 5 too, and `ADD COLUMN` writes the date into its default, which needs no finalization.
`TestAbsentDate32OfNestedIsMinimumDate` fails without that. Only the plain `Date32` member was compared with ClickHouse.

`TestAbsentDate32IsMinimumDate` fails without it. `TestDate32OfPreviousReleaseKeepsItsValues` covers the upgrade.

**Test.** `TestRollupStatements` fails without the fix.
