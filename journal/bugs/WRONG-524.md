# WRONG-524: A retry doubled a row that had moved to another view with the same target

**Found by** a model that wrote none of the code, by reading, and then on real processes.

**How it showed.** The views `id < 5` and `id >= 5` of a `Null` table write to one target. The row 7 is inserted with a token, `MODIFY QUERY` moves both bounds to 10, and the insert is repeated. The target had the row twice. v0.4 gave code 117.

**Cause.** [The identity](../null-table-identity.md) is that of the client's values. The view with the token therefore answered with a duplicate whatever rows it makes now, and the other took its missing record for a failed attempt.

**Fix.** Views that share a target store a hash of their labels and queries in place of the fast hash of the bytes; the digests still decide a match. If one has the token and another lacks it,
a second lookup requires the same queries. Otherwise the retry gets code 117, unless it writes nothing to that target and the same views have rows as in the saved attempt.
That exception is this narrow because a row can also move from a failed view to a saved one, and would be acknowledged without being stored.

| Option | Why it was not taken |
| --- | --- |
| Refuse if a view without rows has the token | It misses a view that keeps some of its rows. |
| Compare only which views have rows | It misses a half-saved insert whose views keep some rows each. |
| Put the queries in the digest of the values | It also refuses retries that every view has saved. |
| Store a hash of each view's rows | Exact, but it needs a stored field and a second hash of each insert. |

**Cost.** One or two more lookups in such a retry; not measured. After any change of those views, a half-saved insert cannot be completed, and a retry that `ADD COLUMN` has given other values is refused.

[WRONG-571](WRONG-571.md) extends this to dropped views and to the insert queue.

**Test.** `TestNullTableHasOrdinaryIdentity/moved` and `/siblings`.
