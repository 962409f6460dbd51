# CRASH-15: the inputs of an added default had no bound

**Found by** an independent test of the core, with other inputs of the kind of [CRASH-02](CRASH-02.md).

| Added columns | Effect | Cause |
| --- | --- | --- |
| A number that reads 60 added `FixedString(7000)` columns | The merge passed 3 GiB with a limit of 2. | A chunk was sized for its result alone. |
| 40 strings, each computed from the two before it | Reads and the merge did not end, and blocked `DROP TABLE`. | Each input was computed again for every path to it. |
| A string that is empty for 16 rows and then has 50 KB | Code 241 at every read and merge | The first 16 rows sized the second chunk. |

**Fix.** A chunk computes each missing input once, in the order of the dependencies, and is sized for all of them together. A chunk that exceeds a memory limit is repeated with fewer rows.

**Cost.** The failed attempt of such a chunk can allocate up to the limit of one expression.

**Tests.** `TestInputsOfDefaultAreComputedOnceAndInChunks` and `TestAddedColumnWithUnevenSizesIsRead`. Both fail on 46cb31c.

## A default with over 320 MiB in one granule

A read still got code 241 for such a column. The scan divided a granule only by the fixed sizes of types, so it collected all chunks of a string or an array in one vector.

**Fix.** The reader stops a scan's vector at 4 MiB, and reports how many rows it had computed. The scan continues in batches of half as many. It keeps the
results of the conditions that it has applied.

**Failed attempt.** The first version repeated the whole batch. That passed the tests, but drew a condition on `rand()` again for large rows, which would bias a sample.

**Cost.** The values of the stopped vector are computed twice.

**Tests.** `TestAddedColumnWithLargeGranulesIsRead` fails without the fix. `TestWideAddedColumnIsReadWithinMemoryLimit` expected code 241 for a string under a limit of 24 MiB.
It now expects the result there, and code 241 under 2 MiB.
