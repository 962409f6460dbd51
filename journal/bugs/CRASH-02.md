# CRASH-02: A wide added column crashed every replica

**Found by.** Independent tests of the core, of DDL and of overload.

**Symptom.** After `ADD COLUMN padded FixedString(1048576)`, a logged merge took each replica to 4.2 GiB and a panic, again at each start.

**Cause.** Granules are sized for the stored columns, and the default of an added one was computed for all 8,192 rows at once, even only to measure
it.

**Fix.** The reader computes only the requested rows, in chunks of about 1 MiB, and asks the query's reservation as they accumulate. A scan divides a
granule whose missing columns are wide. As a last resort, a panic fails only its merge, whose output and buffers are discarded.

That merge now peaks at 459 MiB. With `memory_mib = 256` and `FixedString(50000)`, it peaks at 230 MiB, and a read at 52 MiB. A cluster that 9e569eb
had left with the merge in its log started and accepted `DROP COLUMN`.

**Cost and limits.** A computed string takes at least two evaluations for each granule. A query still needs the memory for one granule of a computed
column without a fixed size, and gets code 241 otherwise.

**Tests.** `TestWideDefaultsAreComputedInChunks`, `TestPanicFailsOnlyItsMerge` and `TestWideAddedColumnIsReadWithinMemoryLimit`. All fail on 9e569eb.
