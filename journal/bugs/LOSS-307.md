# LOSS-307: system.streams omits a stream, and two Null tables share their offsets

- **Found by:** A model that wrote none of the code, by a script.
- **How it showed:** A lookup under a `Null` table, or under a `Distributed` table with a parameter, returned no row. The producer of a second `Null` table then continued at the offset of the first, and skipped records.
- **Cause:** Other names were listed only for an equality with a literal, and `Null` tables never. A view passed the name of a stream to its target unchanged.
- **Fix:** A query that reads `table` gets every name. Each further `Null` table of a target has a prefix for its streams. Views of v0.4 keep sharing theirs, because no record says whose a stream is; the lookup now shows the shared offset to both. Listing every name in all queries was rejected: `count()`, and a lookup by the stream alone, would have changed.
- **The views of v0.4:** The first `Null` table that sends a stream after the finalization claims it in the catalog, and the others get code 36. The claim has the label of the view's scope, so it outlasts a new view and a `RESTORE`. Another table can take it while the owner has no view. Only targets with several such tables have claims. Two other designs were not built:
  - A prefix only for streams that do not exist yet leaves the usual case, in which a second producer takes the name of an existing stream, and needs a lookup in each insert.
  - A refusal of all streams of such tables would stop producers whose names are distinct.
- **A second find:** A model that wrote none of the code looked up an owned stream under the other table. `system.streams` still showed its offsets, so a producer with fewer records sent nothing, and was never refused. That row is now omitted, and the test below failed without this.
- **What remains:** No record of v0.4 says whose a stream is. If the second producer sends first after the finalization, its batch equals the next one of the right producer, so it skips its records. The right one is then refused, which shows the collision. Direct inserts into the target share these streams without a claim, as documented.
- **A failed attempt at that:** The commit "Attempt refusals for WRONG-45 and LOSS-307" refused the first claim by a batch that continues earlier offsets, and was reverted. It stops the second producer, but also the right one, whose request is the same: `TestNullTablesOfVersion4RefuseStreamOfOther` failed at its first batch after the finalization. Every running stream of such a target would stop at that command, also with distinct names. Before the finalization, v0.4 cannot read a claim.
- **Cost:** `SELECT * FROM system.streams` has more rows. The first batch of each claimed stream costs an entry of the catalog, and waits for its quorum. A producer that alternates between two such tables is refused.
- **Test:** `TestNullTableHasOrdinaryIdentity/streams` (`test/statements`), and `TestNullTablesOfVersion4RefuseStreamOfOther`, which failed on the previous build. `TestExpectedFailureNullTablesOfVersion4ShareStreams` shows what remains.
