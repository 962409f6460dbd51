# The identity of an insert into a Null table

## Problem

Each view identified its insert by an unordered hash of its own rows, under a token with its name, and had its own admission. That second identity caused
[WRONG-309](bugs/WRONG-309.md), [LOSS-307](bugs/LOSS-307.md), [LOSS-308](bugs/LOSS-308.md), [HANG-302](bugs/HANG-302.md) and [OTHER-300](bugs/OTHER-300.md).

## What is hashed

A record has two hashes, and matches on either.

| Option | Verdict |
| --- | --- |
| The view's rows, with sorted maps, and the client's bytes | `mapKeys` or `ARRAY JOIN` turns the order of a map into other rows. A native insert with a column list has no hash of its bytes, and `SELECT *` changes its rows at `ADD COLUMN`. |
| The old hash, and the client's values or bytes | It matches the records of v0.4 in one step, but needs three hashes to cover both a map and `ADD COLUMN`. |
| **The client's values and bytes, as for a stored table** | Chosen. A conflict is tried again with the old hash, and that is written until finalization. |

Four things then no longer follow from the hashes:

- **Which row is in which partition**, because the query can change. A view always stores an assignment hash. Salvage therefore holds such an insert after a drop in any partition where it would otherwise ask only about its own.
- **Whether a view without a record had no rows, or has failed**, if the retry is unreadable after `ADD COLUMN`. The digest of the bytes also covers the set of views with rows, so the
  records that are found prove that none is missing. Committing one view last, as a witness, would have doubled the latency.
- **Whether equal bytes are read as the same rows.** A positional retry completes the absent views only if its values match too.
- **Which row is in which view of one target.** Such views store a hash of their queries ([WRONG-524](bugs/WRONG-524.md)).

**Wrong guess: only a table from before format 5 needs the old hash.** A stored flag first saved its cost in newer tables, but `ATTACH BACKUP` can bring old records into any.
The old hash ignores the order of the rows, so it is now computed from the buffered ones, only after a conflict or before they spill.

The digests use SHA-256 and no seed. One hash serves all targets, whose records could have different seeds after a `RESTORE` into another cluster.

## What separates the tokens of two views

| Option | Verdict |
| --- | --- |
| Nothing | Two views or two `Null` tables with one target would take each other's tokens for retries. |
| The UUID of the view or its source | It changes when they are created again, which is the only way to rename or retype them. Each token of v0.4 would need a second lookup, in another shard. |
| **A label that the target stores, first the name of the view** | Chosen. The block IDs of v0.4 stay as they are. |

## Cost

CPU-seconds of three nodes for a million rows: 50 inserts of 100,000 rows of TSV with tokens, into new targets with merges stopped, on four cores of a busy machine.
The builds ran alternately, three times each. An earlier run of the new build alone gave 0.96 and 1.38. An insert before finalization, or one that spills, computes both hashes, which was not measured.

| Views | v0.4 | Now |
| --- | --- | --- |
| 1 | 0.92, 0.80, 0.79 | 0.72, 0.71, 0.71 |
| 3 | 1.71, 1.85, 1.64 | 1.07, 1.06, 1.08 |
