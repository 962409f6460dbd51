# WRONG-47: a second change of the TTL let salvage return expired rows

**Found by** an independent test of the fix of [WRONG-20](WRONG-20.md). Between `--assume-lost` and the return of the lost disk, another row expired and the TTL
changed again. Salvage then returned a row that the first TTL had dropped.

**Cause.** The catalog's state kept one record of expired rows for each shard. That of the adopted branch replaced that of the abandoned one.

**Fix.** Each record links to the preceding one, and salvage consults all. The links derive from the catalog's log, so no format changes.

**Cost.** Memory for every record of a table, each with at most 1,000 ranges and epochs.

**Limit.** From reading the code: a forced restore repeats only the drops of the newest record. A second one that adopts the abandoned branch could still return its expired rows. [That is closed](LEAD-204.md).

**Test.** `TestSalvageOmitsExpiredRowsAfterSecondTTLChange` fails without the fix.
