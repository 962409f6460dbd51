# WRONG-524: A retry doubles a row that has moved to another view with the same target

**Open.** Found by a model that wrote none of the code, by reading, and then on real processes.

**How it shows.** The views `id < 5` and `id >= 5` of a `Null` table write to one target. The row 7 is inserted with a token, `MODIFY QUERY` moves both bounds to 10, and the insert is repeated. The target has the row twice. v0.4 gave code 117.

**Cause.** [The identity](../null-table-identity.md) is that of the client's values. The view with the token therefore answers with a duplicate whatever rows it makes now, and the other takes its missing record for a failed attempt.

| Option | Why it was not taken |
| --- | --- |
| Refuse if a view without rows has the token | It misses a view that keeps some of its rows. |
| Compare the views with rows, which the digest of the bytes covers | A native insert with a column list has no such digest. |
| Store a hash of each view's rows, and compare it before a retry completes another view of that target | Exact, but it needs a stored field and a second hash of each insert. |

**Test.** `TestExpectedFailureRetryDoublesRowThatMovesToOtherView`.
