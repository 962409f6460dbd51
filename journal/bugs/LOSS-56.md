# LOSS-56: a repeated token discarded a value that only a dropped type equated

**Found by** an independent test of the core. After `DROP COLUMN x, ADD COLUMN x Decimal(18, 6)` of a `Float32`, one token was sent with 1000000.01 and then with 1000000.02.
The second insert was a duplicate instead of code 117. So were `007` and `7` in a `String` that had been a `UInt32`.

**Cause.** The values of an insert with a token are hashed in the oldest type of their name, so that a retry matches its attempt from before the change. The digest covered the same rounded values.

**Fix.** The digest covers the oldest type that holds the values exactly. The hash is unchanged, so stored tokens match.

**Cost.** A retry across the change whose values the old type rounded needs the same bytes, or gets code 117. Such a column is converted back once, which was not measured.

**Left.** A record of 9e569eb has only the rounded hash. It is the same for both values, so refusing the other value would refuse every true retry too.

**Tests.** `TestTokenConflictsAlthoughDroppedTypeEquatesValues` fails without the fix. `TestExpectedFailureRoundedValueMatchesTokenWithoutDigests` shows what is left.
