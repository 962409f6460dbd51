# LOSS-51: an omitted default that derived from now() was outside the hash

**Found by** an independent test of insert identity. With `s MATERIALIZED now()` and `d DEFAULT s`, two JSON rows that omitted `d` at different times counted as one. With `d DEFAULT now()` they count as two.

**Cause.** An omitted value was hashed only if its own expression was not deterministic. The column that it read was hashed only if the statement listed it.

**Fix.** Such values are part of the insert's scope ([LOSS-50](LOSS-50.md)). Hashes are unchanged if the source column is listed, or the derived one is not. For one window after
`ADD COLUMN`, the scope without the added column is looked up. The attempts with one fallback token still count once.

**Cost.** The column now behaves like `DEFAULT now()`: a retry without a token is a new insert if the value has changed, or if the column was dropped in between.
After the drop nothing can compute the value that the stored ID covers.

**Tests.** `TestOmittedDefaultCountsIfItDerivesFromUnlistedColumn` fails on ae6e74a. `TestStoredIdentitiesMatchRetriesAndBackups` covers the upgrade, and
`TestExpectedFailureRetryAfterDropOfVaryingDefaultIsDoubled` shows the drop.
