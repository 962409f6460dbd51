# LOSS-25: a constructed hash collision is discarded

## Found

An independent test built two inserts of 64 integers in which two values equal words of XXH3's public secret. The hash then covers only the sum of two other
values, and the second insert was a duplicate.

## Cause

XXH3 is not cryptographic. It takes a user who may insert, and chosen values.

## Attempt

With SHA-256 for the streams, `BenchmarkContentHash` took 92 to 96 ns for each row instead of 4.9 to 5.1 with dictionaries, and 102 to 111 instead of 17 to 23
with plain strings (three alternating runs). That is affordable, but stored hashes would no longer match.

A client's retry can compute both hashes. A backup or a salvaged file cannot, because its rows are sorted and completed. An old file would then conflict with
its own retry under a token, and be doubled without one. A fix has to store both hashes in every record and entry, and give colliding inserts separate
generations.

## Fix

Records also have SHA-256 digests of the values and of the input, and one must confirm a match. A collision takes the next generation, or gets code 117
under a token. Older records match by XXH3 alone. The digest of `INSERT ... SELECT` is a sum over its rows, which is weaker than SHA-256.

An insert record grows from 77 to 141 bytes. Values and input are hashed once more, also with a token. The cost for a whole insert was not measured.

## Test

`TestConstructedHashCollisionIsNoDuplicate`.

On a loaded machine, `BenchmarkContentHash` then took 152 to 243 ns for each row with dictionaries, and 214 to 380 with plain strings.

## Left

An older record has no digest, and none can be computed from its sorted and completed rows. A colliding insert and a retry therefore look the same to it, and refusing both
would refuse every retry across the upgrade. `TestExpectedFailureCollisionMatchesRecordWithoutDigests` shows that. No collision of the summed digest was constructed.

## Before finalization

The keyed digest of `INSERT ... SELECT` needs cluster format version 4. Until then a match rests on sums that a user can construct, so an upgraded node now answers it with code 117 instead of success.
That also hits true retries, which still count once. Refusing every such insert would have stopped first attempts too.

A node of v0.3 still reports a duplicate, and a record from before finalization still matches by its sums until its window ends. No collision was constructed:
`TestRetryCountsOnceAcrossBuildsAndFinalization` requires the refusal of an equal insert, and fails without the fix.
