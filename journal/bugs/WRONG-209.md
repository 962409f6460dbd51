# WRONG-209: a retry without a token was doubled after MODIFY COLUMN

**Found by** a review of the limits in the manual of v0.4. `0.1` is saved in a `Float32`, the column becomes a `Float64`, and the retry comes in another format.

**Cause.** The retry has neither the bytes nor the values of the first attempt. The same holds for a NULL in a new `Nullable`, and for digits of a fraction that the earlier type had cut.

**Fix.** Until the window has passed, an insert also hashes the values that the earlier types would have given it, and looks them up. A match gets code 117. It is no duplicate,
because `0.1` and `0.100000001` can be distinct inserts with the same `Float32`. A refusal of every insert with such a value was rejected: it would stop ordinary traffic for an hour.

**Cost.** For one window after such a change, an insert without a token is hashed once more, and makes one more lookup. It was not measured. A wider integer costs nothing.

**Left**, by reading. Text is rounded twice here, to `Float64` and then to `Float32`, which differs from one rounding for about one value in 2^29. Salvage and backups do not make this lookup.

**Test.** `TestRetryWithOtherValuesAfterModifyColumnIsRefused` fails in all nine cases without the fix. The first version missed the three with a cut fraction.

An independent test found more values, for which a cast differs from the readers of text: a cut fraction before 1970, and the unset time `0001-01-01` in a `Date`, a `DateTime` or an array.
`adjustTimes` now gives them the readers' values, and that test has a case for each.

## The first fix refused new inserts

An independent test found that two distinct inserts which both follow the change refused each other: `10:00:00.000`, and then `10:00:00.250`. Values are hashed in the oldest type that holds them,
so the lookup matched later records too. It now has `Block.BeforeFenceVersion`, and the leader keeps only the records up to the insert count of that fence, and replayed ones.

By reading, a partial retry with `ExtendsFence` moves the count of the last fence, so the inserts before it could still cause this refusal. `TestInsertsAfterModifyColumnDoNotRefuseEachOther` fails without this.

## After a later change

A shard stored the count of its last fence only, so after any later one the lookup was not made, and the retry was doubled as in v0.4. Two `ALTER` statements in a row sufficed.
The manifest now keeps the versions and counts of the last 16 fences, from cluster format version 5. An insert hashes its values for each of the last four `MODIFY COLUMN` statements whose window the catalog has not recorded as passed.

Using the later fence was rejected: it refuses new inserts for those between the two changes. A table version in each record would be exact too, but changes the index and the part files.

**Cost.** Up to 16 triples of integers in a manifest. Each such statement costs a hash and a lookup, until a window has passed since the last change of the table. Neither was measured.
**Left.** A retry after more changes than that, a history from part files, and a `MODIFY COLUMN` before finalization, because a leader of v0.4 ignores the key.

`TestRetryWithOtherValuesIsRefusedAfterLaterChanges` stores 8 rows for 5 without this. `TestExpectedFailureRetryWithOtherValuesIsDoubledAfterFifthModifyColumn` shows the bound.
