# WRONG-105: A materialized view wrapped dates and times that ClickHouse saturates

**Found by** a comparison with ClickHouse 26.7 outside the range of `DateTime`. `min` of the `DateTime64` values 1960-01-01 and 2020-01-01 went into a
`DateTime` column as 2096-02-06, and in ClickHouse as 1970-01-01. Views without an aggregate, and `Date` columns, differed alike.

**Cause.** A view converted its results with `CAST`, which wraps in both systems. The conversion of a view in ClickHouse saturates.

**Fix.** A result of a view saturates, at any depth. That keeps the order, so `min` and `max` are exact for every division into inserts. A default of the target
still wraps, as in ClickHouse. No release has such views. The `Date32` 1970-01-01 east of UTC becomes the `DateTime` 0, where ClickHouse wraps to 2106.

**Not changed.** ClickHouse gives a `Date32` 1900-01-01 if a column list or a view omits it, or if the row is older than the column. It gives 1970-01-01 for an omitted,
empty or NULL field of the input, and in every function, join and aggregate that was tried. Lodestone always gives 1970-01-01. Old parts compute the value when they are read,
so a change needs a version for each column, and a retry in another format would then have other values. The manual lists the difference.

**Test.** `TestRollupStatements` fails without the fix.
