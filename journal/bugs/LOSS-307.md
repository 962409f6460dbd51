# LOSS-307: system.streams omits a stream, and two Null tables share their offsets

- **Found by:** A model that wrote none of the code, by a script.
- **How it showed:** A lookup under a `Null` table, or under a `Distributed` table with a parameter, returned no row. The producer of a second `Null` table then continued at the offset of the first, and skipped records.
- **Cause:** Other names were listed only for an equality with a literal, and `Null` tables never. A view passed the name of a stream to its target unchanged.
- **Fix:** A query that reads `table` gets every name. Each further `Null` table of a target has a prefix for its streams. Views of v0.4 keep sharing theirs, because no record says whose a stream is; the lookup now shows the shared offset to both. Listing every name in all queries was rejected: `count()`, and a lookup by the stream alone, would have changed.
- **What remains:** The views of v0.4 are still open. Three further designs were examined, and none was built:
  - A prefix only for streams that do not exist yet leaves the usual case, in which a second producer takes the name of an existing stream, and needs a lookup in each insert.
  - An owner for each stream, claimed by its first insert after the upgrade, refuses the second producer. If that one comes first, it skips its records and locks out the right one. The catalog would grow with each stream.
  - A refusal of all streams of such tables would stop producers whose names are distinct.
- **Cost:** `SELECT * FROM system.streams` has more rows.
- **Test:** `TestNullTableHasOrdinaryIdentity/streams` (`test/statements`)
