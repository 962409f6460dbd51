# LOSS-32: FREEZE removed a detached partition from its backup

**Found by** an independent test of the operator's tools. A partition was detached during a repeated `FREEZE`, and later attached and dropped. The load returned none of its rows.

**Cause.** `FREEZE` used the snapshot of a query, which omits detached parts.

**Fix.** A backup includes them. A load skips inserts that are still detached, so they do not count twice. At first it returned all others, which doubled
a rewritten partition: see [WRONG-38](WRONG-38.md).

**Cost.** A backup grows by the detached rows.

**Test.** `TestBackupLoadsExactlyOrFails/detached_partition`.
