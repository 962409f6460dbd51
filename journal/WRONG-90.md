# WRONG-90: two backups double an insert from before the upgrade (open)

**Found by** an independent test of the fix of [WRONG-89](WRONG-89.md). One backup had an insert without a token from 9e569eb. Another had its retry, which followed the upgrade and a drop.
Beside a later, equal insert, both loaded with `allow_non_empty_tables = 1`.

**Cause.** The later insert has their generation, so each load renumbers its insert by the attempt ID. That differs between the backups, and neither has an origin ID.

No fix was tried.

**Test.** `TestExpectedFailureTwoBackupsDoubleRenumberedInsert`.
