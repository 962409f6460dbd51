# WRONG-301: views were accepted that depend on the batches, or whose rows the target cannot store

**Found by** a model that wrote none of the code, by scripts on real processes. `minIf` gave three users with equal inserts different values, by their shards and archives.
A view into a `Nested` column showed arrays of different sizes, and every archive then got code 190, which blocked `DELETE`, `TRUNCATE` and `DROP VIEW`.

**Cause.** The check removed `-If` and `-Array`, although their result for no rows is neutral only for some functions. The derived rows got an empty array for an omitted one, and nothing compared the sizes.

**Fix.** [A list of proven forms](../proven-rollups.md#views). An omitted array gets the size of the selected ones. An insert into the source gets code 190 if its view would give different
sizes, unless they are arrays of one structure of the source. The derived rows are also padded to the longest array, so the rows that v0.4 has accepted no longer block the archive.

**Cost.** Each insert into the source of such a view runs its query once. The derived arrays are copied once more.

**Options.** Refusing all views with two computed arrays would refuse `mapKeys(m), mapValues(m)`. Padding alone would accept an insert that ClickHouse refuses.

**Tests.** `TestOnlyProvenFormsOfAggregatesAreAccepted`, `TestAcceptedViewIsIndependentOfBatches`, `TestShortcutsChangeNoAnswer`, `TestExactAnswers`, `TestRefusedDefinitionsKeepTheirRowsAndAreReported`.
