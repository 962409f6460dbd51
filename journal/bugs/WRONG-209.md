# WRONG-209: a retry without a token was doubled after MODIFY COLUMN

**Found by** a review of the limits in the manual of v0.4. `0.1` is saved in a `Float32`, the column becomes a `Float64`, and the retry comes in another format.

**Cause.** The retry has neither the bytes nor the values of the first attempt. The same holds for a NULL in a new `Nullable`, and for digits of a fraction that the earlier type had cut.

**Fix.** Until the window has passed, an insert also hashes the values that the earlier types would have given it, and looks them up. A match gets code 117. It is no duplicate,
because `0.1` and `0.100000001` can be distinct inserts with the same `Float32`. A refusal of every insert with such a value was rejected: it would stop ordinary traffic for an hour.

**Cost.** For one window after such a change, an insert without a token is hashed once more for each of those statements, and makes one more lookup. It was not measured. A wider integer costs nothing.

**Left**, by reading. Text is rounded twice here, to `Float64` and then to `Float32`, which differs from one rounding for about one value in 2^29. Salvage and backups do not make this lookup.
A retry across both this change and the drop of a varying default is not found.

**Test.** `TestRetryWithOtherValuesAfterModifyColumnIsRefused` fails in all nine cases without the fix. The first version missed the three with a cut fraction.
