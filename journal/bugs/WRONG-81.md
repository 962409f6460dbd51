# WRONG-81: a retry with the same fallback token was doubled

**Found by** an independent test of the core. A row with an `insert_fallback_token` omitted a `DEFAULT now()` column, which was dropped before the retry. In a second case the
retry had another format, and came after the deduplication window.

**Cause.** With such a default the token is the block ID. Without it the content is, and the retry never asked for the token's ID. The ID that outlives the window covers the token and the bytes.

**Fix.** In a table with a dropped column, the token's ID is looked up. Other values under it get code 117. A second lookup has the ID of the values and no window.
The leader limits it to the inserts whose request ID derives from the token. Nothing stored has changed.

A search for siblings found a retry with the same bytes doubled after the window and the drop of a `MATERIALIZED currentUser()` column. That drop is not among the dropped columns that
an input can supply, so the lookup compared digests of two scopes. It no longer does (`TestFallbackTokenCountsOnceAfterDropOfMaterializedUser`).

**Rejected.** A request ID of the token alone would be shared by inserts with other rows. By reading, one could inherit the origin of another after a drop, and a backup would skip its rows.

**Cost.** Up to two more reservations, unless `insert_is_first_attempt` is set. One can be in another shard. They were not measured. The reservation has a new field.

**Left.** An insert with a scope ([LOSS-50](LOSS-50.md)) stores only a scoped hash of its bytes, from which the leader cannot derive the request ID. After the window its retry needs the same bytes.
If all rows were dropped as well as the column, no lookup finds the token, so the retry is written under its content. A forced load of an older backup does not recognize it.
That also holds for an omitted `DEFAULT hostName()` or `DEFAULT currentUser()`.

**A failed attempt.** A prototype derived the request ID from the scoped hash. The retry in another format then counted once under `currentUser()`. But attempts with
other scopes no longer shared an ID: `TestOverlappingFallbackAttemptsWithDerivedDefaultCountOnce` stored 60 rows for 10. Keeping both needs a fourth ID in each insert record,
and so another part format. Nothing was tried for the forced load.

**Records of v0.3** have [their own refusal](../fallback-token-origin.md#two-refusals-until-finalization).

**Tests.** `TestFallbackTokenCountsOnceAfterDropOfVolatileDefault` and `TestFallbackTokenCountsOnceInAnotherFormatAfterWindow` fail without the fix.
